# A restart checks the topology as a reload does

The cluster state has replaced this check ([live-topology.md](live-topology.md)); commit 3fe54e3 has its code.

SIGHUP refused an unsafe file, but a restart applied it. A node compared the file only with the data in its own
log, so a tile that the file moved *to* the node looked new: two nodes owned it, and the new one reported an
occupied border as agreed and empty.

| Option | Stored for each node, 2,000-tile city | Result |
|---|---|---|
| `sheaf machine` compares with its copy of the file | 8.05 MB for a machine | Leaves `sheaf node` unchecked, and the copy needs free disk space. |
| Each node stores the hashes that concern it | Not built | Needs a second implementation of the rules of `topology.Diff`, and its errors cannot name anything. |
| Each node stores the file | 8.05 MB | 16 GB for 2,000 nodes on one host. |
| **Each node stores the file with gzip** | 0.91 MB | One implementation of the rules. An operator gets the previous file back with `zcat`. |

A start with an unchanged file decompresses and compares bytes, which allocates 8 MB beside the 66 MB of loading the
file. The first start with a new generation also loads the previous one and runs `Diff`, and allocates 211 MB in all
(`go test ./internal/platform/generation -bench CheckCity -benchmem`).

The file is stored once the node has been ready. Storing it at the start would lock out the previous file after a
start that fails, such as one on a wiped disk whose backups hold data that the file drops. With failover a node is ready
as soon as its tiles have owners anywhere, before it has loaded them, so a node that had no file to compare with waits until it owns them.

A refused start fails instead of falling back to the stored file. A machine restored from an old image would otherwise
run an old generation and look healthy.

**What remains.** An empty directory has nothing to compare with. Neither has one that an earlier release wrote, until
its first start. A node that has missed generations may be refused although each step was safe; it then starts on an
empty directory, like a replaced machine. A wiped node whose file gives it other nodes' tiles does not get them, because a tile is
created only if all of its replicas agree on its placement. A wiped node whose file takes tiles *away* from it stores that file.

**The machine's copy is in memory.** Nodes inherit it as a `memfd`, so a start works on a full disk, and the code that
rewrote the copy after a wipe is gone.
