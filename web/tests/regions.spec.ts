import { expect, type Page } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { download, sample, shareOf, keptJob, test, tidy, TREES } from "./cluster";

function box(district: string, west: number, south: number, east: number, north: number) {
  const ring = [
    [west, south],
    [east, south],
    [east, north],
    [west, north],
    [west, south],
  ];
  return {
    type: "Feature",
    properties: { district },
    geometry: { type: "Polygon", coordinates: [ring] },
  };
}

// In longitude and latitude. The map's centre is at 125 W, 45 S, and so is the centre of these.
const DISTRICTS = JSON.stringify({
  type: "FeatureCollection",
  features: [
    box("=West;@1\u009b", -125.4, -45.2, -125.15, -44.8),
    box('The "Middle", proper', -125.15, -45.2, -124.85, -44.8),
    box("East", -124.85, -45.2, -124.6, -44.8),
  ],
});

async function drop(page: Page, text: string) {
  const dataTransfer = await page.evaluateHandle((content) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([content], "districts.geojson"));
    return transfer;
  }, text);
  await page.getByRole("application").dispatchEvent("drop", { dataTransfer });
}

test("dropped regions are counted as the command line counts them, and can be picked on the map", async ({
  page,
  cluster,
}) => {
  writeFileSync(`${cluster.dir}/districts.geojson`, DISTRICTS);
  const expected = cluster.census(
    "land",
    "--regions",
    `${cluster.dir}/districts.geojson`,
    "--region-field",
    "district",
  );
  await cluster.signIn(page, "maps/land");
  await expect.poll(() => shareOf(TREES, page)).toBeGreaterThan(0);
  await drop(page, "a shapefile, perhaps");
  await expect(page.getByRole("alert")).toContainText("export the regions as a GeoPackage");
  await drop(page, DISTRICTS);
  await expect(page.getByText("3 features")).toBeVisible();

  await expect(page.getByLabel("Scale of the regions' colours").locator("span")).toHaveCount(3);
  const id = await keptJob(page);
  expect(JSON.parse(await download(page, "Everything")).regions).toEqual(expected.regions);
  expect(tidy(await download(page, "Metrics (CSV)"))).toEqual(
    tidy(cluster.run("result", id, "--format", "csv")),
  );
  await page.getByRole("application").click();
  await expect(page.getByRole("heading", { name: 'Region The "Middle", proper' })).toBeVisible();
  await expect(page.getByRole("row", { name: /Whole landscape/ })).toContainText(
    expected.regions[1].landscape.patches.toLocaleString("en"),
  );

  await page.reload();
  await expect(page.getByRole("heading", { name: 'Region The "Middle", proper' })).toBeVisible();

  await page.goto(`${cluster.roster.servers[0]}/#/jobs/${id}`);
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect(page.getByRole("row", { name: /^East/ })).toBeVisible();
  expect(JSON.parse(await download(page, "Everything")).regions).toEqual(expected.regions);

  await page.goto(`${cluster.roster.servers[0]}/#/jobs/${await keptJob(page)}/${id}`);
  await page.getByLabel("Region of A").selectOption("East");
  await expect(page.getByRole("row", { name: /^Patches/ })).toContainText(
    `${expected.regions[2].landscape.patches.toLocaleString("en")}same`,
  );
  await page.getByLabel("Region of B").selectOption({ index: 0 });
  await page.getByLabel("Region of B").selectOption({ index: 1 });
  await expect(page).toHaveURL(/b=The/);
  await page.reload();
  await expect(page.getByRole("row", { name: /^Patches/ }).getByRole("cell")).toHaveText([
    ...[2, 1].map((i) => expected.regions[i].landscape.patches.toLocaleString("en")),
    /%/,
  ]);
});

test("a grid is coloured by any metric of any class", async ({ page, cluster }) => {
  await cluster.signIn(page, "maps/land");
  await page.getByRole("button", { name: "Grid" }).click();
  await page.getByLabel("A square's side").fill("10 KM");
  await page.keyboard.press("Enter");
  await expect(page.getByText("grid of 10 KM")).toBeVisible();
  await expect(page.locator(".metrics tbody tr")).toHaveCount(12 * 9);
  // Squares of ocean have a row of zeros for each class of the land.
  expect(tidy(await download(page, "Metrics (CSV)"))).toEqual(
    tidy(cluster.run("result", await keptJob(page), "--format", "csv")),
  );
  await page.getByLabel("Class", { exact: true }).selectOption("of Tree cover");
  await page.getByLabel("Colour the regions by").selectOption("Share of landscape (pland)");
  await expect(page.getByLabel("Scale of the regions' colours")).toContainText(
    "Tree cover: Share of landscape, %",
  );
  await page.getByRole("application").click({ position: { x: 40, y: 235 } });
  await expect(page.getByRole("heading", { name: "Region r0c0" })).toBeVisible();
});

test("a polygon that crosses itself is refused by name", async ({ page, cluster }) => {
  const knot = box("Knot", -125.1, -45.1, -125, -45);
  const [ring] = knot.geometry.coordinates;
  [ring[1], ring[2]] = [ring[2], ring[1]];
  await cluster.signIn(page, "maps/land");
  await page.getByRole("button", { name: "Polygons" }).click();
  await page.getByLabel("choose one").setInputFiles({
    name: "knot.json",
    mimeType: "application/json",
    buffer: Buffer.from(JSON.stringify(knot)),
  });
  await expect(page.getByText("1 feature")).toBeVisible();
  await expect(page.getByRole("alert")).toContainText("Knot");
});

test("a saved set can be chosen", async ({ page, request, cluster }) => {
  const { servers, token } = cluster.roster;
  await request.put(`${servers[0]}/v1/regions/districts`, {
    headers: { Authorization: `Bearer ${token}` },
    data: DISTRICTS,
  });
  await cluster.signIn(page, "maps/land");
  await page.getByRole("button", { name: "Polygons" }).click();
  await page.getByLabel("Saved set").selectOption("districts");
  await expect(page.getByText("3 features")).toBeVisible();
  await expect(page.locator(".metrics tbody tr")).toHaveCount(3);
});

test("two regions of one job are compared, and the link keeps both", async ({ page, cluster }) => {
  const { regions } = JSON.parse(
    cluster.run("verify", sample("clc.tif"), "--grid=25km", "--format=json"),
  );
  await cluster.signIn(page, `jobs/${cluster.run("submit", "hanover", "--grid=25 KM")}`);
  await page.getByRole("link", { name: "Compare two regions" }).click();
  const cells = page
    .getByLabel("The landscape as a whole")
    .getByRole("row", { name: /^Patches/ })
    .getByRole("cell");
  const patchesOf = (...numbers: number[]) => [
    ...numbers.map((i) => String(regions[i].landscape.metrics.np)),
    /%/,
  ];
  await expect(cells).toHaveText(patchesOf(0, 1));
  await page.getByLabel("Region of B").selectOption("r1c1");
  await expect(page).toHaveURL(/b=r1c1/);
  await page.reload();
  await expect(cells).toHaveText(patchesOf(0, 3));
});
