// Prints how long the dashboard takes to become usable, and the age of the borders in view after a zoom on a tile.
// Usage: CHROMIUM_PATH=$(command -v chromium) npm run measure-freshness -- URL TILE [SCREENSHOT_DIRECTORY]

import { chromium } from "playwright-core";

const sampleCount = 150;
const sampleIntervalMs = 100;

const [url, tile, screenshotDirectory] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
page.setDefaultTimeout(180_000);
page.on("pageerror", (error) => console.error(error));
const saveScreenshot = (name: string) => screenshotDirectory && page.screenshot({ path: `${screenshotDirectory}/${name}.png` });

const startMs = performance.now();
const printTime = (label: string) => console.log(`${label}: ${((performance.now() - startMs) / 1000).toFixed(2)} s`);
await page.goto(url);
await page.waitForFunction(() => !document.body.classList.contains("stale") && document.getElementById("map-base")!.style.width !== "");
printTime("map and nodes");
await page.locator("#summary", { hasText: "overlaps agreed" }).waitFor();
printTime("totals");
await page.waitForTimeout(1000);
await saveScreenshot("whole");

await page.fill("#search", tile);
await page.press("#search", "Enter");
await page.locator("#selection-body .badge.agreed").first().waitFor();
const ageCounts: Record<string, number> = {};
for (let sample = 0; sample < sampleCount; sample++) {
  const age = await page.innerText("#freshness");
  ageCounts[age] = (ageCounts[age] ?? 0) + 1;
  await page.waitForTimeout(sampleIntervalMs);
}
console.log("samples by age, which is rounded up:", ageCounts);
await saveScreenshot("zoomed");
await browser.close();
