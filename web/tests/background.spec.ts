import { expect, type Page } from "@playwright/test";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { PROGRAM, sample, shareOf, test } from "./cluster";

const ARABLE = "#ffffa6";

/** The colour of the layers beneath the map, at a cell that is in sight. */
function colourBeneath(page: Page, [col, row]: number[]): Promise<string> {
  const [left, top, cols, rows] = /view=([^&]*)/.exec(page.url())![1].split(",").map(Number);
  return page
    .locator(".surface canvas")
    .first()
    .evaluate(
      (canvas: HTMLCanvasElement, [x, y]) =>
        canvas
          .getContext("2d")!
          .getImageData(x * canvas.width, y * canvas.height, 1, 1)
          .data.join(),
      [(col - left) / cols, (row - top) / rows],
    );
}

test("the North Sea and Bavaria lie where they should", async ({ page, cluster }) => {
  await cluster.signIn(page, "maps/hanover?view=-19000,-24000,40000,50000");
  await expect(page.locator(".ol-scale-line")).toHaveText("200 km");
  // The map's cells are 25 m wide, so 10,000 of them are 250 km.
  await expect.poll(() => colourBeneath(page, [8000, 16_000])).toBe("246,245,239,255");
  expect(await colourBeneath(page, [-8000, -10_000])).toBe("0,0,0,0");
});

test("`open` signs in, and shows the tiles of the server that it was given", async ({ page }) => {
  const asked: string[] = [];
  const tiles = createServer((request, response) => {
    asked.push(request.url!);
    response.writeHead(200, { "Content-Type": "image/svg+xml" });
    response.end(
      '<svg xmlns="http://www.w3.org/2000/svg" width="256" height="256"><path d="M0 0H256V256H0z"/></svg>',
    );
  }).listen(0, "127.0.0.1");
  await once(tiles, "listening");
  const url = `http://127.0.0.1:${(tiles.address() as AddressInfo).port}/{z}/{x}/{y}`;
  const settings = ["--set", `basemap_url=${url}`, "--set", "basemap_attribution=<b>Ours</b>"];
  const open = spawn(PROGRAM, [
    "open",
    sample("clc.tif"),
    "--no-browser",
    "--threads",
    "1",
    ...settings,
  ]);
  try {
    await page.goto(String(await once(open.stdout, "data")).trim());
    await expect(page.getByRole("row", { name: /Whole landscape/ })).toBeVisible();
    await expect(page.getByText("<b>Ours</b>")).toBeVisible();
    // Hanover's tile, as OpenStreetMap numbers them.
    await expect.poll(() => asked).toContain("/10/539/336");
    await expect.poll(() => shareOf(ARABLE, page)).toBeGreaterThan(0.1);
    await page.getByLabel("Opacity of the map").fill("0.3");
    await expect.poll(() => shareOf(ARABLE, page)).toBe(0);
  } finally {
    open.kill("SIGINT");
    tiles.close();
    tiles.closeAllConnections();
  }
});
