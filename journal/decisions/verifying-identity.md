# Verifying removals and identities from outside

## Problem

`sheaf verify` passed on a release that lost the writes of a removed tile, revived deleted strips, and let a stray
`--bootstrap` or an old directory overwrite data. It never did any of those things: its topology only grew, and its rule
for P8 had an exception for every change of voters.

## Decisions

**Removals act on a branch of their own.** Neither option was measured.

| Option | Verdict |
|---|---|
| Remove tiles of the ring | Every rule needs the lifetime of each name. A version names its origin only by name, so a reused one breaks the vector clocks |
| Three further tiles on the same nodes, whose keys are each written once | Chosen. A write must last exactly as long as its strip and its field, which needs no causal order |

The branch has no conflict, delete or watch, so those remain the simulator's job across a removal.

**A fault may state that it is the only one.** The checker cannot see the voters. When the injector has seen redundancy
and holds back all other faults, the checker demands service without exceptions.

**The foreign directories are real.** A trial cluster runs first, from the same file and on the same ports. A node on such
a directory answers `allowStale` from its own data, and cannot know better unless the read has a session.

## Evidence that the faults bite

One run of 25 s each, with seed 5, against the nodes of c8d0076:

| Fault | Violations |
|---|---|
| `remove-writer` | 3,847 of P1 outlives its writer; 62 values in the coordinates of the tile's successor |
| `reuse-names` | 1,230 of P11 starts empty; 4,883 of P1 outlives its writer |
| `stray-bootstrap` | 744 of P1 never lost; 8,234 of P3b fresh |
| `foreign-directory` | 108 of P1 never lost; 7,264 of P3b fresh |
| `failed-change` | 6 of P8 available |
| `failed-move` | none in three injections, so this fault has yet to show that it can fail |

On the new code they found one fault: a wiped node that had not yet fetched the cluster ID called every session invalid.
