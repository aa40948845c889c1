import { expect } from "@playwright/test";
import { test } from "./cluster";
import { addMap, stripes } from "./small_maps";

// A browser keeps a picture under its address for a day.
test("an import that ran again after a restore has new addresses for its pictures", async ({
  page,
  cluster,
}) => {
  addMap(cluster, "again", stripes(1, 2));
  await cluster.signIn(page);
  await expect(page.getByRole("button", { name: "Sign out" })).toBeVisible();
  const addressOfPicture = async () => {
    const picture = page.waitForResponse(/\/maps\/again\/.*\/pictures\/0\/0\/0/);
    await cluster.visit(page, "maps/again");
    expect((await picture).status()).toBe(200);
    await page.goto("about:blank");
    return (await picture).url();
  };
  const first = await addressOfPicture();
  expect(await addressOfPicture()).toBe(first);

  // Such an import gives the same version, at a later time.
  await page.route(/\/v1\/maps(\/again)?$/, async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace(/("imported": ?")\d{4}/g, "$12999");
    await route.fulfill({ body, contentType: "application/json" });
  });
  expect(await addressOfPicture()).not.toBe(first);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
