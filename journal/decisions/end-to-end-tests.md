# End-to-end tests and the recovery targets

The tests in test/ run three or four real node processes each, in parallel. The suite took 35 s on two cores of a
busy machine (`taskset -c 4,5`, compilation excluded).

## What they found

| finding | cause | change |
|---|---|---|
| a graceful stop took 1.1 s | net/http keeps an idle HTTP/2 connection for a second after GOAWAY | the server closes connections 100 ms after its last call; the stop took 0.16 s |
| a rolling restart that waited for restored redundancy never passed its first machine | the cluster's flag is false while generations differ, and a node's is false while an overlap is mismatched. Both are right: the neighbour may hold the only copy of agreed cells | `status --can-restart` checks the logs alone, for a machine that keeps its disk. My first fix, using the nodes' flags in `--can-stop`, covered only the first cause |
| a plaintext client of a TLS node sometimes got `canceled` | Connect's code depends on when the connection breaks | the client reports all of them as `unavailable` |

Two expectations of mine were wrong. A survey counts, but cannot name, an overlap whose two nodes are both silent.
A node that refuses a topology names the tile and a key but not the removed strip, because it stores only the
strip's ID; `sheaf topology diff` names it.

## Targets

`go test ./test -run none -bench NAME -benchtime 3x` (5x for the wipe), on a 32-core AMD EPYC virtual machine
whose disk and cores were shared with other work. Each figure is the worst iteration.

| benchmark | target | load average 33 to 79 | load average 85 to 105, earlier code |
|---|---|---|---|
| `WipedNodeRecovery`, 100,000 keys | 2 s | 0.78 s | 2.8 s |
| `AcknowledgementWithFailedBackup`, paused: increase of the p99 | 10 ms | 3.7 ms | 12.7 ms |
| the same, dead | 10 ms | 3.4 ms | 15.5 ms |
| `RestartWithDeadBackup`, dead for a minute | restarts | 0.06 s | 0.24 s |

In the last column the healthy p99 was itself 18 to 24 ms, against 11 ms in the other, so I attribute those misses to
the machine; no run on an idle machine confirms that. A third run, at a load of 61 to 67, gave 0.77 s and increases
of at most 6.5 ms. With the data directories on tmpfs the increase was at most 2.1 ms.
