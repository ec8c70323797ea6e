# K18: topology commands printed control characters raw

**Found by** an independent model-run test of the limits and guards.

**Symptom.** `sheaf topology get` printed a label's U+009B and U+009D, which a terminal interprets.

**Cause.** JSON requires escapes only below U+0020, and only the client commands added the others.

**Fix.** `topology get`, `calibrate`, `check --json`, `generate`, `import-gtfs` and `place` use the same `escapeJSON`. The output is the same JSON value, so it costs nothing.

**Test.** `TestTopologyCommandsEscapeControlCharacters`.
