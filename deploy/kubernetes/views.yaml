# One view server on each node that is labelled surefoot/view=true. Without them, players see nobody else.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: surefoot-view
spec:
  # A view server's tiles and clients move to the others when it stops, so one at a time.
  minReadySeconds: 10
  updateStrategy:
    rollingUpdate: { maxUnavailable: 1 }
  selector:
    matchLabels: { app.kubernetes.io/name: surefoot-view }
  template:
    metadata:
      labels: { app.kubernetes.io/name: surefoot-view }
    spec:
      nodeSelector: { surefoot/view: "true" }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: view
          image: surefoot
          args:
            - view
            - --cluster=surefoot:7600
            - --secrets=/etc/surefoot/secrets/view.toml
            - --players=$(HOST):7700
            - --advertise=@/etc/surefoot/config/$(NODE_NAME)
            - --admin=$(HOST):7699
            - --releases=/var/lib/surefoot/releases
            - --log-json
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: { fieldPath: spec.nodeName }
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            # `ipv6/` puts this in brackets.
            - { name: HOST, value: $(POD_IP) }
          ports:
            - { name: admin, containerPort: 7699 }
            # Only this port is on the node. On the pod network, the policies can tell it from strangers.
            - { name: players, containerPort: 7700, hostPort: 7700, protocol: UDP }
          # It answers only once a server has, and it has built its world.
          startupProbe:
            httpGet: { path: /healthz, port: admin }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: admin }
            periodSeconds: 5
            # At a patch it builds the new world, and does not answer meanwhile.
            failureThreshold: 12
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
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
            - { name: secrets, mountPath: /etc/surefoot/secrets }
      volumes:
        - name: data
          emptyDir: {}
        - name: config
          configMap: { name: surefoot-view }
        - name: secrets
          secret: { secretName: surefoot-view }
---
# The public address of each view server's node, by the node's name.
apiVersion: v1
kind: ConfigMap
metadata:
  name: surefoot-view
data:
  node-1: 203.0.113.7:7700
  node-2: 203.0.113.8:7700
---
# For your backend's /v1/near and /v1/rewind.
apiVersion: v1
kind: Service
metadata:
  name: surefoot-view
spec:
  selector: { app.kubernetes.io/name: surefoot-view }
  ports:
    - { name: admin, port: 7699, targetPort: admin }
