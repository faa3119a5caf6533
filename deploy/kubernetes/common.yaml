# Merged into the StatefulSet of every role.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: every-role
spec:
  serviceName: veclog-nodes
  # Meta and log nodes turn ready only together with their peers.
  podManagementPolicy: Parallel
  template:
    spec:
      # Service links would define VECLOG_* variables.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: veclog}
              matchLabelKeys: [role]
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # The nodes of a lost zone are tainted, so it does not keep pods from starting elsewhere.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app: veclog}
          matchLabelKeys: [role]
      containers:
        - name: veclog
          image: veclog
          env:
            - name: VECLOG_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes copies this label from the node since 1.35. A pod without it refuses to start.
            - {name: VECLOG_REQUIRE_ZONE, value: "true"}
            - name: VECLOG_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - {name: VECLOG_DATA_DIR, value: /data}
            - {name: VECLOG_SECURITY_DIR, value: /credentials}
            - {name: VECLOG_LISTEN_ADDRESS, value: ":7402"}
            # Other nodes learn a new address from the metadata at once, whereas DNS caches keep the old one for 30 s.
            - {name: VECLOG_ADVERTISE_ADDRESS, value: "[$(POD_IP)]:7402"}
            - {name: VECLOG_ADMIN_ADDRESS, value: ":7403"}
            - name: VECLOG_META_ENDPOINTS
              value: veclog-meta-0.veclog-nodes:7410,veclog-meta-1.veclog-nodes:7410,veclog-meta-2.veclog-nodes:7410
          ports:
            - {name: admin, containerPort: 7403}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: veclog-credentials}
