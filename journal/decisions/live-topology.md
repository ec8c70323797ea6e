# A process whose topology changes while it runs

A node used to read its file once. With a replicated cluster state it compiles topologies, changes its peers and may change its own
addresses while it serves, and its supervisor's file may contradict all of that. The runs below were on a busy shared machine, so
only counts and memory are given.

## Compiling beside the event loop

A quiet node, and any node on a one-core machine, has one Go processor. A goroutine that compiles is preempted every 10 to 20 ms, and each step
of a commit waits for that. On one core, a goroutine that slept for 2 ms in a loop was run beside one compile of the 2,000-tile city, three times each:

| The compile runs | Wake-ups during it |
|---|---|
| in a plain goroutine | 11, 12, 16 |
| **on an extra processor, in a thread of its own at nice +5** | 66, 80, 115 |

Nice +19 was rejected by reasoning: a collection stops every thread, so the loop would wait for a thread that hardly runs.

Three one-core nodes held that city, and a new overlap was applied under a light write load. Neither variant had a failover or a failed write during
the apply (three runs each), so at that load the gain is latency only. The controller's node went from 308-689 MB to 689-991 MB in a plain goroutine, because
the runtime tuner took the compile for load and raised the collector's target. With the tuner paused and the memory released afterwards, it went from 306-516 MB to
261-410 MB. A node whose live heap is over twice what the task allocated skips the release, since its collection would cost more than it frees.

## Usage and speed

The CPU time of an interval with a task is replaced by the load before it, so that a compile moves no tile. Speed is the inverse of the thread CPU time
of sorting 512 numbers, after a pass that warms the caches, as the median of 15 samples. A thread that was otherwise busy measured 6% less than one that was idle.

## Addresses

If a node closed its old socket at once, a generation that changes every address would deadlock: the controller would listen where no other
node looks, and they could not fetch the revision that says so. The old sockets therefore stay open for 30 s, and a session continues until a
handshake succeeds at the new address. A removed node has the same problem, so it stays a peer for a minute. It then marks its directory,
because nobody would tell it again after a restart.

## The supervisor does not know the topology

`sheaf machine` could read the cluster state from its nodes' logs, but those are locked and may be gigabytes. It could ask the cluster, but that needs
a token and a running peer. Instead it starts every node that its file lists or that has a directory, and each node decides. A node reports its real
`client_address`, or that it does not belong here, over an inherited pipe, which works on a full disk.

## Extending a GTFS import

Making the import itself stable cannot work: an express run is one track only until a local line shows the stations that it skips. `--extend` therefore
keeps the deployed entries and adds the rest. A tile that joins an existing strip gets the frame of the nearest member, shifted along the track, and the
new maps are differences of frames, so every loop closes without a calibration.

Each route in turn was left out of a first import and added by `--extend`: the 29 of the New York subway with one tile for each station, with 2,000 tiles
and with 100, and the 20 of Barcelona's FGC. All 107 results were additions only (one was empty), and a repeated import changed none of them.

## Late corrections

- **Removed data.** A removed strip's cells were only skipped at load, so adding its name again showed them. A tile that has skipped any now takes a snapshot at once. Refusing
  every removed name for ever, and a record in the log that ends the old cells, were not built. The old cells still return if the name comes back before that snapshot ends.
- **A new tile that was bootstrapped** before its generation was applied lost its acknowledged writes, because its log was older than the tile. Such a log is now kept unless
  some revision has deleted data. After such a revision, or if the node installs a state that lacks the tile, it is still dropped.
- **A stale lease.** A replica that had been released and added again waited out a lease that it had given to an earlier owner, so one move in the simulator took 105 ms instead
  of 10. An append from a serving owner now ends that wait.
- **A tile that joins a strip** refused its first writes while its neighbours compiled the topology. For 10 s, each such write now waits up to 700 ms.

## Removing a node and adding it again

**First placements.** Deleting one node's entry gave an error for every tile and backup that named it, although those entries no longer had an effect. Rewriting them
only in `apply` would leave a file that `sheaf machine` refuses at its next start. So the compiler ignores them in every generation after the first, with one warning.
A pinned tile and a new tile still need a declared node.

**The old directory.** A removed node marks its directory, because its peers would never answer a later start. The mark now yields to a file that lists the node in a
later generation than the directory holds. Emptying the directory was the alternative, but it deletes data on the word of a file, and an old disk is already safe.

**The last generation.** A cluster at generation 2^64−1 could never change again, and any fixed limit only moves that problem. A generation may jump as far as 2^62, and
from there it rises by 1.
