# trainline metrics --json > targets.json

global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: trainline
    file_sd_configs:
      - files: [targets.json]
