# The city on 1,000 machines

The figures are in journal/measurements/performance-cluster.md, and the tuning that preceded them is in batching.md.

## Roofline

A write that finds no batch costs, on these machines:

| Step | Packets | fsyncs |
|---|---|---|
| request and response, with TCP acknowledgements | 3 | |
| append and its acknowledgement | 2 | 2 |
| push, round and reply | 3 | 1 |
| watch event, with its TCP acknowledgement | 2 | |

With the 40,000 watchers' heartbeats and the reads, the run measured 7.6 peer packets and 2.6 fsyncs for each
write. The median machine carries that with half of its core. Under Zipf 0.99 about 30 overlaps take more than 170
writes/s and a third of all writes, so the p99 is decided on the few dozen machines that hold them, and a machine
is full at 2,100 to 3,500 datagrams a second.

The latency floor is four crossings between client and node or owner and backup, one to three between the
tiles, and two fsyncs in series. The measured p50 at a quarter of the load, 9.3 ms, is near it. The first
campaign had no probe beside the load. Its nearest figure was a p99 of 36 ms at a quarter of the load.

## What the first campaign showed

- **Spreading the same 2,000 processes over 936 machines cut the p99 from 150 to 58 ms** with no change to the
  code, which confirms that the tail is contention for the core and not the protocol.
- **The tail is regional.** The median region had a p99 of 49 ms in one run. Three of 64 regions had 370 to 830 ms,
  in both runs that were split up, with the same regions each time.
- **The busiest overlap is not the worst** on 500 machines. Its writes batch well. The worst regions hold overlaps
  of a few hundred to 1,600 writes/s beside other busy tiles.
- **A heal is no storm.** The backlog is a set of keys, and the steady traffic of heartbeats and commits is large
  beside it.

## The second campaign

The figures above are for commit 77c640d: a p99 of 150 (169) ms on 500 machines and 58 (58) on 936, with 7.6 peer packets and 683 writes
per CPU-second. Commit d250a01 was run with floor probes, on other machines of the same kind.

| 500 machines | p99 write-to-agreed in three runs, ms | floor |
|---|---|---|
| as generated | 57, 60, 60 | 34, 32, 31 |
| balanced once (one run, one generator's results missing) | 35 | 20 |
| balanced twice | 27, 31, 34 | 18, 21, 23 |

- **The code's share** is the step from 150 to 60 ms, with 7.1 packets and 844 writes per CPU-second. It comes from cheaper client
  connections (multiplexed-calls.md, write-path.md) and broadcasts (mixing.md). They were not timed apart at this size, and the machines differed.
- **Placement's share** is the step from 60 to 31 ms ([balancing.md](../decisions/balancing.md)). It lowers the floor too, because the probes wait for the same cores.
- **Wrong guess: more machines would be faster.** On 936 machines the p99 was 80, 65 and 63 ms, and 44, 43 and 66 balanced. The tail is no
  longer regional. It is one node, the busiest overlap's writer, and that node's machine was slower there.
- **The median is 2.3 ms above the floor**, which is the round that follows a push. Removing that round did not lower the p99
  ([prepared-rounds.md](../decisions/prepared-rounds.md)).

Of the 6.6 datagrams that cross machines for each write in the simulator, without the client's batching, 2.4 are appends and their
acknowledgements, 3.8 are exchanges and 0.4 are broadcasts. Heartbeats are about 1.4 of the exchanges.

## Not tried

- Moving the busiest nodes to the fastest machines. `balance` would need a measure of each machine's speed.
- One heartbeat exchange for both directions of a pair of nodes. It takes three datagrams instead of four, about 5% of all, and needs the
  two watches in phase.
- A shorter log record. Compression took most of that gain.

## Mistakes in running it

Two fault runs were wasted, because a command took up to 70 s to reach 1,000 machines and the faults began after
the load. In a rehearsal one virtual machine vanished, and the benchmark's final check failed for its tiles, as it should.

A partition made from outside took 15 s to reach 500 machines, which hid the time to agreement. The second campaign had each machine
apply and remove a packet filter at an agreed time.
