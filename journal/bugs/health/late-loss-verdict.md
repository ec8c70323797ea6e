# Packet loss was found late in a slow cluster

**Found by** other seeds of `TestLossIsFoundInAClusterThatIsSlowEverywhere`.

**Symptom.** Of 200 seeds, the verdict on a node with 30% loss took over 5 s, and up to 8.8 s, in 6 with round trips of 300 ms and in 3 with erratic disks.

**Causes and fixes.**

- A check that ran for a disk or for a partner measured the loss and ignored it. It then cleared the loss score, and delayed the next check by a second. Such a measurement now raises the suspicion, and only a check that has tested the links clears it.
- On long round trips few requests time out, because the answer to a later one arrives first, so the score rose too slowly. A gap in the answers to the [probes of a distant backup](../large-requests-and-slow-links/k80-distant-backups-lost.md) now counts too. Without this, 19 of 400 seeds still failed.

Of 1,000 seeds, one with long round trips now takes 5.1 s, and none with erratic disks exceeds 5 s.

**Cost.** More checks while every link is lossy.

**Test.** That test, which now runs 32 seeds instead of 4.
