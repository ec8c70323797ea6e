# A replay was agreed with an old value while the archiver was paused

**Found by** an independent model-run test of the archive.

**Symptom.** With `--heartbeat 10s` and an archiver paused for 6 s, a replay was agreed with the old value 6 s after the watched tile had acknowledged a new one. The manual's bound is 350 ms.

**Cause.** The client accepts an event as old as the heartbeat interval, and the recorder dated it at its receipt. Only another tile's write made the time before it `unverified`.

**Fix.** Any change makes that time `unverified`, from 350 ms after the earliest time at which the node may have sent the previous event. An event older than 350 ms is not agreed.
The send time alone would not do: a pause during the replacement of a stream gives a fresh event with an old write.
`Client.WatchWithMaxAge` supplies the age, and replaces a stream whose slow start or clock drift would otherwise keep every event too old.

**Cost.** With a heartbeat above 350 ms, the watched tile's writes now lose as much agreed time as the other tile's: up to 650 ms each at 1 s.

**Tests.** `TestEventOlderThanMaxUnverifiedAgeIsNotAgreed`, `TestAgreedIntervalIsMeasuredFromTheSendTimeOfAnEvent` and `TestTimeBeforeAWriteOfEitherTileIsAgreedOnlyNearAnEvent`.
