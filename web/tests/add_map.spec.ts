import { expect } from "@playwright/test";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { Cluster, sample, test } from "./cluster";

const digestOf = (cluster: Cluster, ...words: string[]): string =>
  JSON.parse(cluster.run("run", ...words, "--format", "json")).digest;

test("a map is added from a file or a URL, and a bad one says what to do", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page);
  const choose = page.getByLabel("choose one");
  const cut = readFileSync(sample("clc.tif")).subarray(0, 20_000);
  await choose.setInputFiles({ name: "cut.tif", mimeType: "image/tiff", buffer: cut });
  await expect(page.getByRole("alert")).toContainText(/cut.tif .*export it again/);
  await page.getByLabel("URL").fill("https://example.org/map.tif");
  await page.getByRole("button", { name: "Fetch" }).click();
  await expect(page.getByRole("alert")).toContainText("is not a plain one below file://");

  await choose.setInputFiles(sample("plum_island.tif"));
  await expect(page.getByRole("alert")).toContainText("has 3 bands; choose the one");
  await page.getByLabel("Band").fill("2");
  await page.getByRole("button", { name: "Try again" }).click();
  await expect(
    page.getByText(digestOf(cluster, sample("plum_island.tif"), "--band", "2")),
  ).toBeVisible();

  await page.getByRole("link", { name: "Maps" }).click();
  await page.getByLabel("URL").fill(`file://${sample("clc.tif")}`);
  await page.getByRole("button", { name: "Fetch" }).click();
  await expect(page.getByText(digestOf(cluster, sample("clc.tif")))).toBeVisible();
  expect(cluster.run("maps")).not.toContain("cut");
});

test("an upload shows its progress, and cancelling it leaves nothing", async ({
  page,
  cluster,
}) => {
  await cluster.signIn(page);
  await page.route("**/slow.tif/1", () => {});
  const buffer = Buffer.alloc(5 << 20);
  await page
    .getByLabel("choose one")
    .setInputFiles({ name: "slow.tif", mimeType: "image/tiff", buffer });
  await expect(page.getByRole("progressbar")).toHaveAttribute("value", "0.5");
  const abandoned = page.waitForResponse((response) => response.request().method() === "DELETE");
  await page.getByRole("button", { name: "Cancel" }).click();
  expect((await abandoned).status()).toBe(204);
  await expect(page.getByText("Drop a GeoTIFF")).toBeVisible();
  await expect(page.getByRole("alert")).toBeHidden();
});

test("a map whose name has no Latin letters finds its world file", async ({ page, cluster }) => {
  const stem = `${cluster.dir}/карта`;
  const options = ["-q", "-co", "PROFILE=BASELINE", "-co", "TFW=YES"];
  execFileSync("gdal_translate", [...options, sample("clc.tif"), `${stem}.tif`]);
  await cluster.signIn(page);
  await page.getByLabel("choose one").setInputFiles([`${stem}.tif`, `${stem}.tfw`]);
  await page.getByLabel("Name").fill("karta");
  await page.getByLabel("Name").blur();
  await page.getByRole("button", { name: "Add it" }).click();
  await expect(page.getByRole("heading", { name: "karta", level: 1 })).toBeVisible();
  // The list of maps, which shows until the import is done, may have others of that size.
  await expect(page.getByText("2,000 × 2,000 cells, 2,500 km²", { exact: true })).toBeVisible();
});
