# Three nodes and the local bucket, for trying things out on one machine:
#   BUCKETBOUND_PASSWORD=... docker compose -f deploy/compose.yaml up
#   psql -h 127.0.0.1 -p 5544 -U postgres
name: bucketbound

x-image: &image
  build: {context: .., dockerfile: deploy/Dockerfile}
  restart: unless-stopped

x-node: &node
  <<: *image
  depends_on: [bucket]
  # A node takes up to 30 s to hand its databases over.
  stop_grace_period: 40s
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://127.0.0.1:9100/ready"]
    interval: 5s
  environment:
    AWS_ENDPOINT_URL: http://bucket:9000
    AWS_ACCESS_KEY_ID: local
    AWS_SECRET_ACCESS_KEY: not-a-secret
    BUCKETBOUND_BUCKET: s3://bucketbound/compose
    BUCKETBOUND_PASSWORD: ${BUCKETBOUND_PASSWORD:?choose a password for the administrator}
    BUCKETBOUND_LISTEN: 0.0.0.0:5432
    BUCKETBOUND_PEER_LISTEN: 0.0.0.0:7000
    BUCKETBOUND_HTTP_LISTEN: 0.0.0.0:9100
    BUCKETBOUND_CACHE_DIR: /var/cache/bucketbound
    BUCKETBOUND_CACHE_SIZE: 2GiB
    BUCKETBOUND_MEMORY: 1GiB

services:
  # It checks no credentials, so its port is not published.
  bucket:
    <<: *image
    command: bucket --listen 0.0.0.0:9000 --dir /var/lib/bucketbound
    volumes: ["bucket:/var/lib/bucketbound"]
  node-0:
    <<: *node
    command: node --advertise node-0:7000
    ports: ["127.0.0.1:5544:5432"]
  node-1:
    <<: *node
    command: node --advertise node-1:7000
    ports: ["127.0.0.1:5545:5432"]
  node-2:
    <<: *node
    command: node --advertise node-2:7000
    ports: ["127.0.0.1:5546:5432"]

volumes:
  bucket:
