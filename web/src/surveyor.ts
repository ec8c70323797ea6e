// Turns API responses into the arrays that the page draws.

import { OverlapStatus, type FindOverlapsResponse, type GetClusterStatusResponse, type GetTopologyResponse, type OverlapState, type TileLinks } from "./api";
import { computePositions } from "./layout";
import { computeMetrics } from "./metrics";
import { OverlapCondition, type Graph, type Survey, type SurveyResult, type Totals } from "./model";
import { LinkIndex, maxWholeOverlapCount, readLinks } from "./overview";
import { createProbe } from "./probe";
import type { TopologyFile } from "./topology_file";

const maxResolvedNameCount = 16;

/**
 * Holds what one topology generation needs between surveys. It keeps the overlaps of the topology file and every
 * one that was ever reported, so that those of a node that does not answer are on the map.
 */
export class Surveyor {
  private readonly tileIndexes: Map<string, number>;
  private readonly overlapIndexes = new Map<string, number>();
  private readonly endpoints: number[] = [];
  private readonly stripOverlaps = new Map<string, number[]>();
  private readonly overlapsWithoutStrips = new Set<number>();
  private readonly reportedOverlaps = new Set<string>();
  /** By name, the tile of each private strip. */
  private readonly privateStripTiles = new Map<string, number>();
  private hasAllNames = false;
  private positions?: Float32Array;
  private isGraphCurrent = false;
  private previous?: { status: GetClusterStatusResponse; timeMs: number; messageCounts: Float64Array };
  private readonly linkIndex?: LinkIndex;
  private resolvedNames: string[] = [];
  /** The energy of the last totals, or NaN. */
  private totalEnergy = { energy: NaN, isEnergyPartial: true };

  /** links is set for a large cluster. */
  constructor(
    public topology: GetTopologyResponse,
    private readonly permittedTiles?: Set<string>,
    links?: TileLinks,
  ) {
    this.tileIndexes = new Map(topology.tiles.map((tile, index) => [tile.name, index]));
    this.linkIndex = links && new LinkIndex(readLinks(links, (tile) => permittedTiles?.has(topology.tiles[tile].name) ?? true));
  }

  get isLarge(): boolean {
    return this.linkIndex !== undefined;
  }

  /** Reports that a page which has been panned over a large cluster holds more overlaps than a small cluster has. */
  get isFull(): boolean {
    return this.isLarge && this.overlapIndexes.size > maxWholeOverlapCount;
  }

  hasResolved(name: string): boolean {
    return this.resolvedNames.includes(name);
  }

  /** The response must have the digest of the topology. */
  addLookup(name: string, { overlaps, privateStripTile }: FindOverlapsResponse): void {
    for (const { name: overlap, tiles, strips } of overlaps) this.registerOverlap({ overlap, tiles, strips });
    this.registerPrivateStrip(name, privateStripTile);
    [this.resolvedNames, this.isGraphCurrent] = [[name, ...this.resolvedNames].slice(0, maxResolvedNameCount), false];
  }

  /** status is undefined after a failure. Returns undefined unless it is of this topology. */
  addTotals(status: GetClusterStatusResponse | undefined): Totals | undefined {
    const { linkIndex } = this;
    this.totalEnergy = { energy: NaN, isEnergyPartial: true };
    if (linkIndex === undefined || status?.agreedLinks === undefined || status.topologyDigest !== this.topology.topologyDigest) return undefined;
    const { topologyDigest, agreedLinks, worstOverlaps, energy, overlapCount, unsettledOverlapCount, unknownResidualCount } = status;
    if (unknownResidualCount < overlapCount) this.totalEnergy = { energy, isEnergyPartial: unsettledOverlapCount + unknownResidualCount > 0 };
    const agreedCounts = new Uint32Array(linkIndex.links.overlapCounts.length);
    agreedLinks.overlapCounts.forEach((count, index) => {
      const link = linkIndex.findLink(agreedLinks.coordinators[index], agreedLinks.followers[index]);
      if (link !== undefined) agreedCounts[link] = count;
    });
    const worstLinks = worstOverlaps.flatMap(({ tiles }) => linkIndex.findLink(this.tileIndexes.get(tiles[0]), this.tileIndexes.get(tiles[1])) ?? []);
    return { topologyDigest, agreedCounts, worstLinks };
  }

  /** The names of the strips would double a survey, so they are requested only for new overlaps. */
  get needsStrips(): boolean {
    return this.isLarge || this.overlapsWithoutStrips.size > 0;
  }

  get revision(): bigint {
    return this.topology.revision;
  }

  get needsFile(): boolean {
    return !this.hasAllNames && !this.isLarge;
  }

  /** file must have the generation of the topology. */
  addFile({ tiles, overlaps }: TopologyFile): void {
    for (const { name, tiles, strips } of overlaps ?? []) this.registerOverlap({ overlap: name, tiles, strips: strips.map((strip) => strip.name) });
    for (const { name, private_strips: strips = [] } of tiles) for (const strip of strips) this.registerPrivateStrip(strip, name);
    [this.hasAllNames, this.isGraphCurrent] = [true, false];
  }

  /** topology must have the same digest, so that only its placements differ. */
  updatePlacements(topology: GetTopologyResponse): void {
    [this.topology, this.isGraphCurrent] = [topology, false];
  }

  /** The digest covers only the number of overlaps, so their names and tiles are compared here. */
  isSameCluster(status: GetClusterStatusResponse): boolean {
    if (status.topologyDigest !== this.topology.topologyDigest) return false;
    const scope = status.tokenScope?.tiles;
    if (scope?.length !== this.permittedTiles?.size || scope?.some((tile) => !this.permittedTiles!.has(tile))) return false;
    let overlapCount = this.reportedOverlaps.size;
    for (const { overlap, tiles } of status.overlaps) {
      const index = this.overlapIndexes.get(overlap);
      if (!this.reportedOverlaps.has(overlap)) overlapCount++;
      if (index !== undefined && tiles.some((tile, side) => this.tileIndexes.get(tile) !== this.endpoints[2 * index + side])) return false;
    }
    // During a roll-out, nodes of the next generation report more overlaps than overlapCount.
    return overlapCount <= Math.max(status.overlapCount, status.overlaps.length);
  }

  /** selectedTiles is that of the request, in a large cluster. */
  addStatus(status: GetClusterStatusResponse, timeMs: number, selectedTiles: string[] = []): SurveyResult {
    for (const overlap of status.overlaps) this.registerOverlap(overlap);
    const size = this.overlapIndexes.size;
    const seconds = (timeMs - (this.previous?.timeMs ?? NaN)) / 1000;
    const survey: Survey = {
      conditions: new Uint8Array(size),
      residuals: new Float32Array(size).fill(NaN),
      reasons: new Uint8Array(size),
      messageRates: new Float32Array(size).fill(NaN),
      probe: createProbe(status),
      metrics: computeMetrics(this.previous?.status, status, seconds),
    };
    if (this.isLarge) {
      const selected = new Set(selectedTiles);
      survey.surveyedTiles = Uint8Array.from(this.topology.tiles, ({ name }) => Number(selected.has(name)));
      Object.assign(survey.metrics, this.totalEnergy);
    }
    const messageCounts = new Float64Array(size).fill(NaN);
    for (const overlap of status.overlaps) {
      const index = this.overlapIndexes.get(overlap.overlap);
      if (index === undefined) continue;
      this.reportedOverlaps.add(overlap.overlap);
      survey.conditions[index] = overlap.status === OverlapStatus.AGREED ? OverlapCondition.Agreed : OverlapCondition.Unsettled;
      survey.residuals[index] = overlap.residual ?? NaN;
      survey.reasons[index] = overlap.reason;
      messageCounts[index] = Number(overlap.messageCount);
      const messageCount = messageCounts[index] - (this.previous?.messageCounts[index] ?? NaN);
      if (messageCount >= 0) survey.messageRates[index] = messageCount / seconds;
    }
    const isNewCluster = this.previous === undefined;
    this.previous = { status, timeMs, messageCounts };
    return { graph: this.isGraphCurrent ? undefined : this.buildGraph(), isNewCluster, survey };
  }

  private registerPrivateStrip(strip: string, tileName: string): void {
    const tile = this.tileIndexes.get(tileName);
    if (tile === undefined) return;
    this.privateStripTiles.set(strip, tile);
    if (!this.stripOverlaps.has(strip)) this.stripOverlaps.set(strip, []);
  }

  private registerOverlap({ overlap, tiles, strips }: Pick<OverlapState, "overlap" | "tiles" | "strips">): void {
    const index = this.overlapIndexes.get(overlap) ?? this.overlapIndexes.size;
    if (index === this.overlapIndexes.size) {
      const endpoints = tiles.flatMap((tile) => this.tileIndexes.get(tile) ?? []);
      if (endpoints.length !== 2) return; // A node of a later generation reported it.
      if (!tiles.some((tile) => this.permittedTiles?.has(tile) ?? true)) return;
      if (this.isLarge && this.linkIndex!.findLink(endpoints[0], endpoints[1]) === undefined) return;
      this.overlapIndexes.set(overlap, index);
      this.endpoints.push(...endpoints);
      this.overlapsWithoutStrips.add(index);
      this.isGraphCurrent = false;
      if (!this.isLarge) this.positions = undefined;
    }
    if (strips.length === 0 || !this.overlapsWithoutStrips.delete(index)) return;
    for (const strip of strips) {
      if (!this.stripOverlaps.has(strip)) this.stripOverlaps.set(strip, []);
      this.stripOverlaps.get(strip)!.push(index);
    }
    this.isGraphCurrent = false;
  }

  private buildGraph(): Graph {
    const { clusterId, generation, revision, topologyDigest, tiles, nodes } = this.topology;
    const { linkIndex, resolvedNames } = this;
    const endpoints = Uint32Array.from(this.endpoints);
    const findLink = (_: unknown, overlap: number) => linkIndex!.findLink(endpoints[2 * overlap], endpoints[2 * overlap + 1])!;
    const nodeIndexes = new Map(nodes.map((node, index) => [node.name, index]));
    const pairCounts = new Map<number, number>();
    this.positions ??= computePositions(tiles.map((tile) => tile.location), linkIndex?.links.endpoints ?? endpoints);
    this.isGraphCurrent = true;
    return {
      clusterId,
      generation,
      revision,
      topologyDigest,
      tiles: tiles.map(({ name, node, replicas, labels }) => ({ name, replicas, labels, nodeIndex: nodeIndexes.get(node) ?? 0 })),
      nodes: nodes.map(({ name, machine, site }) => ({ name, machine, site })),
      overlapNames: [...this.overlapIndexes.keys()],
      endpoints,
      strips: Array.from(this.stripOverlaps, ([name, overlaps]) => ({ name, overlaps, privateTile: this.privateStripTiles.get(name) })),
      hasAllNames: this.hasAllNames,
      permittedTiles: this.permittedTiles,
      overview: linkIndex && { ...linkIndex.links, overlapLinks: Uint32Array.from({ length: this.overlapIndexes.size }, findLink), resolvedNames },
      positions: this.positions,
      parallelIndexes: Uint16Array.from({ length: this.overlapIndexes.size }, (_, overlap) => {
        const [first, second] = endpoints.subarray(2 * overlap);
        const pair = Math.min(first, second) * tiles.length + Math.max(first, second);
        const count = pairCounts.get(pair) ?? 0;
        pairCounts.set(pair, count + 1);
        return count;
      }),
    };
  }
}
