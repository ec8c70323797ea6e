// The data that the status worker hands to the page. Per-overlap data is held in typed arrays,
// indexed alike, because 40,000 objects would take longer than a frame to copy between threads.

import type { ControllerStatus } from "./api";
import type { Metrics } from "./metrics";

/** Unknown is 0, so that an overlap about which nothing was written is never shown as agreed. */
export enum OverlapCondition {
  Unknown,
  Agreed,
  Unsettled,
}

export enum NodeCondition {
  Unreachable,
  Ready,
  Recovering,
  ReadOnly,
  Unhealthy,
}

/** The worst comes first. */
export enum TileCondition {
  Ownerless,
  ReadOnly,
  Moved,
  OnPreferredNode,
}

/** How far the readings of an overlap's tiles differ. */
export enum ReadingLevel {
  Unlisted,
  WithinTolerance,
  AboveTolerance,
  FarAboveTolerance,
}

/** What the map shows of the readings of one field. */
export interface ReadingMarks {
  /** A ReadingLevel for each overlap. */
  levels: Uint8Array;
  /** The biased tiles, the worst first, and then the undecided ones, which have no label. */
  tiles: { index: number; label: string | undefined }[];
}

/** Tile positions and overlap endpoints: all that drawing and hit testing need. */
export interface Geometry {
  /** x and y of each tile, y pointing down. */
  positions: Float32Array;
  /** The two tile indexes of each overlap, coordinator first. */
  endpoints: Uint32Array;
  /** For each overlap, the number of earlier overlaps between the same two tiles. */
  parallelIndexes: Uint16Array;
}

/** What changes only with the topology, when its file arrives, or when a node reports an overlap for the first time. */
export interface Graph extends Geometry {
  clusterId: string;
  generation: bigint;
  /** The revision of the placements. */
  revision: bigint;
  topologyDigest: bigint;
  /** nodeIndex is the preferred node. */
  tiles: { name: string; nodeIndex: number; replicas: string[]; labels: Record<string, string> }[];
  /** A node's site is empty in a cluster without sites. */
  nodes: { name: string; machine: string; site: string }[];
  overlapNames: string[];
  /** A private strip has a privateTile and no overlaps. */
  strips: { name: string; overlaps: number[]; privateTile: number | undefined }[];
  /** Until the topology file has arrived, overlapNames and strips hold only what nodes have reported. */
  hasAllNames: boolean;
  /** The names of the tiles to which a limited token applies. The graph then has only their overlaps. */
  permittedTiles?: Set<string>;
}

export interface NodeReport {
  condition: NodeCondition;
  detail: string;
}

export interface TileReport {
  condition: TileCondition;
  /** A node index; undefined if no node that answered owns the tile. */
  owner: number | undefined;
  isMoved: boolean;
  detail: string;
}

/** What one cluster status said about the nodes, the tiles and the controller. */
export interface Probe {
  topologyDigest: bigint;
  revision: bigint;
  controller: ControllerStatus | undefined;
  lowestRevision: bigint;
  lowestGeneration: bigint;
  overlapCount: number;
  nodeCount: number;
  /** Empty in a cluster without sites. */
  sites: { name: string; nodeCount: number; unreachableNodeCount: number; ownedTileCount: number }[];
  /** "Rebuilding" if the nodes report full redundancy, but the controller still replaces or copies replicas. */
  redundancy: "Full" | "Rebuilding" | "Reduced";
  /** By machine. Only "drained" means that the machine can stop. */
  drainStates: Map<string, "drained" | "draining" | "drain unconfirmed">;
  /** By name, the nodes that are not ready. */
  failingNodes: Map<string, NodeReport>;
  /** By tile, what its replicas report. A deposed owner reports that it is read-only. */
  failingTiles: Map<string, { node: string; isReadOnly: boolean; detail: string }[]>;
  /** By tile, the owners that are not the preferred node; "" is no owner. */
  owners: Map<string, string>;
  failoverCount: number;
  handoverCount: number;
  /** Differs between two probes if the revision, an owner, a drain, or a node's condition or redundancy, does. */
  signature: string;
}

/** What one survey reported. It is an input of evidence.ts and is never displayed as it stands. */
export interface Survey {
  probe: Probe;
  conditions: Uint8Array;
  /** NaN if unknown. */
  residuals: Float32Array;
  /** UnsettledReason; unspecified for an overlap that no node reported. */
  reasons: Uint8Array;
  /** Messages per second since the previous survey; NaN if unknown. */
  messageRates: Float32Array;
  metrics: Metrics;
}

/** What the page displays: the last survey, corrected by evidence.ts with all later responses. */
export interface ClusterState extends Survey {
  /** Parallel to Graph.nodes. */
  nodes: NodeReport[];
  /** Parallel to Graph.tiles. */
  tiles: TileReport[];
  overlapCount: number;
  agreedCount: number;
}

export interface SurveyRequest {
  token: string;
  timeoutMs: number;
  roundTimeoutMs: number;
}

export interface SurveyResult {
  /** Set only if it differs from the last one. Unless isNewCluster is set, it only appends overlaps and strips, and changes placements. */
  graph: Graph | undefined;
  isNewCluster: boolean;
  survey: Survey;
}
