import { expect, type Page } from "@playwright/test";
import { download, test } from "./cluster";

/** How many pixels of the job's map have each colour. */
function coloursOn(page: Page): Promise<Record<string, number>> {
  return page.locator(".job-raster canvas").evaluate((canvas: HTMLCanvasElement) => {
    const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
    const counts: Record<string, number> = {};
    for (let i = 0; i < data.length; i += 4) {
      const rgb = (1 << 24) | (data[i] << 16) | (data[i + 1] << 8) | data[i + 2];
      const colour = `#${rgb.toString(16).slice(1)}`;
      if (data[i + 3] === 255) counts[colour] = (counts[colour] ?? 0) + 1;
    }
    return counts;
  });
}

async function openEditor(page: Page, kind: string, side: string) {
  const editor = page.getByRole("region", { name: "A map in a moving window" });
  await editor.getByRole("button", { name: kind }).click();
  await editor.getByLabel("The window's side").fill(side);
  return editor;
}

test("the form starts a density job, whose map has the summary's classes", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, "maps/land");
  const editor = await openEditor(page, "Forest density", "26");
  await editor.getByRole("checkbox").first().check();
  await editor.getByRole("button", { name: "Make the map" }).click();
  await expect(editor.getByText("choose 25 or 27")).toBeVisible();
  await editor.getByLabel("The window's side").fill("27");
  await editor.getByRole("button", { name: "Make the map" }).click();
  await expect(page.getByRole("cell", { name: "transitional" })).toBeVisible();
  await expect(page.getByText("interior (90 to 100%)")).toBeVisible();

  const { landscape } = JSON.parse(await download(page, "Everything (JSON)"));
  await page.getByLabel("Opacity").fill("1");
  const interiorShare = async () => {
    const { "#e6e6e6": notForest, ...forest } = await coloursOn(page);
    return (100 * forest["#14733a"]) / Object.values(forest).reduce((a, b) => a + b, 0);
  };
  await expect.poll(interiorShare).toBeCloseTo(landscape.metrics.interior, -0.5);
  expect(await download(page, "Metrics (CSV)")).toContain(",interior,");
});

test("the form starts a focal job with a stride, and gives its map and style", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page, "maps/hanover");
  const editor = await openEditor(page, "Any metric", "9");
  await editor.getByLabel("Metric to map").selectOption("Effective mesh size (mesh)");
  await editor.getByLabel("Stride").fill("2");
  await editor.getByRole("button", { name: "Make the map" }).click();
  await expect(page.getByRole("cell", { name: "mesh" })).toBeVisible();
  await expect(page.getByText("stride of 2")).toBeVisible();
  await page.getByLabel("Opacity").fill("1");
  await expect.poll(async () => Object.keys(await coloursOn(page)).length).toBe(10);
  expect(await download(page, "Map (GeoTIFF)")).toMatch(/^II\+/);
  expect(await download(page, "Its style for QGIS")).toContain("<qgis");
});

test("the scale of a focal map spans its own values", async ({ page, cluster }) => {
  const id = cluster.run(
    "submit",
    "hanover",
    "--kind=focal",
    "--metric=shdi",
    "--side=9",
    "--stride=4",
  );
  const { values } = JSON.parse(cluster.run("result", id, "--wait", "--format=json"));
  await cluster.signIn(page, `jobs/${id}`);
  await expect(page.getByLabel("Legend of the job's map")).toContainText(
    `to ${Number(values.most.toFixed(2))}Opacity`,
  );
});

test("a density job by region lists its regions", async ({ page, cluster }) => {
  const words = ["--kind=density", "--forest=23,24,25", "--side=9", "--grid=100", "--keep-density"];
  await cluster.signIn(page, `jobs/${cluster.run("submit", "hanover", ...words)}`);
  await expect(page.getByRole("cell", { name: "r1c1", exact: true })).toBeVisible();
  await expect(page.locator(".job-raster canvas")).toBeVisible();
});
