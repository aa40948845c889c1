// A link, a job's page and a message say all that a reader needs to know what was counted.
import { expect, type Page } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { download, shownResult, test, tidy } from "./cluster";
import { requestIn } from "./pointer";
import {
  addMap,
  doneJob,
  drawn,
  drawnPlace,
  formOf,
  positionOf,
  square,
  stripes,
} from "./small_maps";

async function enter(page: Page, label: string, text: string) {
  await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

async function dropTable(page: Page, text: string) {
  await page.getByRole("button", { name: "Polygons or points" }).click();
  await page
    .locator("input[type=file]")
    .setInputFiles({ name: "sites.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
}

test("a link says that it lacks a large file, and an empty file is called so", async ({
  page,
  cluster,
  context,
}) => {
  await context.grantPermissions(["clipboard-write"]);
  await cluster.signIn(page, "maps/hanover");
  await dropTable(page, "");
  await expect(page.getByRole("alert")).toContainText("it is empty");
  const sites = [...Array(100).keys()].map((i) => `s${i},9.5,${52.3 + i / 1000}\n`);
  await dropTable(page, `site,lon,lat\n${sites.join("")}`);
  await expect(page).toHaveURL(/lost=regions/);
  await page.getByRole("button", { name: "Copy a link" }).click();
  await expect(page.getByRole("button", { name: "Copied, without the regions" })).toBeVisible();
});

test("radii can be changed after a reload", async ({ page, cluster }) => {
  await cluster.signIn(page, "maps/hanover");
  await dropTable(page, "site,lon,lat\nA,9.5,52.3\n");
  await expect(page).toHaveURL(/radii/);
  await page.reload();
  await expect(page.getByLabel("Radii")).toHaveValue("500m, 1km");
  await enter(page, "Radii", "2km");
  await expect(page.locator(".metrics tbody th")).toHaveText(["A 2km"]);
});

test("a picked square is let go when the grid changes", async ({ page, cluster }) => {
  await cluster.signIn(page, `${formOf("hanover", { grid: "10km" })}&region=r1c1`);
  await expect(page.getByRole("heading", { name: "Region r1c1" })).toBeVisible();
  await enter(page, "A square's side", "25km");
  await expect(page.locator(".metrics tbody th")).toHaveText(["r0c0", "r0c1", "r1c0", "r1c1"]);
});

test("a change by region has the program's CSV, and heads over their columns", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "was", stripes(1, 2, 255));
  addMap(cluster, "is", stripes(1, 2, 2, 1));
  const file = `${cluster.dir}/plots.geojson`;
  writeFileSync(
    file,
    JSON.stringify({
      ...drawn(square(10, 10, 80), { name: "a, b" }),
      crs: { type: "name", properties: { name: "EPSG:32632" } },
    }),
  );
  for (const words of [[], [`--regions=${file}`, "--region-field=name"]]) {
    const id = doneJob(cluster, "was", "is", "--kind=change", ...words);
    await (words.length ? cluster.visit : cluster.signIn).call(cluster, page, `jobs/${id}`);
    expect(tidy(await download(page, "Transitions (CSV)"))).toEqual(
      tidy(cluster.run("result", id, "--format=csv")),
    );
  }
  const table = page.getByLabel("Transitions by region");
  const head = await table.getByText("From", { exact: true }).evaluate((cell) => {
    const text = new Range();
    text.selectNodeContents(cell);
    return text.getBoundingClientRect().x;
  });
  expect(head).toBeCloseTo((await table.locator(".class-label").first().boundingBox())!.x, 0);
});

test("a moving window shows what it asked, and opens in the form again", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "copse", stripes(1, 2, 3));
  const density = ["--kind=density", "--forest=1,3", "--side=5", "--window=0,0,80,80"];
  const focal = ["--kind=focal", "--metric=np", "--side=7", "--stride=2", "--connectivity=4"];
  await cluster.signIn(page);
  for (const [words, chip] of [
    [density, "forest: 1, 3"],
    [focal, "4-way"],
  ] as const) {
    await cluster.visit(page, `jobs/${doneJob(cluster, "copse", ...words)}`);
    await expect(page.locator(".chips")).toContainText(chip);
    const [chips, { run, ...first }] = [
      await page.locator(".chips").innerText(),
      JSON.parse(await download(page, "Everything")),
    ];
    await page.getByRole("link", { name: "Change and run again" }).click();
    await shownResult(page);
    await page.getByRole("button", { name: "Make the map" }).click();
    await expect(page.getByRole("heading", { name: "copse done" })).toBeVisible();
    expect(await page.locator(".chips").innerText()).toBe(chips);
    expect(JSON.parse(await download(page, "Everything"))).toMatchObject(first);
  }
  await page.goBack();
  await enter(page, "The window's side", "8");
  await page.getByRole("button", { name: "Make the map" }).click();
  await expect(page.getByRole("alert")).toBeInViewport({ ratio: 1 });
  expect(requestIn(page)).toEqual({ connectivity: 4 });
});

test("with a mask, a card still says that regions do not cut its patch", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "heath", stripes(1, 2));
  addMap(cluster, "north", (_, row) => (row < 50 ? 1 : 2));
  const request = { mask: "north:1", ...drawnPlace(square(0, 0, 20)) };
  await cluster.signIn(page, `${formOf("heath", request)}&patch=5,5`);
  await expect(page.getByLabel("The patch")).toContainText("before the regions cut it");
});

test("a planting that crosses itself is not sent to ogr2ogr", async ({ page, cluster }) => {
  addMap(cluster, "heath", stripes(1, 2));
  const knot = [0, 3, 1, 2, 0].map((i) => positionOf(10 + 20 * (i % 2), 10 + 20 * (i >> 1)));
  const edits = drawn({ type: "Polygon", coordinates: [knot] }, { class: 2 });
  await cluster.signIn(page, formOf("heath", { edits }));
  await expect(page.getByRole("alert")).toContainText("A planting crosses itself");
});
