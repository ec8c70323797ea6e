# The black-box checker

## Problem

The promises have to be checkable from outside, on histories of 10 million reads, on a machine that may stall for
seconds, and on real machines whose faults the checker does not see. A false alarm teaches people to ignore the
tool; a lax rule proves nothing. The checker was written from the promises and the API definition, without reading
the node's code, and composes restriction maps and merge rules itself.

## Decisions

**No search.** A linearizability checker searches for an order. Here the API gives the order away: each
acknowledgement lists what the write superseded. The closure of those lists is each key's causal order, and since a
tile's writes to one key supersede one another in turn, a vector clock represents it exactly. Every promise then
reduces to one question, "does this read list or supersede that write?", which is a comparison of two integers. The
assumption is itself a rule, and it is the one that finds a lost write on a hot key: the next write of the same tile
does not descend from it, whether or not anyone read the key in between.

**Writes with a lost response.** Their predecessors are unknown. Options considered, not measured:

| Option | Verdict |
|---|---|
| Retry every write until its outcome is known | Never exercises writes without a producer, and a retry hides a write that came back after its commit timeout |
| Stop judging a key after its first unknown write | Under faults, that is soon every hot key |
| Give each write a horizon: the highest timestamp of an ancestor with unknown predecessors | Chosen. One integer per write. It blinds the checker only to writes older than that ancestor |

**Two passes.** A read can list a write before its acknowledgement arrives, so writes are indexed first. Reads are
then streamed and forgotten. The recorder reads the clock under its mutex, so the file is ordered by completion and
"all that was known before this read began" is a short backward scan.

**Deadlines need evidence.** Each node is probed every 40 ms on the connection that carries its streams. A deadline
is judged only inside an unbroken series of quick answers, with 300 ms of tolerance. The same probes carry the
node's incarnation, which tells an attached run where a disk may have been lost. With load averages of 40 to 118 on
32 cores, no deadline raised an alarm, and the 100 ms refusal was still judged 10,421 times in 24 runs.

**A watch event does not say when its read began.** A purely causal bound (the event was sent after the writes that
it lists) needs no timing assumption, but misses the most likely bug: a heartbeat that repeats a stale `AGREED`
lists nothing. The checker takes the later of that bound and one from the order of frames on the HTTP/2 connection:
what a stream yields after its buffer was emptied was written after every call that had been answered by then.

## What was wrong at first

- **The checker demanded more than the promises.** The first run with faults (seed 2) reported 328 violations of
  "siblings are concurrent". X at t4 was superseded by Y at t7, and Y by Z at t9. Tile t2 received Z before Y and
  listed Z with conflict X, because a delta names only direct predecessors. The promises fix the values only after
  convergence, so the rule now forbids a directly superseded sibling at any time and an indirectly superseded one at
  the end. The transient cases are counted as "late conflicts": 306 of 252,807 cells in that run. Deltas have since
  been given more context, and 12 later runs counted 3 in all, in seed 91; their cause was not found. The same wrong
  assumption was in the rule that a precondition must not fail needlessly.
- **The first bound for watch events was unsound.** It was the arrival time less 300 ms, used while the probes were
  answered and a `Receive` had blocked for 1 ms, which was meant to show that no backlog existed. It survived every
  local run. An attached run on 50 saturated one-core machines then gave 25 violations in 3.08 million results.
  The six that were printed came from one stream, which yielded nothing for 413 ms and then about 60 responses in
  60 ms. A node merges what it has queued, so those had been sent in time and had waited on the way or in the
  checker; a `Receive` that is merely descheduled also looks blocked. The frame-order bound needs no such guess
  and no tolerance. The heartbeat and silence deadlines still use the guess, with 800 ms or more before they fire.
- An invalid request whose refusal was lost counted as a write with an unknown outcome, and the checker then wanted
  a final read of its 257-byte key.
- A commit timeout has no error code of its own, and the first guess at its message matched nothing, so that clause
  was silently never judged. The report now counts commit timeouts, and shows for every rule how many cases it judged.
- Judging every key of an overlap on every watch event is quadratic. With `--keys 400`, an 80 s run took about 200 s
  to check. Large overlaps are now judged whole on one event in n/32; a 15 s run at the same rates takes 13 s. Both
  were single runs on a busy machine, so the gain is not established to better than "about threefold".
- A rolling restart under independent partitions took 11 to 12 s, because every cut stalls the next recovery, and a
  20 s run never reached a wipe. The first one of a run now holds back network faults.
- Faults of at most 2 s never combined the exclusion of a backup (5 s) with a crash. `outage` does.

## Evidence that it can fail

The unit tests hold hand-made histories, each of which must break exactly the listed rules, or none. One test wipes
every machine of a real cluster at once under an attached run, and expects violations of P1, P3(b) and P4.

A local run cannot detect a missing fsync, since SIGKILL keeps the page cache. That takes the simulator or real
power loss.
