# K301: change streams hold large requests uncounted

**Found by** an independent model-run test of the API's limits.

**Symptom.** Thirty streams over eight tiles, each with one request of 3.9 MB, took a node with a limit of 256 MiB to 1,463 MiB.

**Cause.** A stream read its tiles in turn, 64 KiB at a time, so it held an incomplete record of each. No limit counted those, their decoded copies, or a relay's.

**Fix.** A source completes its incomplete records before it reads others. For one above 64 KiB it first waits for six times the size in `change_record_bytes`,
and keeps that until the response has left. A relay waits likewise for `change_relay_bytes` before it receives a large response. The same run peaks at 279 MiB.

**Rejected.** `response_bytes` or `watch_event_bytes`: one large record would refuse reads or delay watches. One limit for sources and relays: two nodes could wait for each other.

**Cost.** Streams take turns at large requests. While one waits, a stream that holds the memory and reads nothing for half a second is ended, and resumes at its cursor.
The two limits are outside `client_bytes`. Each adds up to 5% of the memory limit, and one record.

**Test.** `TestLargeChangeWaitsForItsMemory`.
