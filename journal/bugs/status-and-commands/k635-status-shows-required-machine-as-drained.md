# K635: the status and the dashboard showed a machine as drained that could not stop

**Found by** a model that read the journal of [K572](k572-stop-approved-beside-full-disk.md) and [K446](k446-stop-advice-ignores-relayed-calls.md). It was then shown on real processes.

**Symptom.** `sheaf cluster drain` waited for a nearly full disk elsewhere, or because the machine relayed calls. Meanwhile `pendingDrains` lacked it, which the API and the dashboard's manual give as permission to stop it.

**Cause.** Only the command checked those two reasons. The status passed on the controller's view, which has neither.

**Fix.** A survey lists such a drain as pending, with 0 tiles, by the command's own test (`survey/drain.go`). While a machine is drained, passive surveys report the relays of calls too.

**Cost.** While a machine is drained, every survey carries the status of all nodes, as it does during an upgrade. That was not measured. `sheaf status` gives no reason; the command and `--can-stop` do.

**Tests.** `stop_approved_beside_full_disk.py` and `only_relay_of_calls_may_stop.py --drain`.
