# Every planted bug, the disk use of CI, and the tests on two cores

The host had 32 cores and a load of 25 to 290 from other work, so this entry gives CPU time and no wall time.

## Planted bugs

Of 399 bugs, 378 named a scenario, and CI planted only those. The other 21 were run at 8e38ef0b. None survived.

| Detected by | Bugs |
|---|---|
| The simulator, by seed 22 | `owner-skips-fsync`, `backup-skips-fsync`, `storage-skips-fsync`, `skip-backup`, `never-refuse`, `trust-stale-digest`, `skip-digest-check`, `accept-stale-proposal`, `compress-across-abort`, `drop-sibling`, `wrong-restriction-map`, `ignore-gossip-budget`, `keep-old-definition`, `two-uncommitted-revisions`, `replicas-share-machine` |
| Tests of their package; 1,500 seeds passed | `election-outlasts-attempt`, `reuse-cipher-nonce` |
| Tests of their package; no seeds were run | `accept-replays`, `never-repair`, `added-field-redefines-all`, `delta-skips-placement` |

A bug may now name a test of its own package, and must name some test, so CI plants all of them. For 19 of the 21 an existing
test served. `accept-stale-proposal` and `wrong-restriction-map` passed their packages' tests, and each got a new one.

Eight bugs of 6f7d712 have left the catalog. The code of each is gone.

| Bugs | Commit |
|---|---|
| `later-file-names-former-owner`, `preferred-node-seeds-tile`, `release-log-of-unseeded-tile`, `take-state-of-minority` | 458477ba deleted the migration protocol of format 1. |
| `admit-producer-while-closing`, `removal-drops-issue-time`, `removal-ignores-missing-report`, `remove-before-issue-time` | 6e7f3551 replaced the report of a removed tile's highest issue time by a range for each log, which has four bugs of its own. |

## Disk use

CI failed with a full disk. Each mutant left about 28 MB of recompiled packages in the Go build cache, which keeps them for five days.
That is about 10 GB for each run of a changed tree.

| Option | Verdict |
|---|---|
| A private cache of the unchanged build, hard-linked for each mutant | Not built. Filling that cache cost 125 CPU-seconds, which a run of one mutant would pay too. |
| Deleting a mutant's outputs from the shared cache | Not built. Another build can be reading an equal output. |
| A `GOCACHEPROG` that reads the shared cache and writes to the mutant's directory (chosen) | It reads go's index files, whose format is internal. A change would cause misses, which a test detects. |

Six mutants, three at a time, took 78, 82 and 81 CPU-seconds before, and 73, 73 and 72 afterwards, with builds on two threads.
Compiling only the named test function would save another 17% of a build. It needs a copy of each test file, and was not kept.

A whole `.ci/run` from empty caches then passed with a peak of 6.9 GB, sampled by `du` every 5 s. As root, most data of test clusters is on a tmpfs, and is not counted.

| Directory | Peak, MB | Steps |
|---|---|---|
| Go build cache | 3,287 | all that compile |
| Work directories of `go` | 1,814 | the same |
| Go module cache | 1,254 | `compile_go_packages`, `install_go_linter`, `check_release` |
| The checkout, with `node_modules` and `bin` | 656 | `install_npm_packages`, `run_tests` |
| Step directory and other temporary files | 590 | mostly `check_release` |
| 16 mutants at a time | 508 | `run_planted_bugs` |
| Caches of npm and the linter | 194 | `install_npm_packages`, `lint_go` |

The step of the planted bugs took 3,970 CPU-seconds before, and 4,408 and 4,549 afterwards on a far busier host, the last with 408 bugs.
That last run found that the fix of K235 masked `move-outruns-retained-log` in its scenario. The bug got a new one, in which the owner stays.

## Two cores

`go test ./...` ran in a fresh clone with an empty build cache, as `nobody`, pinned to two cores that other work shared. Go runs two
packages at a time there, and gives each 600 s. A whole run took about 2,500 CPU-seconds.

| Package | CPU-seconds before | After | Change |
|---|---|---|---|
| `sim/randomized` | 395 | 231, and 154 in `moreseeds` | The fixed seeds are in two packages. Their profile is flat. |
| `test` | 503, with two of the four earlier releases compiled already | 373 and 396 | `clustertest` builds the earlier releases first, in 223. |
| `verify` | 138 without its upgrade test, and 207 in a run that failed | 169 | One run at a time on fewer than 16 cores. |
| `sim/operations` | 203 | 198 | None. |

`test` is the closest to the timeout: it used 62 to 72% of it in four runs, one of them as root.

`TestSitesKeepPromises` failed in the second whole run, with late expiries and a cluster that was not redundant 60 s after a cut link.
One such run needs 1.6 cores, and two ran at a time. Beside two busy loops, two at a time failed again in 100 CPU-seconds, and one
at a time passed in 57. So a cluster that lacks CPU under an open-loop load recovers slowly. The change avoids that in the test, and does not cure it.
`verify` and all later packages then passed. The whole command was not repeated.

`go run ./cmd/sheaf dev`, the README's "One border", and the executables of the archive and the Debian package also worked on two cores.
