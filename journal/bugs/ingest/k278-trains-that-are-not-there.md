# K278: a train stayed on its previous line, and cancelled trips became trains

**Found by** an independent model-run test of the feeds.

**Symptom.** A shuttle's only train changed its line between two runs, and was shown on both. Trips marked `CANCELED` or `DELETED` were written at their stops.

**Cause.** A run loaded earlier readings only from lines with a listed vehicle, and took an equal timestamp for an unchanged line. It ignored `schedule_relationship`.

**Fix.** The first round reads every line that the token may read, and a change of line is written even with an equal timestamp. A removed trip without coordinates is skipped, and a reading under its `trip_id` is deleted.
The bindings lack `DELETED`, and their JSON decoder discards unknown names, so the name is replaced by its number first.

**Cost.** One read for each line at the start. Two commands whose feeds share a vehicle id now delete each other's reading when they start, even on different lines; one command with both feeds does not.

**A gap in the fix.** The first version gave up on a line if a limited token excluded the tile that it asked. It now asks again at the tile of an observation.

**Test.** `TestIngestRemovesATrainFromItsPreviousLine`, `TestIngestFindsEarlierReadingsWithALimitedToken` and `TestIngestShowsNoCancelledTrip`.
