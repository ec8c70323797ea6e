# K592: `import-gtfs --extend` refused a new route with the name of a deployed one

**Found by** an independent model-run test that imported random networks.

**Symptom.** The feed added a route "A" beside the deployed route "a". The import said that "A" "appears to be the line" of one of the strips of "a".

**Cause.** The route "a" had two separate parts, each with a strip, and the new feed joined them. Its one line matched one strip, so the other seemed to have lost its route.

**Fix.** Every strip with the name and ID of a matched route belongs to that route.

**Test.** `TestExtensionAcceptsANamesakeOfARouteWhosePartsHaveJoined`.
