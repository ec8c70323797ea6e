# Real-time tests failed now and then

**Found by** repeating them on a host with 5 to 11 runnable threads for each core. In each case the node answered rightly, and the test was wrong.

| Symptom | Cause | Fix |
|---|---|---|
| `TestForwardedErrorsKeepTheirCodeAndOutcome` got `unavailable` for another tile's session | It called before a controller had confirmed the node | Each test cluster waits for that |
| Large writes ended in the commit timeout | The host did not run the process for most of 1 s | The nodes' `testClock` leaves out such periods |
| `TestWatchWithoutOwnerKeepsReportingUnsettled` could not open its watch | It had cut the owner timeout to 50 ms | It uses the default of 1 s, and the watch must outlast twice that |
| `TestClientFollowsTileToNewReplicasUnderLoad` counted too many topology fetches | The client's first fetch asks a further node after each 100 ms | That fetch and the later ones each have their own bound |
| `TestPagedReadListsEachKeyOnceWhileKeysAreAdded` had a token accepted after a restart | The tile had failed over, so the test restarted a backup | Its cluster has a failure timeout of 1 min |
| Two tests of unknown tiles got `unavailable` at the same time | Probably the confirmation timed out, beside simulations that filled every core | The five packages that only simulate run at the lowest priority |
| Five tests of `internal/server` missed those timers in one run | The process stalled for over 1 s, at five runnable threads for each core | CI runs the simulations first, and then two packages at a time |
| A write in that package still missed the commit timeout | Probably the nodes of 32 tests, which shared one heap and scheduler, stalled each other | It runs four tests at a time, as under the race detector |
| `TestWriteStreamAnswersInOrderAndSurvivesErrors` had a write refused for a stalled disk, twice in CI | Its disk is in memory, so one event loop was delayed for 900 ms while the clock's thread ran. Stopping single threads for 950 ms gave the same refusal in 3 of 15 runs | `testClock` also waits for an event loop that is behind, unless the test paused it: 0 of 15. An iteration that takes 900 ms of CPU time still fails the test (99 ms is the longest under the race detector), but one that only sleeps does not |
| `TestDiskErrorStopsTheProcess` had a write acknowledged after the disk failure | The tile had failed over during a slow start, so the node forwarded the write | Both writes forbid forwarding |

**Not changed.** The server's own timers are real: 1 s to confirm `not_found`, and 1.5 s for a relay's probe. At that load and `nice` 10, they still failed half of the runs.
