// Lists of any length, shown one page at a time.

import { createElement, type Child } from "./dom";
import { formatCount } from "./format";

/** This keeps a refresh within a few frames. */
const pageSize = 40;
const pageIndexes = new Map<string, number>();

export function resetPage(listName: string): void {
  pageIndexes.delete(listName);
}

/** Returns the items of the list's current page, and the buttons that change it. */
export function selectPage<Item>(listName: string, items: Item[]): { items: Item[]; pager: Child[] } {
  const pageCount = Math.ceil(items.length / pageSize);
  if (pageCount <= 1) return { items, pager: [] };
  const pageIndex = Math.min(pageIndexes.get(listName) ?? 0, pageCount - 1);
  const [start, end] = [pageIndex * pageSize, Math.min(items.length, (pageIndex + 1) * pageSize)];
  const createButton = (label: string, step: number) => {
    const button = Object.assign(createElement("button", "", label), { type: "button" });
    Object.assign(button.dataset, { key: `${listName} ${label}`, list: listName, page: (pageIndex + step + pageCount) % pageCount });
    return button;
  };
  const range = `${formatCount(start + 1)} to ${formatCount(end)} of ${formatCount(items.length)}`;
  return { items: items.slice(start, end), pager: [createElement("div", "pager note", createButton("Previous", -1), range, createButton("Next", 1))] };
}

export function renderList<Item>(listName: string, allItems: Item[], emptyText: string, renderItem: (item: Item) => Child): Child[] {
  const { items, pager } = selectPage(listName, allItems);
  return items.length === 0 ? [createElement("p", "note", emptyText)] : [...pager, ...items.map(renderItem)];
}

export function listenToPagers(onPageChange: () => void): void {
  document.addEventListener("click", (event) => {
    const { list, page } = (event.target as HTMLElement).dataset;
    if (list === undefined) return;
    pageIndexes.set(list, Number(page));
    onPageChange();
  });
}
