# K53: an added tile was never created

**Found by** an independent model-run test of the control plane.

**Symptom.** `apply` never ended if one of the new tile's replicas had a full disk, or the link between two of them was cut.

**Cause.** Creation needs every replica, and the controller replaced only those that did not answer the controller.

**Fix.** An attempt is repeated without an unhealthy replica after 3 s. One that stalls for no visible reason is repeated after 6 s without one backup, and then without the other. Each attempt gets as long as all earlier ones, so a slow creation completes.

**Another cause** (seed 7694503211). A late report of an abandoned attempt had a higher owner epoch than the new log, so the controller ignored every report of that. It now discards a report from before the present attempt, so the tile waits at most for the next report.

**Cost.** A creation that takes over 6 s, plus 1 ms for each tile of the cluster, may get other backups than the file names.

**Tests.** `TestTileIsCreatedBesideAFullDiskOrACutLink` and `TestLateReportOfAnAbandonedAttemptDoesNotHideTheNext`.
