# `--bootstrap` creates only the first cluster of its hosts (K205)

## Problem

With the flag left in a unit file, nodes that all started on wrong, empty directories created a second cluster, whose empty borders read as agreed.
[Two tests](expected-identity.md) ignored the flag if the recorded directory still held data, or if the file system had changed. Each guessed at the operator's intent, and each had a gap:

| Start | Why the flag still acted |
|---|---|
| The directories were renamed, or a bind mount of the same disk is missing | Same path, same file system |
| The data was moved, and the new path is mistyped | The recorded directory is gone, and the new path has no record |
| A container with a persistent record and a mistyped path | Both keys of the record have changed |
| One host has no record | Its flag alone permitted the creation |
| The shipped manifest, before its identity is published | A pod keeps no record |

## Decision

Both tests are deleted. Each node tells the creator which cluster its host has recorded, and one record blocks the creation until `sheaf cluster init --abandon ID` names it.
The new cluster overwrites the records, so a script that repeats the command cannot give up that cluster too. The flag no longer lets a node join another cluster than its record's.

- A host that cannot write a record ignores the flag, which would never lose its effect there.
- A directory from `XDG_STATE_HOME` gets a record that depends on neither the namespace nor the path. The default directory does not: tests in separate network namespaces share it, with equal addresses.
- A record holds the boot ID, because a reboot gives the IDs of all but the initial network namespace to unrelated ones, whose first creation a stale record would block.
- The unit, the manifest and the manual no longer contain the flag. `sheaf cluster init --wait` replaces it. The tutorial keeps it, in a command that is typed once.

| Option | Verdict |
|---|---|
| Remove the flag | Closes the rest below, but breaks the first start of every deployment, script and tutorial of 6f7d712, also on hosts that have never held data |
| Exit if the flag meets a directory with data | Exposes a forgotten flag only if the first restart is on the right directory, and turns a harmless restart into an outage |
| Allow the flag at a new path if the recorded directory is gone | Keeps test scripts with temporary directories working, but is the second row above |
| Plain `cluster init` gives up the record | The status of a waiting node advises that command, and a deployment job may run it each time |
| Keep the record beside the topology file | That is often read-only, a pipe, or rewritten at each start |

The cost: deleting the data and starting again with `--bootstrap` at the same addresses now waits for one command, which the status and the log print. `sheaf dev` keeps its records in its own directory.

## Scratch clusters

That cost also stopped every script that creates clusters in turn at fixed addresses, each in a directory from `mktemp`, as the manual of 6f7d712 allows: three reproductions of K13, and a measurement of two topology sizes.
An empty node therefore ignores a record if all of these hold:

- The recorded data directory was inside the temporary directory, where no data is expected to last.
- The node's data directory is another.
- Its topology file is in another directory. A mistyped `--data-dir` or a missing mount leaves that unchanged.

Without the first condition, a deployment that is moved without its data would be created again, empty. With it, nothing changes for a cluster whose data is anywhere else.
A node with data still compares every record, so the directories of one scratch cluster are refused in the next. A script that deletes its data and reuses the paths still needs `--abandon`, or its own `XDG_STATE_HOME`.

An independent check objected that P1 forbids this: a copy of the deployment directory without its data, started with the flag, answers `AGREED` without the first cluster's writes.
Those inputs equal a script's second cluster, so no rule separates them. The scripts are far more common than data worth keeping in the temporary directory, so the rule stayed, and K242 listed the deviation. It has [since been deleted](../bugs/identity-and-addresses/k242-scratch-exemption.md).

## A crash of the creator

A record is written only once its state is durable. A creator that was killed in between restarted with a directory and no record, and waited for its peers, which were empty and could get the state only from it.
That happened in 5 of 48 runs with a kill 3 to 8 ms after the creation.

The creator now writes `prepared ORIGIN` in place of its directory's missing record before it installs the state. That admits a directory of this origin if no record names another, and any other start on the path removes it.
An ordinary record would not do: after a crash before the state is durable, it would block the next creation. That note never overrode a record, so a creation with `--abandon` kept the window, as did a host that keeps no record, until [K244](../bugs/identity-and-addresses/k244-crash-of-the-creator.md) was fixed.

## What remains is a first creation

Suppose that no host has a record, every directory is empty, and a node has the flag. Take a second world in which no cluster has ever existed, and the operator types the same commands.
The nodes' inputs are their arguments, their files, their directories, their records and each other's messages. All are equal in both worlds, since the earlier directories are at paths that no input names.
Any rule therefore acts alike in both, and in the second it must create the cluster. This includes a file in which every node has another name or address, and containers that keep no record.
The earlier directories stay intact, and a client that was connected to them refuses the new cluster.

## Checks

`TestBootstrapOnWrongDirectoriesCreatesNoCluster` runs the first four rows with real processes. The randomized simulator never empties all machines at once, so two scenarios and a planted bug cover the rule.
