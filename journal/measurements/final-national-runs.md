# Does the final code hold at national size?

**Question.** With all fixes, do 216 one-core machines under the national load fail no write without a fault, and none from 20 s after a site's return or a power loss of all? Is every answer right, and where does the time go?
The trouble at this size came from the number of peers and clients that react to one late machine, which neither one host nor 54 machines have.
