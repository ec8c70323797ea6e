# K117: errors of `sheaf put` and `sheaf delete` lacked their outcome

**Found by** an independent model-run test.

**Symptom.** With an unknown field or an unreachable cluster, the error started with neither `write refused` nor `write outcome unknown`, so a script could not tell that nothing was written.

**Cause.** Only `Client.Write` added the prefix. Connecting, fetching the fields and parsing the value or `--if-version` precede it.

**Fix.** `prepareWrite` holds those steps, and each of its errors is a refusal. A usage error, such as an unknown flag, has no prefix, as in every command. It costs nothing.

**Test.** `TestErrorsBeforeAWriteIsSentAreRefusals`.
