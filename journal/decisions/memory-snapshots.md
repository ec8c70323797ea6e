# K203: a virtual machine that is reverted with its memory can lose an acknowledged write

## Problem

A voter is verified while its process has the nonce that the epoch lists. That shows that it has forgotten nothing, unless a hypervisor reverts the process together with its disk.

The simulator cannot copy a process, so the experiment restarted one on an old disk image with its earlier seed, which gives it the same nonce. The owner a committed a write with b while c was cut off. Then a crashed and b was reverted.

| b has | 20 seeds |
|---|---|
| its earlier nonce | b and c elect, and the write is lost in all |
| a new nonce | the tile waits for a in all |

## Options

The protocol alone cannot tell: b and c are in the state that they would have if b had only been paused before the write, and then they must elect (P8).
The case was first added to what the promises do not cover. That narrowed a released promise, and was undone. It was then listed as a bug with no fix.

That argument overlooked the clocks. The monotonic clock of a paused process runs on, and that of a reverted one resumes from the snapshot.

| Option | Result |
|---|---|
| Peers notice that b's packet counter has gone back | It needs a peer that has heard from b since the snapshot and still runs. Two backups exchange nothing. |
| The VM generation ID | Linux's `vmgenid` driver passes it only to the kernel's random number generator. |
| Never count a voter after a pause | Every stall of one backup beside a failed owner would stop the tile. |
| The wall clock jumps ahead of the monotonic one | The step comes from a guest agent or NTP, possibly after the election. |
| **b compares its monotonic clock with c's (chosen)** | b's own memory holds the baseline, so c need not have heard from it since. The check is in the messages of the election itself. |

`internal/core/replication/lost_time.go` has the mechanism. A node that has lost time stops, and its next process is an ordinary old copy. That also
ends the reuse of its sessions' AES-GCM nonces. It costs one probe in 30 s for each node with which it shares a log and sends no heartbeat, and a few bytes in elections.

A reaction without a restart, in which b only abstains, would need a rule for when b may vote again. Stopping at once on one peer's word would let one clock that jumps
ahead restart every node that shares a log with it, so a third machine may vouch for b.

The simulator runs two clusters with one seed, stops one at the snapshot, and later moves its process into the other (`sim.Node.RevertTo`).

## What went wrong

- At first only b compared. It has no baseline for a c that restarted after the snapshot, so c now refuses a time that has gone back.
- The replies to these probes first counted as grants, which shifted the heartbeats, and their irregular period passed for a cost of writes in the mixing experiment.
- With a margin of 2 s, the hidden suspends of 3 s in `sheaf verify` ended nodes that had no supervisor. 8 s keeps the bound of 20 s.
- c then ignored b for the age of the snapshot, and b never learned why. c's replies now return b's last time.

## What remains

[A reverted owner and a long cut](../bugs/quorums/k203-reverted-owner-and-long-cut.md) were fixed later.
A snapshot under 20 s old is within the permitted error of the clocks' rates, unless the third replica has had a request from the process since. A hypervisor that advances the guest's monotonic clock on a restore makes
it a pause by every observation. `simulateRevertWithMemory` in `test/knownbugs` keeps that case. No real hypervisor was tried.
A hidden suspend of over 8 to 20 s now costs a restart, so the tile waits if its owner is down at that moment.
