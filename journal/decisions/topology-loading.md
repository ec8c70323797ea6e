# Loading the topology in every node

Each node process reads the whole file (8 MB for the city), and four processes share a core. All of them
must reach the same verdict on it, so each validates all of it.

## Decisions

- **Parser.** `encoding/json` matches property names in any letter case, lets a repeated property silently
  win, and gives no location for an unknown one. The first version used it; `go-json-experiment/json` is
  strict on all three. It stops at the first error, so a second pass over the tokens, run only after a
  failure, lists every error with its line. The two parsers were not timed against each other.
- **Strips are built on first use.** A strip on one overlap has no loop and is connected, so validation
  builds graphs only for the 258 wide strips of the city's 42,258, and a node builds definitions only
  for its own.
- **Member order** is a depth-first walk from a peripheral tile, with ties broken by name. It is
  independent of the file's order and gives path order on a corridor. The cost: adding an overlap to a
  wide strip can reorder it, so all its overlaps are unsettled until their nodes have restarted.

## Measurements

`LoadLocal` in a process of its own with `GOMAXPROCS=1`, worst of three alternating runs, on a 32-core
AMD EPYC machine that was busy (load average about 40):

| | time | peak RSS | live heap afterwards (one run) |
|---|---|---|---|
| 2,000 tiles, 40,000 overlaps | 0.39 s | 61 MB | 1.8 MB |
| the same with `GOGC=off` | 0.35 s | 72 MB | |
| 20,000 tiles, 400,000 overlaps | 3.7 s | 525 MB | 8.1 MB |

In a profile of `BenchmarkLoadLocal`, decoding is two thirds of the time, and half of that is the Go map
that holds each strip's `maps`. A slice with a custom decoder would shrink both time and peak memory. It
was not built: four nodes on a core start in about 1.6 s, once, and the error pass and the schema are both
derived from the plain types. Turning the collector off gains too little for its memory.
