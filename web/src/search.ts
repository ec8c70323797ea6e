// Finds tiles, nodes, overlaps and strips by name, tiles also by label, and nodes also by machine and site.

import type { Graph } from "./model";
import { listNames, selectionKinds, type Selection } from "./selection";

/** Letters that Unicode does not decompose into a base letter and an accent. */
const baseLetters: Record<string, string> = { ß: "ss", æ: "ae", œ: "oe", ø: "o", đ: "d", ł: "l", ı: "i" };

const apostrophePattern = /['’‘ʼʻ`´]/g;

/** Returns the forms of text that a query may match. An apostrophe may be left out, or typed as a space. */
export function listFoldedForms(text: string): string[] {
  return text.search(apostrophePattern) < 0 ? [foldText(text)] : [foldText(text), foldText(text.replace(apostrophePattern, " "))];
}

/** Removes case, accents and apostrophes, and turns other punctuation into single spaces. */
export function foldText(text: string): string {
  return text
    .replace(apostrophePattern, "")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\p{M}\p{Cf}]/gu, "")
    .replace(/[ßæœøđłı]/g, (letter) => baseLetters[letter])
    .replace(/[^\p{L}\p{N}]+/gu, " ")
    .trim();
}

/** Returns 0 for equality, then a prefix, whole words, and parts of words in any order; Infinity is no match. */
function rankMatch(text: string, query: string, words: string[]): number {
  if (!words.every((word) => text.includes(word))) return Infinity;
  return text === query ? 0 : text.startsWith(query) ? 1 : ` ${text} `.includes(` ${query} `) ? 2 : 3;
}

export class SearchIndex {
  private readonly entries: { selection: Selection; name: string; texts: string[] }[];

  constructor(readonly graph: Graph) {
    this.entries = selectionKinds.flatMap((kind) =>
      listNames(graph, kind).map((name, index) => {
        const domains = kind === "node" ? [graph.nodes[index].machine, graph.nodes[index].site].filter((domain) => domain !== "") : [];
        const aliases = kind === "tile" ? Object.values(graph.tiles[index].labels) : domains;
        return { selection: { kind, index }, name, texts: [name, ...aliases].flatMap(listFoldedForms) };
      }),
    );
  }

  /** Returns the best match first. A name that equals the query as typed precedes all others. */
  findMatches(query: string): Selection[] {
    const folded = foldText(query);
    const words = folded.split(" ");
    const ranks: Selection[][] = [[], [], [], [], []];
    for (const { selection, name, texts } of this.entries) {
      if (name === query) ranks[0].push(selection);
      else if (folded !== "") ranks[1 + Math.min(...texts.map((text) => rankMatch(text, folded, words)))]?.push(selection);
    }
    return ranks.flat();
  }
}
