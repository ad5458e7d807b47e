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
    # "shiftkv node targets" prints this file, and Prometheus reloads it when it changes.
    file_sd_configs:
      - files: [targets.json]
