# K275: one empty response after an outage deleted every train

**Found by** an independent model-run test of the feeds.

**Symptom.** A feed failed for longer than `--max-age`, and then sent one empty or outdated response. `ingest` deleted every train.

**Cause.** Absence was the time since the last listing, so it included the outage. Any response counted as evidence, however old.

**Fix.** Each feed accumulates the time for which its current responses omit a vehicle, starting with the first. A response is outdated if its newest timestamp is older than `--max-age` or than an earlier response's.
A failure pauses the count and does not reset it, or a feed that fails now and then would never delete a train.

**Cost.** A deletion comes one interval later. While any feed is outdated, as while one fails, unlisted trains only expire.

**Test.** `TestOnlyCurrentResponsesCountTowardsDeletion`.
