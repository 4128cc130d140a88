# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg BUCKETBOUND_COMMIT=$(git rev-parse --short=12 HEAD) -t bucketbound .
FROM rust:1.95.0-bookworm AS build
ARG BUCKETBOUND_COMMIT=unknown
WORKDIR /source
COPY . .
RUN cargo build --locked --release && strip --strip-debug target/release/bucketbound

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl && rm -r /var/lib/apt/lists \
 && useradd --uid 10001 --user-group bucketbound \
 && install -d -o bucketbound -g bucketbound /var/cache/bucketbound /var/lib/bucketbound
COPY --from=build /source/target/release/bucketbound /usr/local/bin/
USER 10001:10001
# SQL, peers, and /metrics, /health and /ready.
EXPOSE 5432 7000 9100
ENTRYPOINT ["bucketbound"]
CMD ["node"]
