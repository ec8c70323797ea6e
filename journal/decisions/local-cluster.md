# Running many nodes on one host

The benchmark, the checker, the end-to-end tests, `sheaf dev` and `sheaf machine` all start node
processes, so they share `internal/platform/supervisor`; `internal/testing/localcluster` adds the faults. The rejected options below were ruled out by
reasoning, not built.

**No leftover process.** Cleanup in the parent cannot run after SIGKILL, and a paused child cannot
notice a closed pipe. Each child therefore gets `PR_SET_PDEATHSIG` with SIGKILL. The kernel sends it when
the creating *thread* exits, so one goroutine that never gives up its thread creates all children.
A test kills a supervisor that has a stopped child.

**Ports.** Binding port 0 and closing it races with every outgoing connection on the host, and again
whenever a node is down. Ports come from below the ephemeral range instead, in blocks of 64, each locked
by listening on its first port. Lock files would need a shared directory and would not follow network
namespaces.

**Network faults.** Packet filters need root, and a switch in the node would ship fault code to
production. A relay instead listens on each node's `peer_address`, and the node on `--peer-listen-address`. (At first each
node got its own copy of the topology that pointed at the relay. A replicated cluster state gives every node the same addresses,
so that ended.) The relay adds a hop, so it is off by default; `sheaf dev` uses it. It covers peer datagrams only: client connections, and so cluster surveys, cross a cut.

**Readiness.** A probe cannot tell which process answers it. The first version could mistake another
cluster on the same ports for its own, so a start now fails if something already listens there.

**Topology copies.** `sheaf machine` runs its nodes from a copy of the file. Otherwise a node that
crashed during an edit would load a partial file, or a generation that the operator had not applied.

**Scale.** `sheaf dev` on a New York subway import (496 processes, relay on) was ready in 4.9 s and
stopped in 1.1 s, with 6.7 MB of anonymous memory per node: one run, on 32 vCPUs under a load average of
130. `sheaf dev` refuses a topology if 6 MiB per node exceed the available memory.

**Threads, not memory, were the limit.** A start of 2,000 processes failed at about 1,770 with
`pthread_create failed`, and other programs on the host could not fork either: each node had 16.7 threads
and `kernel.pid_max` was 32,768. With `GOMAXPROCS=2` a node has 9.7, so that is the default above 500
nodes, and a count that cannot fit is refused. 1,000 processes were then ready in 6 s, settled, and stopped
in 3 s (one run). 2,000 should need about 21,000 threads; that was not run again on the shared host.
