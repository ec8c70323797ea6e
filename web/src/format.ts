// Text for numbers and enums. An unknown number is a dash, never a zero.

import { UnsettledReason } from "./api";

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const integerFormat = new Intl.NumberFormat("en");

export function formatNumber(value: number, unit = ""): string {
  if (Number.isNaN(value)) return "–";
  return (value >= 1e15 ? value.toExponential(1) : compactFormat.format(value)) + unit;
}

export function formatCount(count: number): string {
  return integerFormat.format(count);
}

export function formatAmount(count: number, noun: string): string {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatPercent(share: number): string {
  return Number.isNaN(share) ? "–" : `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
}

export function formatSeconds(seconds: number): string {
  return seconds < 1 ? formatNumber(1000 * seconds, " ms") : formatNumber(seconds, " s");
}

export function formatAge(milliseconds: number): string {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

/** Rounds up, so that an agreement is never shown as newer than it is. */
export function formatAgreementAge(milliseconds: number): string {
  return `${formatCount(Math.max(1, Math.ceil(milliseconds / 1000)))} s ago`;
}

export function formatReason(reason: UnsettledReason): string {
  if (reason === UnsettledReason.UNSPECIFIED) return "not reported";
  return (UnsettledReason[reason] ?? `reason ${reason}`).toLowerCase().replaceAll("_", " ");
}
