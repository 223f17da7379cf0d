# Nodes keep nothing and find each other through the catalog, so scaling is only a matter of replicas.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: node
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: turntable-node}
  template:
    metadata:
      labels: {app: turntable-node}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/scheme: https
        prometheus.io/port: "7400"
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway # so that a lost zone's nodes are replaced in the others
          matchLabelKeys: [pod-template-hash] # so that an update ends evenly too
          labelSelector:
            matchLabels: {app: turntable-node}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: turntable-node}
      containers:
        - name: node
          image: turntable
          args:
            - node
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --advertise=$(POD_IP)
            - --listen=:7400
            - --peer-listen=:7800
            - --kafka-listen=:9092
            - --kafka-advertise=turntable.$(POD_NAMESPACE).svc:9092
            - --catalog=https://catalog-0.catalog:7800,https://catalog-1.catalog:7800,https://catalog-2.catalog:7800
            - --store=http://store:7900
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_ZONE # empty unless Kubernetes copies this label to pods: see ../README.md
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: clients, containerPort: 7400}
            - {name: peers, containerPort: 7800}
            - {name: kafka, containerPort: 9092}
          # A node that is not ready mends by itself, so only /healthz may get it restarted.
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: clients, scheme: HTTPS}
            timeoutSeconds: 5
          lifecycle:
            # Lets the Service stop sending clients here before the drain begins.
            preStop:
              sleep: {seconds: 5}
          # No CPU limit: a throttled holder makes its tables' writers wait on every node.
          resources:
            requests: {cpu: 500m, memory: 512Mi}
            limits: {memory: 2Gi}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: turntable-tls}
---
apiVersion: v1
kind: Service
metadata:
  name: turntable
spec:
  selector: {app: turntable-node}
  ports:
    - {name: https, port: 7400, targetPort: clients}
    - {name: kafka, port: 9092, targetPort: kafka}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: turntable-node}
