# The player store: a primary and two synchronous standbys. Its settings are in ../postgres.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: postgres
spec:
  serviceName: postgres
  replicas: 3
  podManagementPolicy: Parallel
  # Time for a restarted pod to become a synchronous standby, before the next one stops.
  minReadySeconds: 30
  selector:
    matchLabels: { app.kubernetes.io/name: postgres }
  template:
    metadata:
      labels: { app.kubernetes.io/name: postgres }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        # PostgreSQL refuses a data directory that its group can write to.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: postgres }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: postgres }
      containers:
        - name: postgres
          image: surefoot-postgres
          # The secret has the three passwords that patroni.yml names.
          envFrom:
            - secretRef: { name: postgres }
          env:
            - name: PATRONI_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: PATRONI_POSTGRESQL_CONNECT_ADDRESS, value: "$(PATRONI_NAME).postgres:5432" }
            - { name: PATRONI_RESTAPI_CONNECT_ADDRESS, value: "$(PATRONI_NAME).postgres:8008" }
            - { name: PATRONI_ETCD3_HOSTS, value: "etcd-0.etcd:2379,etcd-1.etcd:2379,etcd-2.etcd:2379" }
          ports:
            - { name: postgres, containerPort: 5432 }
            - { name: patroni, containerPort: 8008 }
          readinessProbe:
            httpGet: { path: /readiness, port: patroni }
            periodSeconds: 5
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/postgresql }
            - { name: tls, mountPath: /etc/patroni/tls }
      volumes:
        - name: tls
          secret: { secretName: postgres-tls, defaultMode: 0640 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: postgres
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: postgres }
---
apiVersion: v1
kind: Service
metadata:
  name: postgres
spec:
  # Servers ask every pod by its name, and find the primary by themselves.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: postgres }
