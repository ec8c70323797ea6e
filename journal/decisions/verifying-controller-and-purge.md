# Verifying the controller and the purge from outside

The checker assumed three things that are no longer true: the file gives each tile's replicas, the topology is fixed, and a version that was shown
stays listed or superseded for ever. The task was to drop each assumption without weakening the rules elsewhere.

## Placements

| Option | Result |
|---|---|
| Turn off balancing, and record the faults' moves | Not built. Repairs would still move replicas, and the default configuration would go untested. |
| Treat every node as a possible replica | Not built. P8 and both P5 deadlines would judge nothing. |
| Poll `GetTopology` at each node and record each new revision | Chosen. |

A placement does not say who votes, so a change lasts until a status reports the tile as redundant. Two replicas that stay keep their obligation
to serve throughout, which covers the case that matters: a repair while one machine is dead.

## Generations

A run only adds tiles, overlaps, strips and fields, so the last generation is a model for the whole history, with the time of each addition.
A new set of clients starts after each `apply`, and the old one finishes its calls. Removing a tile or a strip, and changing a map, would need a model for
each generation and are left to the simulator.

## Purges

A purge hides a delete, and the next write of the key lists nothing in `supersedes`. Excusing every missing write of a key that was ever deleted would have
disabled P1 for all hot keys. A missing write is therefore excused only if a delete that may supersede it had been sent, and only if its own ancestors are missing too.
A delete with an unknown outcome would excuse all later writes of its key, so it counts only for a few seconds after its last attempt.

Three bugs were planted, with one run of 40 s each at `--purge-delay 100ms`:

| Bug | Result |
|---|---|
| A watermark ignores the neighbours' bounds | 616 violations of P1 never lost |
| A tile that joins a strip inherits no promise (with wrong clocks) | 17 violations of P1 never lost |
| A tile accepts a write below its watermark | Not detected. It needs a dead write that arrives after the cell was removed, 5 s after the purge, and these faults did not produce one. |

## What the runs found

A tile promised nothing while its strip's target was above its clock. Two machines whose clocks were an hour ahead raised the target, the tiles passed it to
one another, and no key of that strip was purged after the clocks had been corrected (seed 3029). One slow clock had the same effect, since the target kept
moving. A tile now promises what its own clock allows.

Two runs (seeds 3030 and 3071) broke the 2 s limit on agreement after a partition, while the host had about four runnable threads per core. Rounds of many overlaps timed out then,
the median write took 40 ms, and in the first the traffic was flat, so the host is the likely cause. The limit was left as it is.

In seed 3055 the balancer began to replace a healthy replica 100 ms before the owner's machine was destroyed. A replacement passes through two voters, so the tile
waited for the dead machine until that was started empty; nothing was lost. The promises list this exception, but the controller now causes it without any earlier fault. The
faults that destroy a machine wait for the controller's copies to end. In seed 3061 a `move-tile` waited 64 s for the return delay of a node that had failed repeatedly, and in seed 3076 the removal of a node did. Skipping the delay for the controller's moves would let the balancer
give tiles to a flapping machine, so the delay is documented instead, and the check allows for it.

On real machines a partition also cuts the TCP connections between nodes, which the local relay does not. Forwarded writes then failed after 2.35 s. From the code, the wait for the
next owner (1 s) begins only when the first attempt has failed (up to 2 s), and nothing bounds their sum. One deadline for all attempts of `forwardWrites` should fix it; that is not done.
