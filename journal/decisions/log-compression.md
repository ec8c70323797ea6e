# Compressing the log

## Problem

A small write in the packed city sent 572 peer bytes against a target of 350, and S2 compressed each log byte up to five times: for two backups and in three replicas' pages.
A throwaway build counted the bytes for each write in a city of 600 tiles on four nodes, before S2:

| | Before | With 6c92782 |
|---|---|---|
| The write's record, of which its cell is about 60 | 137 | 43 |
| Snapshots | 70 | 5 |
| Learned cells | 40 | 15 |
| Cells of wide strips | 16 | 6 |
| Appends to both backups, with their headers | 586 | 188 |
| Acknowledgements | 40 | 41 |
| **On the wire, after S2** | **512** | **348** |

The snapshots' figure flatters: a tile of the city now has about 20 kB of live data, so it begins a snapshot at the minimum of 128 kB, which few tiles reach in a run of 10 s.
In a long run they should add about a fifth to the log, or 25 bytes on the wire. That is an estimate.

## Options

| Option | Why not |
|---|---|
| Shorter producer IDs | Clients choose them, and the ID is only 30 of the 137 bytes. |
| A compact record that stands alone | About 65 bytes on paper, since each still needs a strip, a field, an origin and a timestamp in full. |
| Handles that the snapshot defines | A write that follows the start of the log may precede the snapshot step that defines its handle. |
| Snapshots at eight times the live data | A new owner would load that much more, and small tiles no longer need it. |

**Chosen:** a lossless transcoder at the one place where records enter the log, with a direct-mapped dictionary that lasts from one snapshot to the next. The rest of the node still builds and
reads the old records, so there is one parser for all stored formats. The price is that a log can be read only from its start, which every loader did anyway.

A snapshot used to begin at the commit offset. The records between that and the end of the log are already compressed against earlier ones, so it now begins at the end, and its first step waits for their commit.
The simulator's checker reads every replica again after each trim and truncation. Planted bugs that omit either reset fail within 30 and 160 seeds.

## Each change alone

Two clusters of 400 tiles ran at saturation at the same time, on five cores each of a busy machine, and changed cores between runs. Runs one after another differed by a factor of two, and showed nothing.

| Change | Thousands of writes/s without | With | Bytes per write |
|---|---|---|---|
| Compressed records (6c92782) | 49, 56, 56 | 61, 70, 85 | 175 to 101 |
| No S2 for log pages (808a00d) | 54, 60 | 53, 62 | |
| No S2 for appends or bundles (44e5041) | 61, 58, 64, 66 | 66, 68, 65, 68 | 102 to 124 |

Removing the pages' S2 gains nothing measurable, but it no longer saves much memory either. On 50 one-core machines, S2 for appends and bundles saved 3% of the packets: the p99 was 73 and 74 ms with it
and 77 without. Bundles are therefore gone. An append is still compressed while that saves a third, for the sake of text values; that rule was not timed.

## Wrong guesses

- *Limits in bytes can stay.* A snapshot step of 2 kB and a lazy batch of 8 kB used to shrink to a third on the wire. Unchanged, they doubled the p99 on a capped link, so they were scaled, as were the steps of loading.
- *More batches in flight lower the latency.* Eight instead of two gave a dense p99 of 74 ms, and a packed p50 of 3.7 and 3.9 ms against 3.8.

## The capped storm

Its cap is twice the steady traffic, so each saving tightens it. Its three seeds then failed, and counting one machine's bytes by message type showed feedback loops that had always been there.
The rows add up. They cover seeds 1 to 10 at 48 tiles, with targets of 1.5 times the steady p99 and 3 s.

| | Seeds that miss | Worst p99 ratio | Worst time to agree, s |
|---|---|---|---|
| e8af78c | 2 | 1.69 | 4.0 |
| Compressed records | 7 | 3.49 | 3.4 |
| Scaled steps and batches | 2 | 2.01 | 3.9 |
| A suspicion is repeated no faster than the round trip | 1 | 1.63 | 3.9 |
| Broadcasts are timed by their own acknowledgements | 1 | 1.54 | 3.9 |
| A query for an owner travels in the class of the unanswered message | 1 | 1.36 | 3.9 |
| Exchanges in the gossip class share the broadcasts' estimate | 0 | 1.23 | 2.1 |

The gossip class had a standing queue of 200 ms that no peer's round trip showed. Its messages timed out and were repeated, and each timeout sent three queries in the commit class.
Letting two small repairs share a flight of the congestion window also met the targets (2.9 s), but added nothing to the last row, and was not kept.

## Catch-up beside waiting overlaps

A paced catch-up now needs 40% of its former bytes, so its share of a contended gossip budget fell from a quarter to a tenth. At 8,000 bytes/s and over five seeds, that lowers the default policy's
energy integral by 12%. Its ratio to `uniform` is 0.47, 0.34, 0.37, 0.42 and 0.44, against 0.51, 0.32, 0.42, 0.42 and 0.42 with a quarter. At e8af78c it was 0.34, 0.26, 0.31, 0.40 and 0.42; the generated city's
placement has changed since, and the difference is not explained.
