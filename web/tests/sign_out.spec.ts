import { expect } from "@playwright/test";
import { shownResult, test } from "./cluster";
import { formOf } from "./small_maps";

test("W103: signing out ends each tab of that user, and no other's", async ({
  page,
  cluster,
  context,
}) => {
  const [ada, adaAgain, ben] = ["ada", "ada", "ben"].map((user) =>
    cluster.run("tokens", "create", user),
  );
  const form = formOf("hanover", { group: [{ name: "secret", classes: [23] }] });
  const [remembered, apart, others] = [
    await context.newPage(),
    await context.newPage(),
    await context.newPage(),
  ];
  await cluster.signIn(apart, form, adaAgain);
  await cluster.signIn(others, "maps/hanover", ben);
  await page.goto(`${cluster.roster.servers[0]}/#/${form}`);
  await page.getByLabel("Your token").fill(ada);
  await page.getByLabel("Stay signed in").check();
  await page.getByRole("button", { name: "Sign in" }).click();
  await shownResult(page);
  await remembered.goto(page.url());
  for (const tab of [remembered, apart]) await shownResult(tab);

  await page.getByRole("button", { name: "Sign out" }).click();
  for (const tab of [page, remembered, apart]) {
    await expect(tab.getByLabel("Your token")).toBeVisible();
    await expect(tab).not.toHaveURL(/secret/);
    await tab.reload();
    await expect(tab.getByLabel("Your token")).toBeVisible();
  }
  await others.reload();
  await expect(others.locator("header")).toContainText("ben");
});
