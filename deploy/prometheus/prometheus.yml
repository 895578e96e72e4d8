# The alerts and the dashboard go by these three job names, and expect one cluster.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: surefoot
    static_configs:
      - targets: [10.0.0.1:7600, 10.0.0.2:7600, 10.0.0.3:7600, 10.0.0.4:7600]
  - job_name: surefoot-relay
    static_configs:
      - targets: [10.1.0.1:7899]
  - job_name: surefoot-view
    static_configs:
      - targets: [10.0.0.7:7699]
