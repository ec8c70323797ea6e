# Generates the dashboard's API types. Run `buf generate` in this directory after `npm ci`.
version: v2
inputs:
  - directory: ..
    paths: [../api/sheaf/v1/sheaf.proto]
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/gen
    opt: target=ts
