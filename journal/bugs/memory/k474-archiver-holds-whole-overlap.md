# K474: the archiver and a replay hold a whole overlap

**Found by** a model-run test of an earlier tester's lead, on real processes. Open.

**Symptom.** For one overlap of a million keys, the archiver took 1,351 MiB, and a replay 1,614 MiB and 23 s on a busy host. With 300,000 keys and a limit of 128 MiB they took 292 and 407 MiB.

**Cause.** A snapshot is one event, which the client, the journal and the sealer each hold whole. A replay sorts all cells. Its profile has no step that dominates.

**Failed attempt.** Writing an event's rows in batches, instead of decoding them all first, saved only a fifth, and was not kept. A bound needs snapshots in pages, from the client's API to the journal's format.

**Test.** `archiver_holds_whole_overlap.py` is expected to fail.
