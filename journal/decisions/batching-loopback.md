# The client's hold on loopback

The client holds writes while earlier ones are unanswered (batching.md). That was chosen on saturated one-core machines. On loopback
with idle cores it could be pure delay, so it was measured against a client with `maxHeldBytes = 0`, which never holds.

peerbench with `-workers 128 -batch 64 -scenarios 60000@128,saturation -duration 2s`, commit 08d4eee, an otherwise idle 32-core VM.
Three alternating runs, in order. The first run with the hold was also the first on a new VM.

| at 60,000 writes/s | hold | no hold |
|---|---|---|
| acknowledgement p50, ms | 5.1, 3.6, 3.8 | 2.3, 2.4, 2.3 |
| acknowledgement p99, ms | 14.6, 6.4, 6.0 | 3.6, 7.7, 7.3 |
| agreed at the watcher, p99, ms | 21.5, 9.9, 9.2 | 7.3, 14.3, 13.1 |
| server CPU per write, µs | 48, 47, 47 | 66, 65, 65 |
| saturation, thousand writes/s | 121, 270, 322 | 209, 317, 314 |

The packed city on 8 nodes, one run each at an earlier form of commit f39a0d7: write-to-agreed had a p50 of 14.7 ms and a p99 of 38 with the hold,
and 11.8 and 55 without.

**Wrong guess:** removing the hold would lower the p99. It lowers the p50 by a third and costs 40% more CPU, and the p99 moves either way.
The p99 is the measure that counts, so the hold stays. Holding only when the round trip exceeds a few milliseconds was not built, since
on loopback it is the right-hand column.

## Compression on loopback

The same series had a node without S2. It used 46, 47 and 46 µs per write at 60,000/s, against 48, 47 and 47, and saturated at 167, 237 and
296 thousand writes/s. Compression takes a tenth of the owner's event loop and apparently saves as much in fragments, so it stays.
