// Takes the pictures of the page in docs/images.
import type { Page } from "@playwright/test";
import { fileURLToPath } from "node:url";
import { test } from "../tests/cluster";

async function take(page: Page, name: string) {
  await page.mouse.move(0, 0);
  await page.waitForTimeout(4000); // For the map's flight, and its pictures.
  await page.screenshot({
    path: fileURLToPath(new URL(`../../docs/images/${name}.png`, import.meta.url)),
  });
}

const linkTo = (map: string, request: object) =>
  `maps/${map}?census=${encodeURIComponent(JSON.stringify(request))}`;

test("a patch", async ({ page, cluster }) => {
  const { classes } = cluster.census("hanover");
  const [{ col, row }] = classes.find(
    (each: { class: number }) => each.class === 23,
  ).largest_patches;
  await cluster.signIn(page, `${linkTo("hanover", { legend: "corine" })}&patch=${col},${row}`);
  await page.getByRole("button", { name: "Zoom to it" }).click();
  await take(page, "page");
});

test("regions", async ({ page, cluster }) => {
  const group = [
    { name: "Forest", classes: [23, 24, 25] },
    { name: "Other", classes: ["*"] },
  ];
  await cluster.signIn(
    page,
    `${linkTo("hanover", { group, grid: "5km", legend: "corine" })}&of=1&metric=pland`,
  );
  await take(page, "page-regions");
});

test("density", async ({ page, cluster }) => {
  const words = ["--kind=density", "--forest=23,24,25", "--side=81", "--keep-density"];
  await cluster.signIn(page, `jobs/${cluster.run("submit", "hanover", ...words)}`);
  await page.locator(".job-raster canvas").waitFor();
  await take(page, "page-density");
});

test("years", async ({ page, cluster }) => {
  for (let year = 1985; year <= 2024; ++year)
    cluster.run(
      "synth",
      `--name=country_${year}`,
      "--preset=country",
      `--year=${year}`,
      "--size=4000x4000",
    );
  await cluster.signIn(
    page,
    "maps/country_2024?view=1100,700,1800,2600&trend=np&trend_of=landscape",
  );
  await page.getByRole("button", { name: "Outline", exact: true }).click();
  await page.locator(".drawing").waitFor();
  const { x, y, width, height } = (await page.getByRole("application").boundingBox())!;
  for (const [right, down] of [
    [-150, -130],
    [30, -170],
    [150, -50],
    [110, 150],
    [-100, 170],
    [-150, -130],
  ]) {
    await page.mouse.move(x + width / 2 + right, y + height / 2 + down, { steps: 4 });
    await page.mouse.down();
    await page.mouse.up();
  }
  await take(page, "page-years");
});
