# Why a million seeds missed two lost writes

Two hand-written scenarios lost acknowledged writes after a change of backups. The simulator had passed a million seeds.

## What it never tried

| assumption in the harness | what replaced it |
|---|---|
| One topology for the whole cluster | Each machine has its own file. An image includes it, and a roll-out installs it machine by machine |
| A replaced backup counts as the disk loss | It does not, unless it is the node's only backup |
| A run lasts at most 14 s and changes random nodes | One run in 16 lasts 40 s and changes the backups of one node |
| A fatal error fails the run | On an old file it is a refusal, and the operator installs the latest |
| Any datagram from a backup shows that it is in reach (P5) | Only an acknowledgement does |
| A retry is exempt from P5's 100 ms | It is exempt only while the owner's disk is stalled |
| No sequence is reused | One producer's request in 12 is followed by a different one with its sequence |

Failing seeds with one fix removed at a time:

| fault | seeds that fail |
|---|---|
| An owner returns with an old topology file | 7 of 5,000 |
| A former sole backup is believed | 2 of 30,000 |
| A request waits behind an earlier write's commit timeout | 3 of 5,000 |

With all fixes, seeds 1 to 40,000 passed. The wider runs also found a third fault: an owner with a disk two generations old and the latest file
refused to start for good, because it compared the file with its own header instead of the adopted one.

## The fixes in stored format 1

A backup stores the generation under which an owner that replaces a backup fenced it, keeps it through a release, and reports it.
The first attempt stored it at every fence. A file that the owner then refused, for dropping a strip, left the previous file unable to start.

Refusing any owner whose file is older than a backup's is simpler, but would stop a node that crashes during a roll-out.

Replacing the only backup on two machines still loses writes if the owner is wiped meanwhile (3 of 20,000 seeds). Nothing then names the
former backup, so that change counts as the disk loss.
