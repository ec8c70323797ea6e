# K564: a write that was given up replaced a later, acknowledged one

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A loss was accepted while the tile's neighbours were cut off. An owner whose clock was 1 minute behind then acknowledged a write. When the link healed, the lost write replaced it, without a conflict.

**Cause.** The tile joins its lost writes up to the time of the acceptance, but new timestamps followed only the owner's clock.

**Fix.** Every later write has a timestamp above that time. A lost write above it stops the tile, as before.

**Cost.** After an acceptance on a fast clock, the tile's timestamps stay ahead until the true time has caught up.

**Test.** `TestWriteAfterAnAcceptedLossOutlastsTheLostOne`.
