# K264: a value's age started again, and it stayed fresh and agreed

**Found by** independent model-run tests of the fields and of the manual's caveats, on real processes.

**Symptom.** With a TTL of 8 s, a value was agreed and unflagged for 30 s after a power cut or a restore, and the example dispatcher printed PROCEED.
A strip that passed to a joined tile did the same. A handover restarted the ages of all but 12,288 recent values.

**Cause.** Tile time is a lower bound of a value's age, which is what "never early" needs. Nothing bounded the age from above.

| Option | Result |
|---|---|
| Count an outage by the wall clock | Early whenever a clock steps during the outage. No machine can tell that from a long outage. |
| Store ages in snapshots, and send them with cells | Still misses the outage, and the time for which a snapshot lies on a disk. |
| Unsettle every value that has outlasted an outage | Right under any clock, but a cut of 5 s would unsettle every border for a whole TTL. |
| Unsettle any value that the wall clock shows beyond its TTL | One writer with a wrong clock would unsettle its strips for ever. |
| The same, only for values whose age the tile cannot prove | Chosen; see `expiry/overdue.go`. |

**Fix.** A value is unproved if an earlier owner logged it, a neighbour sent it while catching up, or its expiry is due and does not commit. From 1 s beyond
its TTL, reads and watches of its strip are unsettled until it is flagged or replaced. A handover logs every stamp, and a checkpoint is due once 12,288 wait.

**What failed on the way.** The first version marked only what a tile loaded, or got from a neighbour whose digests had not matched. A new rule of the
simulator's checker then failed 6 of 2,000 seeds, and the later attempts 6 and 3 of 6,000. They showed:

- B got the value late, and passed it at once to C, whose link to B was healthy. B first sent such cells as a partial message, which caused [K342](k342-late-mark-circulates.md). It now lists them.
- A tile at its memory limit, or with a stalled disk, confirmed reads but could not commit its expiries.
- A process was paused between a value's arrival and its stamp.
- Another tile's write or delete of the same key carried the old value along.
- The mark went to a cell that a purge had just replaced.
- A pause delayed a write's commit, and so its stamp. The writer compares the timestamp with its own wall clock, which gave it.
- A paused or lagging node sent or repeated a broadcast seconds after it had got the cells. After 1.5 s it now leaves expiring cells to the overlaps. A limit of 400 ms would also end the bypass of a relay on a slow network, and the wait of a large request for its budget.

**What is left.** A tile takes a value for new if it arrives on a healthy path. If the datagram itself was delayed for seconds, the receiver cannot tell that from a
writer whose clock is behind. On a wide strip the value is then fresh for that much longer, unless the writer's flag arrives. 1 of 10,000 seeds shows it,
and `late_broadcast` in `test/knownbugs` scripts it. Comparing each writer's clock offset with its earlier ones would cover all but a writer's first value, and has not been tried.
A wall clock that is behind also hides an overdue value. Seed 17995810251046 breaks the same rule, and has not been traced.

**Cost.** After an outage or a restore, a border with a silent value is unsettled for at most the lost time or the TTL.
After a failover, a wall clock that is ahead of the writer's has the same effect. A value with a TTL takes 16 bytes more, and 24 more while it is unproved.
The simulator's timed faults demanded agreement within 250 ms of a failover that followed a power cut of all machines, which contradicts the new rule. They now wait
after such a cut until its values have expired.

**Tests.** `scenario/overdue_value_test.go`, `scenario/late_broadcast_test.go`, `scenario/late_commit_test.go`, and `checkNotOverdue` in every simulated run with right clocks.
