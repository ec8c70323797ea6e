# K258: `sheaf changes` synced its cursors but not its output

**Found by** an independent model-run test of the connectors, with a copy of a loop device as the power loss.

**Symptom.** After `changes --cursor-file F >> output` and a power loss, the output lacked 100 of 100 changes, and the next run succeeded.

**Cause.** The cursor file was replaced durably while the output was still in the page cache.

**Fix.** An output that is a regular file is synced before each update of the cursors, and a failed sync ends the command without one. A run also ends a line that
its predecessor has left partial, which would otherwise have swallowed the first repeated change.

**Cost.** One more fsync a second. The command cannot sync what lies behind a pipe; its help says so.

**Tests.** `TestCursorsAreNotSavedUnlessTheOutputIsSynced`, `TestCLIChangesBeginAfterAPartialLine`.
