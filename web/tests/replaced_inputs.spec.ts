// What the page adds to a result is of the mask and the sets which that result has used.
import { expect, type Page } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { shownResult, test, type Cluster } from "./cluster";
import { addMap, doneJob, drawn, formOf, positionOf, square, stripes } from "./small_maps";

const northOf = (end: number) => (_: number, row: number) => (row < end ? 1 : 2);

function addSet(cluster: Cluster, name: string, geometry: object, ...words: string[]) {
  const file = `${cluster.dir}/${name}.geojson`;
  const crs = { type: "name", properties: { name: "EPSG:32632" } };
  writeFileSync(file, JSON.stringify({ ...drawn(geometry, { name: "a" }), crs }));
  cluster.run("regions", "add", name, file, "--overwrite", ...words);
}

function addRoad(cluster: Cluster, name: string, row: number) {
  const coordinates = [positionOf(0, row), positionOf(100, row)];
  addSet(cluster, name, { type: "LineString", coordinates }, "--as=barriers");
}

async function cardOfTheLargest(page: Page) {
  await page.locator(".largest button").first().click();
  return page.getByLabel("The patch");
}

const INPUTS = {
  mask: [{ mask: "park:1" }, (cluster, row) => addMap(cluster, "park", northOf(row))],
  road: [{ barriers: "road" }, (cluster, row) => addRoad(cluster, "road", row + 0.5)],
} satisfies Record<string, [object, (cluster: Cluster, row: number) => void]>;

for (const [name, [request, add]] of Object.entries(INPUTS)) {
  test(`W402: a job's page notices that its ${name} was replaced`, async ({ page, cluster }) => {
    addMap(cluster, "wood", stripes(1, 2));
    add(cluster, 70);
    const job = `jobs/${doneJob(cluster, "wood", "--job", JSON.stringify(request))}`;
    await cluster.signIn(page, job);
    await expect((await cardOfTheLargest(page)).getByTitle("area_ha: 3500")).toBeVisible();

    add(cluster, 10);
    await cluster.visit(page, job);
    const card = await cardOfTheLargest(page);
    await expect(card).toContainText("has been replaced");
    await expect(card.locator("table")).toHaveCount(0);
    await page.getByRole("link", { name: "Change and run again" }).click();
    await page.getByRole("button", { name: "Use the new map" }).click();
    const now = cluster.census("wood", "--job", JSON.stringify(request));
    expect((await shownResult(page)).digest).toBe(now.digest);
  });
}

test("R403: a job's page notices that an older road was restored", async ({ page, cluster }) => {
  addMap(cluster, "wood", stripes(1, 2));
  addRoad(cluster, "lane", 10.5);
  addRoad(cluster, "lane", 70.5);
  const job = doneJob(cluster, "wood", "--job", '{"barriers": "lane"}');
  const { trash } = JSON.parse(cluster.run("trash", "--format=json"));
  cluster.run("regions", "delete", "lane");
  cluster.run("trash", "restore", trash.find(({ name }: { name: string }) => name === "lane").id);
  await cluster.signIn(page, `jobs/${job}`);
  const card = await cardOfTheLargest(page);
  await expect(card).toContainText(/Area|replaced/);
  expect(await card.innerText()).toContain("has been replaced");
});

for (const [name, [request, add]] of Object.entries(INPUTS)) {
  test(`R403: a job's page knows its own ${name} among those from the trash`, async ({
    page,
    cluster,
  }) => {
    const [kind, stored] = name === "mask" ? ["maps", "park"] : ["regions", "road"];
    const inTrash = (): string[] =>
      JSON.parse(cluster.run("trash", "--format=json")).trash.map(({ id }: { id: string }) => id);
    const remove = () => {
      const before = inTrash();
      cluster.run(kind, "delete", stored);
      return inTrash().find((id) => !before.includes(id))!;
    };
    addMap(cluster, "wood", stripes(1, 2));
    add(cluster, 10);
    const older = remove();
    add(cluster, 70);
    const job = `jobs/${doneJob(cluster, "wood", "--job", JSON.stringify(request))}`;
    const own = remove();
    cluster.run("trash", "restore", older);
    await cluster.signIn(page, job);
    await expect(await cardOfTheLargest(page)).toContainText("has been replaced");
    await page.getByRole("link", { name: "Change and run again" }).click();
    await expect(page.getByRole("button", { name: "Use the new map" })).toBeVisible();

    remove();
    cluster.run("trash", "restore", own);
    await cluster.visit(page, job);
    await expect((await cardOfTheLargest(page)).getByTitle("area_ha: 3500")).toBeVisible();
    await page.getByRole("link", { name: "Change and run again" }).click();
    const now = cluster.census("wood", "--job", JSON.stringify(request));
    expect((await shownResult(page)).digest).toBe(now.digest);
  });
}

test("W411: a job in the zones of a map runs again, until those are replaced", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "wood", stripes(1, 2));
  addMap(cluster, "zones", northOf(70));
  const job = `jobs/${doneJob(cluster, "wood", "--regions", "zones")}`;
  await cluster.signIn(page, job);
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect(page).toHaveURL(/maps.wood/);
  await page
    .locator(".findings:not([inert])")
    .getByRole("button", { name: "1", exact: true })
    .click();
  await expect(page.locator(".largest button").first()).toContainText("3,500");
  await expect(page.getByRole("button", { name: "Use the new map" })).toHaveCount(0);

  addMap(cluster, "zones", northOf(10));
  await cluster.visit(page, job);
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect(page.getByRole("button", { name: "Use the new map" })).toBeVisible();
});

for (const replaced of ["mask", "set"]) {
  test(`W403: Before and after are of one ${replaced}`, async ({ page, cluster }) => {
    addMap(cluster, "wood", stripes(1, 2));
    addMap(cluster, "park", northOf(50));
    addSet(cluster, "farm", square(0, 0, 80));
    const edits = drawn(square(60, 0, 5), { class: 1 });
    edits.features.push({ ...drawn(square(70, 0, 5), { class: 1 }).features[0], id: 2 });
    const form = { mask: "park:1", regions: "farm", region_field: "name", metrics: ["ca"], edits };
    await cluster.signIn(page, `${formOf("wood", form)}&class=1&region=a`);
    const table = page.getByLabel("Before and after").locator("tbody");
    await expect(table).toContainText("2,5002,550");

    if (replaced === "mask") addMap(cluster, "park", northOf(20));
    else addSet(cluster, "farm", square(30, 0, 50));
    await expect(await cardOfTheLargest(page)).toContainText(
      replaced === "mask" ? "has been replaced" : "Area",
    );
    await page.getByRole("button", { name: "Undo" }).click();
    await expect(table).toContainText("1,0001,025");
  });
}

test("W412: a job's card is not of a legend that its mask got later", async ({ page, cluster }) => {
  addMap(cluster, "wood", stripes(1, 2));
  addMap(cluster, "coast", (_, row) => (row < 30 ? 1 : 48), "--reclass=48=48");
  const job = doneJob(cluster, "wood", "--mask=coast");
  const { servers, token } = cluster.roster;
  const saved = await page.request.put(`${servers[0]}/v1/maps/coast/legend`, {
    headers: { Authorization: `Bearer ${token}` },
    data: { legend: "corine" },
  });
  expect(saved.ok()).toBe(true);
  await cluster.signIn(page, `jobs/${job}`);
  const card = await cardOfTheLargest(page);
  await expect(card).toContainText(/Area|take it again/);
  expect(await card.innerText()).toMatch(/5,000|take it again/);
});

for (const [name, legend, leavesOut] of [
  ["shore", "corine", true],
  ["shore", { 48: { background: true } }, true],
  ["shore", { 48: "Dunes", 99: "No data" }, false],
  ["reserve", "corine", true],
  ["reserve", { 48: "Dunes", 99: "No data" }, false],
] as const) {
  test(`W412: a job keeps its numbers once ${name} has ${JSON.stringify(legend)}`, async ({
    page,
    cluster,
  }) => {
    const { servers, token } = cluster.roster;
    const save = async (legend: unknown) => {
      const headers = { Authorization: `Bearer ${token}` };
      const path = `${servers[0]}/v1/maps/${name}/legend`;
      await expect(await page.request.put(path, { headers, data: { legend } })).toBeOK();
    };
    addMap(cluster, "shore", stripes(48, 48, 48, 1), "--reclass=48=48");
    addMap(cluster, "reserve", (_, row) => (row < 30 ? 1 : 48), "--reclass=48=48");
    const words = name === "shore" ? ["shore"] : ["shore", "--mask=reserve"];
    const earlier = doneJob(cluster, ...words);
    await save(legend);
    try {
      const now = cluster.census(...words);
      await cluster.signIn(page, `jobs/${earlier}`);
      const card = await cardOfTheLargest(page);
      if (name === "reserve" && leavesOut) {
        await expect(card).toContainText("The legend of reserve has been replaced");
        await expect(card.locator("table")).toHaveCount(0);
      } else await expect(card.getByTitle("area_ha: 7500")).toBeVisible();
      await page.getByRole("link", { name: "Change and run again" }).click();
      if (leavesOut) await page.getByRole("button", { name: "Use the new map" }).click();
      expect((await shownResult(page)).digest).toBe(now.digest);

      const area = `area_ha: ${leavesOut ? { shore: 2500, reserve: 2250 }[name] : 7500}`;
      await expect((await cardOfTheLargest(page)).getByTitle(area)).toBeVisible();
      await cluster.visit(page, `jobs/${doneJob(cluster, ...words)}`);
      await expect((await cardOfTheLargest(page)).getByTitle(area)).toBeVisible();
      await page.getByRole("link", { name: "Change and run again" }).click();
      expect((await shownResult(page)).digest).toBe(now.digest);
    } finally {
      await save({});
    }
  });
}
