# CI runs its steps concurrently

**Problem.** `.ci/run` took 15 to 17 minutes on 32 cores, and failed two of four runs on correct code. It ran one package at a time, because the
fsyncs of one stalled the nodes of another. One browser case failed the next by leaving its cluster in an unexpected state.

| Change | Gain by itself |
|---|---|
| Each package with real processes has its own network namespace and tmpfs | The packages can run at once. `internal/platform/storage` and `daemon` keep the real disk |
| Each browser case has its own process and cluster | 107 s in series became at most 17 s for a case. The package's browser tests cost 166 CPU-seconds, against 69 for all its tests before |
| `go/types` checks that each planted bug compiles | 465 CPU-seconds became 13 |
| A mutant is built with `GOGC=800`, `-N -l` and no debug information | One build took 19 CPU-seconds; 8 with `GOGC=400`, 10 with the flags, 4.7 with both. Omitting only the debug information gave 18 |
| The simulator's packages collect garbage less often | 11.5 CPU-seconds became 8.2 in `purge`, and 6.0 became 3.0 in most of `migration` |
| The known bugs' scripts, which mostly wait, run 17 at a time instead of 7 | Not measured alone. The longest takes 132 s |

**Result.** With empty Go and npm caches, beside other work that kept 150 to 350 threads runnable, a run took 399 s and 5,350 CPU-seconds:
1,810 for the planted bugs, 1,620 for `go test ./...`, 890 for compiling and installing, and 380 for the race detector.

**Steps that shared files.** `scripts/release.sh` reinstalls `client/typescript`, so it runs in a copy. The check of the bundle rewrote files that
the compiler embeds, so it builds elsewhere and compares. The TypeScript client's test rewrote `dist` under its other readers, so that build is incremental.

**Rejected.** A user namespace would isolate the tests of other users too, but a process with several threads cannot enter one, so each test binary
would need a parent that relays its signals. Such a user keeps the port allocator's locks, and gets `/dev/shm`.

**Cost.** An fsync on a tmpfs takes no time, so the end-to-end tests meet a slow disk only where they inject one.
