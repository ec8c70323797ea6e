# JSON responses

## Problem

The server writes cells straight into the protobuf wire format. For a JSON client it then decoded those bytes into the generated
structs and passed them to protojson, which walks them by reflection. A tile of 1,000 cells took 6.8 ms as JSON and 1.5 ms as
protobuf, the largest ratio in `BenchmarkCalls`.

## Options

- **A second encoder from the node's results to JSON.** Not built: it would repeat every rule about which fields a response has.
- **A transcoder from the wire format, driven by the descriptors.** Built. It knows no message, so a new field needs no change, and
  whatever it does not handle (packed lists, infinite numbers, unknown enum values) takes the old path. A fuzz test compares it with
  protojson byte for byte; 850,000 inputs found no difference.

The first version wrote properties in wire order, which needs no buffer. The server's encoders put an event's cells before its status and
a version before its value, so the output was valid but no longer looked like the manual's examples. It now sorts each message's fields.

## Result

`go test ./test -run '^$' -bench 'Calls/^(1000|10000)$/json' -benchtime 20x`, three alternating runs on a busy 32-core machine (load
average 34), in ms. Nothing else differs between the columns.

| | cells | through the structs | transcoded |
|---|---|---|---|
| `ReadTile` | 1,000 | 4.5, 8.0, 6.8 | 2.6, 2.5, 2.0 |
| | 10,000 | 61, 34, 48 | 15, 13, 11 |
| `Write` | 1,000 | 12.6, 13.9, 13.3 | 10.2, 9.2, 9.0 |
| | 10,000 | 101, 99, 84 | 68, 64, 52 |

## Requests

protojson took half of a node's CPU under large JSON writes. A write request in the usual spelling is now transcoded with the same descriptors, from the tokens of `jsontext`. Anything else, and every
invalid text, still goes to protojson, whose errors name the misspelt property. A fuzz test compares the two; 575,000 inputs found no difference.

`go test ./internal/server/codec -run '^$' -bench JSON -count 3 -cpu 2` on a shared host, in µs for 64 cells. Both transcoders stay.

| | through the structs | transcoded |
|---|---|---|
| request | 222, 261, 299 | 45, 43, 45 |
| response | 451, 417, 448 | 36, 35, 34 |
