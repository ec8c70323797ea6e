# K416: a copy from before a move left its tile waiting, with a false reason

**Found by** an independent model-run test of recovery, with three disk faults.

**Symptom.** Two replicas returned empty, and the third on a copy from before a move. `accept-data-loss` found no waiting tile, and `--recreate-lost-logs` did nothing. The status said that the replicas had moved out of reach.

**Cause.** No election adopts a log below the [minimum epoch](../../decisions/voters-and-disks.md), and none recreates a log while a replica has one. The message assumed that a later log exists elsewhere.

**Partial fix.** Once every placed replica has answered with the same placement, and no former one is still needed, the status says that the copy cannot be used, and names the steps of a recreation. Those end the wait.

**Not fixed.** The copy's cells are not used. Its header lists voters that have been released, which refuse the log, so an acceptance would need a new kind of election: the placed replicas as voters, with an adopted log,
and an epoch above all that the lost log may have had. That was not built. Letting `--recreate-lost-logs` overwrite the copy was rejected, since it may be the only one.

**Tests.** `TestCopyFromBeforeAMoveNamesTheRecreation`. `old_copy_blocks_accept_data_loss.py` is expected to fail.
