# docs/operations/kubernetes.md has the steps.

# Required. Build it from the project's Containerfile.
image: ""
imagePullSecrets: []

# The Secret with the files of `patchcensus cluster init`. By default it has the release's name.
secret: ""

# If the store is a folder: a ReadWriteMany claim, which every pod mounts at /store.
storeClaim: ""

# Further variables for every node, such as https_proxy.
env: []

# For an ingress or a load balancer.
service:
  type: ClusterIP
  annotations: {}

# Lets only this release's pods reach NATS, and only its control nodes the ledger.
networkPolicy: true

control:
  replicas: 3 # As many as `cluster init` was given hosts.
  resources:
    requests: {cpu: 4, memory: 8Gi}
  stopped: false # The pods keep their disks but run no node. That is for a restore.
  disk: 20Gi
  storageClass: ""
  serviceAccountAnnotations: {} # Such as eks.amazonaws.com/role-arn.
  oneForEachMachine: true
  nodeSelector: {}
  tolerations: []

workers:
  replicas: 2 # Unless autoscaling is enabled.
  # For a machine of eight cores. A worker uses every core of its machine, and cache_bytes of its disk.
  resources:
    requests: {cpu: 7, memory: 8Gi, ephemeral-storage: 70Gi}
  # Runs them on spot machines: eks, karpenter, gke or aks. Off because each cloud has its own label.
  spot: ""
  serviceAccountAnnotations: {}
  oneForEachMachine: true
  nodeSelector: {}
  tolerations: []

# Spares the cost of idle workers. Off because it needs KEDA and Prometheus, and new workers have cold
# caches. Turn it on if the cluster is often idle. See journal/kubernetes.md.
autoscaling:
  enabled: false
  prometheus: "" # Such as http://prometheus.monitoring:9090.
  selector: "" # Picks this cluster's series there. By default namespace="the release's".
  minWorkers: 0
  maxWorkers: 8
  busyCoresPerWorker: 4
  idleSeconds: 900 # Workers are removed only after so long without need.
