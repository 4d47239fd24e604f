# Three nodes in the namespace fencetx. docs/operations/containers.md has the steps that create it, the secrets and the volumes.
# The pods of a new cluster become ready only after `fencetx bootstrap`.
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
  minAvailable: 2
  selector:
    matchLabels: { app.kubernetes.io/name: fencetx }
---
# One Deployment for each node, because the pods of a StatefulSet all mount the same secrets.
# Apply a change to one node at a time, with --selector fencetx/node=NAME.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: fencetx-0, namespace: fencetx, labels: { fencetx/node: fencetx-0 } }
    spec:
      replicas: 1
      strategy: { type: Recreate }
      selector:
        matchLabels: { fencetx/node: fencetx-0 }
      template:
        metadata:
          labels: { app.kubernetes.io/name: fencetx, fencetx/node: fencetx-0 }
        spec:
          hostname: fencetx-0
          subdomain: nodes
          volumes:
            - { name: data, persistentVolumeClaim: { claimName: data-fencetx-0 } }
            - { name: secret, secret: { secretName: fencetx-0, defaultMode: 0440 } }
          <<: &pod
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
                args: [node, --config, /etc/fencetx/node.toml]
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
                  - { name: secret, mountPath: /etc/fencetx, readOnly: true }
  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: fencetx-1, namespace: fencetx, labels: { fencetx/node: fencetx-1 } }
    spec:
      replicas: 1
      strategy: { type: Recreate }
      selector:
        matchLabels: { fencetx/node: fencetx-1 }
      template:
        metadata:
          labels: { app.kubernetes.io/name: fencetx, fencetx/node: fencetx-1 }
        spec:
          hostname: fencetx-1
          subdomain: nodes
          volumes:
            - { name: data, persistentVolumeClaim: { claimName: data-fencetx-1 } }
            - { name: secret, secret: { secretName: fencetx-1, defaultMode: 0440 } }
          <<: *pod
  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: fencetx-2, namespace: fencetx, labels: { fencetx/node: fencetx-2 } }
    spec:
      replicas: 1
      strategy: { type: Recreate }
      selector:
        matchLabels: { fencetx/node: fencetx-2 }
      template:
        metadata:
          labels: { app.kubernetes.io/name: fencetx, fencetx/node: fencetx-2 }
        spec:
          hostname: fencetx-2
          subdomain: nodes
          volumes:
            - { name: data, persistentVolumeClaim: { claimName: data-fencetx-2 } }
            - { name: secret, secret: { secretName: fencetx-2, defaultMode: 0440 } }
          <<: *pod
