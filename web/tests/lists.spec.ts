// The lists of maps, jobs and nodes.
import { expect } from "@playwright/test";
import { spawnSync } from "node:child_process";
import { Cluster, test } from "./cluster";

test("a map is deleted once that is confirmed", async ({ page, cluster }) => {
  cluster.run("synth", "--name=doomed", "--size=30x20");
  await cluster.signIn(page);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByLabel("Delete a map").selectOption("doomed");
  await expect.poll(() => cluster.run("trash")).toContain("doomed");
  await expect(page.getByRole("link", { name: /^doomed/ })).toBeHidden();
});

test("a map that a full store cannot confirm is named apart", async ({ page, cluster }) => {
  cluster.run("synth", "--name=confirmed", "--size=30x20");
  await page.route(/\/v1\/maps\?partial=true$/, async (route) => {
    const list = await (await route.fetch()).json();
    await route.fulfill({ json: { ...list, unconfirmed: [{ name: "late", revision: 9 }] } });
  });
  await cluster.signIn(page);
  await expect(page.getByText("The map late is left out")).toBeVisible();
  await page.getByRole("link", { name: /^confirmed/ }).click();
  await expect(page.locator(".workbench")).toContainText("The map late is left out");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("jobs are searched, and Back returns to the search", async ({ page, cluster }) => {
  cluster.run("synth", "--name=sought", "--size=30x20");
  for (const rule of "48") cluster.census("sought", `--connectivity=${rule}`);
  await cluster.signIn(page, "jobs");
  await page.getByLabel("Search").fill("Sought 4-way");
  await page.keyboard.press("Enter");
  await expect(page.locator("tbody tr")).toHaveCount(1);
  await page.getByRole("link", { name: "sought" }).click();
  await expect(page.getByRole("link", { name: "Change and run again" })).toBeVisible();
  await page.goBack();
  await expect(page.locator("tbody tr")).toHaveText([/sought.*4-way/]);
});

test("the cluster's view shows queries, and a control node that is down", async ({ page }) => {
  const own = new Cluster("--workers", "1");
  try {
    own.run("synth", "--name=plot", "--size=30x20");
    await own.signIn(page, "cluster");
    const badges = page.getByLabel("Control nodes").locator(".badge");
    await expect(badges).toHaveText(["up", "up", "up"]);
    const { servers, token, nodes } = own.roster;
    const headers = { Authorization: `Bearer ${token}` };
    const ask = () =>
      page.request.post(`${servers[0]}/v1/query`, { headers, data: { raster: "plot" } });
    await expect.poll(async () => (await ask()).status()).toBe(200);
    await expect(page.getByLabel("Queries")).toContainText("≤");
    for (const pid of nodes.find(({ name }) => name === "control-2")!.pids)
      spawnSync("kill", ["-KILL", String(pid)]);
    await expect(badges).toHaveText(["up", "up", "out of reach"]);
  } finally {
    own.remove();
  }
});
