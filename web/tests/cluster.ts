// A real cluster on this machine, and a browser that is signed in to it.
import { test as plainTest, expect, type Locator, type Page } from "@playwright/test";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { fileURLToPath } from "node:url";

export const PROGRAM =
  process.env.PATCHCENSUS ?? fileURLToPath(new URL("../../build/patchcensus", import.meta.url));

interface Roster {
  servers: string[];
  token: string;
  nodes: { name: string; role: string; pids: number[] }[];
}

export class Cluster {
  readonly dir = mkdtempSync(`${tmpdir()}/patchcensus-page-`);

  constructor(...options: string[]) {
    execFileSync(PROGRAM, ["cluster", "up", "--dir", `${this.dir}/cluster`, ...options], {
      stdio: "pipe",
    });
  }

  get roster(): Roster {
    return JSON.parse(readFileSync(`${this.dir}/cluster/cluster.json`, "utf8"));
  }

  /** Runs patchcensus as the admin. */
  run(...words: string[]): string {
    const { servers, token } = this.roster;
    const env = { ...process.env, PATCHCENSUS_SERVER: servers.join(), PATCHCENSUS_TOKEN: token };
    return execFileSync(PROGRAM, words, {
      env,
      encoding: "utf8",
      stdio: "pipe",
      maxBuffer: 1 << 28,
    }).trim();
  }

  census(...words: string[]) {
    return JSON.parse(this.run("submit", ...words, "--wait", "--format", "json"));
  }

  signalWorkers(signal: NodeJS.Signals) {
    const workers = this.roster.nodes.filter((node) => node.role === "worker");
    for (const pid of workers.flatMap((node) => node.pids)) process.kill(pid, signal);
  }

  /** The workers come back with empty caches, so they must read the store as `change` left it. */
  async withoutWorkers(change: () => void) {
    const dir = `${this.dir}/cluster`;
    const names = this.roster.nodes.filter(({ role }) => role === "worker").map(({ name }) => name);
    const status = () => spawnSync(PROGRAM, ["cluster", "status", "--dir", dir]).output.join("");
    this.signalWorkers("SIGKILL");
    await expect.poll(status).toContain(`0 of ${names.length} workers are up`);
    rmSync(`${dir}/cache`, { recursive: true });
    change();
    this.run("cluster", "start", "--dir", dir, ...names);
  }

  async signIn(page: Page, place = "", token = this.roster.token, server = 0) {
    await page.goto(`${this.roster.servers[server]}/#/${place}`);
    await page.getByLabel("Your token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  }

  /** Loads the page anew, so that the view before cannot write into the new address. */
  async visit(page: Page, place: string) {
    await page.goto("about:blank");
    await page.goto(`${this.roster.servers[0]}/#/${place}`);
  }

  remove() {
    this.run("cluster", "down", "--dir", `${this.dir}/cluster`);
    rmSync(this.dir, { recursive: true });
  }
}

/** Whether a test's title begins with the id of a bug that the README lists as a known issue. */
function showsOpenBug(title: string): boolean {
  const readme = readFileSync(new URL("../../README.md", import.meta.url), "utf8");
  const rows = [...readme.matchAll(/^\| ([A-Z]\d+(?:, [A-Z]\d+)*) \|/gm)];
  return rows.some(([, ids]) => ids.split(", ").includes(title.split(":")[0]));
}

export const test = plainTest.extend<object, { cluster: Cluster }>({
  cluster: [
    async ({}, use) => {
      const cluster = new Cluster(
        "--workers",
        "3",
        "--set",
        `import_url_prefixes=["file://${sample("")}"]`,
      );
      try {
        cluster.run("synth", "--name", "land", "--size", "12000x9000");
        cluster.run("import", sample("clc.tif"), "--name", "hanover");
        await use(cluster);
      } finally {
        cluster.remove();
      }
    },
    { scope: "worker", timeout: 120_000 },
  ],
  // No test may throw in the page, break its security policy or make it reach another host.
  page: async ({ page }, use, about) => {
    about.fail(showsOpenBug(about.title), "a known issue");
    const complaints: string[] = [];
    page.on("pageerror", (error) => complaints.push(String(error.stack)));
    page.on(
      "console",
      (line) => /Content.Security.Policy/i.test(line.text()) && complaints.push(line.text()),
    );
    page.on(
      "request",
      (request) =>
        !/^(blob:)?http:\/\/127\.0\.0\.1:/.test(request.url()) && complaints.push(request.url()),
    );
    await use(page);
    expect(complaints).toEqual([]);
  },
});

/** The share of the map's pixels that have this colour. */
export function shareOf(colour: string, place: Page | Locator): Promise<number> {
  return place
    .locator(".cells canvas")
    .first()
    .evaluate(
      (canvas: HTMLCanvasElement, rgb) => {
        const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
        let found = 0;
        for (let i = 0; i < data.length; i += 4) {
          if (data[i + 3] === 255 && ((data[i] << 16) | (data[i + 1] << 8) | data[i + 2]) === rgb)
            ++found;
        }
        return (4 * found) / data.length;
      },
      parseInt(colour.slice(1), 16),
    );
}

/** Keeps the form as it now stands as a job, and waits until the page shows that job's result. */
export async function keptJob(page: Page): Promise<string> {
  await page.getByRole("button", { name: "Keep as a job" }).click();
  const link = page.locator(".findings:not(.outdated)").getByTitle("This job's own address");
  return (await link.getAttribute("href"))!.split("/").pop()!;
}

/** The answer to the form as it now stands. */
export async function shownResult(page: Page) {
  await page.locator(".findings:not([inert])").waitFor();
  return JSON.parse(await download(page, "Everything"));
}

/** A real map that tools/fetch_samples.sh has fetched. */
export function sample(name: string): string {
  return fileURLToPath(new URL(`../../build-samples/${name}`, import.meta.url));
}

export async function download(page: Page, button: string): Promise<string> {
  const [file] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: button }).click(),
  ]);
  return readFileSync(await file.path(), "utf8");
}

/** A CSV with its numbers parsed, as 1.0 and 1 are the same. */
export const tidy = (csv: string) =>
  csv
    .trim()
    .split("\n")
    .map((line) => line.split(",").map((cell) => (isNaN(Number(cell)) ? cell : Number(cell))));

export const TREES = "#006400";
export const SHRUBS = "#ffbb22";
export const OCEAN = "#0a3264";
