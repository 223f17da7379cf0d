# The bundled store is one process on one disk: while this pod moves, the cluster refuses writes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 1
  selector:
    matchLabels: {app: turntable-store}
  template:
    metadata:
      labels: {app: turntable-store}
    spec:
      containers:
        - name: store
          image: turntable
          args:
            - store
            - --dir=/data/store
            - --listen=:7900
          ports:
            - {name: s3, containerPort: 7900}
          readinessProbe:
            httpGet: {path: /healthz, port: s3}
            periodSeconds: 2
          resources:
            requests: {cpu: "1", memory: 1Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  selector: {app: turntable-store}
  ports:
    - {name: s3, port: 7900}
