import { expect, type Page } from "@playwright/test";
import { readFileSync } from "node:fs";
import { sample, test, tidy } from "./cluster";

const card = (page: Page) => page.getByRole("complementary", { name: "The patch" });
const cardRow = (page: Page, name: string) =>
  card(page).getByRole("row", { name: new RegExp(`^${name}`) });

test("results follow each change, and a link restores all that was chosen", async ({
  page,
  browser,
  cluster,
}) => {
  const { servers, token } = cluster.roster;
  await page.goto(`${servers[0]}/#/maps/hanover?token=${token}`);
  await expect(page.getByText(cluster.census("hanover").digest)).toBeVisible();
  const jobs = () => JSON.parse(cluster.run("jobs", "--format=json"));
  await page.getByRole("button", { name: /4-way/ }).click();
  const { digest } = cluster.census("hanover", "--connectivity", "4");
  await expect(page.getByText(digest)).toBeVisible();
  const earlier = jobs();
  await page.getByRole("button", { name: /8-way/ }).click();
  await page.getByRole("button", { name: /4-way/ }).click();
  await expect(page.getByText(digest)).toBeVisible();
  expect(jobs()).toEqual(earlier);

  const whole = await page.locator(".ol-scale-line").innerText();
  await page.locator(".metrics tbody tr").nth(1).click();
  const view = () => /view=[^&]*/.exec(page.url())?.[0];
  const before = view();
  await page.locator(".largest button").last().click();
  await expect.poll(view).not.toBe(before);
  await expect(cardRow(page, "Area")).toBeVisible();
  expect(page.url()).not.toContain(token);

  const other = await browser.newPage();
  await other.goto(page.url());
  await other.getByLabel("Your token").fill(token);
  await other.getByRole("button", { name: "Sign in" }).click();
  await expect(other.getByText(digest)).toBeVisible();
  for (const part of [".patch-card", ".ol-scale-line", ".metrics .selected"]) {
    await expect(other.locator(part)).toHaveText((await page.locator(part).textContent())!);
  }
  await expect(other.locator(".ol-scale-line")).not.toHaveText(whole);
  await other.close();
});

test("a clicked patch has its row of the patch table, however the landscape is cut", async ({
  page,
  cluster,
}) => {
  cluster.run("import", sample("forest_in_degrees.tif"), "--name", "degrees");
  await cluster.signIn(page, "maps/hanover");
  await page.getByRole("application").click();
  await expect(cardRow(page, "Area")).toContainText("ha");

  const cases: [string, object][] = [
    ["land", { window: [3000, 3000, 1500, 1300], reclass: { 20: 10, 30: 10 }, edge_depth: 2 }],
    ["land", { window: [4090, 3570, 700, 600], connectivity: 4 }],
    ["degrees", {}],
  ];
  for (const [i, [map, request]] of cases.entries()) {
    const id = cluster.run("submit", map, "--job", JSON.stringify(request), "--keep-patches");
    cluster.run("result", id, "--wait");
    cluster.run("patches", id, `${cluster.dir}/patches-${i}.csv`);
    const [, ...rows] = tidy(readFileSync(`${cluster.dir}/patches-${i}.csv`, "utf8")) as number[][];
    rows.sort((a, b) => b[3] - a[3]);
    for (const [, row, col, cells, , hectares, , core] of [rows[0], rows[5], rows.at(-1)!]) {
      await page.goto(`${cluster.roster.servers[0]}/#/jobs/${id}?patch=${col},${row}`);
      await expect(card(page)).toContainText(`Row ${row}, column ${col}`);
      await expect(card(page).getByTitle(`cells: ${cells}`, { exact: true })).toBeVisible();
      await expect(card(page).getByTitle(`area_ha: ${hectares}`, { exact: true })).toBeVisible();
      if (core) await expect(card(page).getByTitle(`core_ha: ${core}`)).toBeVisible();
    }
  }
});

test("a link that asks for a table of patches opens with its result", async ({ page, cluster }) => {
  await cluster.signIn(page, `maps/hanover?census=${encodeURIComponent('{"patches":true}')}`);
  await expect(page.getByText(cluster.census("hanover").digest)).toBeVisible();
});
