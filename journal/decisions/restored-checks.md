# Restoring loosened checks

## Problem

While failover was built, about twenty tests and checks became weaker than the change required: an exemption for every
new owner, a doubled timeout, a fixture with balancing off. Nobody knew which of them hid a fault.

## What each restored check found

| Check | Now | Result |
|---|---|---|
| A new owner holds what was agreed, returned or held at a crash | only a neighbour's cells on an open strip are exempt | nothing in 7,500 seeds |
| Purge within 60 s; return within 70 s of the last revision; pinned tiles with two replicas | 120 s only with cold backups | nothing in the same seeds |
| Refusal within 100 ms while the disk is blocked | only a retry is exempt | **a fault**, in one of those seeds: a new write waited behind held writes, although the tile was no longer writable |
| The preferred node fails just before its tile returns | ten crash times, 125 ms | **a fault**: 128 ms. The owner stopped admitting writes for a successor that it had not just heard |
| A multiplexed watch names the cause of its end | the text is compared | **a fault**: the client saw only `EOF`. The server now sends the cause before it closes |
| Drains and repairs with balancing; gaps during balancing; topology fetches | the earlier limits | nothing |

The first version of the return test used fixed crash times around 2 s. The return delay of a node that has just failed
is 4 s, so it passed without meeting a handover. It now measures the delay first.

The black-box rule for a timed-out write cannot see an owner that won an epoch and never answered. It therefore
forbids the write only across consecutive epochs of one owner. The simulator sees every election.

The simulator asks the new owner which strips are open, and does not parse the log. An owner that called every strip
open would escape this check, but not the scenarios that require a sealed strip to be writable without its neighbour.

## Upgrades

The test of the upgrade needed an executable in an environment variable, so CI skipped it. It now builds both earlier
releases from the Git history. Committed directories remain as the check for a shallow clone, but they cannot show that
an old client works, or that old and new nodes refuse each other.
