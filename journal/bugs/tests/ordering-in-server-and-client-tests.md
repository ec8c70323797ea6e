# Tests of the server and the client assumed an order of events

**Found by** CI (the first row), and by model-run repetitions and a reading of the tests. Most repetitions used a build whose runtime sleeps at random channel and mutex operations. No failure came from the product.

| Symptom | Cause | Fix |
|---|---|---|
| `TestStreamSurvivesChangesOfOwner` reported "the tile has not moved", or dereferenced a nil owner, in each of 8 batches of 100 runs on an idle host | A leaving owner serves until its successor has loaded the tile. The last 1,000 writes ended before that, or while no owner was known | The stream continues for 1,000 writes after the called node names a successor |
| Four tests of the client got answers from a real node, in 10 of 4,091 runs of single tests | The client kept dialing a closed fake node, whose port the kernel had given to another listener | Each fake node has its own loopback host |
| `TestOwnerWithoutDatagramsForwardsToItsSuccessor` missed its cell, in 12 of 4,668 runs with delays | It read only the first event of a response, and a delayed sender had joined a heartbeat and the change | It reads every event, as does `TestJSONResponsesStayBelowTheLimit` |
| `TestWriteStreamAnswersInOrderAndSurvivesErrors` got `unavailable` for an unknown tile | The confirmation of `not_found` took over 1 s, in a stall or behind the stream's other confirmations | That answer passes only for a request that has taken 1 s, and each stream needs at least one `not_found` |
| Two tests of slow watches never ended | Probably the unread watch reached the transfer timeout of 30 s, beside that stream on a busy host | The stream's test runs alone, and both tests fail if a watch ends |
| `TestSingleAttemptReachesTheCurrentOwner` had an unknown outcome | The client learned of the new owner over 80 ms before the former one refused the write | The fake nodes name the owner only in refusals |
| `TestSteadyResponseOutlastsResponseTimeout` timed out | The process was stopped for longer than the test's `ResponseTimeout` of 1 s | It uses the default of 3 s, and the response still takes twice that |
| `TestTopologyFlagRejectsAnotherCluster` got "connection refused" | The first seed took over 100 ms, so the second failed first | Both seeds answer for the other cluster |

**Changed without an observed failure.**

- `TestUnknownNameIsUnavailableUntilTheNodeHasCaughtUp` had 25 ms to pause the event loop. It now does so first.
- Closing a fake node left its listener open if `Serve` had not begun.
- The limit on the CPU time of an event loop's iteration counts timer ticks. `getrusage` also counts the time for which a hypervisor stops the core.

**Not changed.** A call still fails its test if the host stalls for 1 s within it, because the server's timeouts for its event loop and for `not_found` are real.
