# K307: a stream or district watch stalled at a restore

**Found by** an independent model-run test of snapshots.

**Symptom.** A change stream that was open during `snapshot restore` counted every tile as unreachable for ever. A district reported its inner overlaps as `BACKLOG` for ever.

**Cause.** A restore gives each tile a new ID and keeps the generation. The stream compared generations, and the district resolved its IDs once.

**Fix.** The stream follows the revision of the topology's document, and so reports each tile as removed and begins its successor. A watch that the node forwards, of one tile or many,
ends with `unavailable` once one of its names has another ID. Both clients then resume it.

**Cost.** One comparison for each response.

**Test.** `TestStreamsDoNotStallAtARestore`.
