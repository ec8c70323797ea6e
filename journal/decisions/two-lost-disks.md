# Two lost disks wait for an operator (K180)

## Problem

"All voters have answered" is a quorum because at most one has lost its disk. With two empty disks the election still succeeded,
from a backup that is fed in batches and lags by up to 800 ms. Acknowledged writes vanished, and the status read `redundancy restored`.
The header lists each voter's disk ID, so the candidate had the evidence and ignored it.

## Decision

A candidate counts the members of each set of voters that answer from another disk or are declared lost. From two on it stops after
the minimum epoch check, until `sheaf cluster accept-data-loss`. The evidence is in the header, so the wait needs no new stored
or sent field and applies before an upgrade is finalized. A node of the previous release can still win such an election.

| Option | Result |
|---|---|
| Log a warning and go on | New writes bury the loss, and a disk that is found later no longer helps. With the wait, starting one of the two on its own disk loses nothing. |
| Exempt an owner that still runs | This was the first plan, and it is wrong. The other two can depose an owner that is cut off or paused, commit, and then be wiped. It sees the same messages as after the wipes alone. `TestOwnerThatStillRunsMayLackTheWritesOfASuccessor` is that execution. |
| Exempt it unless the controller knows of a successor | Not built. Reports are asynchronous and are lost with the controller, so this narrows the window and proves nothing. |
| Wait before the minimum epoch check | Not built. An old copy whose voters were replaced and wiped long ago would advise accepting a loss that does not exist. |
| Store the acceptance in the cluster state | Not built. That log may itself be waiting. |

A running controller was exempt at first, because its minimum epoch check hears from most machines, whose datagrams carry their
revisions. One of 20,000 seeds refuted that: only the two wiped machines had seen the successor's revision, and the deposed controller
committed that number again with another content. The recovery from three lost machines therefore needs an acceptance too.

## Limits

- An old copy keeps its disk ID, so an old copy beside an empty disk counts as one loss.
- A voter that no epoch has verified is not counted, since one real loss beside an absent founder is within the fault model. If an epoch
  that the survivor has missed did verify it, and it and the owner are then wiped, the loss is not detected.
- A directory with the disk ID 0, as format 2 created it, counts as lost while its log is empty. If it was verified but stopped before it stored its first epoch, one
  real loss needs an acceptance. A randomized run reached this on a new directory: a read created an empty log before the node had a cluster state, a checkpoint
  stored it, and the next process drew no ID. Such logs are no longer stored.
