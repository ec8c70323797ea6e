// Drives the dashboard in Chromium. TestDashboardInBrowser in internal/tooling/dev starts the cluster, which
// runs examples/topology.json with credentials, and sets the environment. The steps share one page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM_PATH, DASHBOARD_URL = "", API_ADDRESS = "", SHEAF_PATH = "", SHEAF_TOKEN = "" } = process.env;
const markupText = "<img src=x>";

const browser = await chromium.launch({ executablePath: CHROMIUM_PATH });
after(() => browser.close());
// The cluster's authority is not in the browser's trust store.
const context = await browser.newContext({ viewport: { width: 1400, height: 800 }, ignoreHTTPSErrors: true });
context.setDefaultTimeout(60_000);
const page = await context.newPage();
const problems: string[] = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => new URL(request.url()).hostname === "127.0.0.1" || problems.push(request.url()));

const waitForText = (selector: string, text: string | RegExp) => page.locator(selector, { hasText: text }).first().waitFor();
const waitUntilAgreed = () => waitForText("#summary", /^2of 2 overlaps agreed.*3\/3nodes readyFull/);
const putValue = (...words: string[]) => execFileSync(SHEAF_PATH, ["put", ...words, "--address", API_ADDRESS]);

async function submitInput(selector: string, text: string): Promise<void> {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}

/** Waits until the map does, or does not, contain the green of an agreed overlap. */
async function waitForAgreedPixels(isExpected: boolean): Promise<void> {
  const hasAgreedPixel = () => {
    const map = document.getElementById("map-base") as HTMLCanvasElement;
    const copy = new OffscreenCanvas(map.width, map.height).getContext("2d")!;
    copy.drawImage(map, 0, 0);
    const { data } = copy.getImageData(0, 0, map.width, map.height);
    return data.some((red, index) => index % 4 === 0 && data[index + 3] > 60 && red < 70 && data[index + 1] > 170);
  };
  for (const deadline = Date.now() + 60_000; (await page.evaluate(hasAgreedPixel)) !== isExpected; await page.waitForTimeout(50)) {
    assert.ok(Date.now() < deadline, `expected agreed pixels: ${isExpected}`);
  }
}

test("the page asks for a token until it gets a valid one", async () => {
  await page.goto(DASHBOARD_URL);
  await submitInput("#token", "wrong");
  await page.locator("#token-error").waitFor();
  await submitInput("#token", SHEAF_TOKEN);
  await waitUntilAgreed();
  await waitForAgreedPixels(true);
});

test("an overlap shows both sides in their own coordinates, and text stays text", async () => {
  putValue("west", "west-tunnel", "position", "train-7", "2000");
  putValue("west", "west-tunnel", "note", markupText, markupText);
  await submitInput("#search", "west-central");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await waitForText(".sides .value", markupText);
  assert.equal(await page.locator(".sides img").count(), 0);
  assert.equal(await page.locator(".sides .badge.agreed").count(), 2);
});

test("a cut shows the difference, and healing removes it", async () => {
  putValue("central", "west-tunnel", "note", "signal", "before");
  await waitForText(".sides tr", /signal.*before.*before/);
  await page.click("text=Cut off district");
  await waitForText("#fault-message", "Cut off the district around west: n0");
  putValue("central", "west-tunnel", "note", "signal", "after");
  await waitForText(".sides .differs", /signal.*before.*after/);
  assert.equal(await page.locator(".sides .badge.agreed").count(), 0);
  await waitForText("#summary", /^1of 2/);
  await page.click("button[value=heal]");
  await waitUntilAgreed();
  await waitForText(".sides tr:not(.differs)", /signal.*after.*after/);
});

test("a paused node is listed, and its side is unknown", async () => {
  await page.click("text=Pause node");
  await page.locator(".sides .badge.unknown").waitFor();
  await page.click("#selection-close");
  await waitForText("#failing-nodes", /n0unreachable/);
  await page.click("button[value=heal]");
  await waitUntilAgreed();
});

test("a wiped node recovers its values", async () => {
  await submitInput("#search", "west");
  await page.click("text=Wipe node");
  await waitForText("#fault-message", "deleted its data");
  await page.click(".entry:visible");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await page.click("#selection-close");
  await waitUntilAgreed();
});

test("a page that gets no response says that it is stale and shows nothing as agreed", async () => {
  await context.route("**/GetClusterStatus", () => {});
  await waitForText("#banner", "Stale");
  await waitForText("#summary", "state unknown");
  await waitForAgreedPixels(false);
  await context.unrouteAll({ behavior: "ignoreErrors" });
  await waitUntilAgreed();
});

test("a node serves the page without fault controls", async () => {
  await page.goto(`https://${API_ADDRESS}/`);
  await submitInput("#token", SHEAF_TOKEN);
  await waitUntilAgreed();
  assert.equal(await page.isVisible("#faults"), false);
  assert.deepEqual(problems, []);
});
