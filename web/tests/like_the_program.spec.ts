// The page takes and gives what the command line does.
import { expect } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { download, shownResult, test, tidy } from "./cluster";
import { addMap, doneJob, stripes, trendOf } from "./small_maps";

test("W405: the table of a job on several maps has them all", async ({ page, cluster }) => {
  addMap(cluster, "pair-a", stripes(1, 2));
  addMap(cluster, "pair-b", stripes(1, 2, 3));
  await cluster.signIn(page);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  for (const words of [[], ["--grid=50"]]) {
    const job = doneJob(cluster, "pair-*", "--metrics=np,pland,area_mn", ...words);
    await cluster.visit(page, `jobs/${job}`);
    const printed = cluster.run("result", job, "--format=csv");
    expect(tidy(await download(page, "Metrics (CSV)"))).toEqual(tidy(printed));
  }
});

test("W405: a job on one of several points runs again", async ({ page, cluster }) => {
  const sites = `${cluster.dir}/two-sites.csv`;
  writeFileSync(sites, "name,lon,lat\np,9.5,52.4\nq,9.6,52.4\n");
  const words = ["hanover", `--points=${sites}`, "--radii=500m,1km", "--region=p"];
  await cluster.signIn(page, `jobs/${doneJob(cluster, ...words)}`);
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect(page.locator(".findings:not([inert])")).toBeVisible();
  expect((await shownResult(page)).regions).toEqual(cluster.census(...words).regions);
});

test("W405: names that differ in the first of two years are a series", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "CLC2012_V2020", stripes(1, 2));
  addMap(cluster, "CLC2018_V2020", stripes(1, 2, 2, 2));
  await cluster.signIn(page, "maps/CLC2012_V2020");
  await expect(page.getByLabel("Year", { exact: true })).toBeVisible();
  expect(await trendOf(page, 1)).toEqual([50, 25]);
});

test("W405: sites with two columns of longitudes are refused", async ({ page, cluster }) => {
  const sites = `${cluster.dir}/two-longitudes.csv`;
  writeFileSync(sites, "name,long,lon,lat\np,9.4,9.6,52.4\n");
  await cluster.signIn(page, "maps/hanover");
  await page.getByRole("button", { name: "Polygons or points" }).click();
  await page.getByLabel("choose one").setInputFiles(sites);
  await expect(page.getByText("both the columns long and lon")).toBeVisible();
});

test("W405: a change has no card for a patch", async ({ page, cluster }) => {
  addMap(cluster, "pair-a", stripes(1, 2));
  await cluster.signIn(page, `jobs/${doneJob(cluster, "pair-a")}?patch=5,5`);
  await expect(page.getByLabel("The patch")).toContainText("Area");
  const change = doneJob(cluster, "pair-a", "pair-a", "--kind=change");
  await cluster.visit(page, `jobs/${change}?patch=5,5`);
  await expect(page.locator(".legend")).toBeVisible();
  await expect(page.getByLabel("The patch")).toHaveCount(0);
});
