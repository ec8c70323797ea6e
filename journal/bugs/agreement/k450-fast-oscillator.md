# K450: a fast oscillator expired a value early

**Found by** an independent model-run test, as a lead. Only the simulator has shown it.

**Symptom.** One machine's oscillator was 1% fast, and no time daemon corrected its clocks. A TTL of 60 s ended after 59.86 s. The fault model permits 10%, and the margin covers 350 ms.

**Cause.** Both witnesses of [tile time](../../decisions/expiry.md) are clocks of the owner's machine, and follow its oscillator.

**Fix.** The backups are a third witness. A probe bounds the offset between two monotonic clocks from both sides, and the owner subtracts what it has certainly gained on every backup that answers; see `replication/clock_gain.go`.
Every release with TTLs puts that clock in its replies, so this needs no cluster version.

**Rejected.** A gain on either backup would also cover two fast machines. But one slow backup would then keep a value fresh and agreed for a tenth of its TTL too long, which is the worse error for a dispatcher.

**Cost.** While a tile holds a value with a TTL, it takes a step each second, and its node probes each of its backups' nodes at most once a second.

**What is left.** An owner and a backup that are both fast look exactly like one slow backup. With all three fast, no machine can tell at all, and only a margin of a tenth would help, which is over 1 s late from a TTL of 9 s on.
An overloaded path is probed every 30 s, and shows no gain. `fast_oscillators` in `test/knownbugs` is expected to fail.

**Test.** `TestWrongOscillatorOfOneReplicaMakesAnExpiryNeitherEarlyNorLate`. The tests of the other two witnesses now give the backups the same error, so that each still fails without its witness.
