# An IPv6 address needs brackets before its port. Each list names the address too, since a variable must
# come after those that it uses, and a patch moves what it names to the front.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: surefoot }
spec:
  template:
    spec:
      containers:
        - name: server
          env:
            - { name: POD_IP }
            - { name: HOST, value: "[$(POD_IP)]" }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: etcd }
spec:
  template:
    spec:
      containers:
        - name: etcd
          env:
            - { name: POD_IP }
            - { name: HOST, value: "[$(POD_IP)]" }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: surefoot-relay }
spec:
  template:
    spec:
      containers:
        - name: relay
          env:
            - { name: HOST_IP }
            - { name: HOST, value: "[$(HOST_IP)]" }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: surefoot-view }
spec:
  template:
    spec:
      containers:
        - name: view
          env:
            - { name: POD_IP }
            - { name: HOST, value: "[$(POD_IP)]" }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: postgres }
spec:
  template:
    spec:
      containers:
        - name: postgres
          env:
            - { name: PATRONI_POSTGRESQL_LISTEN, value: "*:5432" }
            - { name: PATRONI_RESTAPI_LISTEN, value: "[::]:8008" }
