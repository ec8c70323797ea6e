# K261: a check passed against a lagging copy

**Found by** independent model-run tests of the manual and of its caveats, on real processes.

**Symptom.** A former holder's guarded write passed 10 s after the claim had moved, and in 3 of 500 tries without a fault. A claim passed its check
of a reading that the called tile had already replaced.

**Cause.** One tile evaluated all checks of a request. Only the deciding tile has the present state of an exclusive key, and only the called tile
its own latest writes of other keys.

**Fix.** `checkSingleJudge` refuses a request with both kinds of keys unless the two tiles are the same. It runs after the search for a receipt, so
a request that committed before the upgrade keeps its result. A guarded write now also waits for a takeover, and for `reset-claims`.

Asking the deciding tile first and then committing at the called tile was rejected: the claim can move in between, and the former holder's write
still gets the later timestamp.

**Cost.** A guarded write must go to the deciding tile, in its coordinates and with a token for it, or its field must be exclusive too.
The gateway example made such writes. It needs no guard, because a reading replaces only its own tile's.

**Tests.** `TestOnlyTheDecidingTileAcceptsExclusiveAndOtherKeysTogether`. The simulator's checker had compared a check only with the writes of the
tile that committed it. It now includes the called tile's, and for an exclusive key every tile's.
