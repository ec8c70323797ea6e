# K311: a link that dropped only TCP failed every forwarded call

**Found by** an independent model-run test of the manual's caveats, on real processes.

**Symptom.** A firewall dropped the connections between two sites, and passed their datagrams. Every call that a node forwarded across that link failed, although the third site reached both.

**Cause.** A call took a relay only if the datagrams to its node did.

**Fix.** `server/peer/call_check.go` gives the calls a path of their own. A late or failed dial, or data that the other kernel does not acknowledge, starts a check. The calls take a relay
if the node's datagrams arrive, a probe through the relay is answered, and one on the present path is not. A failed relay is replaced in the same way. `sheaf_relayed_peers` counts such paths, so its alert fires, and the node logs a warning.

On six real processes on a busy host, one write failed after the link began to drop packets, one after it began to send resets, and one after the relay was paused. No write was late from 1.9, 0.6 and 1.9 s on.
A survey lists the nodes behind the link as silent until their paths have changed, which took two calls of `sheaf status`.

The check of a node's new `client_address` also went through a relay, which dialed the old address. A call to an address that the topology lacks is now always direct.

| Rejected | Reason |
|---|---|
| A check after every late call | Each forwarding node would probe an overloaded one, as in K226. Its kernel still acknowledges. |
| No condition on the datagrams | After the loss of a site, each node would probe each dead one through a relay. |
| A relay without a probe | A write for a dead owner would reach the relay, and get an unknown outcome instead of a refusal. |
| Moving the datagrams too | Commits would take the longer path for no reason. |

**Cost.** A switch ends the open calls to that node, so a write among them without a `sequence` has an unknown outcome. The advice to stop [counts such a relay](../status-and-commands/k446-stop-advice-ignores-relayed-calls.md). A cluster without sites has no relays.

**Tests.** `TestCallsCrossTheThirdSiteWhileOnlyConnectionsAreCut`, and `tcp_only_cut_fails_forwarded_calls.py` in `test/knownbugs`.
