image:
  # Where you pushed the image that deploy/package built.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# An entry for each line of the plan's hosts file, in the same order, and then one for each `pawl add`.
# Never take an entry out, since the later nodes would get other numbers.
#   - zone: eu-west-1a    Where the pod must run: the node's rack. Write {} for anywhere
#     notary: true        A notary only, which gets no volume
#     retired: true       After `pawl retire`. The pod goes, and its volume stays
#     number: 0           Checked against the entry's place. Give it with `retired`
nodes: []

node:
  # As in `pawl plan --same-ports --base-port`.
  basePort: 7000
  zoneLabel: topology.kubernetes.io/zone
  # Keep this unless it is a trial: nodes on one machine restart together.
  onePerMachine: true
  # The pod's memory. The node refuses writes once its data would take more than half of it.
  memoryMiB: 4096
  # There is no CPU limit, since a throttled node looks paused to its peers.
  cpu: "2"
  # 2.5 times the node's data, and 128 MiB more. This and the class are fixed once a node has been installed.
  storage: 10Gi
  storageClass: ""
  # A volume for the audit log, such as {hostPath: {path: /var/log/pawl}}. User 65532 must be able to write there.
  # Each node then appends to audit-RELEASE-NUMBER.jsonl, which you rotate. It is off because it shows keys to the
  # machine. Turn it on where you must know who changed what. See docs/audit.md and journal/audit-trail.md.
  auditVolume: {}
  extraArgs: []
  podAnnotations: {}
  priorityClassName: ""
  nodeSelector: {}
  tolerations: []

# A proxy on every machine, at RELEASE-proxy:6379. For one in your own pod instead, see ../sidecar.yaml.
proxy:
  # It gains one set of connections for each machine, in place of each pod. It is off because its port has no
  # password. Turn it on only if your network plugin enforces NetworkPolicy. See journal/packages.md.
  enabled: false
  # Who may use it, as in a NetworkPolicy's `from`. They all act as the user below.
  allowFrom: []
  user: reader
  extraArgs: []
  resources:
    requests: {cpu: 100m, memory: 64Mi}
  nodeSelector: {}
  tolerations: []

# `pawl keep`, with its metrics at RELEASE-keeper:6381.
keeper:
  # It replaces dead nodes with spares, and lets a salvage refuse old disks. It is off because it holds the operator's
  # keys. Turn it on if it can run on a machine that you trust. See docs/keeper.md and journal/keeper.md.
  enabled: false
  # A PersistentVolumeClaim of yours, with the operator's folder in it as `cluster`.
  claim: ""
  # If the operator's keys are encrypted: a Secret with the key `passphrase`.
  passphraseSecret: ""
  afterSeconds: 120
  resources:
    requests: {cpu: 100m, memory: 64Mi}
  nodeSelector: {}
  tolerations: []
