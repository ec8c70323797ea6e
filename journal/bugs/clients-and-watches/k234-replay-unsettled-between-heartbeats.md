# K234: a replay called a healthy overlap unsettled between long heartbeats

**Symptom.** With `--heartbeat 10s`, `sheaf replay` said `unsettled (unverified)` for up to 10 s before each write of a healthy overlap. The default for the city, 1 s, lost up to 650 ms.
A real fault was backdated by a whole heartbeat too, and an agreed event that had waited for a paused archiver was stored as `unsettled (timeout)`.

**Cause.** The archiver knew only the events. The node reads a watched overlap every 250 ms whatever the heartbeat, but reports a read that changes nothing only once in each heartbeat.
The recorder also had no status for "in contact, but without evidence", and used `unsettled`.

| Option | Result |
|---|---|
| Always use a heartbeat of 250 ms | The city's archiver once fell 14 s behind with it. |
| Infer the node's reads from its silence | Wrong while the node is paused. |
| Only rename the status to `unknown` | True, but a quiet overlap has no answer for most of the time before each write. |
| Let the next event date the last unreported read | Chosen, together with the new status. It adds no read and no message, and 2 or 3 bytes to such an event. |

A node that forwards the watch drops `previous_agreed_age_ms`, since it would have to add its own delay. The archiver calls the owners, and otherwise gets `unknown`.

**Tests.** `TestReplayIsAgreedUpToAWriteBetweenLongHeartbeats`, `TestEventDatesTheLastCheckBetweenLongHeartbeats` and `TestTimeIsUnsettledOnlyNearATimelyUnsettledEvent`.
`TestReplayMatchesTheRecordedHistoryUnderFaults` compares a replay of every 25 ms with the recorded writes and reads, through partitions, a kill and pauses.
In one run, heartbeats of 250 ms and 2 s gave 626 and 628 agreed replays of 824.
