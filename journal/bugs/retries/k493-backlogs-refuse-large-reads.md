# K493: the backlogs of slow streams refused other clients' large reads

**Found by** an independent model-run test of the fix of [K345](k345-bulk-load-is-refused.md), which had made it worse than in 0971154d.

**Symptom.** With 60 slow streams under a memory limit of 256 MiB, 79% of another client's large reads were refused for `response_bytes`, against 29% before that fix, in one run each.
Six streams over HTTP/1.1 sufficed, with which 0971154d refuses none.

**Cause.** A stream kept at most 4 MiB of requests. It now also keeps up to 12 MiB of responses, which count twice, and stops only when the quota is used up. A reader that makes progress is not evicted.

**Fix.** A reservation counts the accounts of all `WriteStream`s with at most half of the capacity, so reads always have the other half. The streams stop where they did. The six streams refuse 0 of 100 reads instead of 41.

**Rejected.** A stream that stopped at a part of the quota would hold back requests that have arrived, and could start them late, which is K247. With a quota of their own, backlogs and slow reads could together use up `client_bytes`, which refuses every call.

**Cost.** Until the streams have drained, they and the reads can hold 1.5 times `response_bytes`: 24 MiB more at a memory limit of 256 MiB. A single response above half of the quota is still refused beside such backlogs.

**Tests.** `TestBacklogsLeaveHalfOfTheCapacityToReservations`, and `slow_streams_refuse_large_reads.py` in `test/knownbugs`.
