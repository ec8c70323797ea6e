// Reduces a cluster status to the state of the nodes.

import { NodeState, type GetClusterStatusResponse } from "./gen/sheaf/v1/sheaf_pb";
import { NodeCondition, type Probe } from "./model";

export function createProbe(status: GetClusterStatusResponse): Probe {
  const { topologyDigest, overlapCount, nodeCount, redundancyRestored } = status;
  const failingNodes: Probe["failingNodes"] = new Map();
  for (const name of status.unreachableNodes) failingNodes.set(name, { condition: NodeCondition.Unreachable, detail: "" });
  for (const { node, state, detail } of status.nodes) {
    if (state !== NodeState.READY) failingNodes.set(node, { condition: state === NodeState.READ_ONLY ? NodeCondition.ReadOnly : NodeCondition.Recovering, detail });
  }
  const conditions = [...failingNodes].map(([name, { condition }]) => [name, condition]);
  const reducedNodes = status.nodes.filter((node) => !node.redundancyRestored).map(({ node }) => node);
  const signature = JSON.stringify([`${topologyDigest}`, conditions, reducedNodes]);
  return { topologyDigest, overlapCount, nodeCount, isRedundancyRestored: redundancyRestored, failingNodes, signature };
}
