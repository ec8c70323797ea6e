# Joint changes of voters, disk IDs and floors

## Problems

- **Replaced replicas elected a second owner.** An election accepts the answers of all voters, because at most one has lost its disk. A set
  that has been replaced is never repaired, so that stops being true. An old image of `a` and a wiped `b` served an old value as settled,
  and after six restarts their epoch overwrote the real log. Each released replica stored its own floor, which a wipe erased.
- **A move passed through two voters,** so one failure during a routine move stopped the tile.
- **A node could leave the topology and then become a voter** under an owner that had not yet seen its removal.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Replacing a voter | One epoch with both sets | Four voters in between: a second epoch and a second quorum rule |
| Recognizing a wipe | A disk ID in each header | An empty log: a deposed owner refills it |
| Directories of format 2 | They keep disk ID 0, which is what their headers decode to | A new ID: the first start would look like three wipes, and the cluster state of three machines could never elect |
| Floors of a migrated cluster | Every placement that has ever changed counts as unreleased, and gets a floor through the ordinary path | A step of the migration |
| What a pending release records | One revision for each tile | A list of nodes: more exact for a node's removal, but a tile without an owner already blocked that |
| When the floor is read | Between the query and the fence, so that a stale group raises no fence | After the fence |
| Dropping a replica | On installing the revision with the floor | The owner's `Release` message, which is deleted |

## What failed

- A node without a cluster state was first no witness of that state's floor. Two of 1,500 seeds then never elected after an early wipe.
  It is safe to count it, because redundancy also needs a quorum of the machines to be reachable.
- "A majority of the machines" can never answer in a cluster of two with one wiped. And with a majority for storing the floor, three survivors of six
  machines never reported redundancy. The two quorums need only intersect, so one of them is half: the candidate's up to four machines, the other above.
- Three machines, one excluded and one wiped, no longer recovered. With a verified survivor they do again: its pair of voters cannot have
  changed without it, unless it was declared lost and kept running. If the survivor has restarted too, the cluster waits for the third machine or a declaration.
- The floor check first covered only adoption. The simulator's new sequences of repairs found, in 2 of 1,500 seeds, three wiped and replaced
  replicas that created the log again from an old placement.
- A failure at each millisecond of a move found that the replaced voter ignored complaints about the owner, which cost a second failure timeout.
- A release is one more revision. Behind a node that did not pass revisions on, each took up to 10 s to reach the owner, so the controller now notifies owners itself.

## The balancer's tests are marginal

With the scenario seed replaced by 1 to 12, six seeds fail one of the three balancing tests; seed 1 passes. In the three failures of a growing
cluster that were traced, one new machine first carries most of the load as a backup, and loses up to a quarter of the mean over the next 20 s.
A narrower band (0.92 to 1.09) for machines that have just been balanced changed nothing: six seeds failed again.

## A declaration that had to be repeated

A replica dropped a declaration on learning of any later committed epoch, also one that it had merely missed. It now keeps it if that epoch
was begun without this process and still lists the same process of the lost node: such an epoch has neither used the declaration nor readmitted the machine.
