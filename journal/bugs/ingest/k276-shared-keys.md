# K276: distinct trains shared a key

**Found by** an independent model-run test of the feeds.

**Symptom.** Three trains with their destination as the label became one. Two operators' vehicles 101 deleted each other.

**Cause.** The key was the `id`, `label` or `trip_id`. GTFS Realtime makes only the `id` unique, and only within one feed.

**Fix.** A vehicle takes the first of its possible keys that no other shares, so a unique identifier keeps its key. It keeps a longer key while that has a reading, and the shorter one is deleted once the longer is stored.
Two feeds with one `id` on one route describe one vehicle. Entities that nothing tells apart are skipped and counted if their positions differ.

**Rejected.** The entity's `id` as a last resort: a producer that numbers its entities in each response would swap the trains' keys. The bare `trip_id` for a shared label: it can equal another train's label.

**Cost.** A train's key changes when a second one first shares it. `ID@feedN` depends on the order of the arguments.

**Test.** `TestIngestGivesDistinctTrainsDistinctKeys` and `TestIngestSeparatesAnIDOfTwoFeedsOnlyOnDistinctLines`.
