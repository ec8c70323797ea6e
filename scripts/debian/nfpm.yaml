# The Debian package. scripts/release.sh fills dist/staging and sets the variables.
name: sheafstore
version: ${SHEAF_VERSION}
arch: ${SHEAF_ARCHITECTURE}
section: database
maintainer: ${SHEAF_MAINTAINER}
description: |-
  replicated store that keeps overlapping tiles consistent
  Sheafstore replicates the state that neighbouring map tiles share, gossips
  most where they disagree most, and proves when they agree.
changelog: dist/changelog.yaml
contents:
  - {src: dist/staging/sheaf, dst: /usr/bin/sheaf}
  - {src: dist/staging/deploy/sheaf.service, dst: /usr/lib/systemd/system/sheaf.service}
  - {src: dist/staging/deploy/sheaf.default, dst: /etc/default/sheaf, type: config}
  - {dst: /etc/sheaf, type: dir}
  - {src: dist/staging/completions/sheaf.bash, dst: /usr/share/bash-completion/completions/sheaf}
  - {src: dist/staging/completions/sheaf.zsh, dst: /usr/share/zsh/vendor-completions/_sheaf}
  - {src: dist/staging/completions/sheaf.fish, dst: /usr/share/fish/vendor_completions.d/sheaf.fish}
  - {src: dist/staging/README.md, dst: /usr/share/doc/sheafstore/README.md}
  - {src: dist/staging/CHANGELOG.md, dst: /usr/share/doc/sheafstore/CHANGELOG.md}
  - {src: dist/staging/go.mod, dst: /usr/share/doc/sheafstore/go.mod}
  - {src: dist/staging/go.sum, dst: /usr/share/doc/sheafstore/go.sum}
  - {src: dist/staging/THIRD_PARTY_NOTICES, dst: /usr/share/doc/sheafstore/THIRD_PARTY_NOTICES}
  - {src: scripts/debian/copyright, dst: /usr/share/doc/sheafstore/copyright, file_info: {mode: 0644}}
  - {src: scripts/debian/lintian-overrides, dst: /usr/share/lintian/overrides/sheafstore, file_info: {mode: 0644}}
  - {src: dist/staging/client, dst: /usr/share/doc/sheafstore/client, type: tree}
  - {src: dist/staging/journal, dst: /usr/share/doc/sheafstore/journal, type: tree}
  - {src: dist/staging/internal, dst: /usr/share/doc/sheafstore/internal, type: tree}
  - {src: dist/staging/api, dst: /usr/share/doc/sheafstore/api, type: tree}
  - {src: dist/staging/docs, dst: /usr/share/doc/sheafstore/docs, type: tree}
  - {src: dist/staging/examples, dst: /usr/share/doc/sheafstore/examples, type: tree}
  - {src: dist/staging/deploy, dst: /usr/share/doc/sheafstore/deploy, type: tree}
depends: [passwd]
scripts:
  postinstall: scripts/debian/postinst
  preremove: scripts/debian/prerm
