// Which classes are set side by side once a job's map is gone.
import { expect } from "@playwright/test";
import { test } from "./cluster";
import { addMap, doneJob, stripes } from "./small_maps";

test("W416: a deleted map's only counted class is not paired with another product's", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "bare-worldcover", stripes(10, 20, 30, 40, 50, 80, 90));
  addMap(cluster, "bare-nlcd", stripes(11, 21, 41, 42, 81, 82, 90));
  const whole = doneJob(cluster, "bare-worldcover");
  const wetland = doneJob(cluster, "bare-nlcd", "--window=90,0,10,100");
  const rowsOf90 = async () => {
    const rows = page.getByLabel("Class by class").locator("tbody tr", { hasText: "Class 90" });
    await rows.first().waitFor();
    return rows.count();
  };
  await cluster.signIn(page, `jobs/${whole}/${wetland}`);
  expect(await rowsOf90(), "while both maps exist").toBe(2);
  cluster.run("maps", "delete", "bare-nlcd");
  await page.reload();
  expect(await rowsOf90(), "once one is gone").toBe(2);
});

test("W416: a window of a replaced map is paired with its new version, or the reader is asked", async ({
  page,
  cluster,
}) => {
  const [old, next] = [1, 2].map(() => {
    addMap(cluster, "renewed", stripes(11, 21, 41, 42, 81, 82, 90));
    return doneJob(cluster, "renewed", "--window=90,0,10,100");
  });
  await cluster.signIn(page, `jobs/${old}/${next}`);
  const rows = page.getByLabel("Class by class").locator("tbody tr");
  await expect(rows).toHaveCount(1);

  // As an earlier release wrote it.
  await page.route(`**/v1/jobs/${old}/result*`, async (route) => {
    const result = await (await route.fetch()).json();
    await route.fulfill({ json: { ...result, run: { ...result.run, held: undefined } } });
  });
  await page.reload();
  await expect(rows).toHaveCount(2);
  await page.getByRole("button", { name: "Pair equal codes" }).click();
  await expect(page).toHaveURL(/codes=same/);
  await page.reload();
  await expect(rows).toHaveCount(1);
});
