// Checks, on a fake clock, the page of a cluster that has too many overlaps to load them.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { MockCluster, openDashboard } from "./mock_cluster";
import { hasAgreedPixel, submitInput, waitUntil } from "./page";

const createLargeCluster = () => new MockCluster(20_000, 60_000, 100);

/** runUntilText advances the clock in steps, so that the page gets a response to each probe and survey. */
async function openLargeDashboard(context: TestContext, cluster: MockCluster) {
  const { page, waitForText } = await openDashboard(context, cluster);
  const runUntilText = (selector: string, text: string | RegExp) =>
    waitUntil(`${selector} contains ${text}`, async () => {
      await page.clock.runFor(100);
      return page.locator(selector, { hasText: text }).first().isVisible();
    });
  return { page, waitForText, runUntilText };
}

test("names and borders are found without the file, and no response lists more than the focus", async (context) => {
  const cluster = Object.assign(createLargeCluster(), { privateStrips: ["depot"] });
  const { page, waitForText, runUntilText } = await openLargeDashboard(context, cluster);
  await waitForText("#summary", /^60,000of 60,000 overlaps agreed 1 s ago0unsettled/);
  await waitUntil("the map is green", () => hasAgreedPixel(page));
  assert.equal(cluster.costs.maxListedOverlapCount, 0);

  await submitInput(page, "#search", "o45000");
  await runUntilText("#selection-state", /^agreed [12] s ago/);
  await runUntilText(".sides thead", /t5000.*agreed.*t5003.*agreed/);
  await page.fill("#search", "o25002");
  await waitForText("#matches", /^overlapo25002agreed/);
  await page.fill("#search", "depot");
  await runUntilText("#matches", "private to t0");
  await page.fill("#search", "o60000");
  await runUntilText("#matches", "Nothing has this name");
  assert.equal(cluster.costs.fileCount, 0);
  assert.ok(cluster.costs.maxListedOverlapCount <= 5000, `a response has listed ${cluster.costs.maxListedOverlapCount} overlaps`);
});

test("the totals bring an unsettled overlap outside the view into the focus", async (context) => {
  const cluster = Object.assign(createLargeCluster(), { cutOverlaps: new Set(["o777"]) });
  const { waitForText, runUntilText } = await openLargeDashboard(context, cluster);
  await waitForText("#summary", /^59,999of 60,000.*1unsettled/);
  await runUntilText("#worst-overlaps", /^o777unsettled/);
});

test("a failed node's links are unsettled at the next probe, and late totals show no agreement", async (context) => {
  const cluster = createLargeCluster();
  const { page, waitForText, runUntilText } = await openLargeDashboard(context, cluster);
  await waitForText("#summary", /^60,000of/);
  [cluster.heldKinds, cluster.unreachableNodes] = [["totals"], ["n0"]];
  await page.clock.runFor(1000);
  await waitForText("#summary", /1,200unsettled/);
  await runUntilText("#summary", /^–of 60,000 overlaps/);
  await waitUntil("the map is not green", async () => !(await hasAgreedPixel(page)));
});

test("a limited token counts only the overlaps of its tiles", async (context) => {
  const { waitForText } = await openLargeDashboard(context, Object.assign(createLargeCluster(), { permittedTiles: ["t7"] }));
  await waitForText("#summary", /^6of 6 overlaps agreed/);
});

test("a large cluster without an index is surveyed whole", async (context) => {
  const cluster = Object.assign(new MockCluster(2000, 50_001, 16), { lacksIndex: true });
  const { waitForText } = await openLargeDashboard(context, cluster);
  await waitForText("#summary", /^50,001of 50,001 overlaps agreed/);
  assert.equal(cluster.costs.maxListedOverlapCount, 50_001);
});
