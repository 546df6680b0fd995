# promtool test rules export-alerts_test.yml
rule_files: [export-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'magpie_export_lag_seconds{instance="e1"}', values: 0+60x60}
      - {series: 'magpie_export_retention_seconds{instance="e1"}', values: 3600x60}
      - {series: 'up{job="magpie-export",instance="e2"}', values: 1 0 1 0x10}
      - {series: 'magpie_export_missing_windows_total{instance="e1"}', values: 0x90}
      - {series: 'magpie_export_missing_windows_total{instance="e2"}', values: _x10 7x80}
    alert_rule_test:
      - {alertname: MagpieExportBehind, eval_time: 20m}
      - alertname: MagpieExportBehind
        eval_time: 33m
        exp_alerts:
          - exp_labels: {instance: e1, severity: critical}
            exp_annotations: {summary: "Events will expire before e1 has exported them.", runbook: "docs/guide/archive.md#watching-it"}
      - {alertname: MagpieExportDown, eval_time: 6m}
      - alertname: MagpieExportDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: magpie-export, instance: e2, severity: critical}
            exp_annotations: {summary: "The exporter e2 does not answer.", runbook: "docs/guide/archive.md#watching-it"}
      - alertname: MagpieExportGap
        eval_time: 12m
        exp_alerts:
          - exp_labels: {instance: e2, severity: warning}
            exp_annotations: {summary: "e2 has found events gone before it could export them.", runbook: "docs/guide/archive.md#watching-it"}
      - {alertname: MagpieExportGap, eval_time: 80m}
