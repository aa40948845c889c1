# The program, with Debian's GDAL, etcd and NATS. docs/guide/install.md shows how to use it.
#
#     podman build --tag patchcensus .      # or: docker build --file Containerfile --tag patchcensus .
ARG BASE=debian:13-slim

FROM ${BASE} AS build
ARG JOBS
WORKDIR /source
COPY . .
RUN ./dev package

FROM ${BASE}
RUN --mount=type=bind,from=build,source=/source/build,target=/mnt \
    apt-get update && \
    apt-get install --yes --no-install-recommends \
      /mnt/patchcensus_*.deb ca-certificates etcd-client etcd-server nats-server && \
    rm -rf /var/lib/apt/lists/*
# A node's folder holds its copy of the ledger, which must outlive the container.
VOLUME /var/lib/patchcensus
USER patchcensus
WORKDIR /data
ENTRYPOINT ["patchcensus"]
