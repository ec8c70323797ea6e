# The age of a watch event under clock slew

**Problem.** The client computed an event's age from `elapsed_ms` against a baseline that could move forward by 0.1% of the elapsed
time. chrony slews by up to 8.3%. A slow node clock then looks like a growing queue: after 3 s every event was unsettled, and the baseline
never caught up. The reconnection timer did not fire either, because it counted only lateness after a silence.

| option | result |
|---|---|
| let the baseline drift by 25% | rejected without building: a queue that grows more slowly is shown as agreed without bound |
| pings on the multiplexed connection | not built: sound, but ordinary calls through a proxy have no ping, so reconnection is needed anyway |
| reconnect after 2 s of staleness | sound, but at 8.3% the watch is unsettled for 2 s of every 5 (computed) |
| the same, and reconnect when a drifting baseline is 75% of the limit ahead of the fixed one | chosen: no unsettled event in 100 simulated seconds at 8.3% and 15.4% (`TestWatchClockUnderSlewAndDelay`) |

**A trap.** A new stream shares the connection, and so the queue, of the old one. If its baseline came from its own fastest response, each
reconnection would forgive the standing delay. The baseline is therefore the request's time
([watch-behind-standing-delay.md](../bugs/clients-and-watches/watch-behind-standing-delay.md)).

**Limit.** A node clock that runs fast hides a queue that grows at the same rate or less.
