# As it is set here, etcd has no password and no TLS: this policy is all that guards it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: etcd
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: etcd }
  ingress:
    - from:
        - podSelector:
            matchExpressions:
              - { key: app.kubernetes.io/name, operator: In, values: [etcd, postgres, surefoot] }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: postgres
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: postgres }
  ingress:
    - from:
        - podSelector:
            matchExpressions:
              - { key: app.kubernetes.io/name, operator: In, values: [postgres, surefoot] }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: surefoot
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: surefoot }
  ingress:
    - from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: surefoot }
    # From anywhere, because relays have their nodes' addresses. One port for each worker.
    - ports:
        - { protocol: UDP, port: 7000, endPort: 7001 }
    # View servers, your backend and your monitoring.
    - from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: surefoot-view }
        - namespaceSelector:
            matchLabels: { surefoot/api: "true" }
      ports:
        - { protocol: TCP, port: 7600 }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: surefoot-view
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: surefoot-view }
  ingress:
    - ports:
        - { protocol: UDP, port: 7700 }
    # Other view servers, your backend and your monitoring.
    - from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: surefoot-view }
        - namespaceSelector:
            matchLabels: { surefoot/api: "true" }
      ports:
        - { protocol: TCP, port: 7699 }
