# Four voters in two sites while the third is down

## Problem

With one of three sites down, each tile had two voters, and the failure of any further machine stopped its tiles until it returned.
The plan was a third voter in a surviving site, with commits that still need two sites.

## Why three voters do not suffice

Take the voters A and A' in one site, and B in the other. If A fails, A' and B go on. If B fails, which is as likely, A and A' must replace it
by themselves. Suppose that they do, commit with B', and then come back on old disks, which the fault model permits. A, A' and the returning B are all voters of
the old epoch, so they elect, and the writes on B' are lost. The bounded model of ownership finds that trace in 205,153 states.

| Option | Result |
|---|---|
| Three voters, and no replacement of B | Safe, but half of the second failures still stop the tile. |
| Three voters, and commits wait until the controller has recorded the replacement | Not built. The cluster state has the same voters, and its minimum epoch needs all three sites. |
| Witnesses without data in place of A' and B' | Not built. It needs the same quorums, and the tile stops until a copy has been made. |
| Four voters: a commit needs one of each site, an election any three | Chosen. Any one machine may fail, with an ordinary failover. It doubles the logs of the two sites. |

The header marks the two voters of a site as a group. A node's own view of the sites would not do: a cluster that has just gained sites has voters that share one
and must go on committing.

## Model

The model was extended before the code, with five nodes in the sites AD, BE and C. Its first version had two faults, both with a machine that is declared lost
and still runs: it and the other voter of its site could elect, and so could reuse an epoch's number. An election therefore needs two sites too.

| Scenario | Outcome |
|---|---|
| A group commits; two of four elect | a committed write is lost |
| A group completes a change; a lost voter counts as a holder at once | a stale epoch is adopted |
| A group elects | two verified voters cannot commit |
| The design: three and four voters, the third site's return, a declaration at each step | none, but cut off at 4 million states: all traces to depths 3 to 7 |
| 100,000 random schedules each, with and without a declaration, for three sets of bounds | none |

## Other findings

- The first version took a temporary replica for the outgoing voter of a move, and promoted it half a second after its partner had failed.
- In the randomized simulator, a cluster that had just gained sites lost one. A voter that was leaving a shared site became a temporary replica with no group,
  and a write was durable in only one site. Such a tile now gets none.
- The catch-up of the returning site is paced as before, so the temporary replicas stay for up to another minute.
- K64 is about two nodes of one machine. A group would let the incoming one join the outgoing one, but the failure of the third machine would still stop the tile. It stays open.

## An added machine as a witness (K208)

The cluster state's own log waited for ever if a site had lost its disks and another had an added machine that no controller had confirmed. Such a machine now counts
towards its site once all older machines of that site have answered from confirmed disks. Either it never stored the minimum epoch, and they were the half that did, or it
has lost its disk, and its site is the one fault for which the quorums of sites allow. The model already counts every answer in that way. K161 is the same wait
without sites, where the quorums allow for no such fault, and stays open.
