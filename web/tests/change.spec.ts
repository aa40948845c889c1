import { expect } from "@playwright/test";
import { download, test } from "./cluster";

test("a change job shows its matrix, its differences and its fates", async ({ page, cluster }) => {
  for (const seed of ["1", "2"]) {
    cluster.run(
      "synth",
      `--name=year-${seed}`,
      "--size=300x200",
      "--preset=typical",
      "--seed",
      seed,
    );
  }
  const id = cluster.run("submit", "year-1", "year-2", "--kind=change", "--keep-fates");
  const result = JSON.parse(cluster.run("result", id, "--wait", "--format=json"));
  await cluster.signIn(page, `jobs/${id}`);
  await expect(page.getByRole("heading", { name: "year-1 → year-2" })).toBeVisible();

  const firstRow = (section: string) => page.getByLabel(section).locator("tbody tr").first();
  await page.getByRole("button", { name: "Cells", exact: true }).click();
  await expect(firstRow("Transitions").locator("td").nth(1)).toHaveText(
    result.transitions[1].cells.toLocaleString("en"),
  );
  const patches = result.differences.find((each: { metric: string }) => each.metric === "np");
  await expect(firstRow("Differences").locator("td").nth(1)).toHaveText(String(patches.after));
  await expect(firstRow("Patches' fates").locator("td").first()).toHaveText(
    String(result.fates[0].patches),
  );
  expect(await download(page, "Every patch's fate (CSV)")).toMatch(/^class,row,col,.*,date,fate\n/);
});
