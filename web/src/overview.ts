// How the page shows a cluster that has too many overlaps to load and to survey them all.
//
// It loads the tiles and their links. Each second it surveys the overlaps in its focus: those of the selection, the
// worst ones, and those in view unless they are too many. The map draws these one by one, and every other link as one
// thin line, which a rarer survey of the totals colours. The graph gains an overlap when a survey reports it, or when
// the node finds it by a name from the URL or the search field.

import type { TileLinks } from "./api";
import { isLinkInBounds, type Bounds } from "./geometry";
import type { Graph, Links, Overview } from "./model";
import type { Selection } from "./selection";

/** A cluster with more overlaps is large. */
export const maxWholeOverlapCount = 50_000;
/** Each second, this many cost as much as the surveys of a small cluster. */
const maxFocusOverlapCount = 4000;
/** The limit of GetClusterStatusRequest.selected_tiles. */
const maxFocusTileCount = 4000;
/** Exceeds every index of a tile. */
const pairKeyFactor = 2 ** 24;

/** Returns the links that have a permitted tile. */
export function readLinks({ coordinators, followers, overlapCounts }: TileLinks, isPermitted: (tile: number) => boolean): Links {
  const links = [...overlapCounts.keys()].filter((link) => isPermitted(coordinators[link]) || isPermitted(followers[link]));
  return {
    endpoints: new Uint32Array(2 * links.length).map((_, index) => (index % 2 === 0 ? coordinators : followers)[links[index >> 1]]),
    overlapCounts: Uint32Array.from(links, (link) => overlapCounts[link]),
  };
}

export class LinkIndex {
  private readonly indexes = new Map<number, number>();

  constructor(readonly links: Links) {
    links.overlapCounts.forEach((_, link) => this.indexes.set(links.endpoints[2 * link] * pairKeyFactor + links.endpoints[2 * link + 1], link));
  }

  findLink(coordinator = NaN, follower = NaN): number | undefined {
    return this.indexes.get(coordinator * pairKeyFactor + follower);
  }
}

function listSelectedLinks(graph: Graph, { endpoints, overlapCounts, overlapLinks }: Overview, selection: Selection | undefined): number[] {
  if (selection?.kind === "overlap") return [overlapLinks[selection.index]];
  if (selection?.kind === "strip") return [...new Set(graph.strips[selection.index].overlaps.map((overlap) => overlapLinks[overlap]))];
  const tile = selection?.kind === "tile" ? selection.index : undefined;
  return tile === undefined ? [] : [...overlapCounts.keys()].filter((link) => endpoints[2 * link] === tile || endpoints[2 * link + 1] === tile);
}

/** Returns the names of the tiles between which the next survey reads the overlaps. bounds is the part of the map in view. */
export function selectFocusTiles(graph: Graph, bounds: Bounds, selection: Selection | undefined, worstLinks: number[]): string[] {
  const { overview } = graph;
  if (overview === undefined) return [];
  const { endpoints, overlapCounts } = overview;
  const tiles = new Set<number>();
  /** Adds links in order, until they have maxFocusOverlapCount overlaps. Returns false if some are left. */
  const addLinks = (links: Iterable<number>, target: Set<number>): boolean => {
    let overlapCount = 0;
    for (const link of links) {
      if (overlapCount >= maxFocusOverlapCount || target.size + 2 > maxFocusTileCount) return false;
      overlapCount += overlapCounts[link];
      target.add(endpoints[2 * link]).add(endpoints[2 * link + 1]);
    }
    return true;
  };
  function* listVisibleLinks(): Generator<number> {
    for (let link = 0; link < overlapCounts.length; link++) if (isLinkInBounds(graph.positions, endpoints, link, bounds)) yield link;
  }
  addLinks([...listSelectedLinks(graph, overview, selection), ...worstLinks], tiles);
  const withVisibleTiles = new Set(tiles);
  return Array.from(addLinks(listVisibleLinks(), withVisibleTiles) ? withVisibleTiles : tiles, (tile) => graph.tiles[tile].name);
}

/** Returns undefined if the graph has everything with name, and otherwise what the page says instead of denying it. */
export function describeMissingName({ hasAllNames, overview }: Graph, name: string): string | undefined {
  if (overview !== undefined) return name === "" || overview.resolvedNames.includes(name) ? undefined : "Looking for this name…";
  return hasAllNames ? undefined : "No node has reported this name, and the topology's names have not arrived yet.";
}

/** Returns what the page says instead of denying a name that may belong to a tile outside the token's scope, or undefined without a scope. */
export function describeScopeLimit({ permittedTiles }: Graph): string | undefined {
  return permittedTiles && "Nothing of the token's tiles was found under this name. The token does not apply to the other tiles.";
}
