# The same three jobs, for the Prometheus Operator.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: surefoot
  namespace: surefoot
spec:
  jobLabel: app.kubernetes.io/name
  selector:
    matchExpressions:
      - { key: app.kubernetes.io/name, operator: In, values: [surefoot, surefoot-relay, surefoot-view] }
  podMetricsEndpoints:
    - { port: admin, interval: 5s }
