# Rotation of tokens, the cluster key and certificates

## Problem

A node read its credentials once. Replacing a token refused writes until every client had restarted (K189), and replacing the cluster key or the authority stopped the cluster.

## Options

| Option | Verdict |
|---|---|
| Keys in the cluster state | A stolen node would receive the new ones |
| Two steps: add, then drop, with the initiator trying both keys | Doubles the handshakes, and a certificate cannot be tried twice |
| Three steps of files that nodes follow | Chosen. Any two parties that are one step apart accept each other |

The usual mistake is the next step before every machine has the last. Each node reports a digest of its credentials, and each step waits for those. Clients cannot be checked.

Following files has a danger that restarts lacked: a wrong directory, copied to every machine, would cut all links at once. Consecutive steps always share a key and an authority, so a node keeps its own if the files
share none. Token hashes that are replaced outright are added, and the old ones last until a restart. That also makes the procedure of 6f7d712 safe, if the clients get the token before the restarts.

## What went wrong

- A node checked its files at most every 100 ms after an unknown token, and skipped the check in between. `sheaf status` right after a copy then listed nodes as refusing. A caller now waits for the next check, at most 20 ms.
- The node closed a multiplexed connection when its token was dropped. No write failed, but every watch on it was unsettled for a moment, and at 400,000 watches all would reconnect at once. The client now replaces the token in a frame.
- A session outlives the keys of its handshake, so dropping a key alone would not have excluded a stolen node. A session records its key and issuer, and ends with them. After the second step each node renews its sessions, 100 a second, so that the third ends none.

## Results

Five machines in network namespaces, each with its own export, under `sheaf bench` at 600 writes/s:

| Procedure | Refused or unknown writes | Failovers |
|---|---|---|
| Upgrade from 6f7d712, finalization, and `admin.sha256` copied afterwards | 0 | 0 |
| Rotation of everything, 8 s | 0 | 0 |
| The same with `--retry-timeout 0` | 0 | 0 |
| A named token replaced, with `--retry-timeout 0` | 0 | not counted |

With one machine cut off, a revocation returned after 1.06 s and had ended all five watches. That machine refused the token 0.37 s after its link returned.
