# KT6: `sheaf verify` excused more than the promises do

**Found by** a review of the checker.

**Symptom.** A new owner could lack a wide strip's cell if any fault had lost messages anywhere, or any write of the tile had been slow, while the cell arrived.
A node on another cluster's directory could answer `allowStale` with that cluster's cells.

**Cause.** Both exemptions were written to match what the nodes did.

**Fix.** The foreign cells are judged like any others. A wide strip's cell may be missing only under each condition of the promises' exception: a neighbour on that strip wrote it,
the epoch ended within 30 s, the cause of slowness had lasted for 400 ms, and no fast commit of any tile of the owner shows a fast round trip in those 400 ms.
The node's durations are allowed the fault model's 10%.

**Found with it.** A node on a foreign directory answered valid sessions with `invalid_argument`, which clients do not retry. Until a controller has confirmed the node,
a session with another tag is now `unavailable`. `TestTwoDirectoriesOfAnEarlierClusterServeNothing` shows it.

**Second review.** Three more excuses went beyond the manual:

- One missing write that the exception covered hid every sibling that the tile had shown with or after it. Each now needs the exception.
- Any call could get `not_found` for an added name within 2 s of any fault. Only a streamed write with a sequence still may.
- A delete could vanish after half of the purge delay. The allowance is now the checker's tolerance of 300 ms.

A tenth more writes, each with a read, now go through the Go client.

Two watches use it too. Its agreed events are held to P3 across reconnections, and it must report silence. Two runs with faults judged 32,150 such events and found no violation.
A client that delivered stale events as agreed was detected in one run of one, and one that dropped their cells in one of two, each of 20 s.

**Not changed.** No call uses the TypeScript client. P8 is demanded only where the history proves that none of its exceptions applies.

**Tests.** Five cases of `TestAgreed` that begin with "a new epoch lacks a cell of a wide strip", `TestPlacements`, `TestPurge`, `TestLibraryWatch` and `TestForeignDirectory`. The case that passes under a loss now lasts long enough for the exception.
