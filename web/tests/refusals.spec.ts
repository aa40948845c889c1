import { expect } from "@playwright/test";
import { Cluster, test } from "./cluster";

test("a wrong or revoked token leads back to signing in", async ({ page, cluster }) => {
  await cluster.signIn(page, "jobs", "pc_wrong");
  await expect(page.getByRole("alert")).toContainText("ask an admin");

  await cluster.signIn(page, "jobs", cluster.run("tokens", "create", "ann"));
  await expect(page.getByText("You have no jobs yet")).toBeVisible();
  const line = cluster
    .run("tokens")
    .split("\n")
    .find((each) => each.includes("ann"))!;
  cluster.run("tokens", "revoke", /[0-9a-f]{16}/.exec(line)![0]);
  await expect(page.getByRole("alert")).toContainText("revoked");
});

test("pictures need a token, and the page's files only a browser", async ({ request, cluster }) => {
  const { servers, token } = cluster.roster;
  const headers = { Authorization: `Bearer ${token}` };
  const { version } = await (await request.get(`${servers[0]}/v1/maps/land`, { headers })).json();
  const status = async (path: string, sent: Record<string, string> = headers) =>
    (await request.get(`${servers[0]}/v1/maps/land/${path}`, { headers: sent })).status();
  expect(await status(`${version}/pictures/0/0/0`)).toBe(200);
  expect(await status(`${version}/pictures/0/0/0`, {})).toBe(401);
  expect(await status(`${version}/pictures/0/0/0`, { Authorization: "Bearer pc_wrong" })).toBe(401);
  expect(await status("0123/pictures/0/0/0")).toBe(410);
  for (const place of ["9/0/0", "0/-1/0", "0/0/99999999999999999999", "0/x/0"]) {
    expect(await status(`${version}/pictures/${place}`)).toBe(404);
  }

  const bob = { Authorization: `Bearer ${cluster.run("tokens", "create", "bob")}` };
  expect(await status(`${version}/pictures/0/0/0`, bob)).toBe(200);
  const { tokens } = await (await request.get(`${servers[1]}/v1/tokens`, { headers })).json();
  const { id } = tokens.find((each: { user: string }) => each.user === "bob");
  await request.delete(`${servers[1]}/v1/tokens/${id}`, { headers });
  expect(await status(`${version}/pictures/0/0/0`, bob)).toBe(401);

  const policy = (await request.get(servers[0])).headers()["content-security-policy"];
  expect(policy).toContain("default-src 'none'");
  expect(policy).not.toContain("unsafe");
});

test("a refused job, an empty landscape and an unknown job say what to do", async ({
  page,
  cluster,
}) => {
  const ocean = cluster.run("submit", "land", "--window", "0,0,5,5", "--reclass", "110=nodata");
  await cluster.signIn(page, `jobs/${ocean}`);
  await expect(page.getByText("There are no patches here")).toBeVisible();

  await page.getByRole("link", { name: "Change and run again" }).click();
  await page.getByLabel("Columns").fill("99999");
  await page.getByLabel("Columns").blur();
  await expect(page.getByRole("alert")).toContainText("keep it within 12000 columns");

  await page.goto(`${cluster.roster.servers[0]}/#/maps/land?census={"window":[0,`);
  await expect(page.getByRole("alert")).toContainText("This link is cut short");

  await page.goto(`${cluster.roster.servers[0]}/#/jobs/0000000000000000`);
  await expect(page.getByRole("alert")).toContainText("There is no job");
});

test("a result outlives its map", async ({ page, cluster }) => {
  cluster.run("synth", "--name", "brief", "--size", "300x200", "--preset", "typical");
  const id = cluster.run("submit", "brief");
  cluster.run("result", id, "--wait");
  cluster.run("synth", "--name", "brief", "--size", "30x20", "--overwrite");
  await cluster.signIn(page, `jobs/${id}`);
  await expect(page.getByRole("alert")).toContainText("has been replaced");
  await expect(page.getByRole("row", { name: /Whole landscape/ })).toBeVisible();
});

test("a new cluster, a job without workers and a node that is gone are explained", async ({
  page,
}) => {
  const bare = new Cluster("--workers", "1", "--control-nodes", "1");
  try {
    await bare.signIn(page);
    await expect(page.getByText("There are no maps yet")).toBeVisible();
    bare.run("synth", "--name", "plot", "--size", "200x200", "--preset", "typical");
    await expect(page.getByRole("link", { name: /^plot/ })).toBeVisible();

    bare.signalWorkers("SIGTERM");
    await page.getByRole("link", { name: "Cluster" }).click();
    await expect(page.getByText("No workers are alive")).toBeVisible();
    await page.goBack();
    await page.getByRole("link", { name: /^plot/ }).click();
    await page.getByRole("button", { name: "Keep as a job" }).click();
    await expect(page.getByText(/the job goes on when/)).toBeVisible();

    bare.run("cluster", "down", "--dir", `${bare.dir}/cluster`);
    await expect(page.getByRole("alert")).toContainText("does not answer");
    bare.run("cluster", "up", "--dir", `${bare.dir}/cluster`);
    await expect(page.getByRole("row", { name: /Whole landscape/ })).toBeVisible();
  } finally {
    bare.remove();
  }
});
