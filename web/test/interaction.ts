// Checks search, selection, lists, owners, input devices and tokens against a scripted cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { RasterRequest } from "../src/raster.worker";
import { MockCluster, openDashboard } from "./mock_cluster";
import { submitInput, waitUntil } from "./page";

const createDistrict = () => new MockCluster(400, 800, 4);
const getFocusedText = (page: Page) => page.evaluate(() => document.activeElement!.id || document.activeElement!.textContent!);
const createNote = (key: string, text: string) => ({ strip: "s0", field: "note", key, value: { kind: { case: "text" as const, value: text } } });

/** Returns the scale that the page last asked its worker to draw, or NaN if the map has been resized since. */
const getScale = (page: Page) =>
  page.evaluate(() => {
    const request = (window as { lastRasterRequest?: RasterRequest }).lastRasterRequest;
    return request?.height === document.getElementById("map")!.clientHeight ? request.view.scale : NaN;
  });

test("a search that is submitted while the map loads selects the exact label and puts it in the URL", async (context) => {
  const cluster = Object.assign(createDistrict(), { heldKinds: ["survey"], labels: ["Aeri de Montserrat", "Montserrat", "Sarrià"] });
  const { page, waitForText } = await openDashboard(context, cluster);
  await submitInput(page, "#search", "montserrat");
  await waitForText("#matches", "Loading");
  cluster.releaseResponses();
  await waitForText("#selection-name", /^Montserrat$/);
  assert.equal(new URL(page.url()).hash, "#tile=t1");

  for (const [query, expected] of [["SARRIA", "tileSarrià"], ["m3", "noden3"], ["s799", "strips799"]]) {
    await page.fill("#search", query);
    assert.deepEqual(await page.locator("#matches .name").allTextContents(), [expected]);
  }
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Enter");
  await waitForText("#selection-body", "o799");
  await page.goBack();
  await waitForText("#selection-name", "Montserrat");
  await page.reload();
  await waitForText("#selection-name", "Montserrat");
  await page.evaluate(() => (location.hash = "tile=missing"));
  await waitForText("#selection-kind", "Not found");
});

test("a selection zooms in, and never undoes the user's zoom", async (context) => {
  const { page, waitForText } = await openDashboard(context, createDistrict());
  await waitForText("#summary", "800of 800");
  await waitUntil("the map is drawn", async () => (await getScale(page)) > 0);
  const fittedScale = await getScale(page);
  await submitInput(page, "#search", "t210");
  await waitUntil("the map has zoomed in", async () => (await getScale(page)) > 3 * fittedScale);
  const revealedScale = await getScale(page);
  await page.click("#zoom-in");
  await submitInput(page, "#search", "t42");
  await page.click("#zoom-in");
  await waitUntil("both zoom steps are kept", async () => Math.abs((await getScale(page)) / revealedScale - 1.6 ** 2) < 0.01);
});

test("two fingers zoom the map and select nothing", async (context) => {
  const { page, waitForText } = await openDashboard(context, createDistrict(), { hasTouch: true });
  await waitForText("#summary", "800of 800");
  await waitUntil("the map is drawn", async () => (await getScale(page)) > 0);
  const fittedScale = await getScale(page);
  const session = await page.context().newCDPSession(page);
  for (const [type, radius] of [["touchStart", 40], ["touchMove", 80], ["touchMove", 120]] as const) {
    await session.send("Input.dispatchTouchEvent", { type, touchPoints: [-radius, radius].map((dx, id) => ({ id, x: 400 + dx, y: 300 })) });
  }
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  await waitUntil("the scale has tripled", async () => Math.abs((await getScale(page)) / fittedScale - 3) < 0.01);
  assert.equal(new URL(page.url()).hash, "");
});

test("text is shown in full with its invisible characters, and every key can be reached", async (context) => {
  const longText = `${"x".repeat(300)} CLOSED`;
  const texts = { a: longText, b: "", c: " stop  here\t", d: "\u202eNEPO", e: "deleted" };
  const cells = [...Object.entries(texts), ...Array.from({ length: 120 }, (_, index) => [`key-${100 + index}`, "x"])].map(([key, text]) => createNote(key, text));
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells }));
  await submitInput(page, "#search", "o0");
  await waitForText(".pager", "1 to 40 of 125");
  const actual = (await page.locator(".sides td:nth-child(2) .value").allTextContents()).slice(0, 5);
  assert.deepEqual(actual, [`“${longText}”`, "“”", "“␣stop␣␣here\\t”", "“\\u{202E}NEPO”", "“deleted”"]);
  await page.click("text=Previous");
  await waitForText(".sides", "key-219");
  assert.equal(await getFocusedText(page), "Previous");
  await page.fill("#key-filter", "KEY-15");
  assert.equal(await page.locator(".sides tbody tr").count(), 10);
});

test("the focus stays on a list entry while the list changes, and returns to it", async (context) => {
  const cluster = createDistrict();
  cluster.cutOverlaps.add("o5");
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#worst-overlaps", "o5");
  await page.focus("#worst-overlaps a");
  cluster.cutOverlaps.add("o1");
  await page.clock.runFor(1000);
  await waitForText("#worst-overlaps", /o1.*o5/);
  assert.match(await getFocusedText(page), /^o5/);
  await page.keyboard.press("Enter");
  assert.equal(await getFocusedText(page), "selection-name");
  await page.keyboard.press("Escape");
  assert.match(await getFocusedText(page), /^o5/);
});

test("a tile without an owner is unsettled, and a tile that has failed over is agreed", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", "1of 1");
  Object.assign(cluster, { unreachableNodes: ["n0"], ownerlessTiles: ["t0"] });
  await page.clock.runFor(1000);
  await waitForText("#summary", /^0of 1.*1without owner0moved0failovers/);
  await waitForText("#failing-tiles", "t0no ownerprefers n0");

  Object.assign(cluster, { ownerlessTiles: [], movedTiles: [{ tile: "t0", node: "n1" }], failoverCount: 1n });
  await page.clock.runFor(1000);
  await waitForText("#summary", /^1of 1.*0without owner1moved1failovers/);
  await waitForText("#owner-changes", "t0 from n0 to n1");
  await page.click("#failing-tiles a");
  await waitForText("#selection-state", "moved · owner n1 on machine m1 · prefers n0");
  await waitForText("#failing-nodes", "n0unreachable");
});

test("the summary names a site of which no node answers", async (context) => {
  const cluster = new MockCluster();
  const sites = ["east", "north", "west"].map((name) => ({ name, nodeCount: 2, unreachableNodeCount: 0, ownedTileCount: 1 }));
  cluster.status = { sites };
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", /3\/3sites up/);
  [sites[0].unreachableNodeCount, sites[2].unreachableNodeCount] = [1, 2];
  await page.clock.runFor(1000);
  await waitForText("#summary", /2\/3sites up, not west/);
  assert.match((await page.getAttribute("#summary .figure:has-text('sites')", "title")) ?? "", /^east: 1 of 2 nodes answer and own 1 tile/);
});

for (const [width, height] of [[1280, 720], [1024, 768], [768, 1024], [600, 960], [960, 600]]) {
  test(`the page fits ${width}x${height}`, async (context) => {
    const cluster = Object.assign(createDistrict(), { unreachableNodes: ["n1"], faultMessage: "" });
    const { page, waitForText } = await openDashboard(context, cluster, { viewport: { width, height } });
    await submitInput(page, "#search", "o0");
    await waitForText(".sides", "t0");
    const overflowing = await page.locator("html, header, #sidebar, #legend, .chart").evaluateAll((elements) =>
      elements.filter((element) => element.scrollWidth > element.clientWidth || element.scrollHeight > element.clientHeight).map((element) => element.outerHTML.slice(0, 80)),
    );
    assert.deepEqual(overflowing, []);
  });
}

test("a malformed or dismissed token can be replaced", async (context) => {
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { token: "secret" }));
  await submitInput(page, "#token", "schlüssel€");
  await waitForText("#token-error", "ASCII");
  await page.fill("#token", "€");
  await page.keyboard.press("Escape");
  await page.click("#token-button");
  await submitInput(page, "#token", "wrong");
  await waitForText("#token-error", "rejected");
  await submitInput(page, "#token", "secret");
  await waitForText("#summary", "1of 1");
});

const createNotes = (firstText: string) => Array.from({ length: 40 }, (_, index) => createNote(`key-${100 + index}`, index === 0 ? firstText : "x"));

/** Reports whether the centre of the element is in the viewport, and neither clipped nor covered. */
const isOnScreen = (page: Page, selector: string) =>
  page.locator(selector).evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  });

for (const [width, height] of [[1280, 720], [600, 960], [960, 600], [390, 700]]) {
  test(`at ${width}x${height}, the table's header stays in view, and a new selection starts on screen`, async (context) => {
    const { page, waitForText } = await openDashboard(context, Object.assign(createDistrict(), { cells: createNotes("x") }), { viewport: { width, height } });
    await submitInput(page, "#search", "o0");
    await waitForText(".sides", "key-139");
    assert.ok(await isOnScreen(page, "#selection-name"));
    await page.locator(".sides tbody tr").last().evaluate((row) => row.scrollIntoView({ block: "end" }));
    assert.ok(await isOnScreen(page, ".sides thead"));
    await submitInput(page, "#search", "n1");
    await waitForText("#selection-name", "n1");
    assert.ok(await isOnScreen(page, "#selection-name"));
  });
}

/** Reports whether no ancestor and no edge of the viewport clips the element. */
const isWhollyVisible = (page: Page, selector: string) =>
  page.locator(selector).first().evaluate(
    (element) =>
      new Promise<boolean>((resolve) => new IntersectionObserver(([entry]) => resolve(entry.intersectionRatio > 0.99)).observe(element)),
  );

test("a phone shows whole rows of values", async (context) => {
  const cluster = Object.assign(createDistrict(), { cells: createNotes("x"), faultMessage: "" });
  const { page, waitForText } = await openDashboard(context, cluster, { viewport: { width: 390, height: 664 }, hasTouch: true });
  await submitInput(page, "#search", "o0");
  await waitForText(".sides", "key-139");
  assert.ok(await isWhollyVisible(page, "#selection-name"));
  assert.ok(await isWhollyVisible(page, ".sides tbody tr:nth-child(3)"));
});

test("the countdown to a repair stays in view beside many failed nodes", async (context) => {
  const cluster = Object.assign(new MockCluster(8, 7, 8), { unreachableNodes: ["n1", "n2", "n3", "n4"], faultMessage: "Killed machine m1." });
  const activities = [{ kind: "wait", detail: `machine "m1" is silent; its replicas are rebuilt elsewhere after the repair delay, in 56s`, tileCount: 12 }];
  cluster.status = { controller: { node: "n0", activities } };
  const { page, waitForText } = await openDashboard(context, cluster, { viewport: { width: 1280, height: 680 } });
  await page.click("text=Kill machine");
  await waitForText("#fault-message", "Killed");
  await waitForText("#controller", "in 56s");
  assert.ok(await isWhollyVisible(page, "#controller .activity"));
  assert.ok(await isWhollyVisible(page, "#failing-nodes .entry"));
});

test("a long text leaves the next key in view", async (context) => {
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { cells: createNotes("closed ".repeat(8000)) }));
  await submitInput(page, "#search", "o0");
  await waitForText(".sides", "key-101");
  assert.ok(await isOnScreen(page, "text=key-101"));
});

test("Escape closes the matches, and then a selection that a search made", async (context) => {
  const { page, waitForText } = await openDashboard(context, new MockCluster());
  await submitInput(page, "#search", "t0");
  await waitForText("#selection-name", "t0");
  await page.fill("#search", "t");
  for (const isSelectionExpected of [true, false]) {
    await page.keyboard.press("Escape");
    assert.deepEqual([await page.isVisible("#matches"), await page.isVisible("#selection")], [false, isSelectionExpected]);
  }
});

test("a fault's message clears", async (context) => {
  const { page, waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { faultMessage: "Paused node n0." }));
  await page.click("text=Pause node");
  await waitForText("#fault-message", "Paused node n0.");
  await page.clock.runFor(10_000);
  assert.equal(await page.textContent("#fault-message"), "");
});

test("an overlap that no node reports, and its strip, can be found", async (context) => {
  const cluster = Object.assign(new MockCluster(3, 2), { unreportedOverlaps: new Set(["o1"]), cutOverlaps: new Set(["o1"]) });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", /^1of 2/);
  await page.clock.runFor(1000);
  await waitForText("#worst-overlaps", "o1unsettled");
  await submitInput(page, "#search", "s1");
  await waitForText("#selection-body", "o1unsettled");
});

test("a name is not denied before the topology file has arrived, and a private strip is found then", async (context) => {
  const cluster = Object.assign(new MockCluster(), { privateStrips: ["depot"], heldKinds: ["file"] });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", /^1of 1/);
  await page.evaluate(() => (location.hash = "strip=depot"));
  await waitForText("#selection", /^\s*✕\s*Unknown.*names have not arrived/s);
  await page.fill("#search", "depot");
  await waitForText("#matches", "names have not arrived");
  cluster.releaseResponses();
  await waitUntil("the strip is selected", async () => {
    await page.clock.runFor(1000);
    return (await page.innerText("#selection-name")) === "depot";
  });
  await waitForText("#matches", "stripdepotprivate to t0");
  await waitForText("#selection-body", "t0");
});
