// Each number on the page is about what it seems to be about.
import { expect } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { sample, shownResult, test, type Cluster } from "./cluster";

function doneJob(cluster: Cluster, ...words: string[]) {
  const id = cluster.run("submit", ...words);
  return { id, ...JSON.parse(cluster.run("result", id, "--wait", "--format=json")) };
}

const shown = (count: number) => count.toLocaleString("en");

test("two jobs' classes are paired by what they mean, and not by their numbers", async ({
  page,
  cluster,
}) => {
  const a = doneJob(cluster, "hanover", "--group=towns=1,2", "--group=wood=23..25");
  const b = doneJob(cluster, "hanover", "--group=Wood=23,24,25", "--group=fields=12");
  await cluster.signIn(page, `jobs/${a.id}/${b.id}`);
  const cells = (name: RegExp) =>
    page.getByLabel("Class by class").getByRole("row", { name }).getByRole("cell");
  await expect(cells(/wood/i)).toHaveText([
    shown(a.classes[1].patches),
    shown(b.classes[0].patches),
    "same",
  ]);
  await expect(cells(/towns/).last()).toHaveText("");
  await expect(cells(/fields/).last()).toHaveText("");
});

test("one name does not pair different land", async ({ page, cluster }) => {
  const a = doneJob(cluster, "hanover", "--group=habitat=23", "--group=towns=2", "--group=rest=*");
  const b = doneJob(cluster, "hanover", "--group=habitat=12", "--group=rest=*");
  await cluster.signIn(page, `jobs/${a.id}/${b.id}`);
  for (const name of [/habitat/, /rest/])
    await expect(page.getByLabel("Class by class").getByRole("row", { name })).toHaveCount(2);
});

test("a patch's card follows the units of the form", async ({ page, cluster }) => {
  const mercator = `${cluster.dir}/mercator.tif`;
  execFileSync("gdalwarp", ["-q", "-t_srs", "EPSG:3857", sample("clc.tif"), mercator]);
  cluster.run("import", mercator, "--name=mercator", "--fill=0");
  const [onTheMap, onTheGround] = [["--map-units"], []].map(
    (words) => cluster.census("mercator", ...words).landscape.largest_patches[0],
  );
  const request = encodeURIComponent(JSON.stringify({ map_units: true }));
  await cluster.signIn(
    page,
    `maps/mercator?patch=${onTheMap.col},${onTheMap.row}&census=${request}`,
  );
  const area = page.getByRole("complementary", { name: "The patch" }).getByTitle(/^area_ha/);
  await expect(area).toHaveAttribute("title", new RegExp(`: ${Math.floor(onTheMap.area_ha)}`));
  await page.getByRole("button", { name: "Remove map_units" }).click();
  await expect(area).toHaveAttribute("title", new RegExp(`: ${Math.floor(onTheGround.area_ha)}`));
});

test("a message's advice can be followed on the page", async ({ page, cluster }) => {
  const polar = `${cluster.dir}/polar.tif`;
  execFileSync("gdalwarp", ["-q", "-t_srs", "EPSG:3995", sample("clc.tif"), polar]);
  cluster.run("import", polar, "--name=polar", "--fill=0");
  await cluster.signIn(page, "maps/polar");
  await page.getByRole("button", { name: "Map units" }).first().click();
  await page.getByRole("button", { name: "Choose", exact: true }).click();
  await page.getByLabel("prox_mn").check();
  await expect(page.getByRole("alert")).toContainText("“Search radius”");
  await page.getByLabel("Search radius").fill("1 KM");
  await page.keyboard.press("Enter");
  const words = ["--fill=0", "--map-units", "--metrics=prox_mn", "--radius=1km", "--format=json"];
  const { metrics } = JSON.parse(cluster.run("verify", polar, ...words)).landscape;
  expect((await shownResult(page)).landscape.metrics).toMatchObject(metrics);
});

test("a link waits once its map has been replaced", async ({ page, cluster }) => {
  cluster.run("synth", "--name=replaced", "--size=300x200", "--seed=1");
  await cluster.signIn(page, "maps/replaced");
  await expect(page.getByText(cluster.census("replaced").digest)).toBeVisible();
  cluster.run("import", sample("clc.tif"), "--name=replaced", "--overwrite");
  await page.reload();
  await expect(page.getByText("This map has been replaced")).toBeVisible();
  await expect(page.getByRole("button", { name: "Accept the new map first" })).toBeDisabled();
  await page.getByRole("button", { name: "Use the new map" }).click();
  await expect(page.getByText(cluster.census("replaced").digest)).toBeVisible();
});

test("a patch's card says when the window cuts it", async ({ page, cluster }) => {
  const card = page.getByRole("complementary", { name: "The patch" });
  const { row, col } = cluster.census("hanover").landscape.largest_patches[0];
  const cut = doneJob(cluster, "hanover", `--window=${col},${row},20,20`);
  await cluster.signIn(page, `jobs/${cut.id}?patch=${col},${row}`);
  await expect(card).toContainText("Only the part inside the window");
  await page.goto(
    `${cluster.roster.servers[0]}/#/jobs/${doneJob(cluster, "hanover").id}?patch=${col},${row}`,
  );
  await expect(card).toContainText(`Row ${row}, column ${col}`);
  await expect(card).not.toContainText("window");
});

test("the table of regions has numbers after its class has been regrouped away", async ({
  page,
  cluster,
}) => {
  const request = JSON.stringify({ grid: 300, group: { wood: [23], rest: "*" } });
  const [first] = cluster.census("hanover", "--job", request).regions;
  await cluster.signIn(page, `maps/hanover?of=23&metric=np&census=${encodeURIComponent(request)}`);
  await expect(
    page
      .getByRole("row", { name: /^r0c0/ })
      .getByTitle(String(first.landscape.patches), { exact: true }),
  ).toBeVisible();
});

test("a job on several maps shows each, and a change by region its transitions", async ({
  page,
  cluster,
}) => {
  for (const seed of "12")
    cluster.run("synth", `--name=layer-${seed}`, "--size=300x200", `--seed=${seed}`);
  const { id, layers } = doneJob(cluster, "layer-*");
  await cluster.signIn(page, `jobs/${id}`);
  await expect(page.getByText(layers[0].digest)).toBeVisible();
  await page.getByLabel("The map to show").selectOption({ label: "layer-2" });
  await expect(page.getByText(layers[1].digest)).toBeVisible();

  const change = doneJob(cluster, "layer-*", "--kind=change", "--grid=200");
  await page.goto(`${cluster.roster.servers[0]}/#/jobs/${change.id}`);
  const row = page.getByLabel("Transitions by region").locator("tbody tr").first();
  await expect(row.locator("td").nth(2)).toHaveText(shown(change.regions[0].transitions[0].cells));
});
