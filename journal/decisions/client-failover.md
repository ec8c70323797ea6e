# How the Go client follows a tile's owner

**Problem.** The client knew one address for each tile, and noticed a frozen node after 3 to 6 s. An outage must end within 250 ms, of which
the nodes' failure timeout takes 150. All figures are from a shared machine at a load average of 30 to 90. They rank the options and are not results.

## Learning of a new owner

| option | result |
|---|---|
| shorter timeouts, then `GetTopology` | not built. A response has 200 kB at 2,000 nodes, and would be encoded by the nodes that are running the election |
| `LocateTile` alone | not built. An idle watch notices silence only after 500 ms |
| `WatchOwners` over HTTP/2 to each replica | not built. It costs another connection for each node, with a ping every 3 s |
| `WatchOwners` and `LocateTile` on the multiplexed connection for watches | chosen. It adds no connection where the client watches, and the connection is open before a watch moves there |

In traces the client changed its target within 2 ms of the new owner's log line. A write stream to each backup opens at the first suspicion,
so the TLS handshake overlaps the failure timeout.

## Not reporting a slow owner

A report starts after a sixth of the failure timeout. The first version raised that delay for each tile separately. With 2,000 tiles on four
overloaded nodes, each tile had to learn it, and the calls and their sends took about 5% of the client's CPU profile. The delay now belongs to the node,
a commit for any tile counts as a sign of life, and one call to a backup covers all tiles. `LocateTile` then had no sample in three profiles.
The generator used 2.86, 1.84 and 1.69 cores against 2.85, 2.24 and 1.85 with the previous client, at 15,000 writes/s and 40,000 watched overlaps.

Only a commit counts for other tiles, because an owner that is cut off from its backups still answers reads.

## Keeping a key's order

At a handover, sequence 5 can be refused and sequence 6 accepted. If both write one key, 5 can no longer be retried, and it failed with `aborted`.

| option | result |
|---|---|
| one request in flight for each key | not built. The busiest key takes about 1,000 writes/s |
| report the overtaken write as done | not built. It has no version, and its other keys were not written |
| the node refuses the rest of a stream after a failure | not built. It does not cover forwarding, or two connections |
| `after_sequences` names the unfinished requests for the same keys | chosen. `TestPipelinedWritesApplyOnceAndInOrderUnderFaults` allowed 5% refusals and now allows none |

A request whose predecessor certainly failed has certainly failed too. Without that inference, a chain behind an aborted sequence is refused for ever.
A request with a precondition is nobody's predecessor: fifty racing conditional writes would otherwise need fifty retry rounds.

## The command line

`put` and `delete` now use a producer, since a retry is not safe without one. Each run therefore leaves a producer on its tile.

## Wrong guesses

The end-to-end test first showed 100 to 196 ms for the return to the preferred node, which I looked for in the handover. The test was holding its
own mutex while it compared results, and then counted the tail of the previous outage. A return takes about 10 ms.

## Known cost

A write stream answers in order. A write that a new owner holds until its first round therefore delays the responses for that node's other tiles.
