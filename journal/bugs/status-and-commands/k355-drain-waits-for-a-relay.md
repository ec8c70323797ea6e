# K355: a drain waited for a relay that another machine could replace

**Found by** an independent model-run test of the fix of [K268](k268-stop-advice-ignores-relays.md), on real processes.

**Symptom.** With the link between two sites cut, the drain of the relaying machine never ended, although its site had another. A rolling restart stopped there.

**Cause.** A voter behind a stopped relay counts as lost, and a path left its relay only when that failed.

**Fix.** A path whose relay is drained probes the other candidates, one every 250 ms, and takes the first that answers. The drain ends once the owners have reported their new paths.
The probe is that for the recovery of the direct path, which the previous release answers too.
The calls of a TCP-only cut leave a drained relay in the same way, with one probe every 2 s ([K446](k446-stop-advice-ignores-relayed-calls.md)).

**What stays open.** Without a drain, `--can-stop` and `--can-restart` still refuse the relay, and now advise the drain. No probe has shown another path then, and to assume one is K268.
The relay of a TCP-only cut is refused too.
`can_restart_refuses_replaceable_relay.py` and `only_relay_of_calls_may_stop.py --second-machine` are expected to fail.

**Undone.** To approve the stop once a second relay had answered a probe caused [K491](k491-stop-approved-on-one-probe.md).

**Tests.** `TestDrainedRelayIsReplacedWithinItsSite`, and `only_relay_of_calls_may_stop.py --drain --second-machine`.
