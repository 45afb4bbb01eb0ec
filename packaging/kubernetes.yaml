# Three replicas and three fronts, for Kubernetes 1.30 or later. See docs/containers.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: guildhall
data:
  guildhall.toml: |
    key_file = "server.key"
    name = "ember"
    data_directory = "/var/lib/guildhall"
    public_addresses = ["chat.example.org:7400"]

    [allow]
    registrations = "nobody"
    groups = "nobody"
    handoffs = "nobody"

    [web]
    url = "https://chat.example.org"
    certificate_file = "tls.crt"
    key_file = "tls.key"

    [[replica]]
    address = "guildhall-0.guildhall:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"

    [[replica]]
    address = "guildhall-1.guildhall:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"

    [[replica]]
    address = "guildhall-2.guildhall:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"

    [[front]]
    address = "guildhall-front-0.guildhall-front:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"
    web = "[::]:8443"

    [[front]]
    address = "guildhall-front-1.guildhall-front:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"
    web = "[::]:8443"

    [[front]]
    address = "guildhall-front-2.guildhall-front:7400"
    listen = "[::]:7400"
    operator = "[::]:7410"
    web = "[::]:8443"
---
apiVersion: v1
kind: Service
metadata:
  name: guildhall
spec:
  clusterIP: None
  # A replica is ready only after the others have reached it by its name.
  publishNotReadyAddresses: true
  selector: { app: guildhall, role: replica }
  ports:
    - { name: public, port: 7400 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: guildhall
spec:
  serviceName: guildhall
  # Each needs a [[replica]] table, and `guildhall server replicas` after a change.
  replicas: 3
  # A new server's replicas are not ready until all run.
  podManagementPolicy: Parallel
  # A rolling update would stop one replica while another is down. See docs/containers.md.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: guildhall, role: replica }
  template:
    metadata:
      labels: { app: guildhall, role: replica }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      # Three replicas get a zone each, and five get two, two and one.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: guildhall, role: replica }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: guildhall, role: replica }
      containers:
        - name: guildhall
          image: registry.example.org/guildhall:0.7.0
          args: [serve, --replica, $(INDEX)]
          env:
            - name: INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - name: TOKIO_WORKER_THREADS
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: public, containerPort: 7400 }
            - { name: operator, containerPort: 7410 }
          # No liveness probe: a replica that has failed exits, and one that waits must not be restarted.
          readinessProbe:
            httpGet: { port: operator, path: "/health?replica" }
            periodSeconds: 2
          # No limit on the processor: under one, reads of history can stall joins.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/guildhall, readOnly: true }
            - { name: data, mountPath: /var/lib/guildhall }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: guildhall }
              - secret: { name: guildhall-key }
              - secret: { name: guildhall-tls }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: guildhall
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: guildhall, role: replica }
---
apiVersion: v1
kind: Service
metadata:
  name: guildhall-front
spec:
  clusterIP: None
  selector: { app: guildhall, role: front }
  ports:
    - { name: public, port: 7400 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: guildhall-front
spec:
  serviceName: guildhall-front
  # Each needs a [[front]] table.
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: guildhall, role: front }
  template:
    metadata:
      labels: { app: guildhall, role: front }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: guildhall, role: front }
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: guildhall, role: front }
      containers:
        - name: guildhall
          image: registry.example.org/guildhall:0.7.0
          args: [serve, --front, $(INDEX)]
          env:
            - name: INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - name: TOKIO_WORKER_THREADS
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: public, containerPort: 7400 }
            - { name: operator, containerPort: 7410 }
            - { name: web, containerPort: 8443 }
          readinessProbe:
            httpGet: { port: operator, path: /health }
            periodSeconds: 2
          # The balancer stops sending new connections before the front drains.
          lifecycle:
            preStop:
              sleep: { seconds: 5 }
          # No limit on the processor: under one, reads of history can stall joins.
          resources:
            requests: { cpu: "2", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/guildhall, readOnly: true }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: guildhall }
              - secret: { name: guildhall-key }
              - secret: { name: guildhall-tls }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: guildhall-front
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: guildhall, role: front }
---
apiVersion: v1
kind: Service
metadata:
  name: guildhall-public
spec:
  type: LoadBalancer
  # Otherwise callers get a node's address, which is private and so has no quotas.
  externalTrafficPolicy: Local
  selector: { app: guildhall, role: front }
  ports:
    - { name: public, port: 7400, targetPort: public }
    - { name: web, port: 443, targetPort: web }
---
# The operator port shows how active hidden circles are, so only monitoring may read it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: guildhall
spec:
  podSelector:
    matchLabels: { app: guildhall }
  ingress:
    - ports: [{ port: 7400 }, { port: 8443 }]
    - ports: [{ port: 7410 }]
      from:
        - namespaceSelector:
            matchLabels: { kubernetes.io/metadata.name: monitoring }
