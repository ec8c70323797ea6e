# `snapshot convert` accepted directories of two stops, and a clone's (K250)

**Found by** independent model-run tests of snapshots and of the manual's caveats.

**Symptom.** With one tile's three machines from an earlier backup, the snapshot lacked acknowledged writes and had a deleted key again. With a clone's directory beside one of the original, it had the clone's values.

**Cause.** An earlier copy holds a prefix of each log, like a replica that lags, and the command asked only whether the greatest copy explains the others. The election's rule against a later copy needs two witnesses.

**Fix.** The command also refuses, and names, a directory

- whose node the controller has seen after a restart of the cluster that the directory precedes;
- whose node has voted in a later header of one of its logs. `--rolling-copy` permits that unless all replicas have restarted in between, so a rolling copy of formats 2 to 6 now needs the flag too;
- that has committed bytes beyond the start of a branch of which it has never heard;
- if all copies of one tile precede a restart of the cluster, since they may have served before the controller heard of them.

**Cost.** The last rule also refuses a true stop: if a tile's three machines never returned after a restart, or were killed just after it. Starting the cluster on the directories ends that.
In about 1,000 conversions after random kills, on clusters of four releases, it refused 3 and the other rules none. Of 168 mixes of two stops of formats 5 and 6, 167 were refused.

**What stays open.** If the earlier machines share no log with the later ones, and no controller has recorded a restart in between, nothing shows that they have run again: their directories
could as well be those of machines that stayed stopped. Formats 2 and 3 record no restart at all, and a run of about 0.1 s may end before the record; the first version of the test met that in 5 of 60 runs. To refuse every such group would refuse most ordinary stops, during which the controller changes.

A later independent test reached that window with two stops of the whole cluster. Each remaining remedy has a cost, and none was built:

| Option | Why not |
|---|---|
| Serve only after the restart is recorded | After a power cut, tiles would wait for the controller |
| Refuse a tile's restart that follows the latest gap | A tile that is elected just after an ordinary restart's gap has the same header |
| Compare the times of stops and starts | Needs a new stored time and synchronized clocks, and a crash records none |

**Tests.** `test/snapshot_convert_times_test.go` and `TestCopyWithCommitsBeyondAnUnknownBranchHasForked`. `convert_accepts_earlier_group.py` is expected to fail,
and so is `convert_accepts_unrecorded_restart.py`, which holds open the window that the Go test waits out.
