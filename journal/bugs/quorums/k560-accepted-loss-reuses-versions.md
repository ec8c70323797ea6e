# K560: an overlap's versions repeated after `accept-data-loss`

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** One of three machines was cut off. The others took over, and then both lost their disks. After the acceptance, 19 of 20 versions were agreed a second time, with other values.
Nodes that knew the lost owner also kept sending the tile's calls to it, since only a higher epoch corrects them.

**Cause.** A version begins with its coordinator's owner epoch. The survivor's next epoch followed its own log, and so repeated the lost one.

**Fix.** The acceptance raises the tile's next epoch to the cluster state's owner epoch limit, as `--recreate-lost-logs` does. No owner issues a version from that limit on.

**Cost.** An acceptance uses 4,096 of the tile's 2^30 epochs, and the overlaps that it coordinates stay unsettled until the controller has recorded the new epoch.

**Not covered.** The limit is that of the survivor's state. It is too low only if the lost replicas had reached it themselves, as by an earlier acceptance that the survivor has not heard of.
A restore of directories also repeats versions, as its procedure says.

**Tests.** `accepted_loss_reuses_versions.py`, with and without `--restart`, and `accepted_loss_strands_tile.py`.
