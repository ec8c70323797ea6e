# Shedding and the checks of other relays had narrowed four tests

**Found by** `go run ./tools/mutate -checks scenarios`, and an independent model-run review of the tests.

**Symptom.** Two planted bugs went undetected. Since [K293](../overload/k293-slow-owner.md), no test of lag notices had idle backups, and that of suspicions stayed below the lag of shedding.

**Cause and fix.** The product is unchanged.

| Test | Cause | Fix |
|---|---|---|
| `lag-without-limit` | With a lag of 2 s, the owner does not hear that a backup is busy. It shed the tile after 990 ms, within the limit for the failover. | The test requires a failover for silence, and no shedding. |
| `lossy-relay-is-kept` | A check may leave a lossy relay by chance, and with the test's seed one did. The planted bug survived 4 of 12 seeds. | In an added case no check can leave a relay. It passes 12 of 12 seeds, and none with the planted bug. |
| `scenario/lag_test.go` | One backup always reported a lag. | With idle backups, the owner keeps its tile at 90 ms, sheds it without a failover from 100 ms to 2 s, and is replaced as soon as before if it fails. An owner that uses a whole core cannot shed, so it has the earlier limits beside idle backups: no failover from 200 to 700 ms, and one at 2 s. |
| `operations/late_owner_test.go` | The lag was 90 ms. | The limit on suspicions also holds at 100 and 300 ms, with a busy backup and during the shedding. |

**Failed attempts.** Sparing the checks' relayed probes did not suffice: a direct reply can still arrive first. Dropping all of their direct probes sent paths back to the relay.

**Cost.** None in the product.
