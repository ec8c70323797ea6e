# Two operators who apply the same generation

## Problem

Two operators edit generation 1 and each apply a generation 2. The second was told "generation is 2, expected more than 2". Raising the number then
reverted the first one's change, which appeared only as one more line in the list of changes.

## Options

| Option | Verdict |
|---|---|
| Reword the refusal | Needed, but the cluster could not tell a conflict from a forgotten number. |
| A digest of the base in the file, written by `topology get` | Exact, but a file that is kept in version control, or edited twice, has none or an outdated one. Requiring it breaks both procedures. |
| Refuse every file that reverts the last generation and changes more | Breaks scripts that remove one tile and add the next. |
| Store what would revert the last generation; always warn, and refuse after a conflict (chosen) | Costs a second comparison in each apply, and at most 8 KiB of the cluster state. |

An exact rollback is always accepted. [K15](../bugs/topology-changes/k15-outdated-file.md) later added an optional base to the file, and `--revert` for any other reversal.

## Limits

The file is applied, with a warning, if the second operator gave a value of their own to every entry of the first that the file changes, and this controller has seen no conflict.

Only the last generation's changes are known. A file that is older reverts those too, so it is still noticed. The stored hashes are of the
changes' descriptions, so a release that rewords one does not recognize it in the generation that was applied before the upgrade.
