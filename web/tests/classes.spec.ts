import { expect } from "@playwright/test";
import { sample, shareOf, test } from "./cluster";

test("a class is set against the rest, and the groups are filled and named", async ({
  page,
  cluster,
}) => {
  const digestOf = (...groups: string[]) =>
    page.getByText(
      cluster.census("hanover", ...groups.flatMap((each) => ["--group", each])).digest,
    );
  await cluster.signIn(page, "maps/hanover");
  await page.getByLabel("Set class 23 against the rest").click();
  await expect(digestOf("a=23", "b=*")).toBeVisible();
  await page.getByLabel("Name of group 1").fill("Forest");
  await page.getByLabel("Name of group 1").blur();
  for (const code of [24, 25])
    await page.getByLabel(`Class ${code}`, { exact: true }).selectOption("Forest");
  await page.getByLabel("Class 41", { exact: true }).selectOption("A new group");
  await expect(digestOf("a=23..25", "b=*", "c=41")).toBeVisible();
  await expect(page.locator(".metrics tbody th")).toHaveText(["Forest", "Other", "Class 41"]);
  await page.getByLabel("Class 41", { exact: true }).selectOption("Leave out");
  await expect(digestOf("a=23..25", "b=..22,26..40")).toBeVisible();

  await page.getByLabel("Name of group 2").fill("Forest");
  await page.getByLabel("Name of group 2").blur();
  await expect(page.getByRole("alert")).toContainText("has the name 'Forest' twice");
});

test("a job with ranges, a bbox and metres opens in the form as it ran", async ({
  page,
  cluster,
}) => {
  const job = ["hanover", "--reclass", "23..<26=1,..11=nodata,*=0", "--edge-depth", "100m"];
  job.push("--bbox", "4270000,3250000,4290000,3270000");
  const { digest, classes } = cluster.census(...job);
  const { row, col, cells } = classes[1].largest_patches[0];
  await cluster.signIn(page, `jobs/${cluster.run("submit", ...job)}?patch=${col},${row}`);
  await expect(page.getByTitle(`cells: ${cells}`, { exact: true })).toBeVisible();
  await page.getByRole("link", { name: "Change and run again" }).click();
  await expect(page.getByLabel("Columns", { exact: true })).toHaveValue("800");
  await expect(page.getByText(digest)).toBeVisible();
});

test("a legend is offered, edited and kept with the map", async ({ page, cluster }) => {
  cluster.run("import", sample("clc.tif"), "--name", "bare");
  const forest = () =>
    cluster.census("bare").classes.find((each: { class: number }) => each.class === 23);
  await cluster.signIn(page, "maps/bare");
  await page.getByRole("button", { name: /^CORINE/ }).click();
  await expect(page.getByRole("row", { name: /^Broad-leaved forest/ })).toBeVisible();
  await expect.poll(() => forest().name).toBe("Broad-leaved forest");

  await page.getByRole("button", { name: "Edit the legend" }).click();
  await page.getByLabel("Colour of class 23").fill("#123456");
  await page.getByLabel("Name of class 23").fill("Beech ".repeat(40));
  await page.getByRole("button", { name: "Save with the map" }).click();
  await expect(page.getByRole("region", { name: "Legend" }).getByRole("alert")).toContainText(
    "up to 200 bytes",
  );
  await page.getByLabel("Name of class 23").fill("Beech");
  await page.getByRole("button", { name: "Save with the map" }).click();
  await expect(page.getByRole("button", { name: "Edit the legend" })).toBeVisible();
  expect(forest()).toMatchObject({ name: "Beech", colour: "#123456" });

  await page.getByRole("link", { name: "Maps" }).click();
  await page.getByRole("link", { name: /^bare/ }).click();
  await expect(page.getByRole("row", { name: /^Beech/ })).toBeVisible();
  await expect.poll(() => shareOf("#123456", page)).toBeGreaterThan(0.01);
});
