# Starting a watch's round while the write commits

## Problem

On a quiet watched overlap a write takes three messages in sequence after its commit: the push, the watcher's round
and the reply. The round is needed because the push echoes no recent message of the watching side. The floor probes
([reference-layout.md](../measurements/reference-layout.md)) need only the push, and their median was 2.7 to 3.1 ms below the writes'.

## What was tried

Commit 6628149 probes a watching neighbour when a write is accepted. The probe and its reply overlap the commit, and the push
echoes that reply, so it completes the round alone. A write then takes four messages instead of three, and two if another
follows within 35 ms.

Three alternating runs each, in order. The 50 machines had a balanced tenth of the city at 6,000 writes/s. The packed city ran on a
busy 32-core machine.

| | with the probe | without |
|---|---|---|
| 50 machines: write-to-agreed p50 above the floor's, ms | 1.5, 2.0, 1.9 | 2.7, 3.1, 2.7 |
| 50 machines: p99, ms | 52, 44, 42 | 46, 48, 41 |
| 50 machines: p99 over the floor's | 1.33, 1.44, 1.55 | 1.36, 1.48, 1.51 |
| 50 machines: peer packets per write | 8.31, 8.28, 8.29 | 7.92, 7.95, 7.95 |
| 50 machines, degraded: p99 of writes whose own tiles ran, ms (two runs) | 56, 59 | 57, 55 |
| packed city: p99, ms | 49, 38, 45 | 33, 16, 26 |

## Decision

Removed in 854e0c1. It gains 1 ms at the median and nothing at the p99, and the packed city was worse in all three pairs.

**Wrong guess:** fewer messages in sequence would shorten the tail. The slowest writes meet a machine that stalls for tens of
milliseconds, and a write visits the same machines either way.
