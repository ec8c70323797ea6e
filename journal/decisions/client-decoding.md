# Decoding responses in the Go client

## Problem

In a profile of peerbench's driver at saturation with 64 writes in a request, `proto.Unmarshal` took 30% of the CPU. One goroutine
decodes a whole watch, so at more than 1 µs for a cell, a watch cannot exceed about 700,000 cells a second even if its handler does nothing.
The reflective decoder makes about 11 allocations for a cell, and fills each `oneof` through `reflect`.

## Options

| option | verdict |
|---|---|
| Generate decoders with a plugin such as vtprotobuf | Not tried. It adds a generator to the build and keeps one allocation for each message |
| One slab and one string for a whole response | Fewest allocations, but a caller that keeps one cell, as every watcher does, would keep the whole response |
| One struct and one string for each cell or result | Chosen |

The direct decoder handles only the usual forms, and hands anything else to `proto.Unmarshal`: conflicts, deletes, unknown fields and
damaged input. A fuzz test compares it with `proto.Unmarshal`. Since a wrong tag would only make it slow, another test counts allocations.

## Result

`go test ./client -run '^$' -bench DecodeResponse -benchtime 0.4s -count 3 -cpu 2` on a busy VM with 32 AMD EPYC vCPUs, worst of three
consecutive runs of each:

| | reflective | direct |
|---|---|---|
| a cell of a watch event | 1,447 ns, 10.9 allocations | 824 ns, 4.2 allocations |
| a write result | 647 ns, 6.1 allocations | 419 ns, 2.1 allocations |
| the cell with `GOGC=2000` | 1,115 ns | 493 ns |

The guess was a factor of five. The generated structs are large, about 450 bytes for a cell with its values, and the bytes allocated did
not fall, so clearing and collecting them now dominates. No end-to-end gain was measured: the owner's event loop is the limit in peerbench.
A direct encoder for requests was left out, because encoding is 10% of the driver's CPU.

## Judged again

The decoder was a candidate for removal, and is kept. A cell takes 613 to 681 ns against 1,167 to 1,208. In three alternating runs of the packed layout at 1ddf59e, the saturated generator used
5.7 to 6.0 cores with it and 6.3 to 6.4 without; latency and throughput did not differ. The deciding case is one busy watch, whose single goroutine would spend all of its time on decoding at 850,000 cells a second.
