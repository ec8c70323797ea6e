# K147: reads stayed at a node that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** A client that had written, or that set `allowStale`, polled a node that had lost its peers. For the whole cut it got the old value,
unsettled with `OWNER_UNCONFIRMED`, although its second seed had the new one.

**Cause.** The fix of K61 counted errors and watch events. A replica's answer to such a read is a success.

**Fix.** A response is unconfirmed if an overlap has that reason, or if it has no overlap and a cell is unsettled. The caller gets it as before.

- The Go client's route counts it like `unavailable`, and after 1 s prefers another address that answers.
- The TypeScript client does not know which seeds answer. Leaving at once would make a client inside a cut-off district wait for each silent seed.
  After 1 s it therefore repeats the read at another seed in the background, and moves once that is confirmed.

**Cost.** While a tile's reads are unconfirmed, the TypeScript client sends one more read a second. The Go client asks the backups for the owner
and fetches the topology once a second. If it cannot connect to the owner it also changes its gateway, perhaps to one that reaches no replica, where reads are
retried until it moves on.

**Still open.** A `ReadTile` of private strips that returns no cell does not show whether it was confirmed, and counts as confirmed.
No fix was attempted: the response needs a new field, since the Go client's multiplexed calls have no headers.
test/knownbugs/journal/empty_reads_stay_at_cut_off_node.py shows it.

**Test.** `TestReadsLeaveAGatewayThatAnswersUnconfirmed` in client/read_routing_test.go, and client/typescript/test/read.ts.
