# The request buffers of HTTP/2 are counted from its frames

## Problem

net/http buffers up to 2 MiB for each connection, whether or not a handler reads, and shows nobody the size (K165). The earlier attempts in
k165-unread-stream-buffers.md reserved windows in the handler, which came too late, or shrank the windows, which broke large forwarded writes.

## Decision

The server returns every byte that it has consumed or discarded to the connection's window. The bytes of DATA frames in, less the increments of
WINDOW_UPDATE frames out, are therefore exactly the buffered ones. A wrapper reads the nine-byte frame headers in both directions, and stops
reading a connection with more than one frame buffered while all together exceed a twelfth of the memory limit.

The wrapper needs plaintext, and net/http reads a `*tls.Conn` directly. The listener therefore runs TLS itself, and net/http sees HTTP/2 with prior knowledge.

| Option | Why not |
|---|---|
| Socket bytes less the bytes that handlers have read | Headers, TLS records and discarded bodies make it drift upwards on every long connection. |
| Large windows for the first connections, and small ones for the rest | With 2,000 clients, peers would get the small ones. |
| Evict after 500 ms, as for responses | Under overload a healthy stream waits up to a write's deadline of 1.9 s. |

A paused connection can hide the WINDOW_UPDATE for which its own handler waits. It is closed after 3 s without progress.

With 200 connections that read nothing and a limit of 128 MiB, the peak resident size was 150, 148 and 153 MiB, and 299 MiB in one run before.

## Cost

The unread bytes wait in the kernel's socket buffers instead. Each connection still has 16 KiB, and the frame that it is reading, outside the count.
