# `createPut` stored `undefined` as text

**Found by** an independent model-run test of the TypeScript client.

**Symptom.** A value that escaped the type checker, such as a missing property, was committed as the text "undefined".

**Cause.** Whatever was no bigint or number counted as text, and the encoder converts that to a string.

**Fix.** Any other type than those three throws a `TypeError`. A program that relied on the conversion must call `String` itself.

**Test.** `client/typescript/test/write.ts`.
