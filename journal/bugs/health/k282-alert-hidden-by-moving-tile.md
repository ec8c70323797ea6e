# K282: a tile that kept moving hid an unavailable one from the alert

**Found by** an independent model-run test with Prometheus.

**Symptom.** `SheafTilesUnavailable` never fired while another tile changed its owner every 25 s.

**Cause.** The rule adds each node's maximum of 75 s, to tolerate staggered scrapes. A tile that moves therefore counts at two nodes.

**Fix.** A second term takes the median of the sum over 2 minutes. Staggered scrapes of many handovers can lower that too, so it also needs a replica without a writable owner, or two nodes down, for 150 s. It fired after 166 s.

**Cost.** It can fire falsely if tiles are handed over for minutes during such a fault, and scrapes are a minute apart. A series for each tile would be exact, but there may be 40,000.

**Test.** Two cases in `deploy/alerts_test.yml`.
