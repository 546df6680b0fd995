# A start for Prometheus. docs/guide/monitoring.md explains it.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

# Without honor_labels, a target's label such as "region" would replace Magpie's own.
scrape_configs:
  # Every node, for its health.
  - job_name: magpie
    params: {only: [node]}
    honor_labels: true
    #scheme: https
    #tls_config: {ca_file: ca.pem}
    #authorization: {credentials_file: read.token}
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"]
        labels: {cluster: main}

  # Two or three nodes with the role api, for the answer. It is the same on all of them.
  - job_name: magpie-answer
    params: {only: [answer]}
    honor_labels: true
    #scheme: https
    #tls_config: {ca_file: ca.pem}
    #authorization: {credentials_file: read.token}
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"]
        labels: {cluster: main}
