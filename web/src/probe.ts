// Reduces a cluster status to the state of the nodes and the owners of the tiles.

import { NodeState, type GetClusterStatusResponse } from "./api";
import { NodeCondition, type Probe } from "./model";

export function createProbe(status: GetClusterStatusResponse): Probe {
  const { topologyDigest, revision, controller, lowestRevision, lowestGeneration, overlapCount, nodeCount } = status;
  const owners: Probe["owners"] = new Map(status.movedTiles.map(({ tile, node }) => [tile, node]));
  for (const tile of status.ownerlessTiles) owners.set(tile, "");
  const failingNodes: Probe["failingNodes"] = new Map();
  const failingTiles: Probe["failingTiles"] = new Map();
  const vacantNodes = new Set(status.vacantNodes);
  for (const name of status.unreachableNodes) failingNodes.set(name, { condition: NodeCondition.Unreachable, detail: vacantNodes.has(name) ? "holds no replica" : "" });
  for (const name of status.refusingNodes) failingNodes.set(name, { condition: NodeCondition.Unreachable, detail: "runs, but refuses this token" });
  for (const { node, state, detail, tiles, unhealthyReason } of status.nodes) {
    if (unhealthyReason !== "") failingNodes.set(node, { condition: NodeCondition.Unhealthy, detail: unhealthyReason.replaceAll("_", " ") });
    if (state !== NodeState.READY) failingNodes.set(node, { condition: state === NodeState.READ_ONLY ? NodeCondition.ReadOnly : NodeCondition.Recovering, detail });
    for (const { tile, owned, writable, detail } of tiles) {
      failingTiles.set(tile, [...(failingTiles.get(tile) ?? []), { node, isReadOnly: owned && !writable, detail }]);
    }
  }
  const cutLinks: Probe["cutLinks"] = new Map();
  for (const { node, peer } of status.cutLinks) cutLinks.set(node, (cutLinks.get(node) ?? new Set<string>()).add(peer));
  const [failoverCount, handoverCount] = [Number(status.failoverCount), Number(status.handoverCount)];
  const isRebuilding = controller?.activities.some(({ kind }) => kind === "repair" || kind === "copy");
  // On two machines, no tile can fail over.
  const redundancy = !status.redundancyRestored || status.machineCount === 2 ? "Reduced" : isRebuilding ? "Rebuilding" : "Full";
  const drainStates: Probe["drainStates"] = new Map(
    controller?.drainedMachines.map((machine) => [machine, controller.node === "" ? "drain unconfirmed" : Object.hasOwn(controller.pendingDrains, machine) ? "draining" : "drained"]),
  );
  const signature = JSON.stringify([
    `${topologyDigest} ${revision}`,
    [...failingNodes].map(([name, { condition }]) => [name, condition]),
    status.nodes.filter((node) => !node.redundancyRestored).map(({ node }) => node),
    [...owners].sort(),
    status.cutLinks.map(({ node, peer }) => [node, peer]).sort(),
    failoverCount,
    redundancy,
    [...drainStates],
  ]);
  const control = { revision, controller, lowestRevision, lowestGeneration, drainStates };
  const sites = status.sites.map(({ name, nodeCount, unreachableNodeCount, ownedTileCount }) => ({
    name,
    nodeCount,
    unreachableNodeCount,
    ownedTileCount,
  }));
  return { ...control, sites, topologyDigest, overlapCount, nodeCount, redundancy, failingNodes, failingTiles, owners, cutLinks, failoverCount, handoverCount, signature };
}
