# K661: a train on a wide curve is placed on another branch

**Found by** an independent model-run test of K277's fix, on real processes with a synthetic network. 0971154d has it too. It is open, and no fix was tried.

**Symptom.** A track curved 400 m away from its chord of 700 m, beside another branch. A train there was written at that branch's tile, despite shapes, a `stop_id` and a scheduled trip. With 300 m it was placed correctly.

**Cause.** `listCandidates` drops the train's own segment beyond 300 m or half of the chord, and `chooseBranch` ignores a trip or stop that matches no candidate.

**To try.** Skip a train whose trip or stop matches no candidate.

**Test.** `ingest_places_train_of_wide_curve_on_other_branch.py` is expected to fail.
