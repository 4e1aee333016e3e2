# trainline metrics --json > targets.json

global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: trainline
    file_sd_configs:
      - files: [targets.json]
    # In a hall of several hosts:
    # scheme: https
    # tls_config:
    #   ca_file: secrets/observer/node.crt
    #   cert_file: secrets/observer/observer.crt
    #   key_file: secrets/observer/key.pem
