# Paths are relative to this file. docs/reference/monitoring.md describes metrics.token and targets.yml.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: fencetx
    scheme: https
    authorization: { credentials_file: metrics.token }
    tls_config: { ca_file: ca.pem }
    file_sd_configs:
      - files: [targets.yml]
