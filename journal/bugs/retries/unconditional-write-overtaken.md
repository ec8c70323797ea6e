# The Go client refused an unconditional write as overtaken

**Found by** an independent model-run history check.

**Symptom.** Pipelined writes, one in eight of them to an unknown strip, ran through failovers. In two runs of 20 s, 12 and 36 valid writes without a precondition got `a later request wrote the same key`.

**Cause.** A request names only the latest unfinished request for its key. When that one failed for good, its successor named none, and could commit ahead of a still earlier request.
The client also counted a later request of unknown outcome as applied, although it cannot have committed without its predecessor.

**Fix.** A request that ends without a commit passes its predecessors to its successors and to its keys. An unknown outcome overtakes only a request that nothing names. The same runs have no such refusal.
The TypeScript client sends one request at a time, and is not affected.

**Cost.** None is known.

**Test.** `TestUnconditionalWriteIsNotOvertakenAroundAFailedRequest` and `TestWriteFollowsAnUnansweredRequestAfterALaterOneHasFailed`.
