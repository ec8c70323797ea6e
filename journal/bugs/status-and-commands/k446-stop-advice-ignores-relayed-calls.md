# K446: the only relay of forwarded calls may stop

**Found by** an independent model-run test of the fix of [K311](../large-requests-and-slow-links/k311-link-drops-only-tcp.md).

**Symptom.** While a link dropped only TCP, `--can-stop` and `--can-restart` approved the third site's only node. After its stop, one of the two sites could not write to the tile.

**Cause.** The advice knew only the relays of datagrams ([K268](k268-stop-advice-ignores-relays.md)).

**Fix.** A survey lists the machine and site of each relay of calls as required, unless a relay outside it carries a probe within the survey (`server/peer/required_relay.go`).

**Cost.** While calls are relayed, a survey sends one probe for each relay and site, and waits up to its timeout. The first survey after the heal may still refuse.

**What stays open.** A node learns of the cut only from a call. To know earlier, every node would have to dial every other site in each survey, and would take a slow handshake for a cut.
`drain` is judged by the controller, whose reports lack the paths of calls. Neither was built.

**Tests.** `TestOnlyRelayOfCallsIsRequiredUntilTheCutEnds`, and `only_relay_of_calls_may_stop.py`, which is expected to fail with `--idle` and with `--drain`.
