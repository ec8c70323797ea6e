# K262: a lost claim was granted again without `reset-claims`

**Found by** independent model-run tests of snapshots and of the manual's caveats.

**Symptom and cause.** The record that blocks claims was a later step than the loss.

| A block was granted twice after | Because |
|---|---|
| a restore of directories | Nothing [detected it](k286-restore-revives-tokens.md) |
| an acceptance at a deposed owner that still ran | It kept its owner epoch, and only a new one wrote the record |
| an acceptance, and a start of any replica during the copy of the log | The new header had ended the evidence, and the next election forgot the acceptance |
| an acceptance without a controller, and a change of the deciding tile | The cluster state was told afterwards, and a failure was a warning |

**Fix.** The winner of an election after an acceptance or a restore appends the records to the log with which its epoch begins. A replica takes that log and the header in one entry.
An owner steps down at the acceptance. With an exclusive field, a node takes a tile's acceptance only once its cluster state blocks the claims of succeeding tiles, so the command records first.

**Cost.** No new format. Such an acceptance needs the controller, which the election after two lost disks needed anyway, and the new executable of the command.

**Tests.** `TestRestoreOfCopiesRevokesTokensAndBlocksClaims`, `TestAcceptanceAtARunningOwnerBlocksClaims`, `TestRestartAfterAnAcceptanceKeepsClaimsBlocked` and `TestAcceptanceWaitsUntilTheClusterStateBlocksClaims`.
