# K27: a request overtook a refused predecessor

**Found by** an independent model-run test of storage.

**Symptom.** A request listed a refused sequence in `afterSequences`. It was refused at first, and committed once the tile had dropped the producer's results.

**Cause.** `HasAccepted` counted every sequence at or below a dropped result as committed.

**Fix.** A dropped sequence counts only if the owner has seen every sequence from it to the highest commit. Otherwise the request is refused with `out_of_range`.

**Cost.** A producer that lists a committed sequence whose result was dropped can be refused, after a gap in its sequences or a change of owner. It must then omit that sequence.
The Go client lists only unanswered ones.

**Test.** `TestDroppedSequenceIsAcceptedOnlyIfItHasCertainlyCommitted`.
