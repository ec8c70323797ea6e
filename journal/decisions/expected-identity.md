# The identity comes from outside the directory (K13, K96)

## Problem

Two directories of an earlier cluster formed a quorum on hosts without a record, and acknowledged writes that vanished. Their disks, files and hosts are those of a right cluster
that has lost its third machine, so [no rule on them](../bugs/identity-and-addresses/k13-foreign-cluster.md) can serve one and refuse the other. The attempt to wait for every node had failed only because nothing could end that wait.

## Decision

`--identity` ends it. A node expects the flag's identity, or else its host's record.

| Expected | Before | Now |
|---|---|---|
| another | served once every node showed the directory's identity, or the record was deleted | waits for the flag |
| none | served | waits for the flag, for a confirmed peer at an address of its file, or for every node |
| another, and the directory is empty | joined the cluster of its file | joins only with the flag, with `--bootstrap`, or as a founder |

The first exception went because one wrong path in a shared unit file puts every node on the wrong directory. K96 was that exception failing for an empty machine; the restore now always names the identity.

| Option | Result |
|---|---|
| Without a record, always wait for the flag | Every container without a persistent record, and every upgrade from formats 2 and 3, would stop once. Neither remaining case displaces a cluster: an empty node would join the same running one, and if every node of the file has the directory, no other cluster runs at those addresses. All directories being wrong on hosts that all lack a record stays undetected. |
| The identity in the topology file | The file exists before the cluster, and a wrong file would bring its own. |
| A command that confirms the running nodes | It needs no restart, but does not help a container at its next start. |
| Refuse `--bootstrap` on a host with a record | It would stop a stray flag beside missing mounts, and also every deliberate new cluster on used hosts, as before a snapshot restore. The record holds the directory's file system instead, and the flag is ignored if that has changed. An independent check then got an agreed, empty border from a mistyped `--data-dir` (K205), so the record also holds the path, and the flag is ignored while that directory has data. It still creates a cluster if every directory was emptied or no host has a record, unless the node has `--identity`. [Both tests were later replaced](one-time-creation.md) by this very option. |

An upgrade from format 2 or 3 with a lost disk now needs the flag. Counting the empty node as agreeing would be K13 with a third machine that is new instead of down.

## The record's key

It included `SO_NETNS_COOKIE`, which Linux does not keep: `setup_net` takes it from a counter, the option is missing before 5.14, and recent kernels give the initial namespace the constant `NET_NS_INIT_ID`, 7.
A kernel upgrade, or any restart of a container, therefore dropped the record. A second record is now keyed by the data directory's path.

The first version keyed it by name and address alone, with the boot ID to choose between the two. The second run of one test script then waited for the flag, because the first had used the same addresses in another namespace.

## A wrong `--identity`

The promises excluded it for a while, although 6f7d712 had no such exclusion. It needs none. A node with data refuses a flag that its directory contradicts, an empty one joins no other cluster than the flag's, and neither creates one.
A node whose flag and directory agree is refused by a running cluster of another identity. If a quorum has both, the nodes are that other cluster, exactly as in its documented restore, and no directory of the first changes.
