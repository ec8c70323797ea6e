# Storage: a preallocated segment log

## Problem

Every acknowledged write waits for an fsync on two machines, so the cost of one durable append is on
the critical path twice. The node keeps its state in memory and only needs atomic blocks, replayed in
order, and a way to replace old ones. It must also never take a damaged disk for an intact one.

## Against Pebble

Commit 91d0411 has a block store on Pebble 2.1.7 and the driver (`internal/storage/pebblecomparison`, since removed).
Pebble ran without compression and with a 1 MiB cache; a checkpoint is one batch with a range deletion. Both engines took serial
durable appends, with a concurrent 1 MiB checkpoint after every 4 MiB, and were then reopened and the replayed length checked.
`GOMAXPROCS=2 pebblecomparison -engine E -block-bytes 1024 -blocks 15000`, and `32768` and `4000`; ext4 on a virtio disk of a busy
32-core AMD EPYC VM; the worst of three alternating runs in each column.

| block | engine | p50 | p99 | p99.9 | CPU per append | peak resident | reopen |
|---|---|---|---|---|---|---|---|
| 1 KiB | segment log | 158 µs | 731 µs | 2.1 ms | 102 µs | 12 MB | 17 ms |
| 1 KiB | Pebble | 278 µs | 997 µs | 2.9 ms | 205 µs | 36 MB | 46 ms |
| 32 KiB | segment log | 195 µs | 2,295 µs | 3.6 ms | 276 µs | 13 MB | 11 ms |
| 32 KiB | Pebble | 367 µs | 3,129 µs | 5.7 ms | 503 µs | 45 MB | 35 ms |

The guess was that the two would tie on latency, since Pebble's write-ahead log also does one write and one fdatasync. Pebble took
twice the CPU and 5 context switches per small append against 3. Its memory alone is the 40 MB that a whole node may use, and it
serves point reads that a node never makes. The tails at 32 KiB are within the noise: Pebble had the lower p99 in one round.

## How to allocate

2,000 appends of 1,032 bytes, each one `pwrite` and one `fdatasync`, in a throwaway program. ext4 on a
virtio disk, AMD EPYC, a shared and lightly loaded machine; the worst of three alternating runs.

| file | p50 | p99 |
|---|---|---|
| grows with each append | 367 µs | 1,251 µs |
| `fallocate` | 234 µs | 1,197 µs |
| zeros written and synced beforehand | 184 µs | 806 µs |

Zeros were fastest at both percentiles in each of the three rounds. They cost a second write of every
byte, on another goroutine. With that goroutine running, `go test ./internal/storage -run '^$' -bench
Append -count 3` gives a mean of 232 µs at worst. Recycling segments would remove the second write; it
was not tried.

A spare segment is half the size of the store, between 64 KiB and 16 MiB. A fixed size either wastes
gigabytes on 2,000 idle nodes or switches too often on a busy one, and doubling on every switch reaches
the maximum on every node in the end.

## Telling a torn tail from damage

At most one block is unsynced, so an intact record header after a broken record proves damage. The
header's checksum is seeded with a random salt, or a client's value could imitate a later record and
turn a power loss into a lost disk.

That rule cannot see the loss of the last file, or a truncation inside the zeros. A manifest therefore
names the live files, and each segment's header holds its size. The manifest is replaced when a spare
is allocated, so switching to the spare needs no disk operation.

Two cases remain that look like an old disk instead of a damaged one: a flipped bit in the very last
block after a crash (`Close` appends an empty record, so a stopped node is covered), and a truncation of
the last segment beyond its preallocated size. Recovery never trusts the local disk to be current, so
both are safe under the same rule as a rollback: one machine at a time.

`Open` reads and verifies all files before it replays the first block. Streaming would halve the peak
memory at start, but the caller would have to discard a half-built node on damage.

## After a failed fsync

Linux marks the pages clean, so the next process reads a block that is not on the disk, and its own
fsync does nothing. `Open` writes the last record again before it syncs. `memdisk` models this, and
`TestRandomFaultsLoseNoDurableBlock` fails without the second write.
