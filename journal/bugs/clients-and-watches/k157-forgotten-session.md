# K157: a read across the end of an outage made a client forget its session

**Found by** an independent model-run test of the clients.

**Symptom.** In TypeScript, `getSession` returned "" until the next write, and reads carried no session. The Go client had the same mistake.

**Cause.** After any error from a node, a client repeats the read without the session. It took a success as proof that the tile had been
created anew, although an outage may have ended between the two attempts.

**Fix.** A client forgets the session only if the first error was `invalid_argument`, or said that the session is from a later tile.
The second has the code `unavailable`, and lasts after a restore.

**Cost.** The clients depend on the words "is from a later tile" in that message.

**Test.** `TestReadForgetsOnlyARejectedSession` in client/read_routing_test.go, and "a read keeps the session" in client/typescript/test/read.ts.
