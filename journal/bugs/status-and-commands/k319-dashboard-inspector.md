# K319: five mistakes of the dashboard's inspector and Readings layer

**Found by** an independent model-run review in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| After its node hung for 35 s, Readings failed for 145 s and forgot its field | The pause after a call is five times its duration, also after a timeout. A failure emptied the list of fields | The pause after a failure is at most 10 s, and the selected field is kept |
| A limited token was told that existing overlaps do not exist | The page knows only the overlaps of the token's tiles | The inspector and the search say so, and the name is "Unknown" |
| A cell's `spread` was never shown | An omission | It stands below the values of a number or an integer |
| At 844 by 390 no value was in view | Only narrow windows had the layout of a phone | Every window below 560 pixels of height has it |
| An apply reset the inspector's page | A new generation selects the same fragment again | Only another fragment resets the page |

**Cost.** While `GetDisagreements` times out, a page calls it every 40 s instead of every 180.

**Tests.** `web/test/selection.ts`, in Chromium.
