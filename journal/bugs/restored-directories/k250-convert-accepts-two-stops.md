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

**Machines that share no log.** If the earlier machines share no log with the later ones, and no controller has recorded a restart in between, those rules see nothing.
Formats 2 and 3 record no restart at all, and a run of about 0.1 s may end before the record; the first version of the test met that in 5 of 60 runs. A later independent test reached that window with two stops of the whole cluster.

From cluster version 7, each directory therefore has the file `process-history`, with the nonces of its own processes and of the last 256 that it has heard from at each peer. The command refuses a directory if another lists
that one's last process, followed by a later one. Every node talks to the controller and to its tiles' neighbours, so this needs no shared log, no controller and no clock. A node stores its own nonce before it sends anything,
so that refuses no true stop. The file costs two fsyncs at a start, and two when a peer restarts, at most four times a second.

An independent model-run test then had earlier directories accepted after 16 restarts, the length of a list at the time, since the peers had dropped their last process. A full list that shares no process with the directory's own now counts as later,
and a directory keeps 1,024 of its own. That refuses a true stop only if a node has lost its file or disk, or restarted that often, and a peer that had heard 256 of its processes has heard none since, and no other directory shows their order ([K501](k501-convert-refuses-stop-after-replacement.md)).

**No fix.** Directories of earlier versions lack that file. And if none of the later nodes has heard from the earlier machines' next run, or has stored that, all directories are those of a cluster in which these machines stayed stopped.
Each remaining remedy refuses or delays true stops, and none was built:

| Option | Why not |
|---|---|
| Refuse groups that share no log, unless `--rolling-copy` is given | That is every cluster whose machines form triples. The flag would become a habit, and it turns other checks off |
| Serve only after the restart is recorded | After a power cut, tiles would wait for the controller |
| Refuse a tile's restart that follows the latest gap | A tile that is elected just after an ordinary restart's gap has the same header |
| Compare the times of stops and starts | Needs a new stored time and synchronized clocks, and a crash records none |

**Tests.** `test/snapshot_convert_times_test.go`, `TestCopyWithCommitsBeyondAnUnknownBranchHasForked`, `TestProcessHistoryShowsOnlyAProcessAfterTheLastOfTheDirectory`, `convert_refuses_clone.py`, `convert_accepts_unrecorded_restart.py`
and `convert_accepts_earlier_group.py`. The last is expected to fail with directories of 0971154d.
