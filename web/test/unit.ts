import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { compareSides } from "../src/comparison";
import { Evidence } from "../src/evidence";
import { CellSchema, GetClusterStatusResponseSchema, GetTopologyResponseSchema, LatencyHistogramSchema, OverlapStatus } from "../src/api";
import { computePositions } from "../src/layout";
import { computeMetrics, computePercentile } from "../src/metrics";
import { OverlapCondition } from "../src/model";
import { SearchIndex } from "../src/search";
import { escapeText } from "../src/text";
import { Surveyor } from "../src/surveyor";

const createSurveyor = () => new Surveyor(create(GetTopologyResponseSchema, { nodes: [{ name: "n0" }], tiles: [{ name: "a" }, { name: "b" }] }));

test("an overlap that is no longer reported is not agreed", () => {
  const surveyor = createSurveyor();
  const addStatus = (timeMs: number, messageCounts: bigint[]) => {
    const overlaps = messageCounts.map((messageCount) => ({ overlap: "a-b", tiles: ["a", "b"], status: OverlapStatus.AGREED, residual: 0, messageCount }));
    return surveyor.addStatus(create(GetClusterStatusResponseSchema, { overlapCount: 1, overlaps }), timeMs).survey;
  };
  assert.deepEqual([...addStatus(0, [10n]).conditions], [OverlapCondition.Agreed]);
  assert.deepEqual([...addStatus(2000, [30n]).messageRates], [10]);
  assert.deepEqual([...addStatus(3000, [1n]).messageRates], [NaN], "a restarted counter has no rate");
  const survey = addStatus(4000, []);
  assert.deepEqual([[...survey.conditions], survey.metrics.energy], [[OverlapCondition.Unknown], NaN]);
});

function createStatus(overlap: string, ...tiles: string[]) {
  return create(GetClusterStatusResponseSchema, { overlapCount: 1, overlaps: [{ overlap, tiles, status: OverlapStatus.AGREED }] });
}

test("an agreement counts only if it was requested after the last failure arrived", () => {
  const { graph, survey } = createSurveyor().addStatus(createStatus("a-b", "a", "b"), 0);
  const evidence = new Evidence(graph!, survey, { requestMs: 0, responseMs: 10 });
  assert.equal(evidence.getState(10)?.agreedCount, 1);
  evidence.addObservation(0, { isAgreed: false, reason: 0, residual: NaN }, { requestMs: 100, responseMs: 300 });
  evidence.addSurvey(survey, { requestMs: 200, responseMs: 400 });
  assert.equal(evidence.getState(400)?.agreedCount, 0);
  evidence.addSurvey(survey, { requestMs: 500, responseMs: 600 });
  assert.equal(evidence.getState(600)?.agreedCount, 1);
  assert.equal(evidence.getState(3000), undefined);
});

test("clusters that differ only in their overlaps are told apart", () => {
  const surveyor = createSurveyor();
  surveyor.addStatus(createStatus("a-b", "a", "b"), 0);
  const statuses = [createStatus("a-b", "a", "b"), createStatus("a-b", "b", "a"), createStatus("renamed", "a", "b")];
  assert.deepEqual(statuses.map((status) => surveyor.isSameCluster(status)), [true, false, false]);
});

test("a search ignores case, accents, punctuation and the order of words, and ranks equality first", () => {
  const labels = ["Aeri de Montserrat", "Montserrat-Aeri", "Montserrat", "Plaça Straße"];
  const topology = create(GetTopologyResponseSchema, { tiles: labels.map((name, index) => ({ name: `t${index}`, labels: { name } })) });
  const index = new SearchIndex(new Surveyor(topology).addStatus(create(GetClusterStatusResponseSchema), 0).graph!);
  const actual = ["MONTSERRAT", "aeri montserrat", "placa strasse", "?", "t3"].map((query) => index.findMatches(query).map((match) => match.index));
  assert.deepEqual(actual, [[2, 1, 0], [0, 1], [3], [], [3]]);
});

test("an apostrophe may be typed, left out or replaced by a space", () => {
  const topology = create(GetTopologyResponseSchema, { tiles: ["Prince's Bay", "L’Hospitalet"].map((name, index) => ({ name: `t${index}`, labels: { name } })) });
  const index = new SearchIndex(new Surveyor(topology).addStatus(create(GetClusterStatusResponseSchema), 0).graph!);
  const actual = ["princes bay", "prince’s bay", "lhospitalet", "l'hospitalet", "l hospitalet"].map((query) => index.findMatches(query).map((match) => match.index));
  assert.deepEqual(actual, [[0], [0], [1], [1], [1]]);
});

test("invisible characters are escaped, and nothing else is", () => {
  const texts = ["a b", " a ", "a\u00a0b", "a\n b", "\u200fa\u200b", "\u00e9", "e\u0301", "שלום 駅"];
  assert.deepEqual(texts.map(escapeText), ["a b", "␣a␣", "a\\u{A0}b", "a\\n␣b", "\\u{200F}a\\u{200B}", "\u00e9", "e\\u{301}", "שלום 駅"]);
});

test("sides are compared in the overlap's coordinates, conflicts included", () => {
  const createSibling = (tileValue: bigint, origin: string) => ({
    value: { kind: { case: "integer" as const, value: tileValue } },
    overlapValue: { kind: { case: "integer" as const, value: 1n } },
    version: { timestamp: 1n, origin },
  });
  const createCell = (key: string, tileValue: bigint, ...conflictOrigins: string[]) =>
    create(CellSchema, { key, ...createSibling(tileValue, "a"), conflicts: conflictOrigins.map((origin) => createSibling(tileValue, origin)) });
  const first = [createCell("equal", 1n), createCell("shared-conflict", 1n, "b"), createCell("one-sided-conflict", 1n, "b"), createCell("missing", 1n)];
  const second = [createCell("equal", 9n), createCell("shared-conflict", 9n, "b"), createCell("one-sided-conflict", 9n)];
  assert.deepEqual(
    compareSides([first, second]).map((row) => [row.identity.key, row.differs, row.hasConflict]),
    [["missing", true, false], ["one-sided-conflict", true, true], ["shared-conflict", false, true], ["equal", false, false]],
  );
});

test("throughput counts a node whose incarnation has risen, and not one that has restarted", () => {
  const createNodeStatus = (incarnation: bigint, cpuSeconds: number, committedWriteCount: bigint) =>
    create(GetClusterStatusResponseSchema, { nodes: [{ node: "n0", incarnation, cpuSeconds, committedWriteCount }] });
  const statuses = [createNodeStatus(2n, 6, 120n), createNodeStatus(2n, 1, 120n), createNodeStatus(2n, 6, 3n)];
  assert.deepEqual(statuses.map((status) => computeMetrics(createNodeStatus(1n, 5, 100n), status, 2).writesPerSecond), [10, NaN, NaN]);
});

test("a percentile covers only the operations between two surveys", () => {
  const createHistogram = (...counts: bigint[]) => create(LatencyHistogramSchema, { upperBoundsSeconds: [1, 3], counts });
  assert.equal(computePercentile(createHistogram(50n, 0n, 0n), createHistogram(50n, 10n, 0n), 0.5), 2);
  assert.equal(computePercentile(createHistogram(0n, 0n, 0n), createHistogram(0n, 0n, 1n), 0.5), 3);
  assert.equal(computePercentile(createHistogram(5n, 0n, 0n), createHistogram(5n, 0n, 0n), 0.5), NaN);
});

test("tiles without a location get distinct positions", () => {
  const tileCount = 200;
  const corridor = Uint32Array.from({ length: 2 * (tileCount - 2) }, (_, index) => Math.ceil(index / 2));
  for (const firstLocation of [[], [13.3, 52.5]]) {
    const positions = computePositions([firstLocation, ...Array.from({ length: tileCount - 1 }, () => [])], corridor);
    assert.ok(positions.every(Number.isFinite));
    assert.equal(new Set(Array.from({ length: tileCount }, (_, tile) => positions.subarray(2 * tile, 2 * tile + 2).map(Math.round).join())).size, tileCount);
  }
});
