# Sites change the placement, not the commit rule

## Problem

The machine was the only failure domain. The default placement put two replicas of about a third of the tiles in one third of the
machines, and one repair undid a placement made by hand while the status still read `redundancy restored`.

## Decision

A record still commits on the owner and any one verified voter of another machine. It is durable in two sites because no set of voters
has two in one site. Three rules keep that true: the controller adds no replica beside one of its site, an incoming replica only ever
replaces the outgoing voter of its site, and nothing commits while that replacement is incomplete. No message or record changed. Only
the topology's new property is gated.

| Option | Result |
|---|---|
| Count only acknowledgements from another site | It is the same rule once the voters are spread. Before that it stops a tile whose three voters are in one site, and makes the lone voter of another site a single point of failure. A cluster could not gain sites without failed writes. |
| Spread the replicas before the generation commits, as a removal does | P12 would hold from the return of `apply`. But added nodes join only with the generation, so a cluster in one building could not gain two more sites in one step. |
| Spread afterwards, and report no redundancy meanwhile | Chosen. Such a log keeps the guarantees of machines, so a voter that shares its site is still included again after a restart. |

## The cluster state's minimum epoch

A majority of the machines is no witness if one site can hold that many old disks. The first idea, two of three sites on each side, is
wrong too: the one site that both have in common may be the faulty one. The sets must share two sites, so with three sites all store
the value and two are asked. Within a site, half of the machines store it and more than half are asked. The rule for machines favours
the reader up to four machines. Using it within a site made one dead machine of two prevent `redundancy restored` for ever, which
`TestRepairStaysInTheSiteOfTheFailedMachine` showed.

The rule for machines omits a wiped voter from the witnesses. Keeping that for sites left a cluster without a controller in a randomized
run: a founder that had missed the first epoch looked wiped, a damaged disk was in another site, and with two machines in each, only one
site was a witness. The quorums of sites do not need the omission, and the model agrees.

## Model

The bounded model of ownership was extended before the code: sets of voters are restricted to different sites, any machines of one site
may lose their disks together, and the floor of the cluster state's log is counted by site. It has five nodes, so a site has at most three.

| Scenario | Outcome |
|---|---|
| Two voters may share a site | a committed write is lost |
| A majority of the machines witnesses the floor | a stale epoch is adopted |
| Two of three sites store the floor | a stale epoch is adopted |
| The rule above, same bounds | none; exhaustive, 808,283 states |
| A site stops at any step of a move within a site | the tile can commit; exhaustive, 111,730 states |
| A move within a site that is wiped or rolled back; moves between four sites | none, but cut off at 6 million states: all traces to depths 5 to 10 |
| 100,000 random schedules each, for three layouts and three sets of bounds | none |
| A site returns on copies from before the replicas were spread | a stale epoch is adopted; this is a stated limit |

## Other findings

- The first machine of a returning site was the only candidate for every replica whose repair delay had passed. The delay now starts again.
- Sites that were declared during a move left a tile with two voters for ever in a randomized run. The incoming replica and an excluded one were both in the outgoing
  voter's site, so neither could join, and the controller changes no placement that has only one ready voter. A replica that shares its site in the placement now
  joins any voter of another machine. The rule for a spread placement is unchanged. The model was not run again.
- With a site down, every plan would search all nodes for each tile in vain. The chooser first checks that some usable site is free.
- `generate --tiles 1920 --nodes 24 --machines 24 --sites 3` leaves 1,309 of 38,400 overlaps between two sites, with no rule beyond
  consecutive machines. The controller does not know which tiles are neighbours, so it keeps each owner in its site instead: a replacement within a site
  takes the position of the removed replica, and the balancer crosses sites only while one is at 1.18 times the mean load or at 0.7.
- Distances are measured, not declared. Each owner prefers its nearer backup at once. The controller orders the placement in the same way, from the shortest round
  trip that any node of two sites reports, because the balancer takes the first backup to be the busy one.
