// Every analysis, card and link has all that the form says, or names what it lacks.
import { expect, type Page } from "@playwright/test";
import { download, test } from "./cluster";
import { addMap, drawn, drawnPlace, formOf, positionOf, square, stripes } from "./small_maps";

const ROAD = drawn({
  type: "LineString",
  coordinates: [positionOf(0, 30.5), positionOf(100, 30.5)],
});
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });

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
