// Drives the dashboard in Chromium. TestDashboardInBrowser in internal/tooling/dev runs each case in its own process,
// against its own cluster of test/testdata/topology.json with credentials.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, test } from "node:test";
import {
  API_ADDRESS, DASHBOARD_URL, DATA_DIRECTORY, SHEAF_PATH, SHEAF_TOKEN,
  findNodeProcess, page, postFault, putValue, runSheaf, signIn, waitForText, waitUntilAgreed,
} from "./dev_cluster";
import { hasAgreedPixel, submitInput, waitUntil } from "./page";

const nodeCount = 3;
const markupText = "<img src=x>";

const problems: string[] = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => new URL(request.url()).hostname === "127.0.0.1" || problems.push(request.url()));
afterEach(() => assert.deepEqual(problems, []));

const waitForAgreedPixels = (isExpected: boolean) => waitUntil(`the map has agreed pixels: ${isExpected}`, async () => (await hasAgreedPixel(page)) === isExpected);

/** Writes a position, and selects the overlap that shows it. */
async function showTrain(): Promise<void> {
  putValue("west", "west-tunnel", "position", "train-7", "2000");
  await submitInput(page, "#search", "west-central");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
}

/** Applies a generation with a fourth tile, on n1. */
function addAirport(): void {
  const topology = JSON.parse(runSheaf("topology", "get"));
  topology.generation++;
  topology.tiles.push({ name: "airport", node: "n1" });
  topology.overlaps.push({ name: "east-airport", tiles: ["east", "airport"], strips: [{ name: "airport-link" }] });
  const path = join(DATA_DIRECTORY, "generation-2.json");
  writeFileSync(path, JSON.stringify(topology));
  runSheaf("topology", "apply", path);
}

test("the page asks for a token until it gets a valid one", async () => {
  await page.goto(DASHBOARD_URL);
  await submitInput(page, "#token", "wrong");
  await page.locator("#token-error").waitFor();
  await submitInput(page, "#token", SHEAF_TOKEN);
  await waitUntilAgreed(nodeCount);
  await waitForAgreedPixels(true);
});

test("an overlap shows both sides in their own coordinates, and text stays text", async () => {
  await signIn(nodeCount);
  putValue("west", "west-tunnel", "note", markupText, markupText);
  await showTrain();
  await waitForText(".sides .value", markupText);
  assert.equal(await page.locator(".sides img").count(), 0);
  await waitForText(".sides thead", /agreed.*agreed/);
});

test("a search finds a private strip", async () => {
  await signIn(nodeCount);
  await page.fill("#search", "west-depot");
  await waitForText("#matches", "private to west");
  await page.press("#search", "Escape");
});

test("the page's own reads stay out of the latency chart", async () => {
  await signIn(nodeCount);
  await showTrain();
  await waitForText(".sides thead", /agreed.*agreed/);
  const response = await page.request.post(`https://${API_ADDRESS}/sheaf.v1.SheafService/GetClusterStatus`, { headers: { Authorization: `Bearer ${SHEAF_TOKEN}` }, data: {} });
  assert.equal(Math.max(...(await response.json()).readLatency.counts.map(Number)), 0);
});

test("a killed machine's tile fails over, stays agreed, and returns", async () => {
  await signIn(nodeCount);
  await showTrain();
  await page.click("text=Kill machine");
  await waitForText("#failing-nodes", "n0unreachable");
  await waitForText("#summary", /^2of 2.*2\/3nodes ready.*0without owner1moved[1-9]\d*failovers/);
  await waitForText(".sides thead", /weston n[12]agreed/);
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await page.click("text=Start m0");
  await waitUntilAgreed(nodeCount);
  await waitForText(".sides thead", /weston n0agreed/);
});

test("a double click injects one fault, and a reloaded page lists it", async () => {
  await signIn(nodeCount);
  await showTrain();
  let faultCount = 0;
  page.on("request", (request) => request.method() === "POST" && request.url().endsWith("/dev/faults") && faultCount++);
  await page.dblclick("text=Cut off district", { delay: 50 });
  await waitForText("#active-faults", "Cut off: n0");
  assert.equal(faultCount, 1);
  await page.reload();
  await waitForText("#active-faults", "Cut off: n0");
  await page.click("button[value=heal]");
  await waitUntilAgreed(nodeCount);
});

test("healing works on a page that is opened while every node is paused", async () => {
  await signIn(nodeCount);
  for (const node of ["n0", "n1", "n2"]) {
    await postFault({ action: "pause", node });
  }
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await submitInput(page, "#token", SHEAF_TOKEN);
  await waitForText("#banner", "every node is paused or killed");
  await waitForText("#active-faults", "Paused: n0, n1, n2");
  await page.click("button[value=heal]");
  await waitUntilAgreed(nodeCount);
});

test("a page that is opened while two tiles have no owner shows their overlap", async () => {
  await signIn(nodeCount);
  for (const node of ["n1", "n2"]) {
    await postFault({ action: "pause", node });
  }
  await page.goto(`${DASHBOARD_URL}#overlap=central-east`);
  await page.reload();
  await waitForText("#selection-name", "central-east");
  await waitForText("#selection-state", "unsettled");
  await page.click("button[value=heal]");
  await waitUntilAgreed(nodeCount);
});

test("a wiped node recovers its values", async () => {
  await signIn(nodeCount);
  await showTrain();
  await submitInput(page, "#search", "west");
  await page.click("text=Wipe node");
  await waitForText("#fault-message", "deleted its data");
  await page.click("#selection .entry");
  await waitForText(".sides tr", /train-7.*2000.*50000/);
  await page.click("#selection-close");
  await waitUntilAgreed(nodeCount);
});

test("the page stays live while the node that answered it is frozen from outside", async (context) => {
  await signIn(nodeCount);
  const { node } = await (await page.request.post(`${DASHBOARD_URL}sheaf.v1.SheafService/GetTopology`, { headers: { Authorization: `Bearer ${SHEAF_TOKEN}` }, data: {} })).json();
  const pid = findNodeProcess(node);
  process.kill(pid, "SIGSTOP");
  context.after(() => process.kill(pid, "SIGCONT"));
  await waitForText("#failing-nodes", `${node}unreachable`);
  await waitForText("#summary", /^2of 2.*2\/3nodes ready/);
  process.kill(pid, "SIGCONT");
  await waitUntilAgreed(nodeCount);
});

test("a page that gets no response says that it is stale and shows nothing as agreed", async () => {
  await signIn(nodeCount);
  await waitForAgreedPixels(true);
  await page.route("**/GetClusterStatus", () => {});
  await waitForText("#banner", "Stale");
  await waitForText("#summary", "state unknown");
  await waitForAgreedPixels(false);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitUntilAgreed(nodeCount);
});

test("a node serves the page without fault controls", async () => {
  await signIn(nodeCount, `https://${API_ADDRESS}/`);
  assert.equal(await page.isVisible("#faults"), false);
});

test("an open page follows a drain and a new generation", async () => {
  await signIn(nodeCount);
  await waitForText("#controller", /idle on n\d/);
  runSheaf("cluster", "drain", "m2");
  await waitForText("#controller", "Drained: m2");
  await waitForText("#owner-changes", "east from n2 to");

  addAirport();
  await waitForText("#cluster", "generation 2 · 4 tiles");
  await waitForText("#summary", /^3of 3 overlaps agreed/);
  await waitForText("#owner-changes", "east from n2 to");
});

test("a new generation keeps the key filter, and another selection clears it", async () => {
  await signIn(nodeCount);
  await showTrain();
  await page.fill("#key-filter", "train");
  addAirport();
  await waitForText("#cluster", "generation 2 · 4 tiles");
  await waitForText("#selection-body", "1 match the filter");
  await submitInput(page, "#search", "central-east");
  await waitForText("#selection-name", "central-east");
  assert.equal(await page.inputValue("#key-filter"), "");
});

test("a limited token shows only the values of its tiles, and its revocation asks for another", async () => {
  await signIn(nodeCount);
  await page.evaluate(() => sessionStorage.clear());
  putValue("west", "west-tunnel", "position", "train-7", "2000");
  putValue("east", "east-bridge", "note", "secret-key", "secret-value");
  await page.reload();
  await submitInput(page, "#token", runSheaf("token", "create", "west", "--role", "read", "--tiles", "west").trim());
  await submitInput(page, "#search", "west-central");
  await waitForText(".sides tr", /train-7.*2000/);
  await waitForText(".sides thead", /weston n0agreed.*centralon n1hidden/);
  await waitForText("#summary", /^1of 1 overlaps agreed/);
  await page.evaluate(() => (location.hash = "overlap=central-east"));
  await waitForText("#selection-body", "The token does not apply to the other tiles");
  assert.doesNotMatch(await page.innerText("body"), /secret-/);
  runSheaf("token", "revoke", "west");
  await page.locator("#token-error").waitFor();
});

test("faults work on a tile that a new generation added", async () => {
  await signIn(nodeCount);
  addAirport();
  await page.goto(`${DASHBOARD_URL}#tile=airport`);
  await waitForText("#fault-target", "at node n1");
  await page.click("text=Cut off district");
  await waitForText("#active-faults", "Cut off: n1");
  await postFault({ action: "pause", tile: "airport" });
  await waitForText("#active-faults", "Paused: n1");
  await postFault({ action: "heal" });
});

test("a drain that waits for another machine is not shown as drained", async (context) => {
  await signIn(nodeCount);
  addAirport();
  runSheaf("cluster", "drain", "m2");
  await waitForText("#summary", /^3of 3 overlaps agreed/);
  runSheaf("cluster", "undrain", "m2");
  await waitForText("#summary", "3/3nodes readyFullredundancy");
  await postFault({ action: "kill", machine: "m1" });
  const drain = spawn(SHEAF_PATH, ["cluster", "drain", "m2", "--address", API_ADDRESS], { stdio: "ignore" });
  context.after(() => drain.kill());
  await waitForText("#controller", "drain machine m2 cannot stop yet4 of 4 tiles left");
  await waitForText("#controller", '"m1" is silent');
  assert.doesNotMatch(await page.innerText("#controller"), /Drained|5 tiles/);
  assert.match(String(spawnSync(SHEAF_PATH, ["status", "--address", API_ADDRESS]).stdout), /draining machines +m2 \(tiles left: 4\)/);
  await page.click("button[value=heal]");
  await waitForText("#controller", "Drained: m2");
});

test("a node with a slow disk is shown as unhealthy", async () => {
  await signIn(nodeCount);
  runSheaf("cluster", "drain", "m2");
  await postFault({ action: "slow-disk", machine: "m1" });
  runSheaf("cluster", "undrain", "m2");
  await waitForText("#controller", "unhealthy n1: slow disk");
  await page.click("button[value=heal]");
});

test("the layer of readings names a biased tile", async () => {
  const topology = JSON.parse(runSheaf("topology", "get"));
  topology.generation++;
  topology.fields.push({ name: markupText, type: "integer", supersedes: "own", tolerance: 200 });
  const path = join(DATA_DIRECTORY, "generation-2.json");
  writeFileSync(path, JSON.stringify(topology));
  runSheaf("topology", "apply", path);
  await signIn(nodeCount);
  await page.click("#readings-toggle");
  await page.selectOption("#readings-field", markupText);
  await waitForText("#readings-body", "Cannot decide: no key was read by both tiles");
  await waitForAgreedPixels(false);
  for (const [tile, strip, value] of [["west", "west-tunnel", "100"], ["central", "west-tunnel", "2600"], ["central", "east-bridge", "2600"], ["east", "east-bridge", "100"]]) {
    putValue(tile, strip, markupText, "train-7", value);
  }
  await waitForText("#readings-body", /1 of 3centralbiasedbias \+2,500.*Overlaps above the tolerance 2 of 2/);
  await page.click("#readings-body .entry");
  await waitForText("#selection-state", `${markupText}: bias +2,500`);
  await page.click("#readings-toggle");
  await waitForAgreedPixels(true);
});
