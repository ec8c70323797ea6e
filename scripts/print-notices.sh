#!/bin/sh
# Prints the licenses of the third-party code in the sheaf executable. It fails if a Go module has none.
set -eu
cd "$(dirname "$0")/.."

print_licenses() {
  printf '\n======== %s ========\n\n' "$1"
  paths=$(find "$2/" -type f \( -iname 'LICEN[CS]E*' -o -iname 'COPYING*' -o -iname 'NOTICE*' -o -name PATENTS -o -path '*/THIRD_PARTY_LICENSES/*' \) ! -name '*.go' | sort)
  [ -n "$paths" ] || { echo "$1 has no license file in $2" >&2 && exit 1; }
  echo "$paths" | while read -r path; do
    printf -- '---- %s\n\n' "${path#"$2"/}"
    cat "$path"
    echo
  done
}

echo "The sheaf executable contains the following third-party code."
printf '\n======== Go standard library, %s ========\n\n' "$(go env GOVERSION)"
cat "$(go env GOROOT)/LICENSE"
modules=$(CGO_ENABLED=0 GOOS=linux go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/sheaf)
echo "$modules" | sort -u | while read -r module directory; do
  print_licenses "$module" "$directory"
done
echo
cat web/THIRD_PARTY_NOTICES
