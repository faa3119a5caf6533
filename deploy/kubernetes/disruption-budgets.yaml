apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: veclog-meta
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: veclog, role: meta}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: veclog-log
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: veclog, role: log}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: veclog-query
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: veclog, role: query}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: veclog-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: veclog, role: gateway}
