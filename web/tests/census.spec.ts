import { expect } from "@playwright/test";
import { readFileSync } from "node:fs";
import { download, OCEAN, shareOf, keptJob, SHRUBS, test, tidy, TREES } from "./cluster";

test("a census set up on the map is the one that the command line gives", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page);
  await page.getByRole("link", { name: /^land/ }).click();
  await expect.poll(() => shareOf(OCEAN, page)).toBeGreaterThan(0.1);
  await expect.poll(() => shareOf(SHRUBS, page)).toBeGreaterThan(0);

  await page.getByLabel("Shrubland").selectOption({ label: "Join Tree cover" });
  await page.getByLabel("Ocean").selectOption({ label: "Leave out" });
  await expect
    .poll(async () => (await shareOf(OCEAN, page)) + (await shareOf(SHRUBS, page)))
    .toBe(0);
  await expect.poll(() => shareOf(TREES, page)).toBeGreaterThan(0.02);

  await page.getByRole("button", { name: "Window", exact: true }).click();
  await expect(page.locator(".drawing")).toBeVisible();
  const { x, y, width, height } = (await page.getByRole("application").boundingBox())!;
  await page.mouse.move(x + width / 3, y + height / 2.5);
  await page.mouse.down();
  await page.mouse.move(x + width / 2, y + height / 2, { steps: 4 });
  await page.mouse.up();
  const field = async (name: string) =>
    Number(await page.getByLabel(name, { exact: true }).inputValue());
  const window = await Promise.all(["Column", "Row", "Columns", "Rows"].map(field));
  // The drag ended in the middle of the map's place.
  expect(
    Math.abs(window[0] + window[2] - 6000) + Math.abs(window[1] + window[3] - 4500),
  ).toBeLessThan(60);

  await page.getByRole("button", { name: /4-way/ }).click();
  await page.getByLabel("Keep a table of every patch").check();
  await page.getByLabel("Keep a map with").check();
  const expected = cluster.census(
    "land",
    "--connectivity",
    "4",
    "--reclass",
    "20=10,110=nodata",
    "--window",
    window.join(),
  );
  await expect(page.getByText(expected.digest)).toBeVisible();
  await expect(page.getByRole("row", { name: /Tree cover \+ Shrubland/ })).toContainText(
    expected.classes[0].patches.toLocaleString("en"),
  );

  const id = await keptJob(page);
  cluster.run("patches", id, `${cluster.dir}/patches.csv`);
  expect(await download(page, "Every patch (CSV)")).toBe(
    readFileSync(`${cluster.dir}/patches.csv`, "utf8"),
  );
  cluster.run("patches", id, `${cluster.dir}/patches.parquet`);
  const parquet = readFileSync(`${cluster.dir}/patches.parquet`, "utf8");
  expect((await download(page, "Every patch (Parquet)")) === parquet).toBe(true);
  cluster.run("labels", id, `${cluster.dir}/labels.tif`);
  const labels = readFileSync(`${cluster.dir}/labels.tif`, "utf8");
  expect((await download(page, "Labelled map")) === labels).toBe(true);
  expect(tidy(await download(page, "Metrics (CSV)"))).toEqual(
    tidy(cluster.run("result", id, "--format", "csv")),
  );
  expect(JSON.parse(await download(page, "Everything")).classes).toEqual(expected.classes);
});

test("a job's address opens on any node, and its report can be explored", async ({
  page,
  cluster,
}) => {
  const id = cluster.run("submit", "land");
  const { classes } = JSON.parse(cluster.run("result", id, "--wait", "--format", "json"));
  await cluster.signIn(page, `jobs/${id}`, undefined, 2);

  await page.getByRole("button", { name: "Edge density m/ha" }).click();
  const byEdge = [...classes].sort((a, b) => b.metrics.ed - a.metrics.ed).map((each) => each.name);
  await expect(page.locator(".metrics tbody th")).toHaveText(byEdge);
  await expect(page.getByLabel("Edge density for each class").locator("rect")).toHaveCount(
    classes.length,
  );
  await expect(
    page.getByLabel("Distribution of patch sizes").locator("circle").first(),
  ).toBeAttached();
  await page.getByText("Columns").click();
  await page.getByLabel(/^Clumpiness/).check();
  await page.getByText("Columns").click();
  await expect(page.getByRole("button", { name: "Clumpiness" })).toHaveAttribute(
    "title",
    /^clumpy: \w+/,
  );

  await expect.poll(() => shareOf(TREES, page)).toBeGreaterThan(0.02);
  const wholeScale = await page.locator(".ol-scale-line").innerText();
  await page.mouse.move(1050, 480);
  await page.mouse.wheel(0, -900);
  await expect(page.locator(".ol-scale-line")).not.toHaveText(wholeScale);
  await page.locator(".metrics").getByRole("button", { name: "Inland water" }).click();
  await expect.poll(() => shareOf(TREES, page)).toBe(0);

  await page.locator(".metrics").getByRole("button", { name: "Built-up" }).click();
  const scale = await page.locator(".ol-scale-line").innerText();
  await page.locator(".largest button").last().click();
  await expect(page.locator(".ol-scale-line")).not.toHaveText(scale);
  await expect.poll(() => shareOf("#fa0000", page)).toBeGreaterThan(0.02);
});

test("a job is changed, run again and set beside the first", async ({ page, cluster }) => {
  const request = [
    "land",
    "--reclass",
    "10=1,20=1",
    "--window",
    "4000,3000,2000,2000",
    "--metrics",
    "np,ed",
  ];
  const first = cluster.run("submit", ...request);
  await cluster.signIn(page, `jobs/${first}`);
  await page.getByRole("link", { name: "Change and run again" }).click();
  await page.getByRole("button", { name: /4-way/ }).click();
  await page.getByLabel(/^Median patch area/).check();
  await page.getByLabel("Core areas").fill("2");
  await page.getByLabel("Core areas").blur();
  await page.getByLabel(/ cpland$/).check();
  const second = await keptJob(page);
  await expect(page.getByRole("button", { name: "Median patch area" })).toBeVisible();
  await expect(page.getByText("edge depth 2")).toBeVisible();
  await expect(page.locator(".metrics thead th")).toHaveCount(5);

  await page.getByRole("link", { name: "Jobs" }).click();
  await page.getByLabel(`Compare ${first}`).check();
  await page.getByLabel(`Compare ${second}`).check();
  await page.getByRole("link", { name: "Compare these two" }).click();
  const counts = ["8", "4"].map((rule) =>
    cluster.census(...request, "--connectivity", rule).landscape.patches.toLocaleString("en"),
  );
  await expect(page.getByRole("row", { name: /^Patches/ }).getByRole("cell")).toHaveText([
    ...counts,
    /^\+/,
  ]);
  await expect(page.getByRole("row", { name: /^Edge density/ })).toContainText("same");
  for (const side of await page.locator(".side").all()) {
    await expect.poll(() => shareOf(TREES, side)).toBeGreaterThan(0);
  }
});

test("a running job shows its parts on another node, and then its timeline", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, "cluster", undefined, 1);
  await expect(page.locator(".workers li")).toHaveCount(3);
  // Tiny tiles make it slow.
  const slow = cluster.run("submit", "land", "--tile", "1");
  await page.goto(page.url().replace("cluster", `jobs/${slow}`));
  await expect(page.getByText(/\d+ of \d+ parts? finished/)).toBeVisible();
  await page.getByRole("link", { name: "timeline" }).click();
  await expect(page.getByLabel("Timeline of the job's parts")).toContainText("worker-");
  await page.goBack();
  await page.getByRole("button", { name: "Cancel" }).click();
  await expect(page.getByRole("alert")).toContainText(/cancelled/i);

  const id = cluster.run("submit", "land");
  const { run } = JSON.parse(cluster.run("result", id, "--wait", "--format", "json"));
  await page.goto(page.url().replace(`jobs/${slow}`, `cluster/${id}`));
  await expect(
    page.getByLabel("Timeline of the job's parts").locator("[aria-label=bar] > *"),
  ).toHaveCount(run.timeline.length);
});
