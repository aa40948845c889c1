// Places, roads and plantings that are drawn on the map, and their years.
import { expect, type Page } from "@playwright/test";
import { existsSync, writeFileSync } from "node:fs";
import { download, shownResult, test, tidy, type Cluster } from "./cluster";
import { clickAlong, drag, moveTo, pickPen, requestIn, take, type Spot } from "./pointer";

const YEARS = [1990, 2005, 2020];

async function openSeries(page: Page, cluster: Cluster) {
  for (const year of YEARS) {
    const file = `${cluster.dir}/${year}.tif`;
    if (existsSync(file)) continue;
    cluster.run("synth", file, "--preset=country", `--year=${year}`, "--size=1500x1500");
    cluster.run("import", file, `--name=realm_${year}`);
  }
  await cluster.signIn(page);
  await page.getByRole("link", { name: /^realm_1990–2020/ }).click();
  await shownResult(page);
}

/** What `verify` finds for the request in the page's link. */
function verified(page: Page, cluster: Cluster, year = 2020) {
  const { regions, edits, barriers, radii, region_field, ...rest } = requestIn(page);
  const files = Object.entries({ [radii ? "points" : "regions"]: regions, edits, barriers });
  const words = files.flatMap(([name, shapes]) => {
    if (shapes)
      writeFileSync(
        `${cluster.dir}/${name}.geojson`,
        JSON.stringify({ ...shapes, crs: undefined }),
      );
    return shapes ? [`--${name}=${cluster.dir}/${name}.geojson`] : [];
  });
  if (regions) words.push(`--region-field=${region_field}`);
  if (radii) words.push(`--radii=${radii}`);
  const map = `${cluster.dir}/${year}.tif`;
  const result = JSON.parse(
    cluster.run("verify", map, "--format=json", "--job", JSON.stringify(rest), ...words),
  );
  return result.regions?.[0] ?? result;
}

async function expectVerified(page: Page, cluster: Cluster, year?: number) {
  const { classes } = verified(page, cluster, year);
  expect(classes.length).toBeGreaterThan(1);
  await expect(async () => {
    const shown = await shownResult(page);
    expect((shown.regions?.[0] ?? shown).classes).toEqual(classes);
  }).toPass({ timeout: 30_000 });
}

test("a drawn outline has its years, and makes no job", async ({ page, cluster }) => {
  await openSeries(page, cluster);
  const jobs = cluster.run("jobs", "--format=json");
  await pickPen(page, "Outline");
  await clickAlong(page, [-80, -60], [70, -70], [90, 50], [-20, 80], [-80, -60]);
  await expect(page).toHaveURL(/Polygon/);
  await expectVerified(page, cluster);

  await page.locator(".trend:not([inert])").waitFor();
  await expect(
    page.getByLabel("Share of landscape over the years").locator("circle").first(),
  ).toBeAttached();
  const rows = tidy(await download(page, "Years (CSV)"));
  for (const year of YEARS) {
    const [{ name, metrics, class: code }] = verified(page, cluster, year).classes;
    expect(rows).toContainEqual([`realm_${year}`, year, "class", code, name, "ed", metrics.ed]);
  }

  await page.getByLabel("Year", { exact: true }).fill("0");
  await expect(page).toHaveURL(/realm_1990/);
  await expectVerified(page, cluster, 1990);
  await page.reload();
  await expectVerified(page, cluster, 1990);
  expect(cluster.run("jobs", "--format=json")).toBe(jobs);

  await page.getByRole("button", { name: "Whole map" }).first().click();
  await page.getByLabel("Year", { exact: true }).fill("1");
  await expect(page).toHaveURL(/realm_2005/);
  await page.getByRole("button", { name: "Find what changed" }).click();
  await expect(page.getByRole("heading", { name: "realm_1990 → realm_2005 done" })).toBeVisible();
});

test("a circle is moved and resized", async ({ page, cluster }) => {
  await openSeries(page, cluster);
  await pickPen(page, "Circle");
  await drag(page, [0, 0], [60, 0]);
  await page.mouse.up();
  await expect(page).toHaveURL(/radii/);
  await expectVerified(page, cluster);
  const first = requestIn(page);

  await take(page, [60, 0]);
  await moveTo(page, [90, 0]);
  await page.mouse.up();
  await expect
    .poll(() => parseFloat(requestIn(page).radii) / parseFloat(first.radii))
    .toBeCloseTo(1.5, 1);
  await take(page, [0, 0]);
  await moveTo(page, [-30, 20]);
  await page.mouse.up();
  await expect.poll(() => requestIn(page).regions).not.toEqual(first.regions);
  await expectVerified(page, cluster);
});

test("a window's numbers follow the hand, and Escape cancels", async ({ page, cluster }) => {
  await openSeries(page, cluster);
  await pickPen(page, "Outline");
  await page.keyboard.press("Escape");
  await expect(page.locator(".drawing")).toBeHidden();
  await pickPen(page, "Window");
  await drag(page, [-50, -40], [50, 40]);
  await page.mouse.up();
  await expect(page).toHaveURL(/window/);
  const { window } = requestIn(page);
  const digest = page.getByText(verified(page, cluster).digest);
  await expect(digest).toBeVisible();

  await take(page, [50, 40]);
  await moveTo(page, [90, 70]);
  await expect(digest).toBeHidden();
  await page.keyboard.press("Escape");
  await expect(digest).toBeVisible();
  await page.mouse.up();

  await take(page, [0, 0]);
  await moveTo(page, [30, 10]);
  await page.mouse.up();
  await expect.poll(() => requestIn(page).window[0]).toBeGreaterThan(window[0]);
  expect(requestIn(page).window.slice(2)).toEqual(window.slice(2));
  await expectVerified(page, cluster);
});

test("a road and a planting show before and after, and are undone in turn", async ({
  page,
  cluster,
}) => {
  await openSeries(page, cluster);
  const before = verified(page, cluster);
  await pickPen(page, "Draw a road");
  await clickAlong(page, [-150, -90], [0, 10], [160, 40], [160, 40]);
  await page.getByLabel("Plant").selectOption("Tree cover");
  await clickAlong(page, [-60, 30], [20, 50], [-30, 100], [-60, 30]);
  await expect(page).toHaveURL(/barriers.*edits/);
  await expectVerified(page, cluster);
  const edges = page.getByLabel("Before and after").getByRole("row", { name: /^Edge density/ });
  await expect(edges.getByRole("cell")).toHaveText([
    ...[before, verified(page, cluster)].map((each) => each.landscape.metrics.ed.toPrecision(4)),
    /%/,
  ]);

  const link = page.url();
  const [largest] = verified(page, cluster).landscape.largest_patches;
  await page.locator(".largest button").first().click();
  await expect(page.getByTitle(`area_ha: ${largest.area_ha}`, { exact: true })).toBeVisible();
  // Within the planting, and on either side of the road. Only a patch with an outline has the button.
  for (const spot of [
    [-25, 60],
    [0, 16],
    [0, 4],
  ] as Spot[]) {
    await page.getByRole("button", { name: "Close" }).click();
    await page.goto(link);
    await page.reload();
    await shownResult(page);
    await moveTo(page, spot);
    await page.mouse.down();
    await page.mouse.up();
    await expect(page.getByRole("button", { name: "Zoom to it" })).toBeVisible();
  }

  await page.getByRole("button", { name: "Undo" }).click();
  await expect.poll(() => Object.keys(requestIn(page))).toEqual(["barriers"]);
  await page.getByRole("button", { name: "Undo" }).click();
  await expect(page.getByText(before.digest)).toBeVisible();
});

test("a picked square has its years", async ({ page, cluster }) => {
  await openSeries(page, cluster);
  await page.getByRole("button", { name: "Grid" }).click();
  await page.getByRole("button", { name: "r3c4", exact: true }).click();
  await page.locator(".trend:not([inert])").waitFor();
  const { regions } = JSON.parse(
    cluster.run("verify", `${cluster.dir}/2005.tif`, "--grid=200", "--format=json"),
  );
  const { landscape } = regions.find((each: { region: string }) => each.region === "r3c4");
  expect(tidy(await download(page, "Years (CSV)"))).toContainEqual([
    "realm_2005",
    2005,
    "landscape",
    "NA",
    "NA",
    "ed",
    landscape.metrics.ed,
  ]);
});

test.describe("on a phone", () => {
  test.use({ viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true });

  test("a road is tapped out, though its button lies far below the map", async ({
    page,
    cluster,
  }) => {
    await openSeries(page, cluster);
    await pickPen(page, "Draw a road");
    const map = page.getByRole("application");
    await expect(map).toBeInViewport({ ratio: 0.99 });
    for (const [x, y] of [
      [90, 120],
      [200, 200],
      [300, 230],
      [300, 230],
    ])
      await map.tap({ position: { x, y } });
    await expect(page).toHaveURL(/barriers/);
    await expectVerified(page, cluster);
  });
});
