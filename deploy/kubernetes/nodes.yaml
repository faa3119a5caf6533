# What differs between roles; common.yaml has the rest. All are StatefulSets because a node's name is its identity.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: veclog-meta
spec:
  replicas: 3
  selector:
    matchLabels: {app: veclog, role: meta}
  template:
    metadata:
      labels: {app: veclog, role: meta}
    spec:
      containers:
        - name: veclog
          # etcd needs a stable host. The pod turns ready once every node resolves it to the new address.
          args: [node, meta, "--advertise-address=$(VECLOG_NAME).veclog-nodes:7402", "--etcd-client-address=:7410", "--etcd-peer-address=:7411"]
          resources:
            requests: {cpu: "1"}
            limits: {memory: 2Gi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: veclog-log
spec:
  replicas: 3
  selector:
    matchLabels: {app: veclog, role: log}
  template:
    metadata:
      labels: {app: veclog, role: log}
    spec:
      containers:
        - name: veclog
          args: [node, log]
          resources:
            requests: {cpu: "2"}
            limits: {memory: 8Gi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: veclog-query
spec:
  replicas: 2
  selector:
    matchLabels: {app: veclog, role: query}
  template:
    metadata:
      labels: {app: veclog, role: query}
    spec:
      containers:
        - name: veclog
          args: [node, query]
          resources:
            requests: {cpu: "4"}
            limits: {memory: 16Gi}
          envFrom:
            - secretRef: {name: veclog-object-store}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: veclog-flush
spec:
  replicas: 2
  selector:
    matchLabels: {app: veclog, role: flush}
  template:
    metadata:
      labels: {app: veclog, role: flush}
    spec:
      containers:
        - name: veclog
          args: [node, flush]
          resources:
            # The data directory holds the spooled uploads and the key cache.
            requests: {cpu: "1", ephemeral-storage: 16Gi}
            limits: {memory: 8Gi}
          envFrom:
            - secretRef: {name: veclog-object-store}
      volumes:
        - {name: data, emptyDir: {}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: veclog-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: veclog, role: gateway}
  template:
    metadata:
      labels: {app: veclog, role: gateway}
    spec:
      containers:
        - name: veclog
          args: [node, gateway, "--http-address=:7400", "--grpc-address=:7401"]
          # The service keeps sending new connections for a moment after the pod is deleted.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: "2"}
            limits: {memory: 4Gi}
      volumes:
        - {name: data, emptyDir: {}}
