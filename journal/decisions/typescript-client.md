# The TypeScript client

A minimal safe client over JSON took a new user 108 dense lines. The Go client is far larger, mostly for pipelining and for a
failover that costs no timeout. Nodes forward every call, so a small client can be safe without either. No alternative below was built or timed.

| Decision | Rejected | Reason |
|---|---|---|
| One request in flight for each tile | The Go client's producer pool and `afterSequences` | Order and exactly-once follow from the sequence rule alone. Browsers have no bidirectional stream. The cost is one request for each commit round trip. |
| Follow `Sheaf-Owner`, and fall back to the seeds | `WatchOwners` | A stale owner costs one hop. At first `LocateTile` was rejected too; see below. |
| A watch's age counts from its request | The Go client's baseline from the fastest response | The bound needs no state across streams, and a standing queue cannot pass for latency. A link whose opening takes longer than the heartbeat interval stays unsettled. |
| Parts of a large event are yielded as they come | Joining them | They are unsettled, so the caller's rule is the same. |
| API types are generated by `npm ci` | Committing a second copy | They cannot be out of date. |
| The dashboard shares only the types, the transport and the clock | Using `Client` | It calls only the node that served it, mostly for status, and must show a failure instead of retrying it. |

Connect for the web reports a broken connection with several codes. Only an error that a node sent has response headers, which is how
the client tells them apart.

`--allow-origin` takes exact origins. A wildcard would open a cluster without credentials to every web page.

## A frozen owner

A frozen owner cost the whole response timeout, 3 s, against about 250 ms through the Go client. An idle tile fails over only when somebody suspects its owner.

| Option | Result |
|---|---|
| A shorter response timeout | Not built. It fails slow links, and turns each slow refusal into an unknown outcome. |
| `WatchOwners` on every replica, as in Go | Not built. It needs the topology and a `close`, and holds one of a browser's six connections to each node. |
| `LocateTile` on two seeds or known owners after 25 ms of silence | Chosen. Any node can start the check, so no topology is needed. The outage is that delay plus the election. |

The delay grows by half with each false suspicion, and one tile of a node is located at a time. A client whose only seed is the frozen node has nobody to ask.

A first call does not know the owner, so it is also redirected from a node that is merely slow. Aborting that attempt would have made a failed precondition
an unknown outcome in a healthy cluster. The attempt therefore runs on, and a refused write waits 500 ms for its answer.

## Faults in the transport

| Symptom | Cause | Fix |
|---|---|---|
| Five-second-old events were agreed after a suspension | `performance.now()` stops in a suspension, so the node's `elapsed_ms` passed for a faster clock | Add the wall clock's excess over the monotonic one. A forward step of the wall clock costs up to 2 s of unsettled events. |
| A stream stayed open after `break` | After a garbage collection, Node.js 20 no longer passes the abort to the response | Cancel the body's reader. A cancelled reader ends normally, and a Protobuf message cut between two fields parses, so the signal is checked after each read. |
| A steady 4 Mbit/s read always failed | The timeout covered the whole call | Time each wait for bytes. `Connect-Timeout-Ms` is no longer sent, which also admits `Infinity`. Uploads cannot be observed, and get time for 1.2 Mbit/s. |
| An untrusted certificate took 10 s and said "fetch failed" | The reason is two causes deep | Name it, and stop when the same URL fails twice with no answer in between. Stopping at the first would let one expired certificate fail calls that other nodes can serve. |
