// The page takes and gives what the command line does.
import { expect } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { download, shownResult, test, tidy } from "./cluster";
import { addMap, doneJob, formOf, stripes, trendOf, writeMap } from "./small_maps";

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
  addMap(cluster, "CLC2006_V2020", stripes(1));
  addMap(cluster, "CLC2018_V2023", stripes(1, 2)); // W414: a second edition takes no year away.
  await cluster.signIn(page, "maps/CLC2012_V2020");
  await expect(page.getByLabel("Year", { exact: true })).toBeVisible();
  expect(await trendOf(page, 1)).toEqual([100, 50, 25]);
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

test("W406: ArcGIS's names are not dropped in silence", async ({ page, cluster }) => {
  const withTable = (name: string, rows: string) => {
    const map = writeMap(cluster, name, stripes(1, 2));
    writeFileSync(`${map}.csv`, rows);
    execFileSync("ogr2ogr", ["-oo", "AUTODETECT_TYPE=YES", `${map}.vat.dbf`, `${map}.csv`]);
    return [map, `${map}.vat.dbf`];
  };
  await cluster.signIn(page, "maps");
  const chooser = page.locator("input[type=file]");
  await chooser.setInputFiles(withTable("named", "Value,Name\n1,Forest\n2,No data\n"));
  await expect(page.getByText("names in named.tif.vat.dbf")).toBeVisible();
  await chooser.setInputFiles(withTable("counted", "Value,Count\n1,5000\n2,5000\n"));
  expect((await shownResult(page)).landscape.cells).toBe(10_000);
});

test("W407: a cell that the legend leaves out has no patch", async ({ page, cluster }) => {
  addMap(cluster, "with-48", stripes(12, 48, 23), "--fill=none");
  const form = formOf("with-48", { legend: "corine" });
  await cluster.signIn(page, `${form}&patch=5,5`);
  await expect(page.getByLabel("The patch")).toContainText("Area");
  await cluster.visit(page, `${form}&patch=50,5`);
  await expect(page).not.toHaveURL(/patch=/);
  await expect(page.getByLabel("The patch")).toHaveCount(0);
});

test("W407: a patch that no query can measure says where its metrics are", async ({
  page,
  cluster,
}) => {
  test.slow();
  cluster.run("synth", "--name=vast", "--size=50000x45000", "--preset=sparse", "--overwrite");
  const [{ col, row }] = cluster.census("vast", "--window=0,0,300,300").landscape.largest_patches;
  await cluster.signIn(page, `maps/vast?patch=${col},${row}`);
  await expect(page.getByLabel("The patch")).toContainText("too large to measure here", {
    timeout: 200_000,
  });
  cluster.run("maps", "delete", "vast");
});

test("H401: a link opens for a reader who sees only one of its years", async ({
  page,
  cluster,
}) => {
  for (const year of [2000, 2010]) addMap(cluster, `seen_${year}`, stripes(1, 2));
  await cluster.signIn(page, "maps/seen_2000");
  const { digest } = await shownResult(page);
  await expect(page).toHaveURL(/years=/);
  const link = page.url().split("#/")[1];
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Your token").waitFor();
  await page.goto("about:blank");
  const token = cluster.run("tokens", "create", "reader", "--role=query", "--maps=seen_2000");
  await cluster.signIn(page, link, token);
  await expect(page.locator(".findings")).toBeVisible();
  expect((await shownResult(page)).digest).toBe(digest);
});
