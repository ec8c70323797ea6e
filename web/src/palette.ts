// Colours of the map. Each condition also has a shape of its own, so colour is never the only cue.
// dashboard.css repeats them as custom properties.

import { OverlapCondition } from "./model";

export const colours = {
  background: "#0b1118",
  text: "#dce6f0",
  label: "#93a4b7",
  agreed: "#2fbf9f",
  unknown: "#9a8fc2",
  warning: "#ffd166",
  failure: "#ff4d6d",
  accent: "#6cb6ff",
};

/** One colour for each power of ten of the residual, from below 10 to 1,000 and more. */
const residualColours = [colours.warning, "#ffa14a", "#ff7447", colours.failure];

export function getOverlapColour(condition: OverlapCondition, residual: number): string {
  if (condition === OverlapCondition.Agreed) return colours.agreed;
  if (condition === OverlapCondition.Unknown) return colours.unknown;
  return residualColours[Math.min(residualColours.length - 1, Math.floor(Math.log10(Math.max(1, residual || 0))))];
}
