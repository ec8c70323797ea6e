# A node of a discarded history told members that they were removed

**Found by** an independent model-run test of the removal notice.

**Symptom.** One node was cut off, and kept running, while the others were restored to a generation before the removal of two nodes. After the heal it told those two of their removal.
They served nothing until they were restarted, which stopped a tile and the controller.

**Cause.** The notice carried only a generation. Its sender counts as confirmed for the life of its process, and the generations of two histories cannot be compared.

**Fix.** The notice also carries the sender's revision and gaps. A confirmed node ignores it if either revision is inside a gap of the other.
An unconfirmed node still obeys, as it yields in any conflict of histories: it may be the one with the discarded copy, and hold a removed tile.

**Cost.** The notice grows by up to 400 bytes. Earlier commits with peer protocol 4 drop it as unauthenticated, and theirs is obeyed as before.

**K99.** Two cases remained, and a model then showed both on real processes. A restored node that got the notice before its confirmation served nothing until it was restarted.
And nodes that ran on through a restore ignored a true notice from the restored cluster, or got none at an equal or higher generation, and acknowledged writes for good.

A running controller now decides between the histories. The notice says whether one has answered its sender in the last 24 s, and a node without such an answer obeys it.
A node under a notice still takes the answers to its reports, and drops a notice of another history at the first.
Every handshake message of peer protocol 4 now carries the revision and gaps, up to 400 bytes, so that a higher generation of another history no longer passes for that of an added node.

**Not fixed.** If the restored nodes that obey are needed to elect the controller, they wait for a restart. They hold the same disks and get the same notice as nodes that were truly removed.
Letting them elect would let those form a controller of their own, confirm themselves and serve a removed tile. The procedure excludes this case by stopping every machine first.

**Tests.** `TestConfirmedNodeIgnoresTheRemovalNoticeOfAnotherHistory`, `TestNodeWithoutAControllerObeysTheRemovalNoticeOfAHistoryWithOne` and
`TestRestoredNodesServeAgainAfterTheNoticeOfADiscardedHistory`. `restored_nodes_obey_discarded_removal.py` shows the rest.
