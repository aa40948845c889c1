// The page while control nodes are away.
import { expect } from "@playwright/test";
import { readFileSync } from "node:fs";
import { createServer, request as forward } from "node:http";
import type { AddressInfo } from "node:net";
import { Cluster, shownResult, test as sharingTest } from "./cluster";
import { moveTo, requestIn, take } from "./pointer";
import { addMap, formOf } from "./small_maps";

const test = sharingTest.extend<{ own: Cluster }>({
  own: async ({}, use) => {
    const own = new Cluster("--workers", "1");
    try {
      await use(own);
    } finally {
      own.remove();
    }
  },
});

const controlNodes = ({ roster }: Cluster) => roster.nodes.filter(({ role }) => role === "control");

function isAlive(pid: number): boolean {
  try {
    return !/\) Z /.test(readFileSync(`/proc/${pid}/stat`, "utf8"));
  } catch {
    return false;
  }
}

async function kill({ pids }: { pids: number[] }) {
  for (const pid of pids) process.kill(pid, "SIGKILL");
  await expect.poll(() => pids.filter(isAlive)).toEqual([]);
}

const patchy = (col: number, row: number) => 1 + (((col * row) >> 4) % 3);

test("W105: without a quorum, no dead control node is called up", async ({ page, own }) => {
  await own.signIn(page, "cluster");
  const badges = page.getByLabel("Control nodes").locator(".badge");
  await expect(badges).toHaveText(["up", "up", "up"]);
  for (const node of controlNodes(own).slice(1)) await kill(node);
  await page.getByRole("alert").waitFor();
  expect((await badges.allTextContents()).slice(1)).not.toContain("up");
});

/** Only the node's own process: its ledger and its lane go on. */
async function whileFrozen({ pids: [pid] }: { pids: number[] }, watch: () => Promise<void>) {
  process.kill(pid, "SIGSTOP");
  await watch().finally(() => process.kill(pid, "SIGCONT"));
}

test("W711: a frozen control node is out of reach until it wakes", async ({ page, own }) => {
  await own.signIn(page, "cluster");
  const badges = page.getByLabel("Control nodes").locator(".badge");
  const [serving, other] = controlNodes(own);
  await expect(badges).toHaveText(["up", "up", "up"]);
  await whileFrozen(other, () => expect(badges).toHaveText(["up", "out of reach", "up"]));
  await expect(badges).toHaveText(["up", "up", "up"]);
  await whileFrozen(serving, () =>
    expect(badges).toHaveText(["out of reach", "unknown", "unknown"]),
  );
  await expect(badges).toHaveText(["up", "up", "up"]);
});

test("W711: a census on a frozen node says so, and comes once it wakes", async ({ page, own }) => {
  addMap(own, "patchy", patchy, "--fill=none");
  await own.signIn(page, "maps/patchy");
  await shownResult(page);
  await whileFrozen(controlNodes(own)[0], async () => {
    await page.getByRole("button", { name: "4-way" }).click();
    await expect(page.locator(".results").getByRole("alert")).toContainText("does not answer", {
      timeout: 60_000,
    });
  });
  expect((await shownResult(page)).digest).toBe(own.census("patchy", "--connectivity=4").digest);
});

test("W711: a slow answer of a living node is waited for", async ({ page, cluster }) => {
  let tries = 0;
  await page.route("**/v1/query", async (route) => {
    ++tries;
    for (let checks = 0; checks < 5; ++checks) await page.waitForResponse("**/healthz");
    await route.continue();
  });
  await cluster.signIn(page, "maps/hanover");
  expect((await shownResult(page)).digest).toBe(cluster.census("hanover").digest);
  expect(tries).toBe(1);
});

test("a window that is dragged through a restart ends with its own numbers", async ({
  page,
  own,
}) => {
  addMap(own, "patchy", patchy, "--fill=none");
  await own.signIn(page, `${formOf("patchy", { window: [40, 40, 20, 20] })}&view=0,0,100,100`);
  await shownResult(page);
  await take(page, [0, 0]);
  await moveTo(page, [30, 10]);
  const [serving] = controlNodes(own);
  await kill(serving);
  await moveTo(page, [90, 60]);
  await expect(page.locator(".results").getByRole("alert")).toContainText("does not answer");
  await expect(page.locator(".findings")).toHaveClass(/outdated/);
  own.run("cluster", "start", "--dir", `${own.dir}/cluster`, serving.name);
  await page.mouse.up();
  await expect.poll(() => requestIn(page).window[0]).toBeGreaterThan(50);
  const { digest } = await shownResult(page);
  expect(digest).toBe(own.census("patchy", `--window=${requestIn(page).window}`).digest);
});

test("W113: after a proxy's 502, the numbers come by themselves", async ({ page, cluster }) => {
  addMap(cluster, "patchy", patchy, "--fill=none");
  let isAway = false;
  const proxy = createServer((asked, answer) => {
    if (isAway) return void answer.writeHead(502).end("<h1>Bad Gateway</h1>");
    const { method, headers } = asked;
    const onward = forward(cluster.roster.servers[0] + asked.url, { method, headers }, (given) =>
      given.pipe(answer.writeHead(given.statusCode!, given.headers)),
    );
    asked.pipe(onward.on("error", () => answer.destroy()));
  });
  await new Promise<void>((done) => proxy.listen(0, "127.0.0.1", done));
  try {
    const form = formOf("patchy", { window: [0, 0, 20, 20] });
    await page.goto(
      `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/#/${form}&token=${cluster.roster.token}`,
    );
    await shownResult(page);
    isAway = true;
    await page.getByLabel("Columns", { exact: true }).fill("50");
    await page.keyboard.press("Enter");
    await expect(page.locator(".results").getByRole("alert")).toContainText("502");
    await expect(page.locator(".findings")).toHaveClass(/outdated/);
    isAway = false;
    const words = [
      `${cluster.dir}/patchy.tif`,
      "--fill=none",
      "--window=0,0,50,20",
      "--format=json",
    ];
    await expect(page.getByText(JSON.parse(cluster.run("verify", ...words)).digest)).toBeVisible();
  } finally {
    proxy.close();
    proxy.closeAllConnections();
  }
});
