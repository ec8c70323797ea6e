# `npm ci` and `npm pack` generate the API types, so they are not committed.
version: v2
inputs:
  - directory: ../..
    paths: [../../api/sheaf/v1/sheaf.proto, ../../api/sheaf/v1/changes.proto]
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
