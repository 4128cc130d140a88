# Required: the image that you built from deploy/Dockerfile.
image: ""
# Required: s3://NAME/PREFIX.
bucket: ""
# Required: a Secret whose keys become variables. It has BUCKETBOUND_PASSWORD, and AWS keys unless the service account has a role.
secret: ""
# A Secret of the type kubernetes.io/tls. With one, clients must use TLS.
tlsSecret: ""
# Other variables, such as AWS_REGION. Every flag of `bucketbound node` has one.
env: {}

nodes: 3
# For each node. There is no limit on processor time, since a throttled node looks paused to its peers.
cores: 4
# The pod's memory. The node is told to use two thirds of it.
memoryMiB: 6144
cache:
  sizeGiB: 100
  # Empty for the default class. Local disks are best: losing one costs only time.
  storageClass: ""

service:
  type: ClusterIP
  annotations: {}
serviceAccount:
  annotations: {}
podAnnotations:
  prometheus.io/scrape: "true"
  prometheus.io/port: "9100"
imagePullSecrets: []
nodeSelector: {}
tolerations: []
