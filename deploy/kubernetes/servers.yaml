apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: surefoot
spec:
  serviceName: surefoot
  # Two in each of three zones: a server that is lost or drained leaves a spare in its own.
  # Scale to any number from this up, and back, in one step.
  replicas: 6
  # A server that is alone is never ready, so none may wait for the one before it.
  podManagementPolicy: Parallel
  # Time for shards to move back before a rolling update drains the next.
  minReadySeconds: 15
  selector:
    matchLabels: { app.kubernetes.io/name: surefoot }
  template:
    metadata:
      labels: { app.kubernetes.io/name: surefoot }
    spec:
      # SIGTERM drains and saves for up to 24 s, then syncs for up to 8. No preStop hook is needed.
      terminationGracePeriodSeconds: 35
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: { type: RuntimeDefault }
      # Two on one node would make its loss a double crash, which can stall shards.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: surefoot }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: surefoot }
      containers:
        - name: server
          image: surefoot
          args:
            - serve
            - --config=/etc/surefoot/config/server.toml
            - --id=$(POD_INDEX)
            - --zone=$(ZONE)
            - --set=players.bind=$(HOST):7000
            - --set=peers.bind=$(HOST):7300
            - --set=admin.bind=$(HOST):7600
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            # From 1.35 on, Kubernetes copies this label from the node. Without it, the server does not start.
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            # `ipv6/` puts this in brackets.
            - { name: HOST, value: $(POD_IP) }
          ports:
            - { name: admin, containerPort: 7600 }
          # It answers only once it has read its disks and reached etcd.
          startupProbe:
            httpGet: { path: /healthz, port: admin }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: admin }
            periodSeconds: 5
            timeoutSeconds: 3
          # Every server reports the same stall. If that made them all unready, the API's Service
          # would have no endpoints and no rollout could finish. SurefootShardsStalled reports it.
          readinessProbe:
            httpGet: { path: "/readyz?exclude=shards", port: admin }
            periodSeconds: 2
          # Whole CPUs with equal limits get cores of their own under the static CPU manager.
          resources:
            requests: { cpu: "3", memory: 2Gi }
            limits: { cpu: "3", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/surefoot }
            - { name: config, mountPath: /etc/surefoot/config }
            # A whole directory, so that a rotated secret arrives without a restart.
            - { name: secrets, mountPath: /etc/surefoot/secrets }
      volumes:
        - name: config
          configMap: { name: surefoot }
        - name: secrets
          secret: { secretName: surefoot }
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
  name: surefoot
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: surefoot }
---
# Every server's address, from which relays learn the cluster. It lists unready servers too, so
# that an operator can reach a cluster in which none is ready.
apiVersion: v1
kind: Service
metadata:
  name: surefoot
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: surefoot }
---
# For your backend. Any ready server takes any request.
apiVersion: v1
kind: Service
metadata:
  name: surefoot-api
spec:
  selector: { app.kubernetes.io/name: surefoot }
  ports:
    - { name: admin, port: 7600, targetPort: admin }
