# For `magpie export --follow --metrics HOST:PORT`, scraped as the job magpie-export.
groups:
  - name: magpie-export
    rules:
      # A healthy exporter lags by a quarter of the retention at most, and the time to write a file.
      - alert: MagpieExportBehind
        expr: magpie_export_lag_seconds > magpie_export_retention_seconds / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Events will expire before {{ $labels.instance }} has exported them."
          runbook: docs/guide/archive.md#watching-it

      - alert: MagpieExportDown
        expr: up{job="magpie-export"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The exporter {{ $labels.instance }} does not answer."
          runbook: docs/guide/archive.md#watching-it

      # A gap is mostly met before an exporter's first scrape, so no increase would show it.
      - alert: MagpieExportGap
        expr: magpie_export_missing_windows_total > 0 unless magpie_export_missing_windows_total == magpie_export_missing_windows_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found events gone before it could export them."
          runbook: docs/guide/archive.md#watching-it
