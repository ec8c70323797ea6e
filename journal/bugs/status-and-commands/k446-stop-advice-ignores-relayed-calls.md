# K446: the only relay of forwarded calls may stop

**Found by** an independent model-run test of the fix of [K311](../large-requests-and-slow-links/k311-link-drops-only-tcp.md).

**Symptom.** While a link dropped only TCP, `--can-stop` and `--can-restart` approved the third site's only node. After its stop, one of the two sites could not write to the tile.

**Cause.** The advice knew only the relays of datagrams ([K268](k268-stop-advice-ignores-relays.md)).

**Fix.** A survey lists the machine and site of each relay of calls as required (`server/site_relay.go`), unless its target is gone ([K506](k506-dead-target-keeps-relay-required.md)).

The controller, which judges a `drain`, has no report of those paths. With sites, the command now also surveys the nodes at its end, and waits until none that answers relays calls through the machine (`server/drain.go`).
A node whose relay is drained probes another, so the drain ends if one can take over.

**Undone.** The stop was approved if another relay answered one probe. That is the evidence which caused [K491](k491-stop-approved-on-one-probe.md), so it was deleted without a reproduction.

**Cost.** A relay of calls is refused although another could take over ([K355](k355-drain-waits-for-a-relay.md)). The first survey after the heal may still refuse. A drain with sites takes one survey longer.

**What stays open.** A node learns of the cut only from a call. To know earlier, every node would have to dial every other site in each survey, and would take a slow handshake for a cut. That was not built.

**Tests.** `TestOnlyRelayOfCallsIsRequiredUntilTheCutEnds`, and `only_relay_of_calls_may_stop.py`, which passes with `--drain`, and is expected to fail with `--idle`.
With `--idle` it passed in about half of its runs, when the command picked a surveyor whose calls crossed the cut. The command now reaches only the relay.
