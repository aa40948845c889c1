// The census that is counted is the one that the reader has asked for, or the page says why not.
import { expect, type Page } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { shownResult, test } from "./cluster";
import { drag, pickPen, requestIn } from "./pointer";
import { addMap, formOf, stripes, writeMap } from "./small_maps";

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });

async function enter(page: Page, label: string, text: string) {
  await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

const drop = (page: Page, text: string) =>
  page
    .getByLabel("Regions")
    .locator("input[type=file]")
    .setInputFiles({ name: "sites.csv", mimeType: "text/csv", buffer: Buffer.from(text) });

const group = (...members: (number | string)[][]) =>
  members.map((classes, i) => ({ name: `g${i}`, classes }));

test("W703: a class that is left out stays out of the rest", async ({ page, cluster }) => {
  addMap(cluster, "isle", stripes(10, 20, 30, 80, 80));
  await cluster.signIn(page);
  const cases: [object, number[]][] = [
    [{ reclass: { 80: null } }, [2000, 4000]],
    [{ reclass: { "50..": "nodata", 20: 10 } }, [4000, 2000]],
    [{ reclass: { 10: 10, 30: 30, "*": null } }, [2000, 2000]],
    [{ reclass: { 80: null, "*": 10 } }, [6000]],
    [{ group: group(["10..20"], [30]) }, [2000, 4000]],
    [{ group: group([20], ["*"]) }, [2000, 8000]],
    [{}, [2000, 8000]],
  ];
  for (const [request, hectares] of cases) {
    await cluster.visit(page, formOf("isle", request));
    await page.getByLabel("Set class 10 against the rest").click();
    await expect(page.locator(".findings:not([inert]) .chips")).toContainText("Class 10");
    const { classes } = await shownResult(page);
    expect(classes.map((each: { metrics: { ca: number } }) => each.metrics.ca)).toEqual(hectares);
  }
});

test("W706: the earlier map is an earlier year of the series, or is asked for", async ({
  page,
  cluster,
}) => {
  for (const name of ["alder_1980", "alder_2030", "fen_1990", "fen_2000", "fen_2010"])
    addMap(cluster, name, stripes(1, 2));
  await cluster.signIn(page, "maps/fen_1990");
  const earlier = page.getByLabel("Earlier date");
  await expect(earlier.locator("option:checked")).toHaveText("None");
  await expect(earlier).not.toContainText("fen_");
  await expect(button(page, "Find what changed")).toBeDisabled();
  await page.getByLabel("Year", { exact: true }).fill("2");
  await expect(earlier.locator("option:checked")).toHaveText("fen_2000");
  await earlier.selectOption("fen_1990");
  await button(page, "Find what changed").click();
  await expect(page.getByRole("heading", { name: "fen_1990 → fen_2010 done" })).toBeVisible();
});

test("W707: a circle reaches the pointer in every direction", async ({ page, cluster }) => {
  const file = `${cluster.dir}/degrees.tif`;
  const place = ["-a_srs", "EPSG:4326", "-a_ullr", "9.5", "52.5", "10.5", "51.5"];
  execFileSync("gdal_translate", ["-q", ...place, writeMap(cluster, "flat", stripes(1, 2)), file]);
  cluster.run("import", file, "--name=at-52-north");
  await cluster.signIn(page, "maps/at-52-north?view=0,0,100,100");
  await shownResult(page);
  const { width, height } = (await page.getByRole("application").boundingBox())!;
  const degrees = 100 / Math.min(width, height);
  // The length of a degree at 52° N.
  for (const [right, down, metres] of [
    [0, -100, 111_267],
    [100, 0, 68_678],
  ]) {
    await pickPen(page, "Circle");
    await drag(page, [0, 0], [right, down]);
    await page.mouse.up();
    await expect
      .poll(() => parseFloat(requestIn(page).radii) / (degrees * metres))
      .toBeCloseTo(1, 1.5);
  }
});

test("W708: a metric of cores goes with the depth, or its depth is shown", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, formOf("hanover", { metrics: ["np", "cpland"] }));
  await expect(page.getByLabel("Core areas")).toHaveValue("1");
  await expect(page.locator(".findings .chips")).toContainText("edge depth 1");
  await expect(page.getByRole("checkbox", { name: /cpland/ })).toBeChecked();
  await enter(page, "Core areas", "4");
  await expect(page.locator(".findings .chips")).toContainText("edge depth 4");
  await enter(page, "Core areas", "");
  await expect(page.locator(".findings .chips")).not.toContainText("edge depth");
  expect(Object.keys((await shownResult(page)).landscape.metrics)).toEqual(["np"]);
});

test("W709: refused points or radii dim the old result, and the reason is in sight", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, "maps/hanover");
  await button(page, "Polygons or points").click();
  await drop(page, "site,lon,lat\nA,9.5,52.3\n");
  const rows = page.locator(".findings:not(.outdated) .metrics tbody th");
  await expect(rows).toHaveText(["A 500m", "A 1km"]);
  for (const [mistake, reason] of [
    [() => drop(page, "site,lat,lon\nB,9.5,52.3\n"), "not swapped"],
    [() => drop(page, "site\nB\n"), "cannot be read"],
    [() => enter(page, "Radii", "500"), "not a radius"],
  ] as const) {
    await page.locator(".form h1").scrollIntoViewIfNeeded();
    await mistake();
    await expect(page.getByRole("alert")).toContainText(reason);
    await expect(page.getByRole("alert")).toBeInViewport({ ratio: 1 });
    await expect(page.locator(".findings")).toHaveClass(/outdated/);
    await expect(button(page, "Mend the regions first")).toBeDisabled();
    await button(page, "Go back to the form as it was").click();
    await expect(rows).toHaveText(["A 500m", "A 1km"]);
    await expect(page.getByLabel("Radii")).toHaveValue("500m, 1km");
  }
});

test("W710: a window beside the map is refused, and the last one stays", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "plot", stripes(1, 2));
  const window = [10, 10, 30, 30];
  await cluster.signIn(page, `${formOf("plot", { window })}&view=-100,-100,300,300`);
  await shownResult(page);
  await pickPen(page, "Window");
  await drag(page, [-250, -50], [-200, 50]);
  await page.mouse.up();
  await expect(page.getByRole("alert")).toContainText("holds no cell of the map");
  expect(requestIn(page).window).toEqual(window);
  await drag(page, [0, 0], [50, 50]);
  await page.mouse.up();
  await expect(page.getByRole("alert")).toBeHidden();
  await expect.poll(() => requestIn(page).window[0]).toBeGreaterThan(45);
});
