# K176: a TypeScript watch with a long heartbeat interval stays at a cut-off owner

**Found by** an independent model-run test of the TypeScript client's routing.

**Symptom.** With `heartbeatIntervalMs` of 31,000, the watch was still at the cut-off owner after 170 s. Its events were unsettled. With 5,000 it moved after 14 s.

**Cause,** from the code. A successful probe moves the watch only at its next event. Since 74ea3034, the probe's result expires after 30 s, so the watch reconnects to the same node.

**Not fixed.** No fix has been tried. Closing the stream when the probe succeeds should suffice. Undoing 74ea3034 would let one tile's reads stall another's writes.

**Test.** `test/knownbugs/journal/long_heartbeat_keeps_cut_off_owner.py` is expected to fail.
