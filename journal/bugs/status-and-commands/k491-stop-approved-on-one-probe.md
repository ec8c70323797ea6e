# K491: a relay's stop was approved on one probe through a lossy one

**Found by** an independent model-run test of a fix of [K355](k355-drain-waits-for-a-relay.md), which had caused it. It reopened a part of [K268](k268-stop-advice-ignores-relays.md).

**Symptom.** A link between two sites was cut, and the only other relay lost half of its datagrams to one node. `status --wait --can-restart` approved the relay's stop within 9 s.
Three tiles then went 7 to 19 s at a time without a commit.

**Cause.** A survey took one answered probe through another relay for a usable path, and `--wait` repeats the survey until each end has one.

**Fix.** That change is undone: a voter behind a stopped relay counts as stopped.

**Rejected.** A longer series of probes in each survey only lowers the chance, which `--wait` then draws again. The evidence would have to be a loss rate across surveys, for a path that carries no traffic.

**Cost.** K355 is open again: the relay is refused although another could take over.

**Test.** `stop_approved_for_lossy_standby_relay.py` in `test/knownbugs`.
