import { expect, type Page } from "@playwright/test";
import { zipSync } from "fflate";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { keptJob, shownResult, test, type Cluster } from "./cluster";

const square = (x: number, y: number, reach: number) =>
  [-1, 1, 1, -1, -1].map((east, i) => [x + east * reach, y + [-1, -1, 1, 1, -1][i] * reach]);

// In UTM, which the map is not. The first has a lake, with an island, which has a pond.
const [X, Y] = [533_000, 5_808_000];
const WOODS = [
  [
    "Süntel",
    [9000, 7000].map((reach) => square(X, Y, reach)),
    [5000, 2000].map((reach) => square(X, Y, reach)),
  ],
  ["Deister", [square(X + 14_000, Y, 3000)]],
].map(([title, ...coordinates]) => ({
  type: "Feature",
  properties: { kind: 1.5, title },
  geometry: { type: "MultiPolygon", coordinates },
}));

function convert(cluster: Cluster, features: object[], out: string, ...options: string[]): string {
  const crs = { type: "name", properties: { name: "EPSG:25832" } };
  const source = `${cluster.dir}/source.json`;
  writeFileSync(source, JSON.stringify({ type: "FeatureCollection", crs, features }));
  execFileSync("ogr2ogr", [...options, `${cluster.dir}/${out}`, source]);
  return `${cluster.dir}/${out}`;
}

async function regionsShown(page: Page) {
  return (await shownResult(page)).regions;
}

async function chooser(page: Page, cluster: Cluster) {
  await cluster.signIn(page, "maps/hanover");
  await page.getByRole("button", { name: "Polygons or points" }).click();
  return (files: string | string[]) => page.getByLabel("choose one").setInputFiles(files);
}

test("a GeoPackage and a zipped shapefile give what the command line gives", async ({
  page,
  cluster,
}) => {
  convert(cluster, WOODS.slice(1), "woods.gpkg", "-nln", "a few");
  const geopackage = convert(cluster, WOODS, "woods.gpkg", "-update", "-nln", "all", "-dim", "XYZ");
  const folder = convert(cluster, WOODS, "woods", "-lco", "ENCODING=UTF-8");
  const parts = readdirSync(folder).map((name) => [
    `in/${name}`,
    readFileSync(`${folder}/${name}`),
  ]);
  const zip = zipSync(Object.fromEntries(parts));
  writeFileSync(`${folder}.zip`, zip);
  const { regions } = cluster.census(
    "hanover",
    "--regions",
    `${folder}/source.shp`,
    "--region-field",
    "title",
  );

  const choose = await chooser(page, cluster);
  await choose(geopackage);
  await expect(page.locator(".metrics tbody th")).toHaveText(["Deister"]);
  await page.getByLabel("Layer", { exact: true }).selectOption("all");
  await expect(page.locator(".metrics tbody th")).toHaveText(["Süntel", "Deister"]);
  expect(await regionsShown(page)).toEqual(regions);

  await keptJob(page);
  await choose(`${folder}.zip`);
  await expect(page.getByRole("button", { name: "Keep as a job" })).toBeEnabled();
  expect(await regionsShown(page)).toEqual(regions);

  writeFileSync(`${cluster.dir}/cut.zip`, zip.slice(0, 300));
  writeFileSync(`${cluster.dir}/cut.gpkg`, readFileSync(geopackage).subarray(0, 9000));
  for (const bad of [`${cluster.dir}/cut.zip`, `${cluster.dir}/cut.gpkg`, `${folder}/source.shp`]) {
    await choose(bad);
    await expect(page.getByRole("alert")).toContainText(`${bad.split("/").pop()} cannot be read`);
  }
  await expect(page.getByText("2 features")).toBeVisible();
});

test("points and radii make circles of the true size", async ({ page, cluster }) => {
  const geometry = { type: "Point", coordinates: [X, Y] };
  const geopackage = convert(
    cluster,
    [{ type: "Feature", properties: { site: "A" }, geometry }],
    "sites.gpkg",
  );
  const table = `${cluster.dir}/sites.csv`;
  const choose = await chooser(page, cluster);
  writeFileSync(table, "site;lat;lon\nB;9,5;52,3\n");
  await choose(table);
  await expect(page.getByRole("alert")).toContainText("are not swapped");
  writeFileSync(table, "site;lon;lat\nB;9,5;52,3\n");

  await page.getByLabel("Radii").fill("2km, 5000m");
  await page.getByLabel("Radii").blur();
  for (const [site, file] of Object.entries({ A: geopackage, B: table })) {
    await choose(file);
    await expect(page.locator(".metrics tbody th")).toHaveText([`${site} 2km`, `${site} 5000m`]);
    const [, wide] = await regionsShown(page);
    expect(wide.landscape.cells / (Math.PI * (5000 / 25) ** 2)).toBeCloseTo(1, 3);
  }
  await page.getByLabel("Radii").fill("500");
  await page.getByLabel("Radii").blur();
  await expect(page.getByRole("alert")).toContainText("write them with units");
});

test("every format keeps all the digits of an id", async ({ page, cluster }) => {
  const ids = ["617700169958293503", "617700169958293504"];
  convert(cluster, WOODS, "unused.gpkg");
  const source = `${cluster.dir}/ids.json`;
  const text = readFileSync(`${cluster.dir}/source.json`, "utf8");
  let next = 0;
  writeFileSync(
    source,
    text.replace(/"title":"[^"]*"/g, () => `"name":${ids[next++]}`),
  );
  for (const name of ["ids.gpkg", "ids.shp"]) {
    execFileSync("ogr2ogr", [`${cluster.dir}/${name}`, source]);
  }
  const choose = await chooser(page, cluster);
  for (const endings of [["json"], ["gpkg"], ["shp", "shx", "dbf", "prj"]]) {
    await choose(endings.map((ending) => `${cluster.dir}/ids.${ending}`));
    await expect(page.locator(".metrics tbody th")).toHaveText(ids);
    await page.getByRole("button", { name: "None" }).click();
    await expect(page.getByRole("row", { name: /Whole landscape/ })).toBeVisible();
    await page.getByRole("button", { name: "Polygons or points" }).click();
  }
});

test("a shapefile is read in the order of its index", async ({ page, cluster }) => {
  const stem = convert(cluster, WOODS, "swapped.shp").slice(0, -4);
  const index = readFileSync(`${stem}.shx`);
  writeFileSync(
    `${stem}.shx`,
    Buffer.concat([index.subarray(0, 100), index.subarray(108), index.subarray(100, 108)]),
  );
  const words = ["--regions", `${stem}.shp`, "--region-field", "title"];
  const choose = await chooser(page, cluster);
  await choose(["shp", "shx", "dbf", "prj"].map((ending) => `${stem}.${ending}`));
  await expect(page.locator(".metrics tbody th")).toHaveCount(2);
  expect(await regionsShown(page)).toEqual(cluster.census("hanover", ...words).regions);
});

test("a GeoPackage's CRS is found if it is stored only as WKT 2", async ({ page, cluster }) => {
  const local = "+proj=tmerc +lon_0=9.3 +x_0=70000 +ellps=GRS80";
  const file = convert(cluster, WOODS, "wkt2.gpkg", "-t_srs", local);
  const { regions } = cluster.census("hanover", "--regions", file, "--region-field", "title");
  for (const change of [
    "ALTER TABLE gpkg_spatial_ref_sys ADD COLUMN definition_12_063 TEXT",
    "UPDATE gpkg_spatial_ref_sys SET definition_12_063 = definition, definition = 'undefined'",
  ]) {
    execFileSync("ogrinfo", [file, "-sql", change]);
  }
  const choose = await chooser(page, cluster);
  await choose(file);
  await expect(page.locator(".metrics tbody th")).toHaveCount(2);
  expect(await regionsShown(page)).toEqual(regions);
});
