// DOM helpers. Strings only ever become text nodes, so names and values are never parsed as markup.

export type Child = Node | string;

export function findElement<T extends HTMLElement = HTMLElement>(id: string): T {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`index.html has no element with id "${id}"`);
  return element as T;
}

export function createElement<K extends keyof HTMLElementTagNameMap>(tag: K, className: string, ...children: Child[]): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  if (className !== "") element.className = className;
  element.append(...children);
  return element;
}

/**
 * Makes the children of parent equal to children, changing only the nodes that differ. Elements
 * thereby keep their focus, text selection and a click in progress across a refresh. Event
 * handlers are not copied: listen on an ancestor. If the focused element is replaced, the focus moves to
 * the element with the same data-key, or else to parent.
 */
export function updateChildren(parent: HTMLElement, children: Child[]): void {
  const focused = document.activeElement;
  patchChildren(parent, children);
  if (!(focused instanceof HTMLElement) || focused.isConnected) return;
  const successor = parent.querySelector<HTMLElement>(`[data-key="${CSS.escape(focused.dataset.key ?? "")}"]`);
  (successor ?? Object.assign(parent, { tabIndex: -1 })).focus({ preventScroll: true });
}

function patchChildren(parent: Element, children: Child[]): void {
  const expected = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  while (parent.childNodes.length > expected.length) parent.lastChild!.remove();
  expected.forEach((node, index) => {
    const actual = parent.childNodes[index];
    if (actual === undefined) parent.append(node);
    else if (actual instanceof Element && actual.cloneNode().isEqualNode(node.cloneNode())) patchChildren(actual, [...node.childNodes]);
    else if (!actual.isEqualNode(node)) actual.replaceWith(node);
  });
}
