# A node of a discarded history told members that they were removed

**Found by** an independent model-run test of the removal notice.

**Symptom.** One node was cut off, and kept running, while the others were restored to a generation before the removal of two nodes. After the heal it told those two of their removal.
They served nothing until they were restarted, which stopped a tile and the controller.

**Cause.** The notice carried only a generation. Its sender counts as confirmed for the life of its process, and the generations of two histories cannot be compared.

**Fix.** The notice also carries the sender's revision and gaps. A confirmed node ignores it if either revision is inside a gap of the other.
An unconfirmed node still obeys, as it yields in any conflict of histories: it may be the one with the discarded copy, and hold a removed tile.

**Cost.** The notice grows by up to 400 bytes. Earlier commits with peer protocol 4 drop it as unauthenticated, and theirs is obeyed as before.

**Not fixed.** A restored node that gets the notice before a controller has confirmed it still serves nothing until it is restarted. Neither node can tell which history is the discarded one.
For the same reason, a node that runs on through a restore ignores a true notice from the restored cluster. The procedure excludes both by stopping every machine first.

**Test.** `TestConfirmedNodeIgnoresTheRemovalNoticeOfAnotherHistory`.
