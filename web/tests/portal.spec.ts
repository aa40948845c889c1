// A token with the role query: on our page, and on another site's.
import { expect } from "@playwright/test";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Cluster, sample, shownResult, test } from "./cluster";

test("the role query explores its own maps, and is offered nothing that it may not do", async ({
  page,
  cluster,
}) => {
  const token = cluster.run("tokens", "create", "visitor", "--role=query", "--maps=hanover");
  const refused: string[] = [];
  page.on("response", (each) => each.status() === 403 && refused.push(each.url()));
  await cluster.signIn(page, "", token);
  await expect(page.locator(".map-card h2")).toHaveText(["hanover"]);
  await expect(page.locator("body")).not.toContainText(/job|cluster|delete|GeoTIFF/i);

  await page.locator(".map-card").click();
  await page.getByRole("button", { name: /4-way/ }).click();
  const expected = JSON.parse(
    cluster.run("verify", sample("clc.tif"), "--connectivity=4", "--format=json"),
  );
  await expect(page.getByText(expected.digest)).toBeVisible();
  expect((await shownResult(page)).landscape).toEqual(expected.landscape);
  await page.getByRole("application").click();
  await expect(page.getByRole("complementary", { name: "The patch" })).toContainText("ha");
  await expect(page.locator("body")).not.toContainText(/job|For download|moving window/i);

  await page.goto(`${cluster.roster.servers[0]}/#/jobs`);
  await expect(page.getByRole("alert")).toContainText("can only query");
  expect(refused).toEqual([]);
});

test("a query that is over its token's rate is sent again", async ({ page, cluster }) => {
  const token = cluster.run("tokens", "create", "visitor", "--role=query", "--rate=0.2");
  const { digest } = cluster.census("hanover", "--connectivity=4");
  await cluster.signIn(page, "maps/hanover", token);
  await shownResult(page);
  await page.getByRole("button", { name: /4-way/ }).click();
  await expect(page.getByText(digest)).toBeVisible();
});

test("a page of a named site can query, and that of another cannot", async ({ page }) => {
  const sites = [0, 1].map(() =>
    createServer((_, answer) => answer.end("A site")).listen(0, "127.0.0.1"),
  );
  await Promise.all(sites.map((site) => once(site, "listening")));
  const origins = sites.map((site) => `http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  const cluster = new Cluster(
    "--control-nodes=1",
    "--workers=1",
    "--set",
    `cors_origins=["${origins[0]}"]`,
  );
  try {
    cluster.run("synth", "--name=land", "--size=300x200");
    const token = cluster.run("tokens", "create", "portal", "--role=query");
    const digestAt = async (origin: string) => {
      await page.goto(origin);
      const headers = { Authorization: `Bearer ${token}`, "Patchcensus-Visitor": "ann" };
      return page.evaluate(
        ({ url, init }) =>
          fetch(url, init).then(
            async (answer) => (await answer.json()).digest,
            () => "blocked",
          ),
        {
          url: `${cluster.roster.servers[0]}/v1/query`,
          init: { method: "POST", headers, body: '{"raster": "land"}' },
        },
      );
    };
    await expect.poll(() => digestAt(origins[0])).toBe(cluster.census("land").digest);
    expect(await digestAt(origins[1])).toBe("blocked");
  } finally {
    cluster.remove();
    for (const site of sites) site.close();
  }
});
