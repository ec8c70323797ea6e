# The TypeScript client

A minimal safe client over JSON took a new user 108 dense lines. The Go client is far larger, mostly for pipelining and for a
failover that costs no timeout. Nodes forward every call, so a small client can be safe without either. No alternative below was built or timed.

| Decision | Rejected | Reason |
|---|---|---|
| One request in flight for each tile | The Go client's producer pool and `afterSequences` | Order and exactly-once follow from the sequence rule alone. Browsers have no bidirectional stream. The cost is one request for each commit round trip. |
| Follow `Sheaf-Owner`, and fall back to the seeds | `WatchOwners` and `LocateTile` | A stale owner costs one hop. The cost is `responseTimeoutMs` after a silent failure. |
| A watch's age counts from its request | The Go client's baseline from the fastest response | The bound needs no state across streams, and a standing queue cannot pass for latency. A link whose opening takes longer than the heartbeat interval stays unsettled. |
| Parts of a large event are yielded as they come | Joining them | They are unsettled, so the caller's rule is the same. |
| API types are generated by `npm ci` | Committing a second copy | They cannot be out of date. |
| The dashboard keeps its plain Connect client | Using this client | It calls only the node that served it, mostly for status, and must show a failure instead of retrying it. |

Connect for the web reports a broken connection with several codes. Only an error that a node sent has response headers, which is how
the client tells them apart.

`--allow-origin` takes exact origins. A wildcard would open a cluster without credentials to every web page.
