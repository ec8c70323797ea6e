# K351: a power cut early in a restore left tiles waiting

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md), which had caused it.

**Symptom.** All nodes were killed about 0.2 s into a restore of directories. After the restart, some or all tiles waited for `accept-data-loss`.

**Cause and fix.** The marker's steps were not ordered with the others.

| The next process | Now |
|---|---|
| met the host's old record, and drew another disk ID | The marker stays `unconfirmed` until the record fits the state |
| did not know that its tiles were still to be restored | The marker keeps the copy's revision, and stays `confirmed` until every log lists the new ID |
| drew another ID if the first had won an election before the marker changed (from the code; not seen) | The marker holds the ID before the node uses it |
| had stored the restore's gap, which its host's record lacked, and so refused earlier peers as a discarded copy does | The record judges the state at the marker's revision, which is what was copied |

The simulator's test of an interrupted restore had accepted the loss, and so hid the wait.

**Cost.** One more marker for each copy. While a host's old record cannot be replaced, each start refuses named tokens until it reaches the controller.

**Tests.** `TestRestoreSurvivesAPowerCutBeforeTheHostsHaveRecordedIt`, `TestInterruptedRestoreOfCopiesStillRevokesTokens` without the acceptance,
`TestMarkJudgesACopyAtTheRevisionThatWasCopied` and `crash_during_restore_refuses_node.py`.
