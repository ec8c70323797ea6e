# K116: an extended import gave a junction's new branch a wrong length

**Found by** a model-run comparison of every new strip's offset with its border's length, after an independent model-run test of the clients had reported such differences on line strips.

**Symptom.** After `import-gtfs --extend` of New York with merged tiles, 50 St was 1,211 m from Columbus Circle on the junction strip, and 741 m on the border strip.

**Cause.** The new tile was located from the junction strip's nearest member by air, which may lie on another branch. Any difference between that branch's deployed and imported lengths passed to the new one.

**Fix.** The tile is located from the junction itself. It costs nothing.

**Line strips.** Their differences are not errors of the import. In nine extensions of the two real feeds, each such overlap closed a loop of its line, mostly with the deployed overlap that a new station splits.
The offsets around a loop must sum to zero, and `--extend` changes no deployed one. Merged tiles are joined by straight lines, so the differences are greatest there: 921 m against 2,157 m in one case.

**Test.** `TestExtensionMeasuresANewBranchFromItsJunction`.
