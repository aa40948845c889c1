// The form means the same in every year of a series.
import { expect, type Page } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { test, type Cluster } from "./cluster";
import { requestIn } from "./pointer";
import {
  addMap,
  drawn,
  drawnPlace,
  formOf,
  square,
  stripes,
  trendOf,
  writeMap,
} from "./small_maps";

/** The share that the result's table shows for a class, with all its digits. */
function expectShare(page: Page, name: string, percent: number) {
  const row = page.locator(".findings:not([inert]) .metrics").getByRole("row", { name });
  return expect(row.getByRole("cell").first()).toHaveAttribute("title", String(percent));
}

async function slideTo(page: Page, step: number, map: string) {
  await page.getByLabel("Year", { exact: true }).fill(String(step));
  await expect(page.getByRole("heading", { name: map })).toBeVisible();
}

// The map's own projection with another false easting, so that the cells are exactly the same land.
const SHIFTED = "+proj=tmerc +lon_0=9 +k=0.9996 +x_0=502000 +datum=WGS84";
const OTHER_GRIDS = {
  cut: ["-srcwin", "15", "5", "80", "90"],
  finer: ["-tr", "50", "50"],
  shifted: ["-a_srs", SHIFTED, "-a_ullr", "482000", "5800000", "492000", "5790000"],
};

function addTwoGrids(cluster: Cluster, how: keyof typeof OTHER_GRIDS) {
  const [first, second] = [writeMap(cluster, how, stripes(1, 2)), `${cluster.dir}/${how}-2.tif`];
  execFileSync("gdal_translate", ["-q", ...OTHER_GRIDS[how], first, second]);
  cluster.run("import", first, `--name=${how}_2000`, "--overwrite");
  cluster.run("import", second, `--name=${how}_2020`, "--overwrite");
}

for (const how of ["cut", "finer", "shifted"] as const) {
  test(`W106: a place is the same land in a year whose grid is ${how}`, async ({
    page,
    cluster,
  }) => {
    addTwoGrids(cluster, how);
    await cluster.signIn(page, `${formOf(`${how}_2000`, { grid: 20 })}&region=r1c2`);
    expect(await trendOf(page, 1)).toEqual([50, 50]);

    const edits = drawn(square(50, 20, 10), { class: 1 });
    for (const area of [{ window: [40, 20, 20, 20] }, drawnPlace(square(40, 20, 20))]) {
      await cluster.visit(page, formOf(`${how}_2000`, { ...area, edits }));
      expect(await trendOf(page, 1)).toEqual([75, 75]);
      await slideTo(page, 1, `${how}_2020`);
      await expectShare(page, "Class 1", 75);
      expect(await trendOf(page, 1)).toEqual([75, 75]);
      await slideTo(page, 0, `${how}_2000`);
      await expect.poll(() => requestIn(page)).toEqual({ ...area, edits });
    }
  });
}

test("W106: a window that one year has only in part is said to be so", async ({
  page,
  cluster,
}) => {
  addTwoGrids(cluster, "cut");
  await cluster.signIn(page, formOf("cut_2000", { window: [5, 20, 20, 20] }));
  expect(await trendOf(page, 1, "ca")).toEqual([400, 200]);
  await expect(page.getByLabel("Over the years", { exact: true })).toContainText("off the map");
});

test("C209: a planting can be undone after a change in a year with another CRS", async ({
  page,
  cluster,
}) => {
  addTwoGrids(cluster, "shifted");
  await cluster.signIn(
    page,
    formOf("shifted_2000", { edits: drawn(square(50, 20, 10), { class: 1 }) }),
  );
  await slideTo(page, 1, "shifted_2020");
  await page.getByRole("button", { name: "4-way" }).click();
  await slideTo(page, 0, "shifted_2000");
  await expectShare(page, "Class 1", 51);
  await page.getByRole("button", { name: "Undo" }).click();
  await expectShare(page, "Class 1", 50);
});

/** Only 1985 has wetland (90), and only 2020 has built-up land (50). */
function addMarsh(cluster: Cluster) {
  addMap(cluster, "marsh_1985", stripes(10, 20, 40, 80, 90), "--legend=worldcover");
  addMap(cluster, "marsh_2020", stripes(10, 20, 40, 80, 50), "--legend=worldcover");
}

const choose = (page: Page, name: string, choice: string) =>
  page.getByRole("combobox", { name, exact: true }).selectOption(choice);

test("W107: leaving a class out keeps those of other years in the rest", async ({
  page,
  cluster,
}) => {
  addMarsh(cluster);
  await cluster.signIn(page, "maps/marsh_2020");
  await page.getByLabel("Set class 10 against the rest").click();
  await choose(page, "Permanent water bodies", "Leave out");
  await expectShare(page, "Tree cover", 25);
  expect(await trendOf(page, 1)).toEqual([25, 25]);
});

test("W107: a join outlasts a change in a year without its class", async ({ page, cluster }) => {
  addMarsh(cluster);
  await cluster.signIn(page, "maps/marsh_2020");
  await choose(page, "Built-up", "Join Cropland");
  await slideTo(page, 0, "marsh_1985");
  await choose(page, "Shrubland", "Join Tree cover");
  await expectShare(page, "Tree cover", 40);
  expect(await trendOf(page, 40)).toEqual([20, 40]);
  await page.getByLabel("Set class 40 against the rest").click();
  await expectShare(page, "Other", 80);
  expect(await trendOf(page, 1)).toEqual([20, 40]);
});

test("W107: ranges, background and other years' names outlast a change", async ({
  page,
  cluster,
}) => {
  addMarsh(cluster);
  await cluster.signIn(
    page,
    formOf("marsh_2020", { legend: "worldcover", reclass: { "40..": 40, 20: "background" } }),
  );
  await choose(page, "Permanent water bodies", "Keep");
  await expect
    .poll(() => requestIn(page).reclass)
    .toEqual({ 20: "background", "40..79": 40, "81..": 40 });
  await page.getByRole("button", { name: "Edit the legend" }).click();
  await page.getByLabel("Name of class 10").fill("Wood");
  await page.keyboard.press("Enter");
  await expect.poll(() => requestIn(page).legend?.[90]?.name).toBe("Herbaceous wetland");
});

test("W110: a class that is gone has a share of 0, and a year without data a gap", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "fen_1985", stripes(1, 2));
  addMap(cluster, "fen_2000", stripes(1, 3));
  addMap(cluster, "fen_2020", stripes(1, 255));
  await cluster.signIn(page, "maps/fen_1985");
  expect(await trendOf(page, 2)).toEqual([50, 0, 0]);
  expect(await trendOf(page, 2, "area_mn")).toEqual([5000, "NA", "NA"]);
  const east = { window: [60, 0, 40, 100], reclass: { 3: "background" } };
  await cluster.visit(page, formOf("fen_1985", east));
  await expectShare(page, "Class 2", 100);
  expect(await trendOf(page, 2)).toEqual([100, 0]);
});

test("W110: a class that a planting adds was 0 before", async ({ page, cluster }) => {
  addMap(cluster, "planted", stripes(1, 2));
  const request = { window: [0, 0, 20, 20], edits: drawn(square(0, 0, 10), { class: 2 }) };
  await cluster.signIn(page, `${formOf("planted", request)}&class=2`);
  const row = page.getByLabel("Before and after").getByRole("row", { name: /^Share of landscape/ });
  await expect(row.getByRole("cell")).toHaveText(["0", "25", ""]);
});

test("a class that the shown year lacks has its name and colour in the trend", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "felled_2000", stripes(10, 30), "--legend=worldcover");
  addMap(cluster, "felled_2020", stripes(30, 40), "--legend=worldcover");
  await cluster.signIn(page, "maps/felled_2020");
  await expect(page.getByLabel("Only in other years")).toContainText("Tree cover");
  await expect(page.locator('.trend [aria-label=line] path[stroke="#006400"]')).toHaveCount(1);
});

test("a code that two years name differently is not one line", async ({ page, cluster }) => {
  addMap(cluster, "mixed_2000", stripes(90, 95), "--legend=nlcd");
  addMap(cluster, "mixed_2020", stripes(90, 95, 95, 95), "--legend=worldcover");
  await cluster.signIn(page, "maps/mixed_2020");
  await expect(page.getByText("The class 90 may be different land in two maps")).toBeVisible();
  await expect(page.locator(".trend [aria-label=line] path")).toHaveCount(4);
});

test("W113: while a year's map has not come, the last year's numbers are dimmed", async ({
  page,
  cluster,
}) => {
  addMarsh(cluster);
  await cluster.signIn(page, "maps/marsh_2020");
  await expectShare(page, "Built-up", 20);
  await page.context().setOffline(true);
  await page.getByLabel("Year", { exact: true }).fill("0");
  await expect(page.locator(".findings")).toHaveClass(/outdated/);
  await page.context().setOffline(false);
  await expectShare(page, "Herbaceous wetland", 20);
});
