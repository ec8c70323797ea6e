# K415: `ingest` left a train for good at a removed station

**Found by** an independent model-run test of the connectors. 0971154d has it too.

**Symptom.** An apply removed a tile while a train's reading was there. The train then had two readings 4.4 km apart, and stayed listed after it had left the feed.

**Cause.** A reading outlasts its tile (P1). `ingest` sent the delete to the removed tile, and took `not_found` for success.

**Fix.** `not_found` is an error like any other, so the reading is not forgotten. One whose tile is no longer on the line is superseded by a write with a precondition: the train's next observation on that line,
or a delete once it has left the line. The topology decides this, not the error, so a single run also does it.

**Rejected.** Writing the present reading again at once would renew its TTL without a new observation.

**Cost.** One read for each such train. Until its next observation it has both readings, of which the newer is the value.

**Test.** `ingest_keeps_reading_of_removed_tile.py`, with and without `--no-move`.
