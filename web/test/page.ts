// Helpers of the browser tests.

import assert from "node:assert/strict";
import { after } from "node:test";
import { chromium, type Page } from "playwright-core";

const waitTimeoutMs = 60_000;

export const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
after(() => browser.close());

export async function createPage(options: Parameters<typeof browser.newPage>[0] = {}): Promise<Page> {
  // The cluster's authority is not in the browser's trust store.
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, ignoreHTTPSErrors: true, ...options });
  page.setDefaultTimeout(waitTimeoutMs);
  return page;
}

export async function waitUntil(description: string, isSatisfied: () => Promise<boolean> | boolean): Promise<void> {
  for (const deadline = Date.now() + waitTimeoutMs; !(await isSatisfied()); await new Promise((resolve) => setTimeout(resolve, 50))) {
    assert.ok(Date.now() < deadline, `timeout while waiting until ${description}`);
  }
}

export async function submitInput(page: Page, selector: string, text: string): Promise<void> {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}

/** Reports whether the map's bitmap contains the green of an agreed overlap. */
export function hasAgreedPixel(page: Page): Promise<boolean> {
  return page.evaluate(() => {
    const map = document.getElementById("map-base") as HTMLCanvasElement;
    const copy = new OffscreenCanvas(map.width, map.height).getContext("2d")!;
    copy.drawImage(map, 0, 0);
    const { data } = copy.getImageData(0, 0, map.width, map.height);
    return data.some((red, index) => index % 4 === 0 && data[index + 3] > 60 && red < 70 && data[index + 1] > 170);
  });
}
