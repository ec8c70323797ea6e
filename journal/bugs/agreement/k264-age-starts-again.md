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

**Delayed datagrams.** A tile still took a value for new if it arrived on a healthy path. If the network had held the datagram, the value was fresh for that much longer, in 1 of 10,000 seeds.
Below cluster version 7 a neighbour that had got it after a cut sufficed. No sender can report such a delay, and the receiver sees the same as from a writer whose clock is behind.

| Option | Result |
|---|---|
| Carry the age in each message | Not built. It misses the time in the network, and costs every write. |
| Compare a writer's lag with its lowest earlier one | Not built. It misses a first value, and one delayed value vouches for the next. |
| Compare the sender's monotonic time with an earlier reading | Not built. At rates within 10%, a reading of a minute ago hides 12 s, and a broadcast's sender may never have sent one. |
| Treat every late value as unproved, and ask its writer's node for the time | Chosen; see `expiry/late_arrival.go`. |

A value is unproved if it arrives over 400 ms after its timestamp. The node then probes the writer's owner, and subtracts the lead of its own clock. Every release answers a probe with its wall clock,
so this needs no cluster version. It replaces the rule for values that another write carries along. The other marks stay, since they hold even if the writer's clock has gone back since the write.

**A clock that is ahead.** An independent model-run test gave the writer a lead of 30 s, and held its datagram for 6 s. The value was fresh and agreed until the age of 14.4 s, with a TTL of 8 s.
A timestamp over 400 ms in the future now shows such a clock, and the writer's later values are judged by that negative lead, or by a probe's. The same test gives 9.0 s. A timestamp that was only raised above its cell's earlier one does not count.
If the clock is corrected or the tile moves, the next values look late until a probe has been answered, and can stay so for their TTL if that probe went to the former owner.

**Still open.** The first value of such a writer in a minute, and a value within a minute of the correction of a slow clock. A first value that is delayed by its clock's lead has the same bytes and arrival time as a timely one from a right clock.
So has a value after an outage during which the wall clocks have gone back. By reading only, a measured lead also hides a delay if the timestamp did not come from the slow clock, because it was raised above another tile's write or the tile has moved.

**Why no rule ends it.** The remaining tiles get the same messages, disks and clock readings in both histories of each row.

| Right clocks: P8 and the TTL require an agreed, fresh value | Wrong clocks: the value is beyond its TTL |
|---|---|
| The writer's tile is cut off just after its value has arrived. | Its clock stepped ahead by a TTL just before the write, and the network held the datagram for that long. |
| All machines lose power for 5 s. | They lose it for a day, and their wall clocks lose all but 5 s of that. |

No earlier probe shows a step that follows it, and no later one is answered. An age in the message omits the network, and a monotonic clock omits a power cut.
A rule that is safe in the right column therefore unsettles the left one until each silent value has expired: every overlap of the strip, for a whole TTL, after each cut or restart in a cluster with right clocks.
That is a loss of P8 for an ordinary fault, to cover a wrong clock together with a delay. Expiry itself stays safe in both columns, since it is never early.
Probing every writer in advance would cover a constant lead, but no step. It costs a probe for each pair of nodes that share a strip, and was not built.
`late_first_value` and `clock_goes_back_in_outage` in `test/knownbugs` are expected to fail.

**Cost.** After an outage or a restore, a border with a silent value is unsettled for at most the lost time or the TTL.
After a failover, a wall clock that is ahead of the writer's has the same effect. A value with a TTL takes 16 bytes more, and 8 more while it is unproved.
A timely value costs nothing more. Late ones cost one probe a second for each pair of nodes, or one in 30 s under overload. If a writer's clock is behind by more than the TTL, its first value in a minute
unsettles the strip for a round trip and up to 100 ms, and every value does so while the receiver has no [measurement](k383-slow-clock-out-of-reach.md).
The simulator's timed faults demanded agreement within 250 ms of a failover that followed a power cut of all machines, which contradicts the new rule. They now wait
after such a cut until its values have expired.

**Tests.** `scenario/overdue_value_test.go`, `scenario/late_broadcast_test.go`, `scenario/late_commit_test.go`, `TestDelayedValueIsNotAgreedBeyondItsTTLWithCorrectClocks`, and `checkNotOverdue` in every simulated run with right clocks.
