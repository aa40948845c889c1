import { expect, type Page } from "@playwright/test";
import { readdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { download, sample, keptJob, shownResult, test, type Cluster } from "./cluster";

const feature = (name: string, geometry: object) => ({
  type: "Feature",
  properties: { name },
  geometry,
});
const collection = (...features: object[]) => ({ type: "FeatureCollection", features });

const POINTS = collection(feature("A", { type: "Point", coordinates: [9.5, 52.25] }));
// prettier-ignore
const RING = [[9.4, 52.2], [9.6, 52.2], [9.5, 52.3], [9.4, 52.2]];
const POLYGONS = collection(feature("B", { type: "Polygon", coordinates: [RING] }));

// Too long for a job's record.
const RECLASS = Object.fromEntries(Array.from({ length: 500 }, (_, code) => [code, code % 2]));

// Between them, these have every option of a census.
const REQUESTS: Record<string, object> = {
  "a long reclass and a bbox": {
    reclass: RECLASS,
    bbox: [4_280_000, 3_230_000, 4_295_000, 3_245_000],
    connectivity: 4,
    metrics: ["np", "te", "cwed", "rpr", "simi", "para_mn"],
    medians: true,
    count_boundary: true,
    map_units: true,
    contrast: { "0:1": 0.5 },
    radius: "300m",
    gap: "250m",
    similarity: { "0:1": 0.5 },
    max_classes: 9,
    edge_depth: 2,
    convention: "landscapemetrics",
    tile: 64,
    no_reuse: true,
    patches: true,
    polygons: true,
    links: true,
    patch_metrics: ["shape"],
    min_area: 2,
    min_cells: 3,
    patch_classes: [1],
    geoparquet: true,
    labels: "area",
  },
  "points and radii": { regions: POINTS, region_field: "name", radii: ["500m", "3km"] },
  polygons: { regions: POLYGONS, region: ["B"], invalid: "skip", legend: "corine" },
  "changed cells": {
    burn: ["hanover:24=23"],
    edits: "plot",
    mask: "hanover:..24",
    barriers: "plot",
    barrier_width: "20m",
    mmu: "30ha",
    mmu_fill: "background",
    at: "sites",
    patches: true,
  },
  "the largest in each square": { grid: "5km", grid_origin: [0, 0], largest: 2, patches: true },
  "a grid": { grid: "5km", window: [10, 20, 500, 400], group: { wood: [23], rest: "*" } },
};

async function ask(page: Page, cluster: Cluster, path: string, data?: object) {
  const { servers, token } = cluster.roster;
  const answer = await page.request.fetch(`${servers[0]}/v1/${path}`, {
    method: data ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    data,
  });
  expect(answer.ok(), await answer.text()).toBe(true);
  return answer.json();
}

async function submit(page: Page, cluster: Cluster, request: object): Promise<string> {
  return (await ask(page, cluster, "jobs", { raster: "hanover", ...request })).id;
}

function storeEdits(cluster: Cluster) {
  const file = `${cluster.dir}/plot.shapes`;
  const features = POLYGONS.features.map((each) => ({ ...each, properties: { class: 23 } }));
  writeFileSync(file, JSON.stringify({ ...POLYGONS, features }));
  cluster.run("regions", "add", "plot", file, "--as", "edits");
  writeFileSync(file, JSON.stringify(POINTS));
  cluster.run("regions", "add", "sites", file, "--as", "at");
}

async function cancelledJob(page: Page, cluster: Cluster, request: object) {
  cluster.signalWorkers("SIGSTOP");
  try {
    const id = await submit(page, cluster, request);
    await ask(page, cluster, `jobs/${id}/cancel`, {});
    return id;
  } finally {
    cluster.signalWorkers("SIGCONT");
  }
}

/** On a map of its own, whose files are away while the job runs. */
async function failedJob(page: Page, cluster: Cluster, request: object) {
  const folder = `${cluster.dir}/cluster/store/maps`;
  const files = () => readdirSync(folder, { recursive: true }).map((name) => `${folder}/${name}`);
  const others = new Set(files());
  const raster = `fragile-${others.size}`;
  cluster.run("import", sample("clc.tif"), "--name", raster);
  const own = files().filter((file) => !others.has(file) && file.endsWith(".cells"));
  await cluster.withoutWorkers(() => own.forEach((file) => renameSync(file, `${file}.away`)));
  const id = await submit(page, cluster, { ...request, raster });
  await expect
    .poll(async () => (await ask(page, cluster, `jobs/${id}?wait=1`)).cause)
    .toBe("damaged");
  for (const file of own) renameSync(`${file}.away`, file);
  return id;
}

/** All that a job found, and the options that it ran with, apart from how its regions came. */
function findings(cluster: Cluster, id: string) {
  const { run, ...found } = JSON.parse(cluster.run("result", id, "--wait", "--format", "json"));
  return { ...found, job: { ...run.job, regions: undefined, radii: undefined } };
}

async function openForm(page: Page, cluster: Cluster, id: string) {
  await page.goto(`${cluster.roster.servers[0]}/#/jobs/${id}`);
  await page.getByRole("link", { name: "Change and run again" }).click();
}

test("the requests above leave no option out", () => {
  const file = new URL("../../qgis/patchcensus_qgis/declared.json", import.meta.url);
  const declared: { name: string }[] = JSON.parse(readFileSync(file, "utf8")).census;
  const used = new Set(Object.values(REQUESTS).flatMap((each) => Object.keys(each)));
  // The page does not offer to run a job again that has a table of regions, or several layers.
  for (const name of ["region_table", "loss_year", "years"]) used.add(name);
  expect(declared.map(({ name }) => name).filter((name) => !used.has(name))).toEqual([]);
});

for (const [title, request] of Object.entries(REQUESTS)) {
  test(`a job with ${title} runs again as it was, done, failed or cancelled`, async ({
    page,
    cluster,
  }) => {
    if ("edits" in request) storeEdits(cluster);
    const done = await submit(page, cluster, request);
    const expected = findings(cluster, done);
    await cluster.signIn(page);
    const failed = await failedJob(page, cluster, request);
    for (const id of [done, failed, await cancelledJob(page, cluster, request)]) {
      await openForm(page, cluster, id);
      const { landscape, classes, regions } = await shownResult(page);
      expect([landscape, classes, regions]).toEqual([
        expected.landscape,
        expected.classes,
        expected.regions,
      ]);
      expect(findings(cluster, await keptJob(page))).toEqual(expected);
    }
  });
}

test("every option that is in force shows, and can be removed", async ({ page, cluster }) => {
  const bbox = [4_280_000, 3_230_000, 4_295_000, 3_245_000];
  await cluster.signIn(page);
  await openForm(page, cluster, await cancelledJob(page, cluster, { bbox, max_classes: 9 }));
  const whole = page.getByRole("button", { name: "Whole map" });
  await expect(whole).toHaveAttribute("aria-pressed", "false");
  await whole.click();
  await page.getByLabel("Remove max_classes").click();
  await expect(page.getByText("Other options")).toBeHidden();
  expect(findings(cluster, await keptJob(page))).toEqual(
    findings(cluster, await submit(page, cluster, {})),
  );
});

test("a link keeps its polygons through a change, or says that they are lost", async ({
  page,
  cluster,
}) => {
  writeFileSync(`${cluster.dir}/plot.geojson`, JSON.stringify(POLYGONS));
  await cluster.signIn(page, "maps/hanover");
  await page.getByRole("button", { name: "Polygons or points" }).click();
  await page.getByLabel("choose one").setInputFiles(`${cluster.dir}/plot.geojson`);
  await expect(page.locator(".metrics tbody th")).toHaveText(["B"]);
  await page.getByLabel("Keep a table of every patch").check();
  await expect(page).toHaveURL(/patches/);
  await page.reload();
  await expect(page.locator(".metrics tbody th")).toHaveText(["B"]);

  const tooLong = structuredClone(POLYGONS);
  Object.assign(tooLong.features[0], { properties: { name: "Long", remark: "x".repeat(5000) } });
  writeFileSync(`${cluster.dir}/plot.geojson`, JSON.stringify(tooLong));
  await page.getByLabel("choose one").setInputFiles(`${cluster.dir}/plot.geojson`);
  await expect(page.locator(".metrics tbody th")).toHaveText(["Long"]);
  await keptJob(page);
  await page.getByRole("button", { name: /4-way/ }).click();
  await expect(page).toHaveURL(/connectivity/);
  await page.reload();
  await expect(page.locator(".metrics tbody th")).toHaveText(["Long"]);

  await page.getByLabel("choose one").setInputFiles(`${cluster.dir}/plot.geojson`);
  await expect(page).not.toHaveURL(/job%3A/);
  await page.reload();
  await expect(page.getByRole("alert")).toContainText("could not be restored: regions");
  await page.getByRole("button", { name: "Go on without them" }).click();
  await expect(page.getByRole("button", { name: "Keep as a job" })).toBeEnabled();
});

test("groups that are named by numbers keep their order", async ({ page, cluster }) => {
  const { servers, token } = cluster.roster;
  const answer = await page.request.post(`${servers[0]}/v1/jobs`, {
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    data: Buffer.from('{"raster": "hanover", "group": {"2020": [23], "1990": "*"}}'),
  });
  await cluster.signIn(page, `jobs/${(await answer.json()).id}`);
  await expect(page.locator(".metrics tbody th")).toHaveText([/2020/, /1990/]);
});

test("a class that was left out is set against the rest alone", async ({ page, cluster }) => {
  await cluster.signIn(page, 'maps/hanover?census={"reclass":{"23":null,"24":null}}');
  await page.getByLabel("Set class 23 against the rest").click();
  await expect(page.locator(".metrics tbody th")).toHaveCount(2);
  const { run } = JSON.parse(await download(page, "Everything"));
  expect(run.job.group[0].classes).toEqual([23]);
});

test("units follow the convention", async ({ page, cluster }) => {
  const metrics = ["para_mn", "dcore_mn"];
  const usual = await submit(page, cluster, { metrics });
  const theirs = await submit(page, cluster, { metrics, convention: "landscapemetrics" });
  await cluster.signIn(page, `jobs/${theirs}`);
  await expect(page.locator(".metrics thead th")).toHaveText([
    /Class/,
    /m\/m²/,
    /cores in a patch/,
  ]);
  await expect(page.getByText("as landscapemetrics")).toBeVisible();
  await page.goto(`${cluster.roster.servers[0]}/#/jobs/${usual}/${theirs}`);
  await expect(page.getByText("follow different conventions")).toBeVisible();
  await expect(page.getByText("m/ha")).toBeHidden();
});

test("a submission whose answers are lost makes one job", async ({ page, cluster }) => {
  const keys: string[] = [];
  await page.route("**/v1/jobs", (route) => {
    keys.push(route.request().headers()["idempotency-key"]);
    return keys.length <= 4 ? route.abort() : route.continue();
  });
  await cluster.signIn(page, "maps/hanover");
  await keptJob(page);
  expect(new Set(keys).size).toBe(1);
});

test("a key that a link or a file of regions gives twice is named", async ({ page, cluster }) => {
  await cluster.signIn(page, 'maps/hanover?census={"group":{"a":[23],"a":[24]}}');
  await expect(page.getByRole("alert")).toContainText("the key 'a' twice");

  const twice = JSON.stringify(POLYGONS).replace('"features"', '"features":[],"features"');
  writeFileSync(`${cluster.dir}/twice.geojson`, twice);
  await page.goto(`${cluster.roster.servers[0]}/#/maps/hanover`);
  await page.reload();
  await page.getByRole("button", { name: "Polygons or points" }).click();
  await page.getByLabel("choose one").setInputFiles(`${cluster.dir}/twice.geojson`);
  await expect(page.getByRole("alert")).toContainText("the key 'features' twice");
});
