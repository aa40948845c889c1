// Drawing on the map with the mouse.
import { expect, type Page } from "@playwright/test";

/** Pixels from the middle of the map. */
export type Spot = [number, number];

export async function moveTo(page: Page, [right, down]: Spot) {
  const { x, y, width, height } = (await page.getByRole("application").boundingBox())!;
  await page.mouse.move(x + width / 2 + right, y + height / 2 + down, { steps: 4 });
}

export async function drag(page: Page, from: Spot, to: Spot) {
  await moveTo(page, from);
  await page.mouse.down();
  await moveTo(page, to);
}

export async function take(page: Page, handle: Spot) {
  await expect(async () => {
    await moveTo(page, [handle[0] + 1, handle[1]]);
    await moveTo(page, handle);
    await expect(page.locator(".on-handle")).toBeVisible({ timeout: 500 });
  }).toPass();
  await page.mouse.down();
}

export async function clickAlong(page: Page, ...spots: Spot[]) {
  await expect(page.locator(".drawing")).toBeVisible();
  for (const spot of spots) {
    await moveTo(page, spot);
    await page.mouse.down();
    await page.mouse.up();
  }
  await expect(page.locator(".drawing")).toBeHidden();
}

export async function pickPen(page: Page, name: string) {
  await page.getByRole("button", { name, exact: true }).click();
  await expect(page.locator(".drawing")).toBeVisible();
}

export const requestIn = (page: Page) =>
  JSON.parse(new URLSearchParams(page.url().split("?")[1]).get("census") ?? "{}");
