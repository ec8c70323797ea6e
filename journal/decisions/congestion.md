# Congestion control for repair

## Problem

With each machine's link capped at twice its steady traffic and one queue for all classes, p99
acknowledgement after a heal was 12.6 times steady state, and agreement took 6.3 s (2,000 tiles). The
budgets of 10 MB/s do not bind on a link of 30 to 700 kB/s, and nothing else slowed a node down.

Unless stated, the figures are from the simulator: `capped-fifo`, 200 tiles, a cut of 60 s, seeds 1, 2 and 3.
The variants were temporary switches of a prototype and are not in the history. A change of the random
sequence moves a ratio by about 0.2.

## What fills the queue

I counted every message that entered a capped link by kind, in intervals of 250 ms (100 tiles, seed 1).
The machine with the most overlaps across the cut had a cap of 211 kB/s:

| kB/s | Steady | First 250 ms | Second 250 ms |
|---|---|---|---|
| Exchanges, first attempt | 67 | 341 | 208 |
| Exchanges, repeated | 2 | 171 | 112 |
| Appends and their acknowledgements | 37 | 69 | 19 |
| Total, with pings and broadcasts | 108 | 607 | 354 |

The exchanges include a little catch-up, since both can travel as fragments of the gossip class. There were
two causes. About 100 kB of backlog, one second of the spare capacity, left within 500 ms. The timeouts of
5 to 30 ms then expired in a queue of 200 ms and added more than half as much again.

**Wrong guess:** that the heal explains every peak. With no cut at all, the worst second had 1.6 to 2.0 times the steady
p99 at 100 tiles. A burst of broadcasts on one slow link made every append, exchange and broadcast in its
queue time out, and the repeats kept the queue full. So there are two mechanisms, a window and a timeout.

## Each change alone

| | Steady p99, ms | Peak p99, ms | Agreed, s |
|---|---|---|---|
| Neither | 27, 23, 33 | 403, 375, 614 | 1.5, 1.5, 1.4 |
| Timeouts that allow for the node's queue | 22, 19, 23 | 291, 264, 283 | 1.3, 1.2, 1.2 |
| The first window | 27, 23, 33 | 58, 40, 54 | 0.9, 0.7, 0.9 |
| Both | 22, 19, 23 | 45, 29, 36 | 0.8, 0.6, 0.9 |
| Both, without compressing small repair messages | 22, 19, 23 | 50, 33, 44 | 0.8, 0.6, 1.0 |
| Both, with catch-up outside the window | 22, 19, 23 | 49, 28, 41 | 0.7, 0.5, 1.0 |

The timeouts also remove 3 to 4% of the steady packets on these links. They lower the steady p99, which makes
the target, a ratio, harder to meet.

## The window

All of these have the new timeouts.

| Design | Peak p99, times steady | Agreed, s |
|---|---|---|
| At least 2 kB in flight, halved on delay | 2.61, 1.87, 2.14 | 0.7, 0.6, 0.8 |
| The same, idle for twice a delayed flight's duration (the first window) | 2.07, 1.49, 1.56 | 0.8, 0.6, 0.9 |
| That with one datagram as the minimum | 1.69, 1.47, 1.48 | 1.0, 0.6, 0.9 |
| Idle for four times every flight's duration | 1.90, 1.28, 1.29 | 1.3, 0.8, 1.4 |
| No feedback: half of the node's mean traffic | 1.30, 1.19, 1.31 | 3.3, 2.9, 3.8 |
| A window down to 1/16 of a datagram, with no tolerance | 1.71, 1.42, 1.32 | over 3, 2.3, 2.0 |
| A window down to 1/8 of a datagram, starting there (chosen; it grew by a constant eighth here) | 1.48, 1.13, 1.40 | 1.8, 1.3, 1.5 |

A window of whole datagrams keeps a slow link busy, and four nodes share each link. The fixed share has
the best p99, misses agreement, and would take as long on a fast network. Each design trades one target for the other.

Decisions that the table does not show:

- **Only repair passes the window.** Fresh writes are already paced by their commits, which cross the same link.
  A window over all gossip would be on the path from write to agreed, and would have to tell a saturated CPU from
  a queue. An overlap is in repair from its neighbour's return, after 1 s or a restart, until the digests agree.
- **The signal is a ping behind the flight, not the exchange's reply.** A reply carries the neighbour's backlog
  and waits for the neighbour's window, so two windows would wait for each other. A pong needs no fsync, and
  the previous release already sends one. The ping usually shares the last datagram.
- **A reply that may be waiting has a timeout of 250 ms.** With 0, 50 and 250 ms the mean peak was 1.54, 1.55
  and 1.43 times, which is within the noise, and 250 ms sent the fewest bytes.
- **New writes do not count.** Otherwise an overlap that is written faster than the smallest window drains never agrees.

## What failed on the way

- The first message after an outage is one datagram, whatever its grant. The window counted the grant, grew to
  60 kB without evidence, and then filled the queue: a p99 of 45 ms in `TestRepairLeavesASlowLinkToCommits`.
  Counting what a flight used gave 24 ms.
- With a route that was 40 ms longer after the heal, one peer's stale mean made every fourth flight late. The window
  stayed just above its minimum, where the tolerance did not grow, and 100,000 keys took 15.6 s. The tolerance now
  grows whenever a decrease ends at the minimum: 3.2 to 5.6 s, by the random sequence. That case is still slower than with no window, which took about 1 s.
- A backup is usually no neighbour, so the peer's estimator had no sample, and no flight to it counted as late. A
  flow now brings its own estimator.
- Measuring delay from the minimum round trip, as LEDBAT does, a slower growth of the tolerance, and a smaller
  minimum gave 1.83 and 1.66 times against 1.74 at 2,000 tiles, and no clear order in six seeds at 200. The simplest stays.

## Costs

Processes on the 32-core VM, with a load average of 20 to 100 from other work. Three alternating runs of 9440dd5 and its parent.
The third row has the window of the following commit.

| | Before | After |
|---|---|---|
| Wiped node with 100,000 keys serves, worst of three starts, s | 0.36, 0.37, 0.41 | 0.37, 0.39, 0.38 |
| Saturation of three overlaps, 64 writes a request, thousands of writes/s | 480, 517, 498 | 483, 469, 518 |
| The wiped node on two shared cores, s | 0.31, 0.44, 0.33 | 0.37, 0.53, 0.39 |
| 20 tiles, 2% loss and pauses: write-to-agreed p99 with own tiles running, ms | 13.4, 9.5, 17.8 | 11.7, 10.6, 14.1 |
| The same, packets per write | 10.4, 10.0, 9.6 | 10.4, 10.0, 9.6 |

In the simulator a backlog of 100,000 keys drains 0.68 s after the heal with or without the window, of which up
to 0.5 s is finding the heal. It takes 0.76 s at 2% loss, 0.74 s with event loops that are up to 8 ms late, and 1.1 s with a pause.

## What still misses

At 2,000 tiles with one queue (seed 1, commit 9440dd5), the p99 of the ten seconds after the heal, against a steady 19.7 ms:

| | ms |
|---|---|
| With the cut | 34, 30, 28, 27, 27, 27, 25, 28, 23, 24 |
| The same load with no cut | 25, 27, 27, 26, 25, 25, 24, 26, 23, 23 |

With no cut the ratio is already 1.37: a minute into the run the load sends up to 7% more bytes than in its
first seconds. The heal adds 9 ms in one second. The smallest links carry 30 to 40 kB/s, where one full datagram takes over 30 ms,
and agreement already takes 2.6 of its 3 s, so a slower repair is no way out. Fewer bytes would be: each
neighbour sends a returning tile its own copy of a wide strip's changes.

**Wrong guess:** that seed 1 stood for the city. I compared the designs at 2,000 tiles on that seed alone. The final code:

| 2,000 tiles, seeds 1, 2, 3 | Peak p99, times steady | Agreed, s |
|---|---|---|
| `capped` | 1.37, 1.23, 1.20 | 1.8, 2.4, 3.5 |
| `capped-fifo` | 2.85, 4.74, 1.75 | 2.2, 9.2, over 10 |
| `capped-fifo` before this work, seeds 1 and 3 | 12.6, 11.3 | 6.3, over 10 |

Seed 1 moved from 1.74 to 2.85 between two commits, and at 200 tiles it gave 1.4 to 3.5, so a single run says little.
In the last run 11 overlaps were late, all on machines capped at 34 to 56 kB/s. The worst machine, cut off and
capped at 40 kB/s, kept a full queue for all ten seconds. In most intervals it offered 30 to 87 kB/s of fragments in
the commit class and up to 36 kB/s of broadcasts. Neither passes the window. An append of several datagrams that loses
one at a full queue is sent again whole, which probably sustains the queue. That is what I would bound next. The window's
tolerance grows under such a queue too, so its own catch-up stops yielding there.

Broadcasts feed no estimator, so on a link with priorities their repeats still fill the gossip class's queue. A
recovering owner's own log, and catch-up that commits wait for, leave at the gossip budget.

The scheduler's gain over `uniform` at 200 tiles is 0.32 to 0.35 at a budget of 8,000 bytes/s. At 20,000 it is 0.49 to 0.57, and at
50,000 0.72 to 0.87, where single runs before this work gave 0.41 and 0.65. The window admits overlaps in order of arrival,
which probably costs that. I did not try admitting them by energy.

## A first sample that includes the queue

A repair on a slow link delayed commits by up to 60 ms, depending on the moment of the heal. A peer without a measured round trip took its first pong as the
usual one, so that pong was never late. With 40 such peers the window doubled from 1 kB to 32 kB while each flight took twice as long as the last.

| Change | p99 acknowledgement over eight repairs |
|---|---|
| The wrong guess: halve the delay tolerance after a timely flight | 57.9 ms. It also slowed a repair on a busy CPU from about 1 s to 11.5 s, and was removed. |
| Compare a first sample with the fastest pong of any peer | 18.4 ms |
