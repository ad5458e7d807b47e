# A Prometheus configuration for one cluster. The rules and the dashboard need the job name shiftkv.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yaml

scrape_configs:
  - job_name: shiftkv
    scheme: https
    # For a private certificate authority:
    # tls_config: {ca_file: ca.pem}
    authorization:
      credentials_file: metrics.token
    static_configs:
      - targets: ["kv1.example.org:7002", "kv2.example.org:7002"]
        labels:
          zone: oslo
