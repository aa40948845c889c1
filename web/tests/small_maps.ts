// Maps whose every cell a test chooses.
import type { Page } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { download, tidy, type Cluster } from "./cluster";

export const [WEST, NORTH] = [480_000, 5_800_000];

/** 100 by 100 cells of one hectare. */
export function writeMap(
  cluster: Cluster,
  name: string,
  classAt: (col: number, row: number) => number,
) {
  const path = `${cluster.dir}/${name}`;
  const steps = [...Array(100).keys()];
  const rows = steps.map((row) => steps.map((col) => classAt(col, row)).join(" "));
  const head = `ncols 100\nnrows 100\nxllcorner ${WEST}\nyllcorner ${NORTH - 10_000}\ncellsize 100`;
  writeFileSync(`${path}.asc`, [head, "NODATA_value 255", ...rows, ""].join("\n"));
  const words = ["-q", "-ot", "Byte", "-a_srs", "EPSG:32632", `${path}.asc`, `${path}.tif`];
  execFileSync("gdal_translate", words);
  return `${path}.tif`;
}

export function addMap(
  cluster: Cluster,
  name: string,
  classAt: (col: number, row: number) => number,
  ...words: string[]
) {
  cluster.run(
    "import",
    writeMap(cluster, name, classAt),
    `--name=${name}`,
    "--overwrite",
    ...words,
  );
}

/** Of equal widths, from west to east. */
export const stripes =
  (...codes: number[]) =>
  (col: number) =>
    codes[Math.floor((col * codes.length) / 100)];

export const positionOf = (col: number, row: number) => [WEST + 100 * col, NORTH - 100 * row];

export function square(col: number, row: number, side: number) {
  const ring = [
    [0, 0],
    [1, 0],
    [1, 1],
    [0, 1],
    [0, 0],
  ].map(([x, y]) => positionOf(col + x * side, row + y * side));
  return { type: "Polygon", coordinates: [ring] };
}

/** One shape, as the page writes those that are drawn. */
export const drawn = (geometry: object, properties = {}) => ({
  type: "FeatureCollection",
  crs: { type: "name", properties: { name: "map" } },
  features: [{ type: "Feature", id: 1, properties, geometry }],
});

export const drawnPlace = (geometry: object) => ({
  regions: drawn(geometry, { drawn: "Drawn" }),
  region_field: "drawn",
});

export const formOf = (map: string, request: object) =>
  `maps/${map}?census=${encodeURIComponent(JSON.stringify(request))}`;

export function doneJob(cluster: Cluster, ...words: string[]): string {
  const id = cluster.run("submit", ...words);
  cluster.run("result", id, "--wait");
  return id;
}

/** A metric of one class, in each year that has a row for it. */
export async function trendOf(page: Page, code: number, metric = "pland") {
  await page.locator(".findings:not([inert]) .trend:not([inert])").waitFor();
  const rows = tidy(await download(page, "Years (CSV)"));
  return rows.filter((row) => row[3] === code && row[5] === metric).map((row) => row[6]);
}
