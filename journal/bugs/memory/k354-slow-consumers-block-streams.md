# K354: slow consumers stopped another consumer's stream

**Found by** an independent model-run test of the fix of [K301](k301-large-changes.md), on real processes.

**Symptom.** Three consumers read a request of 3.8 MB at 300 kB/s. Another consumer met one of 180 kB, and got no change of any of its tiles for 17 s.

**Cause.** The slow consumers held all of `change_record_bytes`. A record of any size above 64 KiB waited for it, and its source read no other tile meanwhile.

**Fix.** A hold of up to 2 MiB, which is a record of 340 KiB, may use a headroom of a quarter of the capacity, at the source and at the relay. While a larger one waits, the source reads its other tiles. The gap is 0.3 s.

**Cost.** Each of the two limits may be exceeded by that quarter, and a source may hold five uncounted pages of 64 KiB.

**What stays open.** A larger record still waits for the slow consumers, and at a relay so do the other tiles of its owner, since they share one call. The memory really is in use until the client has read the response.
Ending a consumer that makes progress would keep a slow link from ever passing a large request, so that was not tried. A further headroom only raises the number of slow consumers that block the others.
A fix would encode a response from the retained log while it is sent, but a change is one message of Connect, which takes it whole. `large_change_waits_for_slow_consumers.py` is expected to fail.

**Test.** `TestWaitingChangeDelaysNoOtherTileAndNoSmallerChange`.
