// Every analysis, card and link has all that the form says, or names what it lacks.
import { expect, type Page } from "@playwright/test";
import { download, keptJob, shownResult, test } from "./cluster";
import { clickAlong, requestIn } from "./pointer";
import { addMap, drawn, drawnPlace, formOf, positionOf, square, stripes } from "./small_maps";

const ROAD = drawn({
  type: "LineString",
  coordinates: [positionOf(0, 30.5), positionOf(100, 30.5)],
});
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const card = (page: Page) => page.getByRole("complementary", { name: "The patch" });

async function resultOfJob(page: Page) {
  await expect(page.locator("h1 .badge.done")).toBeVisible();
  return JSON.parse(await download(page, "Everything"));
}

test("W102: a moving window takes the form's edits, mask and mapping unit", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "wood", (col, row) => (col < 50 || (col === 90 && row === 5) ? 1 : 2));
  addMap(cluster, "north", (_, row) => (row < 50 ? 1 : 2));
  const form = { edits: drawn(square(60, 0, 10), { class: 1 }), mask: "north:1", mmu: "2ha" };
  await cluster.signIn(page, formOf("wood", form));
  await button(page, "Forest density").click();
  await page.getByLabel("The classes that are forest").getByLabel("Class 1").check();
  await button(page, "Make the map").click();
  expect((await resultOfJob(page)).landscape.metrics.forest_ha).toBe(2600);

  await page.goBack();
  await button(page, "Any metric").click();
  await button(page, "Make the map").click();
  const asked = JSON.stringify({ ...form, kind: "focal", metric: "shdi", side: 51 });
  expect((await resultOfJob(page)).values).toEqual(cluster.census("wood", "--job", asked).values);
});

test("W102: what an analysis cannot take is named, and the reader decides", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "round", stripes(1, 2));
  const circle = {
    ...drawnPlace({ type: "Point", coordinates: positionOf(50, 50) }),
    radii: ["1000m"],
  };
  await cluster.signIn(page, formOf("round", { ...circle, barriers: ROAD }));
  await button(page, "Any metric").click();
  const editor = page.getByLabel("A map in a moving window");
  await expect(editor).toContainText("cannot take the circle, or the roads");
  await expect(button(page, "Make the map")).toBeDisabled();
  await editor.getByLabel("Leave that out here").check();
  await button(page, "Make the map").click();
  expect((await resultOfJob(page)).values.most).toBeGreaterThan(0);
});

test("W102: no analysis starts while the form waits for a lost option", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, "maps/hanover?lost=edits");
  await button(page, "Any metric").click();
  await expect(button(page, "Make the map")).toBeDisabled();
});

test("W104: no analysis is shown of a map that was replaced meanwhile", async ({
  page,
  cluster,
}) => {
  for (const name of ["swap-a", "swap-b"]) addMap(cluster, name, stripes(1, 2));
  await cluster.signIn(page, "maps/swap-b");
  await shownResult(page);
  addMap(cluster, "swap-a", stripes(2, 1));
  await page.getByLabel("Earlier date").selectOption("swap-a");
  await button(page, "Find what changed").click();
  await expect(page.getByLabel("Since an earlier map")).toContainText("swap-a has been replaced");
  addMap(cluster, "swap-b", stripes(2, 1));
  await button(page, "Any metric").click();
  await button(page, "Make the map").click();
  await expect(page.getByLabel("A map in a moving window")).toContainText(
    "swap-b has been replaced",
  );
});

test("W108: beside a road, a patch's card reads only the patch's surroundings", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "roads", stripes(1, 2, 3, 4));
  const windows: unknown[] = [];
  page.on("request", (sent) => sent.postDataJSON()?.at && windows.push(sent.postDataJSON().window));
  await cluster.signIn(page, `${formOf("roads", { barriers: ROAD })}&patch=5,5`);
  await expect(card(page).getByTitle("cells: 750", { exact: true })).toBeVisible();
  expect(new Set(windows.map(String))).toEqual(new Set(["0,0,26,31"]));
});

test("W108: a kept job's card has its road, or says why it cannot", async ({ page, cluster }) => {
  addMap(cluster, "roads", stripes(1, 2, 3, 4));
  await cluster.signIn(page, formOf("roads", { barriers: ROAD }));
  const place = `jobs/${await keptJob(page)}?patch=5,5`;
  await cluster.visit(page, place);
  await expect(card(page).getByTitle("cells: 750", { exact: true })).toBeVisible();
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect.poll(() => requestIn(page).barriers).toEqual(ROAD);

  const beside = await page.context().newPage();
  await cluster.signIn(beside, place);
  await expect(card(beside).getByTitle("cells: 750", { exact: true })).toBeVisible();

  const elsewhere = await page.context().newPage();
  await Promise.all([page.close(), beside.close()]);
  await cluster.signIn(elsewhere, place);
  await expect(card(elsewhere)).toContainText("A job does not keep its roads and edits");
  await expect(card(elsewhere)).not.toContainText("Following");
});

test("W108: a job's road outlasts its tab until the user signs out", async ({ page, cluster }) => {
  addMap(cluster, "roads", stripes(1, 2, 3, 4));
  await cluster.visit(page, formOf("roads", { barriers: ROAD }));
  await page.getByLabel("Your token").fill(cluster.roster.token);
  await page.getByLabel("Stay signed in").check();
  await button(page, "Sign in").click();
  const place = `jobs/${await keptJob(page)}?patch=5,5`;
  const later = await page.context().newPage();
  await page.close();
  await cluster.visit(later, place);
  await expect(card(later).getByTitle("cells: 750", { exact: true })).toBeVisible();
  await button(later, "Sign out").click();
  expect(await later.evaluate(() => localStorage.length + sessionStorage.length)).toBe(0);
});

test("W109: many plantings outlast Back, and are undone in turn", async ({ page, cluster }) => {
  addMap(cluster, "many", stripes(1, 2));
  const plantings = [...Array(16).keys()].map((i) => ({
    ...drawn(square(5 * i, 80, 3), { class: 2 }).features[0],
    id: i + 2,
  }));
  await cluster.signIn(
    page,
    formOf("many", { barriers: ROAD, edits: { ...ROAD, features: plantings } }),
  );
  await shownResult(page);
  for (const x of [-200, -140, -80, -20, 40, 100]) {
    await page.getByLabel("Plant").selectOption("Class 1");
    await clickAlong(page, [x, 0], [x + 40, 0], [x + 40, 40], [x, 40], [x, 0]);
  }
  const { digest } = await shownResult(page);
  await page.getByRole("link", { name: "Jobs" }).click();
  await expect(page.getByRole("heading", { name: "Jobs" })).toBeVisible();
  await page.goBack();
  await expect(page.getByText(digest)).toBeVisible();
  await button(page, "Undo").click();
  await expect.poll(() => requestIn(page).edits.features.length).toBe(21);
  expect(requestIn(page).barriers).toEqual(ROAD);
});

test("W111: a patch's card names the class that a mapping unit gave it", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "speck", (col, row) => (col === 5 && row === 5 ? 2 : 1));
  await cluster.signIn(page, `${formOf("speck", { mmu: "3ha", mmu_fill: 99 })}&patch=5,5`);
  await expect(card(page).getByTitle("cells: 1", { exact: true })).toBeVisible();
  await expect(card(page).getByRole("heading")).toHaveText("Class 99");
});

test("W112: a link waits once its mask has been replaced", async ({ page, cluster }) => {
  for (const name of ["masked", "cover"]) addMap(cluster, name, stripes(1, 2));
  await cluster.signIn(page, formOf("masked", { mask: "cover:1" }));
  expect((await shownResult(page)).classes[0].class).toBe(1);
  addMap(cluster, "cover", stripes(2, 1));
  await page.reload();
  await expect(page.getByText("This map has been replaced")).toBeVisible();
  await button(page, "Use the new map").click();
  expect((await shownResult(page)).classes[0].class).toBe(2);
});

test("W113: a window of -5 columns is refused, and can be mended", async ({ page, cluster }) => {
  await cluster.signIn(page, formOf("hanover", { window: [500, 500, 20, 20] }));
  await page.getByLabel("Columns", { exact: true }).fill("-5");
  await page.keyboard.press("Enter");
  await expect(page.locator(".results").getByRole("alert").first()).toContainText("window");
  await page.getByLabel("Columns", { exact: true }).fill("5");
  await page.keyboard.press("Enter");
  expect((await shownResult(page)).landscape.cells).toBe(100);
});

test("W113: the map flies to a picked patch once, and not at each change", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "flown", stripes(1, 2, 3, 4));
  const view = () => new URLSearchParams(page.url().split("?")[1]).get("view");
  await cluster.signIn(page, `${formOf("flown", { window: [20, 20, 40, 40] })}&view=0,0,100,100`);
  await page.locator(".largest button").first().click();
  await expect.poll(() => Number(view()!.split(",")[3])).toBeLessThan(100);
  const before = view();
  await page.getByLabel("Rows", { exact: true }).fill("70");
  await page.keyboard.press("Enter");
  await expect(card(page).getByTitle("cells: 1750", { exact: true })).toBeVisible();
  await page.waitForTimeout(1500); // A flight would take a third of that.
  expect(view()).toBe(before);
});

test("W113: advice about a drawn place speaks of no file or CRS", async ({ page, cluster }) => {
  addMap(cluster, "advice", stripes(1, 2));
  const crossed = [
    [10, 10],
    [40, 40],
    [40, 10],
    [10, 45],
    [10, 10],
  ].map(([col, row]) => positionOf(col, row));
  await cluster.signIn(
    page,
    formOf("advice", drawnPlace({ type: "Polygon", coordinates: [crossed] })),
  );
  await expect(page.getByRole("alert")).toContainText("The outline crosses itself");
  const circle = {
    ...drawnPlace({ type: "Point", coordinates: positionOf(-50, 50) }),
    radii: ["500m"],
  };
  await cluster.visit(page, formOf("advice", circle));
  await expect(page.locator(".results")).toContainText("drag it onto the map");
  await expect(page.locator(".results")).not.toContainText("CRS");
});
