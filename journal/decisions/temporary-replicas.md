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
- A move to a tile's only temporary replica left the former replica in its group, and the controller then added no other. One seed in 20,000 showed it. The owner now excludes that voter.
- The catch-up of the returning site is paced, so the temporary replicas stay for up to another 40 s.
- K64 is about two nodes of one machine. A group would let the incoming one join the outgoing one, but the failure of the third machine would still stop the tile. It stays open.

## Two of four voters fail (K224)

An election needed three of the four voters. If both temporary replicas failed and one of them was the owner, the tile waited although two of its three replicas ran, against P8.
No rule serves every pair: A with B' and A' with B have no voter in common, so only one pair of the four can elect. It must also intersect every commit.

| Option | Result |
|---|---|
| Keep the ownership on permanent replicas, and change no quorum | Not built. The owner then goes on committing, but any election, as for a new topology, still waits. |
| Only permanent replicas own | Not built. If A fails and B cannot own, the tile waits after one failure, and all of A's tiles go to a few nodes. |
| A and B elect, and A' and B' are no pair | Chosen. The header marks the two. |

A temporary owner then has one partner, the permanent replica of the other site. It excludes that as soon as it is silent, without a witness, and hands the tile to the permanent replica of its own site after the return delay.
That also closed a gap: a tile never returned from A' to its preferred A, because a return required a backup that could commit with the owner.
In exchange, A' and B' no longer commit if A and B fail within 2 s, which no promise covers.

| Scenario of the model | Outcome |
|---|---|
| A' and B' commit | a committed write is lost |
| A' and B' complete a change | a stale epoch is adopted |
| A change leads from four voters to four others | a stale epoch is adopted, since one pair of marks cannot describe both sets. The owner never asked for such a change; the rule now refuses it too. |
| The design, with the earlier scenarios, and A and B able to commit alone | none: exhaustive in 2.9 million states for the holders, cut off at 3 million for the others, and 100,000 random schedules for each of six bounds |

The simulator and `sheaf verify` had exempted every tile that lacked two of four voters. They now require service from the two permanent ones.

## An added machine as a witness (K208)

The cluster state's own log waited for ever if a site had lost its disks and another had an added machine that no controller had confirmed. Such a machine now counts
towards its site once all older machines of that site have answered from confirmed disks. Either it never stored the minimum epoch, and they were the half that did, or it
has lost its disk, and its site is the one fault for which the quorums of sites allow. The model already counts every answer in that way. K161 is the same wait
without sites, where the quorums allow for no such fault, and stays open.
