# 100,000 fresh seeds on the final core

`TestSeeds` ran the seeds 88100000000 to 88100099999 at 52400f1a. 21 failed. None lost an acknowledged write, and the one report against P3 is the checker's.

| Seeds | Bug |
|---|---|
| 13 | K58 |
| 88100040778, 88100052873 | K122: a rejoined tile waits for an absent one |
| 88100007320 | K650 |
| 88100057435 | K654 |
| 88100089388 | K655 |
| 88100063920 | K656 |
| 88100081872 | KT45 |
| 88100062554 | KT46 |
