// What can be selected, and its form in the URL: #tile=NAME, #overlap=NAME, #node=NAME or #strip=NAME.

import type { Graph } from "./model";

/** In the order in which a search lists equally good matches. */
export const selectionKinds = ["tile", "node", "overlap", "strip"] as const;
export type SelectionKind = (typeof selectionKinds)[number];

export interface Selection {
  kind: SelectionKind;
  index: number;
}

export function listNames(graph: Graph, kind: SelectionKind): string[] {
  return kind === "overlap" ? graph.overlapNames : graph[`${kind}s`].map(({ name }) => name);
}

export function getName(graph: Graph, { kind, index }: Selection): string {
  return kind === "overlap" ? graph.overlapNames[index] : graph[`${kind}s`][index].name;
}

/** Returns the label "name" of a tile that has one, and otherwise the name in the topology. */
export function getTitle(graph: Graph, selection: Selection): string {
  return (selection.kind === "tile" && graph.tiles[selection.index].labels.name) || getName(graph, selection);
}

export function joinFragment(kind: SelectionKind, name: string): string {
  return `#${new URLSearchParams({ [kind]: name })}`;
}

export function formatFragment(graph: Graph, selection: Selection): string {
  return joinFragment(selection.kind, getName(graph, selection));
}

export function splitFragment(fragment: string): { kind: SelectionKind; name: string } | undefined {
  const parameters = new URLSearchParams(fragment.slice(1));
  const kind = selectionKinds.find((candidate) => parameters.has(candidate));
  return kind && { kind, name: parameters.get(kind)! };
}

export function parseFragment(graph: Graph, fragment: string): Selection | undefined {
  const target = splitFragment(fragment);
  const index = target === undefined ? -1 : listNames(graph, target.kind).indexOf(target.name);
  return index < 0 ? undefined : { kind: target!.kind, index };
}

export function listOverlapTiles({ endpoints }: Graph, overlap: number): number[] {
  return [endpoints[2 * overlap], endpoints[2 * overlap + 1]];
}

/** The tiles of a node are those that prefer it. */
export function listTiles(graph: Graph, { kind, index }: Selection): number[] {
  if (kind === "tile") return [index];
  if (kind === "node") return [...graph.tiles.keys()].filter((tile) => graph.tiles[tile].nodeIndex === index);
  const privateTile = kind === "strip" ? graph.strips[index].privateTile : undefined;
  if (privateTile !== undefined) return [privateTile];
  return [...new Set((kind === "strip" ? graph.strips[index].overlaps : [index]).flatMap((overlap) => listOverlapTiles(graph, overlap)))];
}
