# Dashboard

The page must stay smooth with 40,000 overlaps, cost the cluster under 2% of its CPU, and never show
unknown as agreed. All figures are from a VM with 32 AMD EPYC vCPUs under a load average of 75 to 130
from other work; the commands are under Measurements.

## Cost: the polling interval

A passive survey runs a round on every overlap that was not agreed in the last second, so an idle
cluster is the worst case. CPU time of all nodes over 6 s, without and with five surveys, alternating:

| topology | without, ms | with, ms | per survey, ms | response |
|---|---|---|---|---|
| 40,000 overlaps on 16 nodes | 300, 290, 310 | 4,530, 4,520, 3,930 | 846, 846, 724 | 2.0 MB |
| 504 overlaps on 496 nodes | 5,020, 5,430, 5,720 | 11,160, 10,280, 9,390 | 1,228, 970, 734 | 0.11 MB |

That is about 21 µs per overlap and 2 ms per node. Polling once a second would take 0.85 of a core on
the packed city. The interval is therefore 0.25 ms per overlap plus 5 ms per node, which gives 0.085
of a core there. At a quarter of the city load those nodes use at least 10.8 cores (run B in baseline.md:
723 µs for each of 14,938 writes/s), so one page adds 0.8%. This is a ratio of two separate runs:
under load the difference is smaller than the noise of this machine. On an idle cluster, which uses
0.05 of a core, the page is most of the load. With one process per tile the per-node term dominates:
about 0.4 of a core for 496 nodes. 2,000 processes were not measured.

## Smoothness: two workers

One worker fetches and decodes the binary protobuf response into typed arrays. Another draws the map
into a bitmap. The page only moves and scales the latest bitmap, and animates at most 250 dots.
Frame intervals in headless Chromium without a GPU, three runs of 12 s: p99 16.8 ms in every run;
maximum 50, 33 and 33 ms at rest, and 33, 17 and 33 ms while dragging and zooming. During a zoom the
bitmap is briefly blurred. Drawing on the main thread and WebGL were not built or measured: this
design reached the refresh rate, and it needs no GPU.

## Unknown is never agreed

- `Unknown` is the zero value of the per-overlap array, which is allocated anew for each survey.
- A stale page discards its survey instead of dimming it. The browser test checks the pixels.
- Two independent reads of a busy overlap return different agreed versions, which would look like a
  disagreement. The second side is read with `atVersion` instead.

## Wrong guesses

- The CSP had `require-trusted-types-for 'script'`, which blocks `new Worker(url)`: the page stayed empty.
  It was removed, since the page only creates text nodes.
- Polling at once after a fault drew a spike down to 0 writes/s, because a node answers requests within
  750 ms from the same survey. The page now keeps a second between polls.
- The first version moved the dashboard to a node outside a cut. Surveys use the client ports, which
  the relay does not touch, so any node sees both sides, and that code was deleted.
- Markers for 2,000 tiles hid the boundary of a partition. Ready tiles now get none in a dense view.

## False statements

| The page said | Cause | Fix |
|---|---|---|
| "agreed" in frozen search results, after a tile was removed | The matches were indexes into the old graph. Rendering them threw before the search box received the new one. | The box reads the current graph at each render, so no order of updates matters. |
| "agreed" beside cells from before a suspension | The page turned stale correctly, but the next survey revived the old read's badge. | A read has an age of its own. |
| "Drained" while the drain waited | `drained_machines` lists requests. | The controller reports `pending_drains`, from the rule that ends `sheaf cluster drain`. Deriving it from the owners in the page would miss a tile that needs the machine as its only backup. |
| "read-only" for a writable tile | After a repair the new owner is the preferred node, which a status omits, so any node's claim passed as the owner's. | Reports are kept by node, and chosen after the owner is resolved. |

## One generated API

The page had its own committed copy of the generated API, 2,607 lines. It now imports the TypeScript client's types, transport and clock.
The cost is that the bundle embeds the descriptor, so each change of the API's fields needs a rebuild. The page holds no watch, so the clock is the only
part of the client's freshness rule that it can share.

## Measurements

Measured on a VM with 32 AMD EPYC vCPUs that was busy with other work (load average 75 to 115), on 2,000 tiles and 40,000 overlaps packed into 16 nodes. Each figure is the worst of three runs, on the release before failover. A survey now costs more, because each round also confirms its owners.

| | |
|---|---|
| frame interval while dragging and zooming, in headless Chromium without a GPU | p50 16.7 ms, p99 16.8 ms, maximum 33 ms |
| frame interval at rest, surveys included | p50 16.7 ms, p99 16.8 ms, maximum 50 ms |
| one survey of an idle cluster | 2.0 MB and 0.85 CPU-seconds over all nodes |
| the surveys of one open page | 0.085 of a core: 0.3% of that machine |

```sh
sheaf topology generate --shape city --tiles 2000 --overlaps 40000 --nodes 16 --machines 8 > city.json
sheaf dev --topology city.json &
npm --prefix client/typescript ci && npm --prefix web ci
CHROMIUM_PATH=$(command -v chromium) npm --prefix web run measure -- http://127.0.0.1:6800/ 12
```

The CPU figure is the growth of the nodes' CPU time over five surveys with `--trains 0`, less that of an equal interval without. The probes are not included. Pages on one node share a survey only if they ask within the same 500 ms.
