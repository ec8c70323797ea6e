# K203: a virtual machine that is reverted with its memory can lose an acknowledged write

## Problem

A voter is verified while its process has the nonce that the epoch lists. That shows that it has forgotten nothing, unless a hypervisor reverts the process together with its disk.

The simulator cannot copy a process, so the experiment restarted one on an old disk image with its earlier seed, which gives it the same nonce. The owner a committed a write with b while c was cut off. Then a crashed and b was reverted.

| b has | 20 seeds |
|---|---|
| its earlier nonce | b and c elect, and the write is lost in all |
| a new nonce | the tile waits for a in all |

## Decision

It is an open bug. The fault model lets one machine come back with an old copy, so the loss breaks P1. The case was first added to what the promises
do not cover. That narrowed a released promise, and was undone. `simulateRevertWithMemory` in `test/knownbugs` repeats the experiment, with the new nonce as its control.

No fix is built, because the protocol alone cannot tell: b and c are in the state that they would have if b had only been paused before the write, and then they must elect (P8). Only a holds the difference.

| Option | Result |
|---|---|
| Peers notice that b's packet counter or clock has gone back | Not built. It needs a peer that has heard from b since the snapshot and still runs, which c need not have. |
| The VM generation ID | Not built. Linux's `vmgenid` driver passes it only to the kernel's random number generator. |
| Never count a voter after a pause | Every stall of one backup beside a failed owner would stop the tile. |

A reverted process also repeats its session's AES-GCM nonces. A snapshot of the disk alone is an ordinary old copy.
