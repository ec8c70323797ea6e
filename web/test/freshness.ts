// Checks, on a fake clock, that every part of the page stops saying "agreed" in time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { OverlapStatus, UnsettledReason } from "../src/api";
import { MockCluster, openDashboard } from "./mock_cluster";
import { hasAgreedPixel, submitInput, waitUntil } from "./page";

/** Opens a dashboard with overlap o0 selected, and waits until everything is agreed. */
async function openAgreedDashboard(context: TestContext, cluster: MockCluster) {
  const dashboard = await openDashboard(context, cluster);
  await dashboard.waitForText("#summary", /agreed \d+ s ago0unsettled/);
  await submitInput(dashboard.page, "#search", "o0");
  await dashboard.waitForText(".sides thead", /agreed.*agreed/);
  return dashboard;
}

async function hoverOverMapCentre(page: Page): Promise<void> {
  await page.hover("#map-overlay");
  assert.match(await page.innerText("#map-tooltip"), /^o0\nagreed/);
}

async function assertSelectionNotAgreed(page: Page): Promise<void> {
  assert.doesNotMatch(await page.innerText("#selection"), /agreed|residual 0/);
}

const createCity = () => new MockCluster(2000, 40_000, 16);

for (const [size, createCluster] of Object.entries({ pair: () => new MockCluster(), city: createCity })) {
  test(`${size}: nothing is agreed 3 s after the page's node has frozen`, async (context) => {
    const cluster = createCluster();
    const { page } = await openAgreedDashboard(context, cluster);
    await waitUntil("the map is green", () => hasAgreedPixel(page));
    if (size === "pair") await hoverOverMapCentre(page);
    cluster.heldKinds = ["probe", "survey", "read"];
    await page.clock.runFor(3000);
    assert.match(await page.innerText("#banner"), /^Stale/);
    assert.doesNotMatch(`${await page.innerText("#summary")}${await page.textContent("#map-tooltip")}`, /agreed/);
    await assertSelectionNotAgreed(page);
    assert.equal(await page.locator("#map-base").evaluate((map) => getComputedStyle(map).filter), "grayscale(1)");
    await waitUntil("the map is not green", async () => !(await hasAgreedPixel(page)));
  });
}

test("city: another frozen node shows at the next probe, without a survey or a read", async (context) => {
  const cluster = createCity();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  [cluster.heldKinds, cluster.unreachableNodes] = [["survey", "read"], ["n0"]];
  await page.clock.runFor(1000);
  // The 125 tiles of n0 have 40 overlaps each, and 125 overlaps join two of them.
  await waitForText("#summary", "4,875unsettled15/16nodes ready");
  await assertSelectionNotAgreed(page);

  cluster.unreachableNodes = [];
  await page.clock.runFor(1000);
  await waitForText("#summary", "4,875unsettled16/16nodes ready");
});

test("city: a cut between two nodes shows at the next probe, and until a later survey", async (context) => {
  const cluster = createCity();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  [cluster.heldKinds, cluster.status] = [["survey", "read"], { cutLinks: [{ node: "n1", peer: "n0" }] }];
  await page.clock.runFor(1000);
  // Each of the 125 tiles of n0 has overlaps with the tiles at +1, +17 and -15, which are on n1.
  await waitForText("#summary", "375unsettled16/16nodes ready");
  await assertSelectionNotAgreed(page);

  cluster.status = {};
  await page.clock.runFor(1000);
  await waitForText("#summary", "375unsettled16/16nodes ready");
});

test("city: a read that finds a cut overrides the last survey everywhere", async (context) => {
  const cluster = createCity();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  cluster.heldKinds = ["survey"];
  cluster.cutOverlaps.add("o0");
  await page.clock.runFor(1000);
  await waitForText("#summary", /agreed \d+ s ago1unsettled/);
  await assertSelectionNotAgreed(page);
});

test("a tooltip follows a cut while the pointer rests", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  await hoverOverMapCentre(page);
  cluster.cutOverlaps.add("o0");
  await page.clock.runFor(1000);
  await waitForText("#map-tooltip", "unsettled · neighbour unreachable");
});

test("a survey that took 8.5 s is stale when it arrives", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", "1of 1");
  cluster.heldKinds = ["survey"];
  await page.clock.runFor(1000);
  await waitUntil("a survey is held", () => cluster.heldResponses.length > 0);
  await page.clock.runFor(8500);
  await waitForText("#banner", "last survey was requested 10 s ago");
  cluster.heldResponses[0]();
  await waitForText("#banner", "last survey was requested 9 s ago");
});

test("another cluster of the same ID and generation replaces the first entirely", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  Object.assign(cluster, { prefix: "other", topologyDigest: 2n, heldKinds: ["survey"] });
  await page.clock.runFor(1000);
  await waitForText("#summary", "state unknown");
  await assertSelectionNotAgreed(page);

  cluster.releaseResponses();
  await page.clock.runFor(1000);
  await waitForText("#summary", "1of 1");
  await waitForText(".sides thead", /other0.*other1/);
});

test("after a suspension, a new survey does not show the cells of an old read as agreed", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  cluster.heldKinds = ["read"];
  // A suspension advances the wall clock, and neither performance.now() nor the timers.
  await page.clock.setSystemTime(7_200_000);
  await waitForText("#banner", "Stale");
  await assertSelectionNotAgreed(page);
  await page.clock.runFor(1000);
  await waitForText("#summary", "1of 1");
  assert.doesNotMatch(await page.innerText(".sides"), /agreed/);
  cluster.releaseResponses();
  await page.clock.runFor(1000);
  await waitForText(".sides thead", /agreed.*agreed/);
});

test("the energy is a lower bound while an overlap is unsettled", async (context) => {
  const cluster = Object.assign(new MockCluster(3, 2), { status: { energy: 100 }, cutOverlaps: new Set(["o1"]) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText(".chart-values", /^at least 100 Σ/);
  [cluster.status, cluster.cutOverlaps] = [{ energy: 0 }, new Set()];
  await page.clock.runFor(1000);
  await waitForText(".chart-values", /^0 Σ/);
});

test("every agreement is shown with its age", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  await hoverOverMapCentre(page);
  cluster.heldKinds = ["survey", "read"];
  for (let probeCount = 0; probeCount < 2; probeCount++) {
    const response = page.waitForResponse("**/GetClusterStatus");
    await page.clock.runFor(1000);
    await response;
  }
  await page.clock.runFor(100);
  for (const selector of ["#summary", "#legend", "#map-tooltip", "#selection-state", ".sides th:nth-child(2)", ".sides th:nth-child(3)"]) {
    await waitForText(selector, /agreed 3 s ago/);
  }
  await page.fill("#search", "o0");
  await waitForText("#matches", "agreed 3 s ago");
  await page.click("#selection-close");
  await waitForText("#worst-overlaps", "Every overlap was agreed 3 s ago");
});

const createCell = (key: string) => ({ strip: "s0", field: "note", key, value: { kind: { case: "text", value: key } } }) as const;

test("a later survey does not show an overlap as agreed above the differences of an earlier read", async (context) => {
  const cluster = new MockCluster(3, 2);
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  [cluster.cutOverlaps, cluster.sides] = [new Set(["o0", "o1"]), { t0: { cells: [createCell("new")] } }];
  await page.clock.runFor(1000);
  await waitForText("#selection-body", "1 differ");
  await waitForText("#summary", /^0of 2/);
  [cluster.cutOverlaps, cluster.sides, cluster.heldKinds] = [new Set(), {}, ["read"]];
  await page.clock.runFor(1000);
  await waitForText("#summary", /^[12]of 2/);
  assert.match(await page.innerText("#selection"), /1 differ/);
  await assertSelectionNotAgreed(page);
  cluster.releaseResponses();
  await waitForText("#selection", /agreed.*0 differ/s);
});

test("two agreed versions are not compared", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  cluster.sides = { t0: { version: 2n, cells: [createCell("new")] } };
  await page.clock.runFor(1000);
  await waitForText(".sides", "version 2");
  assert.match(await page.innerText("#selection-body"), /differences unknown/);
  assert.equal(await page.locator(".sides .differs").count(), 0);
});

test("the cells of a replica that is not the confirmed owner are not compared as the tile's", async (context) => {
  const cluster = Object.assign(new MockCluster(), { cells: [createCell("new"), createCell("old")] });
  const { page, waitForText } = await openAgreedDashboard(context, cluster);
  cluster.sides = { t1: { status: OverlapStatus.UNSETTLED, reason: UnsettledReason.OWNER_UNCONFIRMED, cells: [createCell("old")] } };
  await page.clock.runFor(1000);
  await waitForText(".sides thead", "owner unconfirmed");
  const text = await page.innerText("#selection-body");
  assert.match(text, /differences unknown.*may be old/s);
  assert.doesNotMatch(text, /absent/);
  assert.equal(await page.locator(".sides .differs").count(), 0);
});
