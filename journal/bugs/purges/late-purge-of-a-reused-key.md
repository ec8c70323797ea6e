# A key that was deleted again was purged late

**Found by** an independent model-run history check.

**Symptom.** With `--purge-delay 2s` and 60 keys that three tiles deleted repeatedly, a delete stayed listed for up to 30.7 s.

**Cause.** A purged cell waits in a queue for its removal, and the sweep stops at the first one that is still in the history of 6 s. A cell that was deleted again kept its position
there, and so waited for each such cell ahead of it in turn.

**Fix.** Purges and removals have separate queues, and a cell can be in both. The longest wait in the same run is 4.3 s.

**Cost.** A second queue.

**Test.** `TestPurgedKeyThatIsDeletedAgainIsPurgedInTime`.
