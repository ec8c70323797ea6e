# A late revision delayed a failover

**Found by** the simulator, with seed 7196410833 at commit a136bb4c.

**Symptom.** The controller's machine lost power 8 ms after a revision that moved a tile. That tile acknowledged no write for over 1.1 s.

**Cause.** A backup ignores an append that needs a later revision. This one backed off its requests to the dead controller, and asked a running node only after 0.5 s.
The new owner's appends had backed off meanwhile, so the next one came 0.4 s after the revision.

**Fix.** A node asks another peer at once if its source has been silent for a whole timeout. A backup that has ignored an append queries its owner when it installs a revision, and the owner repeats the append.

**Cost.** One query and its answer for each such tile.

**Tests.** `late_revision_test.go`.
