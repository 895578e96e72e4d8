# One relay on each node that is labelled surefoot/relay=true. Players reach nothing else.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: surefoot-relay
spec:
  # A relay's players move to another when it stops, so one at a time.
  minReadySeconds: 10
  updateStrategy:
    rollingUpdate: { maxUnavailable: 1 }
  selector:
    matchLabels: { app.kubernetes.io/name: surefoot-relay }
  template:
    metadata:
      labels: { app.kubernetes.io/name: surefoot-relay }
    spec:
      nodeSelector: { surefoot/relay: "true" }
      # A token names the relay's own address, and a load balancer would only add a hop.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: relay
          image: surefoot
          args:
            - relay
            - --servers=surefoot:7000
            - --secrets=/etc/surefoot/secrets/relay.toml
            - --threads=2
            - --players=$(HOST):7900
            - --admin=$(HOST):7899
            # Within the MTU of an overlay network.
            - --bundle-bytes=1380
            - --log-json
          env:
            - name: HOST_IP
              valueFrom:
                fieldRef: { fieldPath: status.hostIP }
            # `ipv6/` puts this in brackets.
            - { name: HOST, value: $(HOST_IP) }
          ports:
            - { name: admin, containerPort: 7899 }
          livenessProbe:
            httpGet: { path: /healthz, port: admin }
            periodSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
          resources:
            requests: { cpu: "3", memory: 512Mi }
            limits: { cpu: "3", memory: 512Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/surefoot/secrets }
      volumes:
        - name: secrets
          secret: { secretName: surefoot-relay }
