# K4: an abandoned write overwrote a later batch

**Found by** an independent model-run test of the clients, with a proxy that stalls a connection.

**Symptom.** 100 requests of a Go client timed out, and one request then wrote all their keys. When the stalled bytes arrived,
20 keys went back to the earlier value, with no conflict.

**Cause.** Only a later commit of its own producer makes a tile refuse an abandoned attempt. The 100 requests had two producers,
the batch could take only one, and `assignSequence` dropped the other's pins.

**Fix.** A key stays on its producer until a higher sequence of that producer has committed. A request whose keys need several
producers first sends a fence, a request with a sequence and no writes, on all but one of them. If a fence fails permanently, as
at a node that does not accept an empty request, the request is refused with `aborted`.

**Rejected.** Refusing alone would stop a program that only repeats its batch, for good. Repeating the abandoned attempts would send them after their cancellation.

**Cost.** One more commit before such a request, during which the tile's queue waits.

**Test.** `TestAbandonedWritesDoNotOverwriteALaterBatch` and `TestBatchIsRefusedIfTheNodeRejectsFences`.
