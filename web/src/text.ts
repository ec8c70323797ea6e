// Displays arbitrary text so that two different strings look different.

import { createElement, type Child } from "./dom";

/** Controls, direction marks, other invisible characters, and every space but a single one between two words. */
const invisiblePattern = /((?:[\p{C}\p{Default_Ignorable_Code_Point}\u2800]|(?! )\p{Z}|^ | $| (?=\s)|(?<=\s) )+)/u;
/** In text that is not normalised, combining marks too: "e" with U+0301 looks like U+00E9. */
const invisibleOrMarkPattern = new RegExp(invisiblePattern.source.replace("\\p{C}", "\\p{C}\\p{M}"), "u");
const characterNames: Record<string, string> = { " ": "␣", "\n": "\\n", "\r": "\\r", "\t": "\\t" };

function escapeCharacters(characters: string): string {
  return Array.from(characters, (character) => characterNames[character] ?? `\\u{${character.codePointAt(0)!.toString(16).toUpperCase()}}`).join("");
}

/** Returns visible text at even indexes and escapes at odd ones. */
function splitText(text: string): string[] {
  return text.split(text === text.normalize() ? invisiblePattern : invisibleOrMarkPattern).map((part, index) => (index % 2 === 0 ? part : escapeCharacters(part)));
}

/** For a canvas or a tooltip, which cannot style the escapes. */
export function escapeText(text: string): string {
  return splitText(text).join("");
}

/** Escapes are highlighted, which tells them from the same characters in the text. */
export function renderText(text: string): Child {
  return createElement("bdi", "", ...splitText(text).map((part, index) => (index % 2 === 0 ? part : createElement("mark", "", part))));
}
