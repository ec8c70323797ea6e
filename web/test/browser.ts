// Drives the dashboard in Chromium. TestDashboardInBrowser in internal/tooling/dev starts the cluster, which
// runs examples/topology.json with credentials, and sets the environment. The steps share one page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { createPage, hasAgreedPixel, submitInput, waitUntil } from "./page";

const { DASHBOARD_URL = "", API_ADDRESS = "", SHEAF_PATH = "", SHEAF_TOKEN = "" } = process.env;
const markupText = "<img src=x>";

const page = await createPage();
const problems: string[] = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => new URL(request.url()).hostname === "127.0.0.1" || problems.push(request.url()));

const waitForText = (selector: string, text: string | RegExp) => page.locator(selector, { hasText: text }).first().waitFor();
const waitUntilAgreed = () => waitForText("#summary", /^2of 2 overlaps agreed.*3\/3nodes readyFull/);
const putValue = (...words: string[]) => execFileSync(SHEAF_PATH, ["put", ...words, "--address", API_ADDRESS]);

const waitForAgreedPixels = (isExpected: boolean) => waitUntil(`the map has agreed pixels: ${isExpected}`, async () => (await hasAgreedPixel(page)) === isExpected);

test("the page asks for a token until it gets a valid one", async () => {
  await page.goto(DASHBOARD_URL);
  await submitInput(page, "#token", "wrong");
  await page.locator("#token-error").waitFor();
  await submitInput(page, "#token", SHEAF_TOKEN);
  await waitUntilAgreed();
  await waitForAgreedPixels(true);
});

test("an overlap shows both sides in their own coordinates, and text stays text", async () => {
  putValue("west", "west-tunnel", "position", "train-7", "2000");
  putValue("west", "west-tunnel", "note", markupText, markupText);
  await submitInput(page, "#search", "west-central");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await waitForText(".sides .value", markupText);
  assert.equal(await page.locator(".sides img").count(), 0);
  await waitForText(".sides thead", /agreed.*agreed/);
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
  await submitInput(page, "#search", "west");
  await page.click("text=Wipe node");
  await waitForText("#fault-message", "deleted its data");
  await page.click(".entry:visible");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await page.click("#selection-close");
  await waitUntilAgreed();
});

test("a page that gets no response says that it is stale and shows nothing as agreed", async () => {
  await page.route("**/GetClusterStatus", () => {});
  await waitForText("#banner", "Stale");
  await waitForText("#summary", "state unknown");
  await waitForAgreedPixels(false);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitUntilAgreed();
});

test("a node serves the page without fault controls", async () => {
  await page.goto(`https://${API_ADDRESS}/`);
  await submitInput(page, "#token", SHEAF_TOKEN);
  await waitUntilAgreed();
  assert.equal(await page.isVisible("#faults"), false);
  assert.deepEqual(problems, []);
});
