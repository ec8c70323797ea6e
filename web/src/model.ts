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
  /** The highest ReadingLevel of each link of Graph.overview. */
  linkLevels: Uint8Array;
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

/** A link stands for the overlaps that have the same coordinator and the same follower. */
export interface Links {
  /** The two tile indexes of each link, coordinator first. */
  endpoints: Uint32Array;
  overlapCounts: Uint32Array;
}

/** What the page knows of all overlaps of a large cluster. overview.ts explains it. */
export interface Overview extends Links {
  /** The link of each overlap of the graph. */
  overlapLinks: Uint32Array;
  /** The names that were looked up last. The graph has everything with such a name. */
  resolvedNames: string[];
}

/** What one survey of all overlaps of a large cluster reported. */
export interface Totals {
  topologyDigest: bigint;
  /** The number of agreed overlaps of each link. */
  agreedCounts: Uint32Array;
  /** The links of the worst overlaps. */
  worstLinks: number[];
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
  /** Set in a large cluster. The graph then has only the overlaps that were surveyed or looked up, and never all names. */
  overview?: Overview;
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
  /** By node, the owners of its neighbours that do not answer it. */
  cutLinks: Map<string, Set<string>>;
  failoverCount: number;
  handoverCount: number;
  /** Differs between two probes if the revision, an owner, a cut, a drain, or a node's condition or redundancy, does. */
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
  /** In a large cluster, 1 for each selected tile. Only the overlaps between two of them were read. */
  surveyedTiles?: Uint8Array;
}

/** What the page displays: the last survey, corrected by evidence.ts with all later responses. */
export interface ClusterState extends Survey {
  /** Parallel to Graph.nodes. */
  nodes: NodeReport[];
  /** Parallel to Graph.tiles. */
  tiles: TileReport[];
  overlapCount: number;
  /** NaN while a large cluster has no current totals. */
  agreedCount: number;
  /** An OverlapCondition for each link of Graph.overview, or replacedLink. */
  linkConditions?: Uint8Array;
}

/** The condition of a link in place of which the map draws its overlaps. */
export const replacedLink = 255;

export interface SurveyRequest {
  token: string;
  timeoutMs: number;
  roundTimeoutMs: number;
  /** Set if the cluster is large. */
  focus?: Focus;
}

/** What the page shows of a large cluster. */
export interface Focus {
  tileNames: string[];
  /** The names in the URL and in the search field. */
  soughtNames: string[];
}

export interface TotalsRequest extends Omit<SurveyRequest, "focus"> {
  isTotals: true;
}

export interface TotalsResult {
  /** Undefined after a failure. */
  totals: Totals | undefined;
}

export interface SurveyResult {
  /** Set only if it differs from the last one. Unless isNewCluster is set, it only appends overlaps and strips, and changes placements. */
  graph: Graph | undefined;
  isNewCluster: boolean;
  survey: Survey;
}
