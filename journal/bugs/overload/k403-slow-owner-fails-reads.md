# K403: A slow owner fails its reads, and keeps its tiles beside idle backups

**Status.** Open. No fix has been tried.

**Found by** a model-run test of overloads on one busy host, with balancing off. 5b7b50f2 has it too.

**Symptom.** An owner of 80 tiles with 5,000 writes and 5,000 reads a second is limited to 0.27 cores. Its writes stay timely, but from 8 to 16 s later only 2 to 64% of the reads succeed within 2 s.
No tile moves, although each backup uses 0.05 cores and P8 counts a slow machine as failed. If the node is stopped instead, its backups serve everything in time.

**Cause.** Not traced. [Shedding](k293-slow-owner.md) follows only the event loop's lag, which the node presumably keeps low by queueing and refusing reads.

**Test.** `overload/slow_owner_keeps_its_tiles.py` in `test/knownbugs` is expected to fail. It showed the bug in three runs of three on a busy host.
A first version gave the owner 0.2 cores, with neither a fixed core nor a higher priority, and the tiles moved in all three runs.
