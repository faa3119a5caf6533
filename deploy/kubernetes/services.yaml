apiVersion: v1
kind: Service
metadata:
  name: veclog-nodes
spec:
  clusterIP: None
  # Nodes must resolve each other in order to turn ready.
  publishNotReadyAddresses: true
  selector: {app: veclog}
  ports:
    - {name: admin, port: 7403}
---
apiVersion: v1
kind: Service
metadata:
  name: veclog
spec:
  selector: {app: veclog, role: gateway}
  ports:
    - {name: https, port: 7400}
    - {name: grpc, port: 7401}
