# K356: an unavailable line delayed `ingest` of all others

**Found by** an independent model-run test of the fix of [K278](k278-trains-that-are-not-there.md).

**Symptom.** While a line that no feed mentioned was unavailable, other trains were up to 22 s old. A single run took 10 s and exited with 1.

**Cause.** Each round read every line that was not loaded yet before it wrote, and a failed read took the client's whole timeout.

**Fix.** A round waits only for the lines on which it writes, and reads each at the tile of an observation. The others are read in the background, and only the first round waits for them, for at most 1 s.

**Cost.** A single run leaves a train's reading on a previous line that does not answer within 1 s. The next run deletes it.

**Test.** `TestIngestDoesNotWaitForAnUnlistedLine`.
