// The expected failures of the dashboard, which test/knownbugs runs one at a time. A case reports its bug as a diagnostic that starts with "BUG: ".
// With the argument --control it omits the trigger.

import { create, toBinary } from "@bufbuild/protobuf";
import { test, type TestContext } from "node:test";
import { GetDisagreementsResponseSchema } from "../src/api";
import { MockCluster, openDashboard } from "./mock_cluster";
import { submitInput, waitUntil } from "./page";

const isControl = process.argv.includes("--control");
const createCell = (key: string, value: bigint) => ({ strip: "s0", field: "position", key, value: { kind: { case: "integer" as const, value } } });
const createCells = (count: number) => Array.from({ length: count }, (_, index) => createCell(`key-${100 + index}`, 1n));

function reportBug(context: TestContext, hasBug: boolean, description: string): void {
  if (hasBug) context.diagnostic(`BUG: ${description}`);
}

// The control has a failure that returns at once.
test("readings_after_hang", async (context) => {
  const { page, waitForText } = await openDashboard(context, new MockCluster());
  const body = Buffer.from(toBinary(GetDisagreementsResponseSchema, create(GetDisagreementsResponseSchema, { fields: [{ field: "position" }, { field: "speed" }] })));
  let [isFailing, failedCallCount] = [false, 0];
  await page.route("**/GetDisagreements", async (route) => {
    if (!isFailing) return route.fulfill({ contentType: "application/proto", body });
    failedCallCount++;
    if (isControl) await route.abort();
  });
  const advanceUntil = (description: string, isSatisfied: () => Promise<boolean> | boolean) => waitUntil(description, () => page.clock.runFor(1000).then(isSatisfied));
  const hasText = (text: string) => page.locator("#readings-body", { hasText: text }).isVisible();
  await waitForText("#summary", "1of 1");
  await page.click("#readings-toggle");
  await waitForText("#readings-body", "Cannot decide");
  await page.selectOption("#readings-field", "speed");
  isFailing = true;
  await waitUntil("a call fails", () => page.clock.runFor(50).then(() => failedCallCount > 0));
  if (!isControl) await page.clock.runFor(30_000);
  await waitForText("#readings-body", "The request failed");
  isFailing = false;
  const recoveryMs = await page.evaluate(() => Date.now());
  await advanceUntil("the readings return", () => hasText("Cannot decide"));
  const delayMs = (await page.evaluate(() => Date.now())) - recoveryMs;
  reportBug(context, delayMs > 60_000, `Readings failed for ${Math.round(delayMs / 1000)} s after the node's return, and then showed the field ${await page.inputValue("#readings-field")}, expected speed`);
});

// The control has an overlap of the token's tile.
test("limited_token", async (context) => {
  const cluster = Object.assign(new MockCluster(4, 3), { permittedTiles: ["t0"], unreportedOverlaps: new Set(["o1", "o2"]) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", "agreed");
  await page.evaluate((overlap) => (location.hash = `overlap=${overlap}`), isControl ? "o0" : "o2");
  await waitForText("#selection-kind", /./);
  reportBug(context, (await page.textContent("#selection-kind")) === "Not found", `an existing overlap has the text: ${await page.textContent("#selection-body")}`);
});

// The control looks for the second reading instead of the spread.
test("spread", async (context) => {
  const cells = [{ ...createCell("train", 1000n), conflicts: [{ value: createCell("train", 1777n).value }], spread: 777 }];
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells }));
  await submitInput(page, "#search", "o0");
  await waitForText(".sides tbody", "train");
  const text = await page.innerText(".sides tbody");
  reportBug(context, !(isControl ? /1777/ : /\b777\b/).test(text), "the inspector does not show the spread of 777");
});

// The control has a window of 1280 by 720.
test("low_window", async (context) => {
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells: createCells(100) }), isControl ? {} : { viewport: { width: 844, height: 390 } });
  await submitInput(page, "#search", "o0");
  await waitForText(".sides tbody", "key-100");
  const isVisible = await page.locator(".sides .value").first().evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  });
  reportBug(context, !isVisible, "the first value of the selected overlap is outside the window");
});

// The control has no apply.
test("page_after_apply", async (context) => {
  const cluster = Object.assign(new MockCluster(), { cells: createCells(100) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await submitInput(page, "#search", "o0");
  await waitForText(".pager", "1 to 40 of 100");
  await page.click("text=Next");
  await waitForText(".pager", "41 to 80 of 100");
  if (!isControl) {
    Object.assign(cluster, { topologyDigest: 2n, generation: 2n, revision: 2n, tileCount: 3, overlapCount: 2 });
    await page.clock.runFor(1000);
    await waitForText("#summary", "2of 2");
  }
  await waitForText(".pager", "of 100");
  reportBug(context, !(await page.innerText(".pager")).includes("41 to 80"), "an apply has reset the inspector's page");
});
