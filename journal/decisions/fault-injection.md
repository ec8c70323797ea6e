# Injecting the faults of a machine that keeps running

## Problem

`sheaf verify`, `sheaf bench` and `sheaf dev` could kill, pause and cut off real processes, each through a switch of its own. A slow disk, a full disk and a blocked
client port existed only in the simulator. The tools run without privileges, and the node must contain no fault code.

## Options

| Fault | Option | Outcome |
|---|---|---|
| Disk | `strace -e inject` | Not built. It needs another program, and stops the node at every system call. |
| Disk | FUSE, a loop device or a cgroup's I/O limit | Not built. Each needs a mount or root. |
| Disk | A seccomp filter whose notifications the parent answers | Chosen. It also works for etcd. Each write and sync makes a round trip to the parent, and io_uring must be refused, so only a run that selects a disk fault has it. |
| Client port | A TCP relay, like the one for datagrams | Not built. The node would need a second listen address, and every call would take another hop. |
| Client port | nftables | Not built. It needs root and a network namespace. |
| Client port | A socket filter, attached through `pidfd_getfd` | Chosen. Packets vanish as behind a firewall, and a healthy node pays nothing. |

The first socket filter failed with `EOPNOTSUPP`: Go listens with Multipath TCP by default, and such a socket takes no filter. The nodes of these runs get `GODEBUG=multipathtcp=0`.

The injected full disk fails every write. A real ext4 disk accepts overwrites of the preallocated segment, so the moment at which a node notices it depends on the load,
and no time limit could be checked.

## Measuring an outage from the history

The gaps between acknowledgements cannot show an outage, because the writers rest, and a slow disk still acknowledges. The time for which a call was pending overstates it, because one call
to a blocked port waits for 2 s while later ones succeed. The checker sorts a tile's writes by their send times, and adds the intervals between two neighbours that both failed or took over 300 ms. That is a lower bound.

## What the new faults found

[health.md](health.md) lists the faults in the product. In the tools:

- A generation whose `apply` had timed out counted as applied, which gave false violations of P11 beside the true one of recovery.
- The tests ran twelve clusters at once on sixteen shared cores. In the failed runs a node almost never answered two probes within 150 ms, a tenth of the writes timed out, and redundancy never returned.
  Each cluster needs most of a core and its load is an open loop, so the tests now run one cluster for every eight cores, and at least two.
