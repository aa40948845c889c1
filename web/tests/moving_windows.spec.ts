import { expect } from "@playwright/test";
import { download, test } from "./cluster";

for (const [kind, options, words] of [
  ["density", "--forest 23,24,25 --keep-density", "transitional"],
  ["focal", "--metric ed", "m/ha"],
]) {
  test(`a ${kind} job shows its summary and gives its map`, async ({ page, cluster }) => {
    const id = cluster.run("submit", "hanover", "--kind", kind, "--side=9", ...options.split(" "));
    await cluster.signIn(page, `jobs/${id}`);
    await expect(page.getByRole("cell", { name: words })).toBeVisible();
    await expect(page.getByText("side of 9")).toBeVisible();
    expect(await download(page, "Map (GeoTIFF)")).toMatch(/^II\+/);
  });
}
