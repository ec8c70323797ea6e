# Verifying failover from outside

## Problem

`sheaf verify` assumed one node for each tile. With failover it must know who may have served a call, demand service
without seeing the voters, and keep calling owners that have been deposed.

## Decisions

**Owners come from the response headers.** Two confirmed responses with one epoch prove that the tile kept its owner
between them. Anywhere else, any replica may own it. Polling the nodes' status would prove only what each believed.

**Open-loop calls.** A client that waits for each call stops at the first paused node, and never sends the call that
matters: one that starts after the successor's write and waits in the old owner's socket.

**Probes use `/readyz`.** `GetNodeStatus` brings every backup up to date, 25 times a second, which hides lagging replicas.
Its incarnation also stopped identifying a process; the probe's TCP connection does.

**P8 judges series of failures.** One call may fail because it was in flight when its owner stopped. Service is demanded
only in four cases that exclude the promise's exceptions (check/availability.go).

**Clocks.**

| Option | Outcome |
|---|---|
| SIGSTOP | The monotonic clock keeps running. |
| libfaketime, a time namespace | Not tried: Go reads the vDSO, and a namespace only sets an offset before the start. |
| A switch in the node | Rejected: it is fault code in the product. |
| Redirect `clock_gettime` in the child's vDSO | Chosen. It works on any binary, on linux/amd64. |

A planted bug that confirms explicit reads with the lease passed 20 s of `failover,depose`. Under 20 s of `frozen-clock`
it gave 74 violations of P4 and 85 of P3a.

**What a tile held.** Learned cells enter the log lazily, so an unsettled read after a change of epoch can lack a cell of
an agreed version. The rule that a tile shows what it held now ends with the epoch, and the report counts those reads:
0 to 321 in a run of 90 s. Agreed reads and writes are still held to it across epochs. The exception for a lost disk
now covers any replica's.

## Faults found in the product

The released version, dc5f4d6, broke the stronger P4 and the rule for reused sequences in each of three runs.
The failover code had these:

| Seed | Fault | Fix |
|---|---|---|
| 101 | `allowStale` made a read ignore its session | f066a1d |
| 101 | An unconfirmed answer kept another reason, and a confirmed one could be `OWNER_UNCONFIRMED` | f066a1d |
| 101 | A deposed owner answered `not_found` for a version that its successor had just agreed | f066a1d |
| 133 | With more than 16 writers, a `max` field showed an older value over its successor, flagged agreed | 42d6137 |
| 133 | A deposed owner gave a stale highest sequence | 42d6137 |
| 1213 | That fix made a cut-off owner wait 1.2 s to refuse a retry | ea59c82 |
| 1236 | A forwarded watch hung, with its last events agreed, after a pause during a change of owner | 8cdf8b6 |
| 1264 | A replica with an old disk is paced at 3 KB/s, so a 3 s outage cost 31 s of redundancy | open at c6c1e5f |

The hung watch was caught by luck, by the rule for a silent neighbour. The heartbeat rule looked only at the start of a
gap, where the pause excused it. It now looks at both ends.

## Faults found in the checker

| Seeds | False alarm | Change |
|---|---|---|
| 1205 | P8 demanded agreement during a roll-out that changes the overlap | `TOPOLOGY_MISMATCH` is allowed during a topology change only |
| 1216, 1228 | A wait for redundancy timed out while cuts kept coming | Network faults pause after 5 s of it |
| 1246, 1251, 1252 | At a load average near 100, four rounds in a row timed out through one node while others agreed | Such timeouts count for the tile, not for the called node |
