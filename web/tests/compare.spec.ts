// Which classes of two jobs are set side by side.
import { expect, type Page } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { download, test, tidy } from "./cluster";
import { addMap, doneJob, stripes } from "./small_maps";

/** Each row's name, and its number of patches in A and in B. */
async function rowsOn(page: Page): Promise<string[][]> {
  const rows = page.getByLabel("Class by class").locator("tbody tr");
  await rows.first().waitFor();
  return rows.evaluateAll((all) =>
    all.map((row) => [...row.children].slice(0, 3).map((cell) => cell.textContent)),
  );
}

const paired = (rows: string[][]) => rows.filter((row) => !row.includes("–"));

/** In each year of the trend that has one. A class's name may hold a comma. */
async function sharesOf(page: Page, code: number) {
  await page.locator(".findings:not([inert]) .trend:not([inert])").waitFor();
  const rows = tidy(await download(page, "Years (CSV)"));
  return rows.filter((row) => row[3] === code && row.at(-2) === "pland").map((row) => row.at(-1));
}

test("W101: squares of two products share no class, present or absent", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "nlcd", stripes(41, 90), "--legend=nlcd");
  addMap(cluster, "worldcover", stripes(10, 90), "--legend=worldcover");
  const [a, b] = ["nlcd", "worldcover"].map((map) => doneJob(cluster, map, "--grid=50"));
  await cluster.signIn(page, `jobs/${a}/${b}?a=r0c1&b=r0c0`);
  expect(paired(await rowsOn(page))).toEqual([]);
});

for (const words of [["--legend=nlcd"], []]) {
  test(`W101: NLCD ${words.length ? "with" : "without"} names is not paired with CORINE's bare codes`, async ({
    page,
    cluster,
  }) => {
    addMap(
      cluster,
      `nlcd-${words.length}`,
      stripes(11, 21, 41, 42, 52, 71, 81, 82, 90, 95),
      ...words,
    );
    await cluster.signIn(
      page,
      `jobs/${doneJob(cluster, `nlcd-${words.length}`)}/${doneJob(cluster, "hanover")}`,
    );
    expect(paired(await rowsOn(page))).toEqual([]);
  });
}

test("W110: a class that one of two like maps lacks has no patches there", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "early", stripes(1, 2));
  addMap(cluster, "late", stripes(1, 3, 1, 3));
  await cluster.signIn(page, `jobs/${doneJob(cluster, "early")}/${doneJob(cluster, "late")}`);
  expect(await rowsOn(page)).toEqual([
    ["Class 1", "1", "2"],
    ["Class 2", "1", "0"],
    ["Class 3", "0", "2"],
  ]);
});

test("W404: a map that is gone is paired with its later version, but not with another product", async ({
  page,
  cluster,
}) => {
  const codes = [11, 21, 41, 42, 52, 71, 81, 82, 90];
  addMap(cluster, "unnamed", stripes(...codes, 95));
  const old = doneJob(cluster, "unnamed");
  addMap(cluster, "unnamed", stripes(...codes, 43));
  await cluster.signIn(page, `jobs/${old}/${doneJob(cluster, "unnamed")}`);
  expect(paired(await rowsOn(page))).toHaveLength(11);
  await cluster.visit(page, `jobs/${old}/${doneJob(cluster, "hanover")}`);
  expect(paired(await rowsOn(page))).toEqual([]);
});

test("R402: codes that two imports exchanged are not paired", async ({ page, cluster }) => {
  const land = stripes(10, 20, 10);
  addMap(cluster, "one-way", land, "--reclass=10=1,*=2");
  addMap(cluster, "other-way", land, "--reclass=10=2,*=1");
  await cluster.signIn(
    page,
    `jobs/${doneJob(cluster, "one-way")}/${doneJob(cluster, "other-way")}`,
  );
  expect(paired(await rowsOn(page)).filter(([, a, b]) => a !== b)).toEqual([]);
});

test("R402: a job is not paired with one on a map that replaced its own by other rules", async ({
  page,
  cluster,
}) => {
  const jobWith = (rules: string, words: string[] = []) => {
    addMap(cluster, "redone", stripes(10, 20, 10, 30), `--reclass=${rules}`);
    return doneJob(cluster, "redone", ...words);
  };
  await cluster.signIn(page, `jobs/${jobWith("10=1,20=2,30=3")}/${jobWith("10=2,20=1,30=3")}`);
  expect(paired(await rowsOn(page))).toEqual([["Class 3", "1", "1"]]);

  const groups = ["--group=wood=1", "--group=town=3"];
  await cluster.visit(
    page,
    `jobs/${jobWith("10=1,20=2,30=3", groups)}/${jobWith("10=2,20=1,30=3", groups)}`,
  );
  await expect(page.getByLabel("Class by class")).toContainText("town");
  expect(paired(await rowsOn(page))).toEqual([["town", "1", "1"]]);
});

for (const [title, later, rules, shares] of [
  ["R402: a trend does not join exchanged codes", [10, 20, 30, 40], "20..=2,*=1", undefined],
  ["thresholds that divide the sources alike are paired", [10, 10, 30, 40], "15..=1,*=2", [75, 50]],
  ["two products in one scheme are paired", [25, 8, 8, 8], "25=1,8=2", [75, 25]],
] as const) {
  test(title, async ({ page, cluster }) => {
    addMap(cluster, "bin_2000", stripes(10, 20, 30, 40), "--reclass=20..=1,*=2");
    addMap(cluster, "bin_2020", stripes(...later), `--reclass=${rules}`);
    await cluster.signIn(
      page,
      `jobs/${doneJob(cluster, "bin_2000")}/${doneJob(cluster, "bin_2020")}`,
    );
    expect(paired(await rowsOn(page))).toHaveLength(shares ? 2 : 0);
    await cluster.visit(page, "maps/bin_2000");
    await page.locator(".findings:not([inert]) .trend:not([inert])").waitFor();
    const rows = tidy(await download(page, "Years (CSV)"));
    const ofClass = rows.filter((row) => row[3] === 1 && row.at(-2) === "pland");
    expect(ofClass.map((row) => row.at(-1))).toEqual(shares ?? [75, 25]);
    const lines = page
      .getByLabel("Share of landscape over the years")
      .locator("[aria-label=line] path");
    await expect(lines).toHaveCount(shares ? 2 : 4);
    await expect(page.getByText("import both with the same rules")).toHaveCount(shares ? 0 : 2);
  });
}

test("W704: the rest of two jobs is two rows, also if both leave a class out", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "rests", stripes(12, 23, 30, 41));
  const [a, b] = [23, 12].map((code) =>
    doneJob(cluster, "rests", `--group=Chosen ${code}=${code}`, `--group=Other=30,${35 - code}`),
  );
  await cluster.signIn(page, `jobs/${a}/${b}`);
  expect(paired(await rowsOn(page))).toEqual([]);
});

test("W705: groups of one name are paired only if their members are the same", async ({
  page,
  cluster,
}) => {
  for (const map of ["woods", "woods-again"]) addMap(cluster, map, stripes(12, 23, 24, 25));
  const job = (map: string, forest: string) =>
    doneJob(cluster, map, `--group=forest=${forest}`, "--group=crop=12");
  const wide = job("woods", "23,24,25");
  await cluster.signIn(page, `jobs/${wide}`);
  for (const map of ["woods", "woods-again"]) {
    await cluster.visit(page, `jobs/${wide}/${job(map, "23")}`);
    await page.reload();
    expect(paired(await rowsOn(page))).toEqual([["crop", "1", "1"]]);
  }
});

test("W405: a job with a table of regions has nothing to compare", async ({ page, cluster }) => {
  const job = doneJob(cluster, "hanover", "--grid=1000", "--keep-region-table");
  await cluster.signIn(page, `jobs/${job}/${job}`);
  await expect(page.getByText("has no census to compare")).toBeVisible();
});

test("S501: a class that one import merged is not paired with that of a map without rules", async ({
  page,
  cluster,
}) => {
  const land = stripes(10, 20, 30, 40);
  addMap(cluster, "unruled", land);
  addMap(cluster, "merged", land, "--reclass=20=10");
  addMap(cluster, "idly-ruled", land, "--reclass=21=10");
  const groups = ["--group=wood=10", "--group=town=40"];
  const jobs = (name: string, ...words: string[]) =>
    `jobs/${doneJob(cluster, "unruled", ...words)}/${doneJob(cluster, name, ...words)}`;
  const cases = [
    [jobs("merged"), ["Class 30", "Class 40"]],
    [jobs("idly-ruled"), ["Class 10", "Class 20", "Class 30", "Class 40"]],
    [jobs("merged", ...groups), ["town"]],
  ] as const;
  await cluster.signIn(page, cases[0][0]);
  for (const isGone of [false, true]) {
    if (isGone) cluster.run("maps", "delete", "unruled");
    for (const [path, names] of cases) {
      await cluster.visit(page, path);
      await page.reload();
      expect(paired(await rowsOn(page)).map(([name]) => name)).toEqual(names);
    }
  }
});

test("E602: a class that an open end or a star merged is not paired once the other map is gone", async ({
  page,
  cluster,
}) => {
  const land = stripes(10, 20, 30, 40);
  const groups = ["--group=wood=10", "--group=grass=30"];
  addMap(cluster, "soon-gone", land);
  const first = doneJob(cluster, "soon-gone", ...groups);
  cluster.run("maps", "delete", "soon-gone");
  await cluster.signIn(page, `jobs/${first}`);
  for (const [i, rules] of ["30..=30", "10=10,*=30"].entries()) {
    addMap(cluster, `open-${i}`, land, `--reclass=${rules}`);
    await cluster.visit(page, `jobs/${first}/${doneJob(cluster, `open-${i}`, ...groups)}`);
    await page.reload();
    expect(paired(await rowsOn(page)).map(([name]) => name)).toEqual(["wood"]);
  }
});

test("E604: a named class that an import left out is not shown as lost", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "away_2000", stripes(10, 30), "--legend=worldcover");
  addMap(cluster, "away_2020", stripes(10, 30), "--legend=worldcover", "--reclass=30=nodata");
  await cluster.signIn(
    page,
    `jobs/${doneJob(cluster, "away_2000")}/${doneJob(cluster, "away_2020")}`,
  );
  expect((await rowsOn(page)).find(([name]) => name.includes("Grassland"))).toContain("–");
  await cluster.visit(page, "maps/away_2000");
  expect(await sharesOf(page, 30)).toEqual([50]);
});

test("E601: a class whose name has moved to another code is not shown as lost", async ({
  page,
  cluster,
}) => {
  for (const [map, forest, other] of [
    ["moved_2000", 1, 2],
    ["moved_2020", 4, 3],
  ] as const) {
    const legend = `${cluster.dir}/${map}.csv`;
    writeFileSync(legend, `class,name\n${forest},Forest\n${other},Kind ${other}\n`);
    addMap(cluster, map, stripes(forest, other), `--legend=${legend}`);
  }
  await cluster.signIn(page, "maps/moved_2000");
  expect(await sharesOf(page, 1)).toEqual([50]);
  expect(await sharesOf(page, 2)).toEqual([50, 0]);
});
