#!/usr/bin/env bash
# Prints journal/README.md, which lists the first heading of each entry. Usage: tools/index-journal.sh > journal/README.md
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/../journal"

print_section() {
  local heading=$1 entry_path
  shift
  printf '\n%s\n\n' "$heading"
  for entry_path in "$@"; do
    printf -- '- [%s](%s): %s\n' "$(basename "${entry_path%/README.md}" .md)" "$entry_path" "$(sed -n '1s/^# //p' "$entry_path")"
  done
}

cat <<'TEXT'
# Journal

Each file records one decision, measurement or bug, with the options that lost and the failures on the way. A file describes the code at
its time; [the manual](../README.md#manual) describes the present. `tools/index-journal.sh` generates this index.

Many entries use earlier terms: *tenure* for an owner epoch, a log's *floor* for its minimum epoch, *snapshot* for a log rewrite or an
exchange's view, *stamp* for a request time, and *edge* for an overlap's endpoint.
TEXT
print_section '## Decisions' decisions/*.md prototypes/README.md
print_section '## Measurements' measurements/*.md
printf '\n## Bugs, by cause\n'
for cause_directory in bugs/*; do
  print_section "### ${cause_directory#bugs/}" "$cause_directory"/*.md
done
