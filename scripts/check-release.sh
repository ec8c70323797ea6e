#!/bin/sh
# Checks the files that scripts/release.sh has written for this host's architecture. It needs lintian.
set -eu
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
suffix=linux_$(go env GOHOSTARCH)
lintian --fail-on error dist/*_"$suffix".deb
dpkg-deb --extract dist/*_"$suffix".deb "$directory"
tar -C "$directory" -xzf dist/*_"$suffix".tar.gz

for root in "$directory/usr/share/doc/sheafstore" "$directory"/sheafstore_*; do
  go test ./tools/links -count 1 -manual-directory "$root"
  go -C "$root" build -trimpath -o /dev/null ./examples/gateway
  (cd "$root/examples/dispatcher" && npm ci --silent --no-audit --no-fund && npm run --silent build)
done
