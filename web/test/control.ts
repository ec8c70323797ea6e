// Checks the controller's panel, and topologies that change under an open page, against a scripted cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { NodeState } from "../src/api";
import { MockCluster, openDashboard } from "./mock_cluster";
import { submitInput } from "./page";

test("the controller's activities show their progress, and its absence is explained", async (context) => {
  const cluster = new MockCluster(4, 3, 4);
  const controller = { node: "n1", generation: 2n, revision: 9n, replicas: ["n0", "n1", "n2"], drainedMachines: ["m3"], moveCount: 7n };
  const setRepairCount = (tileCount: number) => {
    const activities = [{ kind: "repair", detail: "replacing m3", tileCount }, { kind: "wait", detail: "m2 is silent, in 5s", tileCount: 1 }];
    cluster.status = { controller: { ...controller, activities }, lowestGeneration: 1n, lowestRevision: 8n, vacantNodes: ["n3"] };
  };
  setRepairCount(40);
  cluster.unreachableNodes = ["n3"];
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#controller", /active on n1 · 7 moves so far.*revision 9; some nodes still have generation 1, revision 8Drained: m3.*40 of 40 tiles left/);
  await waitForText("#failing-nodes", "machine m3 · drained · holds no replica");

  setRepairCount(10);
  await page.clock.runFor(1000);
  await waitForText("#controller", /repair replacing m310 of 40 tiles leftwait m2 is silent, in 5s1 tile$/);
  assert.equal(await page.locator("#controller progress").evaluate((bar: HTMLProgressElement) => bar.position), 0.75);

  cluster.status = { controller: { ...controller, node: "" }, lowestRevision: 9n };
  await page.clock.runFor(1000);
  await waitForText("#controller", /^none It needs two of n0, n1, n2.*revision 9Drain unconfirmed: m3$/);
  cluster.heldKinds = ["probe", "survey"];
  await page.clock.runFor(4000);
  await waitForText("#controller", /^Unknown.$/);
});

test("a new placement leaves the page live, and invents no change of owner", async (context) => {
  const cluster = Object.assign(new MockCluster(3, 2, 3), { unreachableNodes: ["n0"], movedTiles: [{ tile: "t0", node: "n1" }] });
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#failing-tiles", "owner n1 on machine m1 · prefers n0");

  const status = { controller: { node: "n2", revision: 2n } };
  Object.assign(cluster, { revision: 2n, placements: { t0: "n1" }, movedTiles: [], status, heldKinds: ["survey"] });
  await page.clock.runFor(1000);
  await waitForText("#controller", "revision 2");
  assert.match((await page.textContent("#summary"))!, /^2of 2 overlaps agreed.*0without owner/);

  cluster.releaseResponses();
  await page.clock.runFor(1000);
  await waitForText("#failing-tiles", "Every tile is on its preferred node");
  await waitForText("#owner-changes", "None since");
});

test("a new generation adds and removes tiles and nodes, and keeps the changes of owner", async (context) => {
  const cluster = new MockCluster(3, 2, 3);
  const { page, waitForText } = await openDashboard(context, cluster);
  await waitForText("#summary", "2of 2");
  cluster.movedTiles = [{ tile: "t0", node: "n1" }];
  await page.clock.runFor(1000);
  await waitForText("#owner-changes", "t0 from n0 to n1");

  await page.evaluate(() => (location.hash = "tile=t4"));
  await waitForText("#selection-kind", "Not found");
  Object.assign(cluster, { generation: 2n, revision: 2n, topologyDigest: 2n, tileCount: 5, overlapCount: 4, nodeCount: 5 });
  await page.clock.runFor(1000);
  await waitForText("#summary", /^4of 4.*5\/5nodes/);
  await waitForText("#selection-state", "owner n4");

  Object.assign(cluster, { generation: 3n, revision: 3n, topologyDigest: 3n, tileCount: 2, overlapCount: 1, nodeCount: 2 });
  await page.clock.runFor(1000);
  await waitForText("#summary", /^1of 1.*2\/2nodes/);
  await waitForText("#selection-kind", "Not found");
  await page.click("#selection-close");
  await waitForText("#owner-changes", /^[\d:]+ t0 from n0 to n1$/);
});

test("open search results follow a generation that removes tiles", async (context) => {
  const cluster = new MockCluster(5, 4, 2);
  const { page, waitForText } = await openDashboard(context, cluster);
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.fill("#search", "o");
  await waitForText("#matches", "o3agreed");
  Object.assign(cluster, { generation: 2n, revision: 2n, topologyDigest: 2n, tileCount: 2, overlapCount: 1, cutOverlaps: new Set(["o0"]) });
  await page.clock.runFor(1000);
  await waitForText("#summary", "0of 1");
  assert.deepEqual(await page.locator("#matches :is(.name, .badge)").allTextContents(), ["overlapo0", "unsettled"]);
  await submitInput(page, "#search", "o3");
  await waitForText("#matches", "Nothing has this name");
  assert.deepEqual(errors, []);
});

test("a drain shows its progress, also beside a selection, and is drained only once it is complete", async (context) => {
  const cluster = new MockCluster(4, 3, 4);
  const setPendingDrains = (pendingDrains: Record<string, number>) => (cluster.status = { controller: { node: "n0", drainedMachines: ["m3"], pendingDrains } });
  setPendingDrains({ m3: 4 });
  const { page, waitForText } = await openDashboard(context, cluster);
  await submitInput(page, "#search", "n3");
  await waitForText("#controller", /^active.*drain machine m3 cannot stop yet4 of 4 tiles left$/);
  setPendingDrains({ m3: 1 });
  await page.clock.runFor(1000);
  await waitForText("#controller", "1 of 4 tiles left");
  await waitForText("#selection-state", /draining$/);
  assert.doesNotMatch(await page.innerText("#sidebar"), /drained/i);
  setPendingDrains({});
  await page.clock.runFor(1000);
  await waitForText("#controller", /^idle.*Drained: m3$/);
  await waitForText("#selection-state", /drained$/);
});

test("the panel names each unhealthy node with its reason", async (context) => {
  const cluster = Object.assign(new MockCluster(), { status: { controller: { node: "n0", unhealthyNodes: { n1: "slow_disk" } } } });
  const { waitForText } = await openDashboard(context, cluster);
  await waitForText("#controller", "unhealthy n1: slow disk");
});

test("an unhealthy node is not ready, also without a controller", async (context) => {
  const nodes = [{ node: "n1", state: NodeState.READY, unhealthyReason: "full_disk" }];
  const { waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { status: { controller: {}, nodes } }));
  await waitForText("#failing-nodes", /unhealthy.*full disk/);
});

test("without a controller, the panel counts the tiles that can be written", async (context) => {
  const nodes = [{ node: "n0", tiles: [{ tile: "t0", owned: true, writable: false }] }];
  const cluster = Object.assign(new MockCluster(), { unreachableNodes: ["n1"], ownerlessTiles: ["t1"], status: { controller: {}, nodes } });
  const { waitForText } = await openDashboard(context, cluster);
  await waitForText("#controller", "0 of 2 tiles can be written");
});

test("redundancy is not full while the controller builds replicas, or on two machines", async (context) => {
  const cluster = new MockCluster();
  const { page, waitForText } = await openDashboard(context, cluster);
  for (const [kind, expected] of [["repair", "Rebuilding"], ["move", "Full"], ["copy", "Rebuilding"]]) {
    cluster.status = { redundancyRestored: true, controller: { node: "n0", activities: [{ kind, tileCount: 1 }] } };
    await page.clock.runFor(1000);
    await waitForText("#summary", `${expected}redundancy`);
  }
  cluster.status = { redundancyRestored: true, machineCount: 2 };
  await page.clock.runFor(1000);
  await waitForText("#summary", "Reducedredundancy");
});

test("a deposed owner's report does not make a tile read-only on its new preferred node", async (context) => {
  const tiles = ["t0", "t1"].map((tile) => ({ tile, owned: true, writable: false, detail: "no backup" }));
  const { waitForText } = await openDashboard(context, Object.assign(new MockCluster(), { status: { nodes: [{ node: "n1", tiles }] } }));
  await waitForText("#failing-tiles", /^t1read-onlyowner n1 on machine m1 · no backup$/);
});
