// The search field and its list of matches.

import { createElement, findElement, updateChildren, type Child } from "./dom";
import { renderList, resetPage } from "./list";
import type { Graph } from "./model";
import { describeMissingName, describeScopeLimit } from "./overview";
import { SearchIndex } from "./search";
import { getName, type Selection } from "./selection";

export class SearchBox {
  private readonly form = findElement("search-form");
  private readonly input = findElement<HTMLInputElement>("search");
  private readonly list = findElement("matches");
  private index?: SearchIndex;
  /** They hold indexes into index.graph, and are invalid in any other graph. */
  private matches: Selection[] = [];
  /** Enter was pressed before the graph had arrived. */
  private isSubmitPending = false;

  constructor(
    private readonly getGraph: () => Graph | undefined,
    private readonly renderMatch: (match: Selection) => Child,
    private readonly onSelect: (match: Selection) => void,
  ) {
    this.input.oninput = this.input.onclick = () => {
      this.isSubmitPending = false;
      this.openMatches();
    };
    this.form.onsubmit = (event) => {
      event.preventDefault();
      this.isSubmitPending = true;
      this.openMatches();
    };
    this.form.onkeydown = (event) => this.handleKey(event);
    document.addEventListener("pointerdown", (event) => this.form.contains(event.target as Node) || this.closeMatches());
    document.addEventListener("focusin", (event) => this.form.contains(event.target as Node) || this.closeMatches());
  }

  /** The text whose matches are shown or awaited, or "". */
  get query(): string {
    return this.list.hidden ? "" : this.input.value.trim();
  }

  /** Completes a search that was submitted before the graph had arrived. */
  resumeSubmit(): void {
    if (this.isSubmitPending) this.openMatches();
  }

  closeMatches(): void {
    this.list.hidden = true;
  }

  renderMatches(): void {
    if (this.list.hidden) return;
    if (this.index?.graph !== this.getGraph()) this.updateMatches();
    const graph = this.index?.graph;
    const denial = `${(graph && describeScopeLimit(graph)) ?? "Nothing has this name or label."}${graph?.overview ? " In a cluster of this size, enter the whole name of an overlap or a strip." : ""}`;
    const emptyText = (graph && describeMissingName(graph, this.query)) ?? denial;
    const children = this.index === undefined ? [createElement("p", "note", "Loading the names…")] : renderList("matches", this.matches, emptyText, this.renderMatch);
    updateChildren(this.list, children);
  }

  private updateMatches(): void {
    const graph = this.getGraph();
    if (graph !== undefined && this.index?.graph !== graph) this.index = new SearchIndex(graph);
    this.matches = this.index?.findMatches(this.input.value.trim()) ?? [];
  }

  private openMatches(): void {
    this.list.hidden = this.input.value.trim() === "";
    this.updateMatches();
    resetPage("matches");
    this.renderMatches();
    if (!this.isSubmitPending || this.index === undefined) return;
    const [{ graph }, best] = [this.index, this.matches.at(0)];
    // The lookup may still find something with exactly this name.
    if (graph.overview && describeMissingName(graph, this.query) !== undefined && (best && getName(graph, best)) !== this.query) return;
    this.isSubmitPending = false;
    if (this.matches.length > 0) this.onSelect(this.matches[0]);
  }

  private handleKey(event: KeyboardEvent): void {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step !== undefined) {
      event.preventDefault();
      if (this.list.hidden) this.openMatches();
      const targets = [this.input, ...this.list.querySelectorAll("a")];
      targets.at((targets.findIndex((target) => target === document.activeElement) + step) % targets.length)!.focus();
    } else if (event.key === "Escape" && !this.list.hidden) {
      event.preventDefault();
      this.input.focus();
      this.closeMatches();
    }
  }
}
