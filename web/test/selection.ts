// Checks the inspector and the Readings layer after a hang, an apply, with a limited token and in a low window (K319).

import assert from "node:assert/strict";
import { create, toBinary } from "@bufbuild/protobuf";
import { test } from "node:test";
import { GetDisagreementsResponseSchema } from "../src/api";
import { MockCluster, openDashboard } from "./mock_cluster";
import { submitInput, waitUntil } from "./page";

const createCell = (key: string, value: bigint) => ({ strip: "s0", field: "position", key, value: { kind: { case: "integer" as const, value } } });
const createCells = (count: number) => Array.from({ length: count }, (_, index) => createCell(`key-${100 + index}`, 1n));

test("Readings returns soon after a hang, with the selected field", async (context) => {
  const { page, waitForText } = await openDashboard(context, new MockCluster());
  const body = Buffer.from(toBinary(GetDisagreementsResponseSchema, create(GetDisagreementsResponseSchema, { fields: [{ field: "position" }, { field: "speed" }] })));
  let [isFailing, failedCallCount] = [false, 0];
  await page.route("**/GetDisagreements", async (route) => {
    if (!isFailing) return route.fulfill({ contentType: "application/proto", body });
    failedCallCount++;
  });
  const advanceUntil = (description: string, isSatisfied: () => Promise<boolean> | boolean) => waitUntil(description, () => page.clock.runFor(1000).then(isSatisfied));
  const hasText = (text: string) => page.locator("#readings-body", { hasText: text }).isVisible();
  await waitForText("#summary", "1of 1");
  await page.click("#readings-toggle");
  await waitForText("#readings-body", "Cannot decide");
  await page.selectOption("#readings-field", "speed");
  isFailing = true;
  await waitUntil("a call fails", () => page.clock.runFor(50).then(() => failedCallCount > 0));
  await page.clock.runFor(30_000);
  await waitForText("#readings-body", "The request failed");
  isFailing = false;
  const recoveryMs = await page.evaluate(() => Date.now());
  await advanceUntil("the readings return", () => hasText("Cannot decide"));
  const delayMs = (await page.evaluate(() => Date.now())) - recoveryMs;
  assert.ok(delayMs <= 60_000, `Readings failed for ${delayMs} ms after the node's return, expected at most 60,000`);
  assert.equal(await page.inputValue("#readings-field"), "speed");
});

test("a limited token is not told that another tile's overlap does not exist", async (context) => {
  const cluster = Object.assign(new MockCluster(4, 3), { permittedTiles: ["t0"], unreportedOverlaps: new Set(["o1", "o2"]) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", "agreed");
  await page.evaluate((overlap) => (location.hash = `overlap=${overlap}`), "o2");
  await waitForText("#selection-kind", /./);
  await waitForText("#selection-body", "The token does not apply to the other tiles");
  assert.equal(await page.textContent("#selection-kind"), "Unknown");
  await page.fill("#search", "o2");
  await waitForText("#matches", "The token does not apply to the other tiles");
});

test("the inspector shows a cell's spread", async (context) => {
  const cells = [{ ...createCell("train", 1000n), conflicts: [{ value: createCell("train", 1777n).value }], spread: 777 }];
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells }));
  await submitInput(page, "#search", "o0");
  await waitForText(".sides tbody", "train");
  assert.match(await page.innerText(".sides tbody"), /spread 777\b/);
});

for (const [width, height] of [[844, 390], [932, 430], [1280, 560]]) {
  test(`at ${width}x${height}, the first value of an overlap is on screen`, async (context) => {
    const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells: createCells(100) }), { viewport: { width, height } });
    await submitInput(page, "#search", "o0");
    await waitForText(".sides tbody", "key-100");
    const isVisible = await page.locator(".sides .value").first().evaluate((element) => {
      const { x, y, width, height } = element.getBoundingClientRect();
      return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
    });
    assert.ok(isVisible, "the first value of the selected overlap is outside the window");
  });
}

test("an apply keeps the inspector's page", async (context) => {
  const cluster = Object.assign(new MockCluster(), { cells: createCells(100) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await submitInput(page, "#search", "o0");
  await waitForText(".pager", "1 to 40 of 100");
  await page.click("text=Next");
  await waitForText(".pager", "41 to 80 of 100");
  Object.assign(cluster, { topologyDigest: 2n, generation: 2n, revision: 2n, tileCount: 3, overlapCount: 2 });
  await page.clock.runFor(1000);
  await waitForText("#summary", "2of 2");
  await waitForText(".pager", "of 100");
  assert.match(await page.innerText(".pager"), /41 to 80/);
});
