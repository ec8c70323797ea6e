# Pacing a node whose backups are remote

## Problem

The [typical national write](../measurements/national-speed.md#the-typical-write) waited 7.5 ms for its tick and about 5 ms for cycles, on cores that were a third idle.
Ticks began at 12 ms as soon as a core was 53% busy, and brought cycles of at least 3 ms with them.

## Trials

A throwaway build switched its settings every 4 s, in all processes at once, and the first second of each period is left out. Latencies are write-to-agreed in ms, as medians over the seconds.
The other figures are medians over the machines. Each series ran on other machines, so compare only its own rows. Balancing was off, except in the last.

| Series | Ticks, cycles in ms | p50 | p99 | The floor's p99 | Idle, % |
|---|---|---|---|---|---|
| 1: 54 machines, 6 of 9 generators; 12 s each | before: 12, 3 by load | 28.4 | 79 | 33 | 41 |
| | 12, 3 | 28.6 | 73 | 32 | 48 |
| | 12, 1 | 26.6 | 68 | 35 | 44 |
| | 12, none | 28.6 | 98 | 43 | 44 |
| | 8, 2 | 26.1 | 74 | 35 | 41 |
| | 6, 3 | 26.4 | 73 | 36 | 45 |
| | none, 2 | 24.8 | 81 | 35 | 35 |
| | 12, 3, and the admission 5 ms after a tick | 30.9 | 73 | 35 | 50 |
| | 12, 3, and a time slice of 0.5 ms | 29.8 | 76 | 38 | 50 |
| 2: the same with a site down and all generators; 15 s each | before: 18, 4 by load | 75 | 426 | 44 | 24 |
| | 24, 3 | 77 | 298 | 48 | 24 |
| | 24, 12 | 84 | 379 | 43 | 32 |
| | 36, 6 | 80 | 346 | 40 | 32 |
| | 36, 9 | 86 | 365 | 42 | 35 |
| | two ramps that reach 48, 12 at saturation | 77; 75 | 520; 295 | 54; 44 | 25; 26 |
| 3: 54 slower machines; 18 s each | before: 18, 3 by load | 45.5 | 238 | 83 | 31 |
| | ticks from 45, 55 and 65% busy; cycles of 1 to 3 | 46.5; 45.5; 43.1 | 242; 227; 189 | 85; 93; 72 | 29; 26; 25 |
| | ticks from 55%; cycles of 0 to 3 | 43.4 | 237 | 88 | 28 |
| | ticks from 6; a late request is admitted at once | 43.3 | 222 | 86 | 28 |
| | the same, but it waits for the next admission | 44.5 | 237 | 85 | 30 |
| 4: 216 contended machines; 24 s each | before: 18, 4.5 by load | 49.3 | 250 | 114 | 25 |
| | ticks from 60%, cycles of 0 to 4, late requests at once | 47.4 | 272 | 133 | 21 |

## Decision

With remote backups, ticks and cycles both rise from nothing at 55% busy, in steps of 2 ms, and a request that misses its tick is admitted at once. A machine with headroom then has the short
intervals of series 1, which gained 2 to 3 ms. From 70% the cycles are as long as before, because series 4 paid for 2 ms with four points of the core and a higher p99.
This final ramp lies between the rows, and was not timed by itself. Nodes with nearby backups keep their pacing, which no run here measured.

## Wrong guesses

- *The waits can simply be removed.* A shorter tick saves its own wait, and the further packets then queue in the tunnel: without ticks the commit took 14.6 ms instead of 13.3, and the core had 13 points less idle time.
  No setting came below twice the floor's p50, which was 12.5 in series 1.
- *Longer intervals rescue a saturated machine.* Half as many ticks and cycles free only 8 to 11 points. The slow survivors had 35 to 38% in the node's own code, which batching does not lower.
