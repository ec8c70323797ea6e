# K493: the backlogs of slow streams refuse other clients' large reads

**Found by** an independent model-run test of the fix of [K345](k345-bulk-load-is-refused.md), which has made it worse than in 0971154d. It is open.

**Symptom.** With 60 slow streams under a memory limit of 256 MiB, 79% of another client's large reads were refused for `response_bytes`, against 29% before that fix, in one run each.
Six streams over HTTP/1.1 suffice, with which 0971154d refuses none. Each refusal names the quota and advises a retry.

**Cause.** A stream kept at most 4 MiB of requests. It now also keeps up to 12 MiB of responses, which count twice, and stops only when the quota is used up. A reader that makes progress is not evicted.

**Why it is open.** No fix was built. A stream could stop at a part of the quota, but it then holds back requests that have arrived, and can start them late. That is K247, a lost write, and worse than a refusal.
To withhold credit earlier helps neither HTTP/1.1 nor the window that is already granted. A fix needs a quota for the backlogs within `client_bytes`, or a refusal of every request that has waited behind a full backlog.

**Test.** `slow_streams_refuse_large_reads.py` in `test/knownbugs` is expected to fail.
