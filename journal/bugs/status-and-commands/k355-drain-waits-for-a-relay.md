# K355: a drain waited for a relay that another machine could replace

**Found by** an independent model-run test of the fix of [K268](k268-stop-advice-ignores-relays.md), on real processes.

**Symptom.** With the link between two sites cut, the drain of the relaying machine never ended, although its site had another. A rolling restart stopped there.

**Cause.** A voter behind a stopped relay counts as lost, and a path left its relay only when that failed.

**Fix.** A path whose relay is drained probes the other candidates, one every 250 ms, and takes the first that answers. The drain ends once the owners have reported their new paths.
The probe is that for the recovery of the direct path, which the previous release answers too.

**Without a drain.** `--can-stop` and `--can-restart` still refused the relay, since no probe had shown another path, and to assume one is K268. A survey now probes a relay on another machine for each relayed path
between replicas (`relay/standby_relay.go`). The voter counts as lost only if both relays stop, or if that probe is not answered within the survey. A candidate that has missed a probe is replaced in the next survey.

**Cost.** While a link is cut, a survey sends one relayed probe for each such path, and waits up to 200 ms for it. After an approved stop, the paths change by an ordinary check, as after a failure of the relay.

**Tests.** `TestDrainedRelayIsReplacedWithinItsSite`, `TestRelayMayStopWhileAnotherOfItsSiteAnswers`, `TestRelayIsRequiredWhileNoOtherAnswers`, and `can_restart_refuses_replaceable_relay.py` in `test/knownbugs`.
