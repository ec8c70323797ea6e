// Drives the dashboard against internal/tooling/dev/testdata/districts.json: six machines, with the replicas of west
// on n0 to n2 and those of central on n3 to n5. Each case has its own cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { page, putValue, signIn, waitForText, waitUntilAgreed } from "./dev_cluster";
import { submitInput } from "./page";

const nodeCount = 6;

test("a cut shows the difference, and healing removes it", async () => {
  await signIn(nodeCount);
  await submitInput(page, "#search", "west-central");
  putValue("central", "west-tunnel", "note", "signal", "before");
  await waitForText(".sides tr", /signal.*before.*before/);
  // The district holds two replicas of west, which therefore cannot fail over to the side of central.
  await page.click("text=Cut off district");
  await waitForText("#fault-message", "Cut off the district of n0, n1");
  putValue("central", "west-tunnel", "note", "signal", "after");
  await waitForText(".sides .differs", /signal.*before.*after/);
  assert.equal(await page.locator(".sides .badge.agreed").count(), 0);
  await waitForText("#summary", /^1of 2/);

  await page.click("button[value=heal]");
  await waitForText(".sides tr:not(.differs)", /signal.*after.*after/);
  await waitForText(".sides thead", /agreed.*agreed/);
  await waitUntilAgreed(nodeCount);
});

test("wiping a node of a killed machine claims no restart", async () => {
  await signIn(nodeCount);
  await submitInput(page, "#search", "n5");
  await page.click("text=Kill machine");
  await waitForText("#summary", "5/6nodes readyFullredundancy");
  await page.click("text=Wipe node");
  await waitForText("#fault-message", "It stays down until machine m5 is started");
});
