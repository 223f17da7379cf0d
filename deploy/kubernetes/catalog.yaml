apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: catalog
spec:
  serviceName: catalog
  replicas: 3
  podManagementPolicy: Parallel # the very first start needs all three
  minReadySeconds: 30 # an open port does not show that a restarted member has caught up
  selector:
    matchLabels: {app: turntable-catalog}
  template:
    metadata:
      labels: {app: turntable-catalog}
    spec:
      # Two members in one zone would stop the catalog with that zone, and a member stays where its disk is.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway # DoNotSchedule is safer, but needs machines that have this label
          labelSelector:
            matchLabels: {app: turntable-catalog}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: turntable-catalog}
      containers:
        - name: catalog
          image: turntable
          args:
            - catalog
            - --dir=/data/catalog
            - --listen=0.0.0.0:7800
            - --advertise=$(POD_NAME).catalog:7800
            - --members=catalog-0.catalog:7800,catalog-1.catalog:7800,catalog-2.catalog:7800
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: nodes, containerPort: 7800}
            - {name: members, containerPort: 7801}
          readinessProbe:
            tcpSocket: {port: nodes}
          resources:
            requests: {cpu: "2", memory: 2Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    # Every write waits for this disk's fsync: choose a storage class of SSDs.
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: catalog
spec:
  clusterIP: None
  publishNotReadyAddresses: true # members need each other in order to become ready
  selector: {app: turntable-catalog}
  ports:
    - {name: nodes, port: 7800}
    - {name: members, port: 7801}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: catalog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: turntable-catalog}
