# K408: the purge of a deleted reading spread slowly on a contended key

**Found by** one of 20,000 randomized runs with fresh seeds, 18000000006536. Only the simulator has shown it.

**Symptom.** 1.01 s after a partition had ended, t3 still listed t6's deleted reading of a key, which t2 had purged. The runs allow 1 s for P2. The strip had ten tiles, and the purge delay was 100 ms.
All tiles were equal 65 ms after the heal, between two of the check's polls. Expiry flags and then two purges made them differ again, until 1.15 s after the heal.
With a longer wait the run passes every other check, so no write was lost and no agreed answer was wrong.

**Cause.** For 2 s after a tile has seen [contention](../../decisions/contended-keys.md) for a cell, `Endpoint.addChange` treats each change of it as lazy, since the collector's broadcast is expected to bring it.
A purge that leaves live readings has no broadcast: `PublishPurge` leaves it to the overlaps. At each hop it therefore waits for another message, or for `lazyTimeout`: 400 ms, or 600 ms on the participant's side.
A change that reaches a tile after its 2 s is sent at once. Both mechanisms are in 0971154d.

**Fix.** `addChange` sends a change at once if no broadcast carries it, it raises the floor, and it adds no write. A contended write still waits for its collector.

**Cost.** Such a purge takes the messages that it takes on any other key.

**Test.** `TestPurgeOfAContendedReadingSpreadsAtOnce` allows 200 ms on a line of 12 tiles, where the purge took 1.6 s.
