// The card of a patch in a job on several maps.
import { expect } from "@playwright/test";
import { test } from "./cluster";
import { addMap, doneJob, stripes } from "./small_maps";

test("C603: a patch is measured with the saved legend of its own map", async ({
  page,
  cluster,
}) => {
  const { servers, token } = cluster.roster;
  const headers = { Authorization: `Bearer ${token}` };
  const years = [
    ["named_1990", { 23: { name: "Wood" }, 12: { name: "Field" } }, /Wood/],
    ["named_2000", { 23: { name: "No data" }, 12: { name: "Meadow" } }, /Meadow/],
  ] as const;
  for (const [name, legend] of years) {
    addMap(cluster, name, stripes(23, 23, 23, 12, 12));
    const path = `${servers[0]}/v1/maps/${name}/legend`;
    await expect(await page.request.put(path, { headers, data: { legend } })).toBeOK();
  }
  const job = doneJob(cluster, "named_*");
  await cluster.signIn(page, `jobs/${job}`);
  for (const [i, [name, , title]] of years.entries()) {
    await cluster.visit(page, `jobs/${job}?layer=${name}`);
    await page.reload();
    await page.locator(".largest button").first().click();
    const card = page.getByLabel("The patch");
    await expect(card).toContainText(/Area|has no field/);
    expect(await card.innerText()).toMatch([/Area\s+6,000/, /Area\s+4,000/][i]);
    await expect(card).toContainText(title);
  }
});
