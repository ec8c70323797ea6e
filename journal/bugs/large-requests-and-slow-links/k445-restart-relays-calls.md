# K445: a quick restart switched calls to a relay

**Found by** an independent model-run test of the fix of [K311](k311-link-drops-only-tcp.md), which had caused it.

**Symptom.** Four crashes with an immediate restart caused four to seven switches on a healthy network, each with the warning about firewalls. A path without further calls stayed relayed, which raises the alert.

**Cause.** A check probed the present path once, while the port was closed, and the relay after the restart. Only a call began the probe that returns to the direct path.

**Fix.** The check probes the present path again once a relay has answered. Every survey and scrape of the metrics begins the recovery probes that are due. A scrape has no token, so on the direct path any response counts.

**Cost.** One more probe in a check. While calls are relayed, a survey dials each node behind the link, at most once in 2 s.

**Tests.** `restart_switches_calls_to_relay.py` in `test/knownbugs`, and `TestOnlyRelayOfCallsIsRequiredUntilTheCutEnds`.
