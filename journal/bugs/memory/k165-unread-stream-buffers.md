# K165: HTTP/2 buffers exceed the clients' share of memory

**Found by** a model that compared the manual with the promises of 94a9312. The bug is open.

**Symptom.** 200 connections each send 2 MiB on four write streams, and accept no response. A node with a limit of 128 MiB reaches over 200 MiB (L6).

**Cause.** Connections and their receive buffers are outside `client_bytes`, as [K51](k51-uncounted-client-memory.md) records.
In Go 1.26.8, net/http copies each DATA frame to its stream's buffer whether or not the handler reads (`processData` in `h2_bundle.go`).
Only the windows bound that: 512 KiB for a stream and 2 MiB for a connection. They are settings of the whole server, and a handler can neither change them nor see the buffered size.
These buffers took 74 of 140 MiB in a heap profile.

## Failed attempts

Each row has three runs of the test on a heavily loaded machine. It accepts 192 MiB, and its control reached 116 to 129 MiB.

| Attempt | Peak resident size, MiB |
|---|---|
| No change | 207, 246, 257 |
| 1. Count the window of a paused stream | 207, 245, 316 |
| 2. The same, once its response has been blocked for 20 ms | 204, 223, 227 |
| 3. Windows of 64 KiB for a stream and 256 KiB for a connection | 141, 141, 143 |

Attempts 1 and 2 reserved 512 KiB for each stream whose pipeline was full, up to 2 MiB for a connection, from an eighth of the memory limit.
A refusal ended the stream and freed its buffer. Neither lowered the peak clearly: with attempt 2 the buffers still took 50 MiB, against a limit of 16 MiB.
The likely reason is that they also fill while a handler only waits for the CPU. Attempt 1 would also end the streams of clients that do read (W4).

Attempt 3 passes the test, but is worse than the bug. A forwarded write of 4 MiB needs 64 round trips, so by calculation it misses its deadline of 1.9 s from a round trip of 30 ms.
The buffers also remain outside `client_bytes`, and can take over a quarter of the memory limit.

## Rejected by calculation

| Approach | Result under a limit of 1 GiB |
|---|---|
| Count each write stream's window in `call_bytes` at admission | About 450 streams on separate connections are admitted instead of 4,600. They then exclude the calls of peers. |
| Count each connection's window | The clients' whole third holds 170 connections instead of 6,241. |
| Divide that third among all connections | Each gets 56 KiB, which is below HTTP/2's initial connection window of 64 KiB. |

## Not tried

- Count the DATA bytes of each connection until a handler reads them, and stop reading clients' sockets at a limit. That needs a frame parser between TLS and net/http, or another HTTP/2 server.
- Give peers large windows and clients small ones, which needs two servers and a choice between them before the first request.
- `handleWriteStream` keeps a stream's buffer after a receive error until its sender has ended. Attempts 1 and 2 called `discardBody` there; its effect alone was not measured.

**Test.** `test/knownbugs/limits/unread_streams_exceed_client_share.py`, an expected failure.
