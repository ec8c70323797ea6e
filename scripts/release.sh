#!/bin/sh
# Builds a static binary, a release archive and a Debian package for each architecture into dist/.
# It needs Go, npm, tar and gzip. DEBEMAIL sets the address of the package's maintainer.
#
# Usage: scripts/release.sh [GOARCH...]    (default: this host's architecture)
set -eu
umask 022
cd "$(dirname "$0")/.."

nfpm_version=v2.47.0
export SHEAF_MAINTAINER="Sarnhold Transit <${DEBEMAIL:-sheafstore@sarnhold-transit.example}>"
host_architecture=$(go env GOHOSTARCH)
[ $# -gt 0 ] || set -- "$host_architecture"

# nfpm.yaml reads the files of one architecture from this directory, and the Debian changelog from this file.
staging_directory=dist/staging
changelog_path=dist/changelog.yaml
rm -rf dist
mkdir -p "$staging_directory/completions"
GOBIN=$PWD/bin/tools go install "github.com/goreleaser/nfpm/v2/cmd/nfpm@$nfpm_version"

build_binary() {
  CGO_ENABLED=0 GOOS=linux GOARCH=$1 go build -buildvcs=auto -trimpath -ldflags=-s -o "$staging_directory/sheaf" ./cmd/sheaf
}

build_binary "$host_architecture"
for shell in bash zsh fish; do
  "$staging_directory/sheaf" completion "$shell" >"$staging_directory/completions/sheaf.$shell"
done
# The version is the release number, with the commit's time and name inside Git.
version=$("$staging_directory/sheaf" version | cut -d ' ' -f 2 | sed 's/^v//')
# The gateway example needs the Go client's packages. Their paths contain no spaces.
print_paths='{{$.ImportPath}}/{{.}} {{end}}'
gateway_sources=$(go list -deps -f "{{range .GoFiles}}$print_paths{{range .IgnoredGoFiles}}$print_paths" ./examples/gateway |
  sed -n "\\|/examples/|!s|$(go list -m)/||gp")
# shellcheck disable=SC2086
tar --create --exclude=node_modules --exclude=dist --exclude='.*' \
  README.md CHANGELOG.md deploy docs examples journal go.mod go.sum $gateway_sources \
  api/sheaf/v1/access.proto api/sheaf/v1/changes.proto api/sheaf/v1/claims.proto api/sheaf/v1/sheaf.proto \
  internal/core/README.md internal/format/README.md internal/tooling/archive/README.md |
  tar --extract -C "$staging_directory"
# The dispatcher example depends on the packed TypeScript client instead of its source.
client_archive=$(cd client/typescript && npm ci --no-audit --no-fund >&2 && npm pack --silent --pack-destination "../../$staging_directory/client")
sed -i "s|client/typescript|client/$client_archive|" "$staging_directory/examples/dispatcher/package.json"
(cd "$staging_directory/examples/dispatcher" && npm install --package-lock-only --omit-lockfile-registry-resolved --no-audit --no-fund >&2)
scripts/print-notices.sh >"$staging_directory/THIRD_PARTY_NOTICES"
# cp keeps the modes of the checkout, which follow the umask under which it was made.
chmod -R u=rwX,go=rX "$staging_directory"
cat >"$changelog_path" <<EOF
- semver: $version
  date: $(date -u +%Y-%m-%dT%H:%M:%SZ)
  packager: $SHEAF_MAINTAINER
  deb: {urgency: medium, distributions: [stable]}
  changes: [{note: /usr/share/doc/sheafstore/CHANGELOG.md lists the changes.}]
EOF

for architecture in "$@"; do
  name=sheafstore_${version}_linux_$architecture
  build_binary "$architecture"
  cp "$staging_directory/sheaf" "dist/sheaf_${version}_linux_$architecture"
  cp -R "$staging_directory" "dist/$name"
  tar -C dist --owner=0 --group=0 -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
  SHEAF_VERSION=$version SHEAF_ARCHITECTURE=$architecture \
    bin/tools/nfpm package --config scripts/debian/nfpm.yaml --packager deb --target "dist/$name.deb"
done

rm -r "$staging_directory" "$changelog_path"
cd dist
sha256sum sheaf* | tee SHA256SUMS
