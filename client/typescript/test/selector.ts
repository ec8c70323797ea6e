// Runs the table of routing cases that the Go client runs too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Outcome, Reachability, Selector } from "../dist/selector.js";

interface RoutingCase {
  name: string;
  candidates: string[];
  steps: string[];
  awaitsElections?: boolean;
  isPinned?: boolean;
}

function applyInput(selector: Selector, now: number, [kind, address, detail]: string[]): void {
  if (kind === "call") {
    selector.recordCall(now, address, detail as Outcome);
  } else if (kind === "probe") {
    selector.recordProbe(now, address, detail as Outcome);
  } else if (kind === "owner") {
    selector.offerOwner(address, detail === "callable");
  } else if (kind === "retry") {
    selector.retryOwner();
  } else {
    assert.equal(kind, "wait");
  }
}

const { cases } = JSON.parse(readFileSync(new URL("../../testdata/routing_cases.json", import.meta.url), "utf8")) as { cases: RoutingCase[] };
assert(cases.length > 0);

for (const { name, candidates, steps, awaitsElections = false, isPinned = false } of cases) {
  test(name, () => {
    const reachability = new Reachability();
    const selectors = new Map<string, Selector>();
    for (const step of steps) {
      const [input, expected] = step.split(" => ");
      const [time, tile, ...words] = input.split(" ");
      const selector = selectors.get(tile) ?? Object.assign(new Selector(candidates[0], reachability), { awaitsElections, isPinned });
      selectors.set(tile, selector);
      const [now, deadline] = [Number(time), selector.getDeadline()];
      applyInput(selector, now, words);
      const probed = selector.advance(now, candidates);
      assert.equal(probed ? `${selector.address} probe ${probed}` : selector.address, expected, step);
      assert(words[0] !== "wait" || !probed || deadline <= now, `${step}: the deadline was ${deadline}`);
      assert(selector.getDeadline() > now, `${step}: the next deadline is ${selector.getDeadline()}`);
    }
  });
}
