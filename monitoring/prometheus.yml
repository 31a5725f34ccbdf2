# Copy this file and alerts.yml into the directory that `cluster init` wrote, or copy the three
# files named here from it to your Prometheus host.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: bordermine
    scheme: https
    tls_config: {ca_file: credentials/ca.pem}
    authorization: {credentials_file: tokens/monitoring.token}
    file_sd_configs:
      - files: [prometheus-targets.json]
