// A table of sites gives the regions that it gives on the command line, or is refused.
import { expect } from "@playwright/test";
import { writeFileSync } from "node:fs";
import { shownResult, test } from "./cluster";

for (const [title, first, isSound] of [
  ["each row of a table is a site", "A,9.5,52.3,oak", true],
  ["quotes may hold anything", '"A",9.5,"52.3","oak, ""big"",\n""old""",,', true],
  ["an inch mark opens no text", 'A,9.5,52.3,12" oak', true],
  ["E603: a space may stand before a quote", 'A, 9.5, 52.3, "oak, ""old"", big"', true],
  ["C604: two open quotes hide no sites", 'A,9.5,52.3,"oak\nD,9.5,52.4,"fir', false],
  ["C604: a quote that is not closed hides no sites", 'A,9.5,52.3,"big oak', false],
  ["C604: a row that is wider than its header moves no site", "A,9.5,52,3,oak", false],
] as const) {
  test(title, async ({ page, cluster }) => {
    const table = `${cluster.dir}/noted.csv`;
    writeFileSync(table, `name,lon,lat,note\n${first}\nB,9.6,52.4,ash\nC,9.4,52.5,elm\n`);
    await cluster.signIn(page, "maps/hanover");
    await page.getByRole("button", { name: "Polygons or points" }).click();
    await page.getByLabel("choose one").setInputFiles(table);
    const refusal = page.getByText("noted.csv cannot be read");
    await page.getByLabel("Radii").or(refusal).waitFor();
    expect(await refusal.count()).toBe(isSound ? 0 : 1);
    if (isSound)
      await expect(page.locator(".metrics tbody th")).toHaveText(
        [..."ABC"].flatMap((site) => [`${site} 500m`, `${site} 1km`]),
      );
  });
}

test("C608: columns of degrees come before x and y, by any of their titles", async ({
  page,
  cluster,
}) => {
  const table = `${cluster.dir}/both.csv`;
  writeFileSync(table, "name,x,y,Lon_DD,Lat_DD\nA,4290000,3240000,9.7,52.4\n");
  await cluster.signIn(page, "maps/hanover");
  await page.getByRole("button", { name: "Polygons or points" }).click();
  await page.getByLabel("choose one").setInputFiles(table);
  await expect(page.locator(".metrics tbody th")).toHaveText(["A 500m", "A 1km"]);
  const { regions } = cluster.census("hanover", `--points=${table}`, "--radii=500m,1km");
  const digests = (all?: { digest?: string }[]) => all!.map(({ digest }) => digest);
  expect(digests((await shownResult(page)).regions)).toEqual(digests(regions));
});
