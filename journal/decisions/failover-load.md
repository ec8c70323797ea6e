# What clients add to the failover of a site

## Problem

On 24 one-core machines with 192 Go clients, at half the regional write load, a killed site's tiles had new owners within about 1 s. The median tile's outage was nevertheless 10.4 s, and the survivors were saturated for the first 4 s. With one client the outage is 0.7 s.

## Method

`sheaf bench --sites 3 --site-round-trips 7ms,15ms,20ms --pin-nodes --fault kill:s0@3s-13s` ran under `perf record -g` on one host, with 80 tiles, 600 writes/s and 8 clients for each node. With whole cores, 9 nodes had an outage of 0.37 s. Two busy loops on each node's core leave it a third, and reproduced the slow recovery: 3.5 s for the median tile, and 9.9 s for the worst.

The host ran other work, so the latencies of equal runs differed up to threefold. Only CPU times and counts are comparable.

## Where a survivor's time went

Milliseconds of CPU in each second, as the mean of 16 survivors of 24 nodes:

| Work | Before the fault | First second | Seconds 4 to 6 |
|---|---|---|---|
| All | 120 | 160 | 213 |
| Loading the new tiles | 1 | 37 | 1 |
| Encoding topology responses | 0 | 0 | 39 |
| Garbage collection | 7 | 3 | 24 |
| TLS handshakes | 0 | 2 | 4 |
| Forwarded reads, mostly probes | 0 | 0 | 4 |

A client took a second of unconfirmed or unavailable answers for an outdated route, and fetched all routes. Each change of an owner discarded the node's encoded response. The late nodes thus became later, which caused more fetches.

Wrong guesses: starting the watches again took at most 3 ms in a second, and `LocateTile` about as much. The snapshot pacer allows a million cells a second, and a dead node has about 40,000.

## Changes

| Change | Count in its test |
|---|---|
| A failing tile causes no fetch while the owner watch of a backup is connected. That reports each owner, placement and generation | 16 requests in 10 s, now only the first |
| A dead owner's tiles wait for the first probe of a gateway, and send none once they have a new owner | 80 forwarded reads for 80 tiles, now at most 2 |
| A node keeps the encoded overlaps until its topology changes | Not measured by itself |
| The balancer compiles no neighbours during a mass failure. That took 30 to 80 ms in each second on the controller's node | 640 tiles, now none |

The first three were compared in one pair of runs with 24 nodes. Both were overloaded before the fault, so they show the feedback and no outage.

| From the fault on | Without | With |
|---|---|---|
| HTTP/2 handlers in seconds 4 to 6, ms of CPU in each second | 44 | 12 |
| Event loop in the same seconds | 62 | 92 |
| Accepted connections in 10 s | 4,202 | 1,609 |
| Bytes on the network in 10 s | 338 MB | 187 MB |

With 9 nodes, two pairs of runs showed no gain in the median outage: 1.1 and 1.5 s without, 1.4 and 2.9 s with. HTTP/2 handlers took at most 22 ms in a second in those without, so the feedback had hardly begun. The effect on real machines is not measured here.

## Dials of a killed node

A client dialed a killed node at each retry of each tile. That was left alone at first, since no survivor sees it. But a dial costs the client about 135 µs and two packets, and on the national layout
each generator has the clients of six such nodes. A client now remembers a refusal for 50 ms. With two killed nodes and 48 clients on one busy host, the dials of the first 0.75 s fell from 2,098 to 400, in one run each.
A restarted node is reached up to 50 ms later. A dial that times out is not remembered.

## Not done

- The survivors have 1.5 times the load, and must load their new tiles and collect the garbage of that. A node without that headroom still recovers slowly, and a watch is unsettled for as long as its rounds exceed 100 ms.
- The tiles of an owner that is alive but silent still probe one by one after the first probe. Dropping those would let a tile without a quorum keep the others from a gateway that works.
- The TypeScript client is unchanged.
