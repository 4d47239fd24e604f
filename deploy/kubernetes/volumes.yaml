# Separate from fencetx.yaml, so that deleting its objects keeps the data.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-fencetx-0, namespace: fencetx }
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 100Gi }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-fencetx-1, namespace: fencetx }
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 100Gi }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-fencetx-2, namespace: fencetx }
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 100Gi }
