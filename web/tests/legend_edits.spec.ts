// A new colour or name changes no number.
import { expect, type Page } from "@playwright/test";
import { shownResult, test } from "./cluster";
import { addMap, formOf, stripes, trendOf } from "./small_maps";

async function nameClass(page: Page, code: number) {
  await page.getByRole("button", { name: "Edit the legend" }).click();
  await page.getByLabel(`Colour of class ${code}`, { exact: true }).fill("#ff0000");
  await page.getByLabel(`Name of class ${code}`, { exact: true }).fill("Fields");
  await page.getByRole("button", { name: "Save with the map" }).click();
  await expect(page.getByRole("button", { name: "Edit the legend" })).toBeVisible();
  await expect(page.getByRole("row", { name: /^Fields/ })).toBeVisible();
}

const classesIn = (result: { classes: { class: number; name: string }[] }) =>
  result.classes.map((each) => [each.class, each.name]);

const LEGENDS = {
  product: "corine",
  background: { 23: "Broad-leaved forest", 48: { name: "Sea", background: true } },
  named: { 23: "Broad-leaved forest", 48: "No data" },
};
const EXPECTED = [
  [12, "Fields"],
  [23, "Broad-leaved forest"],
];

for (const [name, legend] of Object.entries(LEGENDS)) {
  test(`W401: an edited legend leaves out what it did (${name})`, async ({ page, cluster }) => {
    addMap(cluster, name, stripes(12, 23, 23, 48));
    await cluster.signIn(page, formOf(name, { legend }));
    const before = await shownResult(page);
    await nameClass(page, 12);
    const ofOthers = JSON.parse(cluster.run("query", name, "--format=json"));
    for (const result of [await shownResult(page), ofOthers]) {
      expect(classesIn(result)).toEqual(EXPECTED);
      expect(result.landscape.metrics.ta).toBe(before.landscape.metrics.ta);
    }
  });
}

test("an edited legend keeps the map's own names", async ({ page, cluster }) => {
  addMap(cluster, "own", stripes(12, 23), "--legend=corine");
  await cluster.signIn(page, formOf("own", {}));
  await nameClass(page, 12);
  expect(classesIn(await shownResult(page))).toEqual(EXPECTED);
});

test("W413: a new colour keeps the no-data of another year's legend", async ({ page, cluster }) => {
  addMap(cluster, "saved_2000", stripes(12, 23));
  addMap(cluster, "saved_2010", stripes(12, 48, 48, 23), "--fill=none");
  const { servers, token } = cluster.roster;
  const saved = await fetch(`${servers[0]}/v1/maps/saved_2010/legend`, {
    method: "PUT",
    headers: { Authorization: `Bearer ${token}` },
    body: '{"legend": "corine"}',
  });
  expect(saved.status).toBe(200);
  await cluster.signIn(page, "maps/saved_2000");
  expect(await trendOf(page, 23)).toEqual([50, 50]);
  await page.getByRole("button", { name: "Edit the legend" }).click();
  await page.getByLabel("Colour of class 12", { exact: true }).fill("#ff0000");
  await expect(page).toHaveURL(/ff0000/);
  expect(await trendOf(page, 23)).toEqual([50, 50]);
});
