# Sharing a scarce gossip budget

## Problem

At an equal, binding budget, the default scheduler should at least halve the time integral of the true
energy ‖δx‖² against first come, first served (`uniform`). The first one served replies first, then the
overlap with the highest residual, and filled a datagram with that overlap's cells. It reached 0.83 of
uniform's integral at 8,000 bytes/s for each node, and 0.98 at 20,000.

All figures are from the simulator, which is deterministic, so each is one run of seed 1:
`sheaf bench storm schedulers --tiles 100 --steady 1s --cut 10s` unless stated. The variants were
temporary switches and are not in the history. Differences under about 5% are within what a change of
the random sequence causes.

## The wrong guess: the rate law

I expected the law to matter, and tried five (20 s cut, 8,000 bytes/s, integrals in units of 10¹²):

| Next message goes to the highest | Integral |
|---|---|
| (uniform) | 1,860 |
| energy, including what the neighbour reports (the first default) | 1,550 |
| energy of the own backlog | 1,600 |
| energy per byte of the message | 1,500 |
| residual × wait, which makes the rate proportional to the residual | 1,560 |
| energy × wait | 1,560 |

None came near a half. The second guess was the catch-up of backups, which may use 90% of the same budget.
A share of 25% lowered both policies by a third and left the ratio at 0.82, so it stayed at 90%, which a
wiped node needs.

Splitting the energy by node found the cause. A hub with 164 overlaps had the same energy under both
policies (236 and 224). Its budget went to acknowledgements, which came first, so the law never chose.

## What helped

These runs had the catch-up share at 25%; uniform's integral was 979.

| Variant | Integral | Of uniform |
|---|---|---|
| Replies have no priority, alone | 1,257 | 1.28 |
| A cell that was sent counts 1/64 of its energy, alone | 841 | 0.86 |
| That discount and the threshold below, with replies first | 1,034 | 1.06 |
| The discount, and replies get every second message | 505 | 0.52 |
| The discount, and replies have no priority | 483 | 0.49 |
| The same with a threshold: a message leaves out cells that remove less energy per byte than a datagram of the next overlap | 290 | 0.30 |

Without priority a reply is late, the sender times out, and the large differences that have in fact arrived
win the next turn again. The discount stops that, so neither change works without the other. The threshold
matters because one key in four holds nearly all the energy, and a full datagram is mostly the other three.

The laws again, with the discount and no priority for replies:

| Law | Without the threshold | With it |
|---|---|---|
| energy | 483 | 290 |
| energy per byte | 395 | 282 |
| residual × wait | 414 | 300 |
| energy × wait | 418 | 285 |

With the threshold they are equal, so the simplest stays: the highest expected energy. With the catch-up
share back at 90%, it has 407 against uniform's 1,387, which is 0.29.

The first threshold could leave a message with no cell. Such a message asks for no reply, so its overlap
waited for the next probe and the preload never drained. A message now always takes the oldest cell.

The gain needs uneven differences. In the city load a position differs by about 3 × 10⁵ residual units and
a note by 1. If all differences are equal, no order can beat arrival order by much, and I did not measure it.

## The ratio of the test rose from 0.34 to 0.51

A bisection of `TestDefaultPolicyHalvesTheEnergyIntegral` named 9116fb7 and 58d334b, which charge searches for an owner to the gossip budget and lengthen its timeouts.
That was a wrong guess: reverting both changes nothing over 24 seeds. The test has one seed, whose ratio moves by up to 0.1 with any change of the random sequence.
These are means of seeds 1 to 24 of the test's scenario, with integrals in units of 10¹²:

| Version | Default | Uniform | Ratio |
|---|---|---|---|
| e8af78c | 241 | 652 | 0.37 |
| Before fd0816a | 260 | 652 | 0.40 |
| fd0816a: a paced catch-up gets a tenth of a contended budget | 235 | 599 | 0.39 |
| fbb48e1, to which each row below adds one change | 238 | 593 | 0.40 |
| Without 9116fb7 and 58d334b | 237 | 587 | 0.41 |
| No backoff of the reply's timeout | 245 | 597 | 0.41 |
| A third of a datagram for the oldest overlap's turn | 230 | 593 | 0.39 |
| A threshold over four times as high | 230 | 595 | 0.39 |
| Up to three unanswered messages while the budget binds (chosen) | 213 | 592 | 0.36 |

The mean had risen by only 0.03, and the default's own integral was where it began. The weakness was older. Replies have no priority, so the overlap with the most
energy spent much of its time waiting for one, outside the queue, and the budget went to cells that removed little. It now stays in the queue if it has new cells and credit.
The test's seed has 0.38. One of the 24 is still above a half, at 0.56; at e8af78c two were, at 0.54 and 0.69.

## Ordered agreement raised it to 0.52

P3(d) made a message carry all unacknowledged cells of its wide strips or risk a gap at the neighbour. Those bundles had 440 bytes on average where one cell of 95 mattered, and took
30% of the budget. The test's seed stayed at 0.49 by chance, so nothing showed it until an unrelated change moved that to 0.58. Ratios of the sums over seeds 1 to 16:

| Variant | Ratio |
|---|---|
| 6f7d712 (8 seeds) | 0.33 |
| Always the bundle | 0.52 |
| The bundle or none of it, by its energy per byte (8 seeds) | 0.56 |
| A threshold four times as high | 0.51 |
| The overlap's energy divided by the bundle's size | 0.46 |
| **Under a contended budget, the bundle only for an overlap with readers, or in its fair turn (chosen)** | 0.39 |

The cost is that such a neighbour can have a gap until that turn, which unsettles its other overlaps on the strip. Two of the 16 seeds are still above a half.

## Starvation

One message in eight goes to the overlap that has waited longest. A test with four overlaps that are
rewritten every 10 ms with values near 10³⁰⁸ showed that this protected the other overlaps, and not the other
cells of those four: after 10 s, three of them had delivered none of their 10 notes, because a turn carried
one old cell and 25 huge ones. The floor's turn now selects by age alone.

## Credit

Credit was a number of bytes for the next message. A message is at least one datagram, so 40 backlogged
neighbours still sent 40 datagrams for each round trip: 8.0 times the receiver's budget of 1 MB/s.

I considered withholding the reply, but the sender then times out and repeats. Credit is now a rate, the
receiver's budget divided by its backlogged neighbours, and the sender waits for it. The peak over 250 ms is
1.4 times the budget, which includes headers and the first messages. A wiped node with 100,000 keys still
serves after 0.6 s (`BenchmarkWipedNodeRecovery`, worst of three).

Credit does not cover rounds. A watched overlap sends a backlog of up to 50 ms of the agreement budget at once.
