# K56: an interrupted change took effect, and two changes delayed each other

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A change removed a tile 15 s after Ctrl-C if the node that relayed it had frozen, or if the operator's connection was cut. A tile went on refusing writes while any other `apply` waited.
Two commands that each removed a tile ran for up to 57 s.

**Cause.** The controller repeated a command for as long as the relay's connection was open. One timer covered all preparations, and each command replaced those of the other.

**Fix.** A relay names itself in a header, and the controller ends the command when the relay leaves a probe unanswered for 1.5 s. The retiring nodes and the departure each have a
timer, which only a change that needs them resets. A change that needs others waits. While a command runs, its caller's connection has a `TCP_USER_TIMEOUT` of 2 s, which the
progress of each second triggers.
A review found that probes which failed at once, as behind a rejecting router, never counted as unanswered. They do now.

**Cost.** Four probes a second during a relayed command. After an interruption, a different change waits up to 6 s. A cut of 2 s makes the caller repeat its command.

**Limit.** Behind a proxy, the node's caller is the proxy, whose own timeouts decide when it gives up on an operator who is cut off.

**Tests.** `TestCommandEndsOnlyIfItsRelayIsSilent`, `TestCommandEndsIfItsCallerIsCutOff`, `TestSecondDepartureWaitsForTheFirst` and `TestWaitingRemovalOfNodeDoesNotProlongInterruptedDeparture`.
