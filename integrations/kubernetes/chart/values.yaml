# Required: the image that you built from the Dockerfile, with its tag.
image: ""
imagePullSecrets: []

replicas: 5
# Every node has every role, but only the first `voters` vote. That number is 3 to 6, and is fixed at the first install.
# With 0, a release keeps the number that it has, and a new one gets 4.
# Set 5 if five pods lie in exactly three zones, and 6 if more do: four voters would not outlast every zone.
voters: 0

# The names of two Secrets. The first has ca.crt, tls.crt and tls.key, and the second tokens.toml.
tlsSecret: magpie-tls
tokensSecret: magpie-tokens

# More of each node's file, as TOML:
#   config: |
#     [cluster]
#     retention = "6h"
config: ""
# Such as -Xmx4g.
javaOptions: ""

# There is no limit on CPU, since a throttled node looks dead to the others.
resources:
  requests: {cpu: 4, memory: 3Gi}
  limits: {memory: 3Gi}

storage:
  size: 200Gi
  # Empty for the default class. Every receipt waits for a sync, so choose SSDs.
  className: ""

# Magpie takes each pod for a machine. With false, one machine may hold all copies of a log, which is fit only for a trial.
oneNodePerMachine: true
nodeSelector: {}
tolerations: []
podAnnotations: {}

# Each pod waits this long before it stops, which is the pause of a rolling restart. It should outlast the name server's cache.
minReadySeconds: 30
clusterDomain: cluster.local

service:
  type: ClusterIP
  annotations: {}
