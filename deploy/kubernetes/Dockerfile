# Build it beside a static executable named sheaf: docker build -f deploy/kubernetes/Dockerfile -t sheafstore:0.7.0 .
# sheaf.yaml needs a shell in the image.
FROM debian:13-slim
COPY sheaf /usr/local/bin/sheaf
USER 65532:65532
ENTRYPOINT ["sheaf"]
