# A SIGSTOP that never completes

**Problem.** On a four-core machine, `go test ./...` once ran into its 10-minute limit. `localcluster` had sent SIGSTOP to a node
that had just started, and `waitid(WSTOPPED)` never returned. The kernel reports a stop only when every thread has stopped.

**Cause.** A node compiles its topology on a thread of lower priority, and that thread used to exit after each task. The Go runtime
picks any thread for the task, including one that has submitted disk writes and therefore owns io_uring worker threads. An exiting
thread waits for its workers, uninterruptibly, while it still counts as a thread that must stop. If SIGSTOP stops a worker first,
neither makes progress until SIGCONT or SIGKILL.

The hang of the test itself was not reproduced. The mechanism was, with a program that repeats one `writeDurably` on a locked
thread while its parent stops and continues it:

| the thread | result |
|---|---|
| exits after the write | the 52nd stop never completed: one thread in state D in `do_exit`, `io_wq_put_and_exit`, and its `iou-wrk` in state T |
| is kept | 6,932 stops completed |

The task runner was the only code in a node that ended a thread, and it runs just after a start, which is when that test pauses.

**Options.**

- Count a thread in state D as stopped. That also accepts a thread inside a disk write, while `Save` copies the directory.
- Send SIGCONT and try again. The node then runs for a moment, and every other program that pauses a node needs the same loop.
- Keep the task thread for the life of the process. This was chosen; it costs one idle thread for each node.

Every operation of a `localcluster.Group` now also has a timeout, whose error lists the state of each thread.
