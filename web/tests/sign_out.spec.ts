import { expect, type Page } from "@playwright/test";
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

const SECRET = formOf("hanover", { group: [{ name: "secret", classes: [23] }] });

const signOut = (page: Page) => page.getByRole("button", { name: "Sign out" }).click();

async function signInHere(page: Page, token: string) {
  await page.getByLabel("Your token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function expectNoSecret(page: Page, user: string) {
  await expect(page.locator("header")).toContainText(user);
  await expect(page.getByRole("link", { name: /^hanover/ })).toBeVisible();
  await expect(page).not.toHaveURL(/secret/);
}

for (const cache of ["with", "without"]) {
  test(`W701: a tab that was away is signed out too, ${cache} the browser's cache of pages`, async ({
    playwright,
    launchOptions,
    cluster,
  }) => {
    const ignoreDefaultArgs = cache === "with" ? ["--disable-back-forward-cache"] : [];
    const browser = await playwright.chromium.launch({ ...launchOptions, ignoreDefaultArgs });
    try {
      const context = await browser.newContext();
      const [away, here] = [await context.newPage(), await context.newPage()];
      await cluster.signIn(away, SECRET);
      await shownResult(away);
      await away.goto(`${cluster.roster.servers[1]}/assets/licences.txt`);
      await cluster.signIn(here, "jobs");
      await here.getByRole("link", { name: "Cluster" }).waitFor();
      await signOut(here);
      await signInHere(here, cluster.roster.token); // That must not bring the other tab back.
      await here.getByRole("link", { name: "Cluster" }).waitFor();

      await away.goBack({ waitUntil: "commit" });
      await expect(away.getByLabel("Your token")).toBeVisible();
      await expect(away).not.toHaveURL(/secret/);
      expect(await away.evaluate(() => sessionStorage.length)).toBe(0);
    } finally {
      await browser.close();
    }
  });
}

test("W702: Back shows the next user nothing of the last one's", async ({ page, cluster }) => {
  const [ada, ben] = ["ada", "ben"].map((user) => cluster.run("tokens", "create", user));
  await cluster.signIn(page, SECRET, ada);
  await shownResult(page);
  await page.getByRole("link", { name: "Jobs" }).click();
  await page.goBack();
  await expect(page.getByLabel("Name of group 1")).toHaveValue("secret");
  await page.getByRole("link", { name: "Jobs" }).click();
  await signOut(page);
  await signInHere(page, ben);
  await page.getByRole("link", { name: "Jobs" }).click();
  await page.getByText("You have no jobs yet").waitFor();
  await page.evaluate(() => history.go(-2));
  await expectNoSecret(page, "ben");
});

test("W702: after a refused token, only its user gets the form back", async ({ page, cluster }) => {
  const revoke = () => {
    const rows = cluster.run("tokens").split("\n");
    for (const row of rows.filter((each) => each.includes("cleo")))
      cluster.run("tokens", "revoke", /[0-9a-f]{16}/.exec(row)![0]);
  };
  await cluster.signIn(page, SECRET, cluster.run("tokens", "create", "cleo"));
  await shownResult(page);
  revoke();
  await page.reload();
  await signInHere(page, cluster.run("tokens", "create", "cleo"));
  await expect(page.getByLabel("Name of group 1")).toHaveValue("secret");
  revoke();
  await page.reload();
  await signInHere(page, cluster.run("tokens", "create", "dan"));
  await expectNoSecret(page, "dan");
});
