# K357: `ingest` deleted the train of a feed that had failed

**Found by** an independent model-run test of the fix of [K278](k278-trains-that-are-not-there.md).

**Symptom.** Feed 2 had train 101 on line B, and failed in the next run. Feed 1 listed another train 101 on line A, and line B's was deleted. Also, a train was never deleted while a feed listed a bus with its id.

**Cause.** Every stored reading under a key counted as the listed vehicle's, although only the failed feed could tell the two apart. Any listing reset a key's absence.

**Fix.** A reading on another line is deleted only while the feed that placed it is current. For a reading of an earlier run, that is every feed.
A listing without a line counts only for a train that the same feed has placed, and only if it has that `id` or no route.

**Cost.** While a feed fails, a train that changed its line between two runs is on both, until its earlier reading expires.

**Test.** `TestIngestKeepsTheTrainOfAFailedFeed` and `TestIngestDeletesATrainWhoseIDABusShares`.
