# Matching a GTFS feed to the deployed topology

## Problem

`import-gtfs --extend` trusted IDs alone. A changed `stop_id` added the station again, a changed `route_id` or route name added the line again, and two
exchanged IDs joined stations 48 km apart. The first release wrote no IDs at all, so its whole network was added again. `topology diff` saw only additions.

## Options

| Option | Verdict |
|---|---|
| Follow a changed ID silently, by name and location | A wrong guess puts one station's track state under another's name. Rejected for tiles that have IDs. |
| Refuse when an ID contradicts the name and location (chosen) | The operator edits `stop_ids`, and the tile keeps its name and data. |
| Refuse whenever a deployed ID is missing | Stations close, and feeds omit them during works. |
| Keep the first release's importer, to reproduce its names | Its names were numbered in order of ID, so they shift as soon as the feed grows. |
| Match its tiles by name and location, and its lines by name and common tiles (chosen) | Needs no IDs, so it also survives their change. |

The first release did not record which stations `--tiles` had merged. With `--original-feed`, the import repeats the merges, accepts them if they yield the deployed tiles, and writes
labels. With another feed that could be chance, so the operator [labels the tiles](../bugs/gtfs-import/k143-new-station-beside-merged-ones.md).

The check for copies is in `topology diff` and not in `apply`. It is a heuristic, and `apply` must keep accepting what it accepted.

## Results

On the feeds of Barcelona's FGC (100 stations, 20 routes) and the New York subway (496 and 29):

| Case | Result |
|---|---|
| The same feed, imported by either release with 4 tile counts | no tile, overlap or strip added, in 16 of 16 |
| Import without one route, then extend with it; 4 kinds of import | accepted, and safe by `diff`, in 196 of 196 |
| All IDs changed, one stop's changed, or two stops' or routes' exchanged; 3 tile counts | 281 of 282 refused, and the other changed nothing |
| The same 94 feeds against the first release's import | no change in 94 |
| `diff` of the previous importer's wrong extensions for those feeds | unsafe in 93 of 93 |

## What failed

New York has two stations named 145 St at one location. The first version told them apart by the order of their IDs, and added two wrong overlaps when one
ID changed; their neighbours now decide first. A merged tile lists such a name once, so the loss of one of the two is found by counting IDs.
Exchanging the IDs of two labelled stations with the same name and location is still not detected.

Spreadsheet and editor variants of the sample feed and topology (encodings, separators, title rows, number formats) showed no silent misreading. Semicolons, tabs and
CR line ends are rejected by name, as GTFS allows none of them.
