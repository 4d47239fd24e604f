# Three nodes in the namespace fencetx. docs/containers.md has the steps that create it and the secrets.
apiVersion: v1
kind: Service
metadata: { name: nodes, namespace: fencetx }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: fencetx }
  ports:
    - { name: client, port: 7400 }
    - { name: peer, port: 7500 }
---
apiVersion: v1
kind: Service
metadata: { name: fencetx, namespace: fencetx }
spec:
  selector: { app.kubernetes.io/name: fencetx }
  ports:
    - { name: client, port: 7400 }
    - { name: grpc, port: 7600 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: fencetx, namespace: fencetx }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: fencetx }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: fencetx, namespace: fencetx }
spec:
  serviceName: nodes
  replicas: 3
  # A new cluster serves only once all its nodes have started. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: fencetx }
  template:
    metadata:
      labels: { app.kubernetes.io/name: fencetx }
    spec:
      automountServiceAccountToken: false
      # The links of the service fencetx would be FENCETX_ variables, from which the binary takes its flags.
      enableServiceLinks: false
      # Above drain-timeout plus 3 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: fencetx }
      containers:
        - name: fencetx
          image: fencetx:local
          args: [node, --config, /etc/fencetx/$(POD_NAME)/node.toml]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: client, containerPort: 7400 }
            - { name: peer, containerPort: 7500 }
            - { name: grpc, containerPort: 7600 }
          # The replay of the log precedes the first answer.
          startupProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: client, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/fencetx }
            - { name: fencetx-0, mountPath: /etc/fencetx/fencetx-0, readOnly: true }
            - { name: fencetx-1, mountPath: /etc/fencetx/fencetx-1, readOnly: true }
            - { name: fencetx-2, mountPath: /etc/fencetx/fencetx-2, readOnly: true }
      volumes:
        - { name: fencetx-0, secret: { secretName: fencetx-0, defaultMode: 0440 } }
        - { name: fencetx-1, secret: { secretName: fencetx-1, defaultMode: 0440 } }
        - { name: fencetx-2, secret: { secretName: fencetx-2, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
