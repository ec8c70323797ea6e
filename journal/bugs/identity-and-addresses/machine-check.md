# `--machine` was compared only with the state that a node started with

**Found by** an independent model-run test of the operator's tools, and by the diagnosis of a flaky test.

**Symptom.** A node that was removed and added again on another machine exited on its old directory. Conversely, an empty node that only an unapplied file
placed on a machine kept running there, so that two replicas could share a machine.

**Cause.** The check ran once, against the stored state or else the file.

**Fix.** A later file may override the stored machine, if the directory is marked as removed. The node repeats the check
once a controller has confirmed its state, and exits if it fails.

**Failed attempt.** The first fix also accepted a machine on which the stored state had no node. An independent model-run test moved two members to one new machine with an unapplied file, and they
acknowledged writes with both copies there. A node that missed its removal cannot tell itself from those, so it needs an empty directory on another machine.

**Limit.** Such an empty node runs until that confirmation, and for up to 3 s after it.

**The flaky test.** `TestRestartDoesNotApplyAChangedFile` failed in 2 of 12 runs on two saturated cores, with three processes instead of two. One of its files places a running node on the
restarted machine, whose copy exits on the busy ports and is restarted. The test counted processes at one instant, and now waits for the count.

**Cost.** A node that missed its removal needs an empty directory on another machine.

**Tests.** `TestNodeAddedAgainOnAnotherMachineKeepsItsDirectory`, `TestMemberExitsIfAnUnappliedFilePlacesItOnANewMachine` and `TestEmptyNodeExitsIfOnlyItsFilePlacesItOnTheMachine`.
