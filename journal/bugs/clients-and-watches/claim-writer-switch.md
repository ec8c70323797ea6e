# A Go client reordered a key's writes when it learned that the field is exclusive

An independent check found it. A client with `Config.Routes` has no topology until a call fails. It sent a write of an exclusive key through the tile's
ordinary writer, and the next one, after the fetch, through the strip's claim writer. The two share no producer, so a delayed first write overwrote the
acknowledged second one. With the route's node down, 2 to 7 of 20 bursts were reordered.

| Option | Result |
|---|---|
| Fetch the topology before the first write | `WriteAsync` would block, and an apply that adds the field leaves the same window |
| Freeze the exclusive fields when a tile's writer is created | A long-running client would never separate the claims of a field that is added later |
| Switch once the ordinary writer is idle | A concurrent call can have chosen the writer and not yet have queued its request |
| The first write of a field at a tile decides for good | Chosen |

A claim that stays with the ordinary writer is not merged, and keeps the producer of an abandoned attempt until its key commits, because the producer's
other commits need not reach the deciding tile. Its retries can delay the tile's other writes. A request with one field of each kind is refused.
