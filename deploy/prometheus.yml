# A starting point. List every node's HTTP address: node I has port P+3I+2.
global:
  # Recovery takes seconds, so a slower scrape can miss all of it.
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: pawl
    static_configs:
      - targets:
          - 127.0.0.1:7002
          - 127.0.0.1:7005
          - 127.0.0.1:7008
          - 127.0.0.1:7011
          - 127.0.0.1:7014
  # For `pawl keep --metrics 127.0.0.1:6381`. Take this out if you run no keeper.
  - job_name: pawl-keeper
    static_configs:
      - targets: [127.0.0.1:6381]
