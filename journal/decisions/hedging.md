# Hedging against sending to both backups

## Problem

A record commits when either backup has it. Sending it to both at once hides every loss and pause, and costs a second message, fsync and
acknowledgement for each write. Hedging sends it to one, gives the other batches, and sends it at once only if the first is late.
Both are built: `--send-to-both-backups` selects the former.

## Measurement

`sheaf bench --tiles 20 --duration 3s --warmup 1s [--loss-percent 2 | --pauses] -- --send-to-both-backups=false|true`, 600 writes/s,
commit 7464ef5, on an otherwise idle 32-core VM. Three alternating runs, in order; counts per write are the worst.

| | hedging | both |
|---|---|---|
| healthy: acknowledgement p99, ms | 2.4, 2.5, 2.4 | 2.8, 2.6, 2.4 |
| healthy: write-to-agreed p99, ms | 3.8, 3.9, 3.7 | 3.9, 4.0, 3.8 |
| healthy: packets, fsyncs and CPU per write | 11.0, 4.1, 1.78 ms | 13.8, 5.3, 2.18 ms |
| 2% loss: acknowledgement p99, ms | 6.4, 6.8, 6.7 | 2.9, 3.0, 3.2 |
| 2% loss: write-to-agreed p99, ms | 10.6, 9.2, 8.6 | 8.9, 8.3, 8.5 |
| pauses: acknowledgement p99 of writes whose own tiles ran, ms | 2.7, 2.6, 2.6 | 2.8, 2.7, 2.6 |

## Decision

Hedging stays the default. Sending to both costs 22% more CPU and 30% more fsyncs, and CPU is what one-core machines lack.

- Under loss, sending to both halves the p99 acknowledgement. Write-to-agreed gains only 0.1 to 1.7 ms, because the exchange with the
  neighbour has one path and waits for its own timeout.
- **Wrong guess:** a paused backup would show in hedging's p99. It does not. The first hedge makes the other backup the primary, so a
  pause of 500 ms delays only a few writes. Each run had about three pauses, so this says nothing about the p99.9.

## A primary that wanders

Under a steady load, a lazy batch often beats an equally fast primary by jitter alone, and its backup becomes the primary. Where a node's tiles are evenly split,
the change stays. In one simulated run a machine's load drifted from 88% to 68% of the mean, and the balancer moved tiles.

Counting an overtake only after a hedge, or for a round trip that is a quarter shorter, was tried and dropped. A cluster that doubles then had late moves for 2 of 16 seeds
instead of 6, but three busy tiles stayed unspread for 4 of 16 instead of 1: in the run that was traced, the balancer's first round used loads that were still rising.
