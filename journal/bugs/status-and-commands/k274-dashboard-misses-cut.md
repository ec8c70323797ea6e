# K274: the dashboard shows every overlap as agreed for 12 s after a cut

**Found by** an independent model-run test of the manual's caveats, with 40,000 overlaps in Chromium.

**Cause.** Only a survey showed a cut, and surveys of the city are 10 s apart. The probe of each second told only which nodes answer the page's node.

**Fix.** Every cluster status has `cut_links`: the owners of neighbours that have left a node's messages unanswered for 500 ms, in either direction.
The page shows the overlaps between two such nodes as unsettled until a later survey agrees, also the links of a large cluster, and brings that survey forward.

**Rejected by reasoning.** A round for each pair of nodes in every probe would be a whole survey each second if each tile has its own node.

**Cost.** A status looks at each side of the node's overlaps once, and sends nothing more to its peers.

**Limit.** A cut that no write or read tries to cross shows at the next survey. Both sides still hold the agreed values until then. Nodes of an earlier release report no cut.

**Tests.** `TestStatusWithoutRoundsListsACutLink`, and the browser case "city: a cut between two nodes shows at the next probe".
