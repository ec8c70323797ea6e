# K337: `changes --until-now` succeeded when it was interrupted

**Found by** an independent model-run test of the clients.

**Symptom.** A tile had no owner, and a supervisor sent SIGTERM. The command exited with status 0 and none of 20 changes.

**Cause.** A signal is the normal end of a stream that follows, and `--until-now` shared that path.

**Fix.** With that flag, an interruption saves the cursors and fails. The other commands that succeed at a signal have no end of their own.

**Test.** `TestCLIChangesUntilNowFailIfInterrupted`.
