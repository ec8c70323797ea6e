# K30: advice to stop a machine that a tile needed

**Found by** an independent model-run test of the control plane.

**Symptom.** `status --can-stop`, `--can-restart`, `drain` and the dashboard's "Drained" approved a stop that ended a tile's writes: beside an unhealthy machine, for a tile with two replicas, and with two machines.

**Cause.** Each had its own rule. `CheckCanRestart` summed the backups of a node over its tiles and left out the cluster state's log. `describeDrain` counted nodes, not machines. Neither looked at health, and `LacksReplica` ignored a drained third machine.

**Fix.** `replication.CanCommitWithout` is the one rule: a log keeps verified, current, healthy voters on two machines. Each owner applies it in a survey and reports `required_machines`, and the controller applies it to a drain.
The checks also need a confirmed controller, and `--can-stop` the cluster's redundancy. A replica with a fault or a missing third replica ends `redundancy restored`, and so the dashboard's "Full".

**Cost.** More stops are refused, for up to the minute of a verdict's cooldown.

**Tests.** `TestMachinesBesideAnUnhealthyOneAreRequired`, `TestMachinesOfATileWithTwoReplicasAreRequired` and `TestStopAndRestartChecks`.
