# `snapshot convert` refused directories that lack one site

**Found by** an independent model-run test of snapshots, as a lead.

**Symptom and cause.** Each write is in two sites, but the command counted missing machines, and refused two of one site.

**Fix.** It counts failure domains. It still refuses if the missing nodes include two voters that can commit together, in a tile's log or in the cluster state's, as just after a cluster has been given sites.

**Cost.** None.

**Test.** `TestConversionNeedsNoDirectoryOfOneSite`.
