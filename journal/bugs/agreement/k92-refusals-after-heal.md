# K92: writes are still refused just after a heal

**Found by** the simulator's storm experiment. It is open.

**Symptom.** At 48 tiles on capped links, seeds 4 and 6 fail 4 and 15 writes in the 0.7 s after the heal. At 200 tiles, after a cut of 50 s, 149 fail in 3.9 s.

**Cause.** In these runs the heal failed no write that the partition had allowed. Each failure is a refusal for a stale strip: the tile failed over when the partition began, with its neighbour on the other side,
and has refused that strip since. The refusals end once the two have exchanged cells. Noticing the heal takes up to 500 ms, and the exchange then waits for the congestion window, in the lowest traffic class.

**Failed attempts.** None was kept. The 48-tile figures are sums over seeds 4 and 6 of `capped`, `capped-fifo`, `one-way` and `scattered`. The 200-tile figures are from seed 1.

| Change | Failed at 48 tiles | 200, `capped` | 200, `capped-fifo` |
|---|---|---|---|
| None | 52 | 149 | 115 |
| A: such a write probes the neighbour, and waits up to 700 ms if that answers | 30 | 215 | |
| A, and the write always waits | 22 | | |
| B: an overlap skips the congestion window until its first match of digests | | 117 | 443 |
| C: it uses the agreement class until then | | 123 | 109 |
| B and C | | 92 | 49 |
| A, B and C | | 97 | 37 |

B is the storm that the window prevents: 344 of its 443 failures were not refusals for a stale strip. B and C together shorten the refusals, but give up the same protection and do not end them.

**Never opening a two-tile strip** removes the cause, since a tile then commits each cell before it shows it. No write failed in the test's eight seeds. It was not kept, because it breaks a healthy cluster on slow links:
`TestWatchKeepsAgreeingWhenTheRoundTripNearsItsTimeout` got 0 agreed and 68 unsettled events. Nine more scenario tests rely on open strips.
In two runs each of `sheaf bench --tiles 100 --duration 12s` on a busy host, fsyncs per write rose from 2.6 to 4.2, and CPU per write from 1.3 to 1.7 ms.
Opening such a strip only on slow links and for short timeouts, like a wide one, also passed the eight seeds, and that watch test. It was not kept either: 17 scenario tests failed, and the refusals would remain on those links.
Some only expect an open strip, but others show the cost. A neighbour's busy key was logged 307 times in 8 s instead of at most 8, and a read of a busy overlap took four round trips instead of two.

**Why waiting cannot end them.** P4 forbids the write before the exchange. A producer's later write to another strip may wait only 50 ms behind it, so the first is then refused. An exchange on a busy link takes longer.

**Test.** `heal_on_capped_links` in `test/knownbugs`, which is expected to fail.
