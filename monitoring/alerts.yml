# Alerts for Prometheus. A runbook is a section of docs/reference/alerts.md.
# They expect the job "magpie", and tell clusters apart by the label "cluster", if there is one.
groups:
  - name: magpie
    rules:
      - alert: MagpieUnreachable
        expr: |
          max by (cluster) (up{job="magpie"}) == 0
          or on () absent(magpie_node_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No Magpie node can be scraped."
          runbook: docs/reference/alerts.md#magpieunreachable

      - alert: MagpieResultsStalled
        expr: min by (cluster) (magpie_publish_lag_seconds - magpie_grace_seconds) > 15
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No results are being published."
          runbook: docs/reference/alerts.md#magpieresultsstalled

      - alert: MagpieNoQuorum
        expr: sum by (cluster) (magpie_voter_serving or 0 * magpie_voter_seats) <= max by (cluster) (magpie_voter_seats) / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few voters serve, so no failure can be mended."
          runbook: docs/reference/alerts.md#magpienoquorum

      - alert: MagpieStorageFull
        expr: magpie_storage_room_bytes == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for new events."
          runbook: docs/reference/alerts.md#magpiestoragefull

      # Soon, because after five minutes the cluster leaps, and that cannot be undone.
      - alert: MagpieTimeDisputed
        expr: max by (cluster) (abs(magpie_clock_voters_ahead_seconds)) > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Most voters' clocks are {{ $value | humanizeDuration }} from the time of cluster {{ $labels.cluster }}."
          runbook: docs/reference/alerts.md#magpietimedisputed

      # The counter misses those before a node's first scrape, and the time those of a long backlog.
      - alert: MagpiePartialResults
        expr: >-
          max by (cluster) (increase(magpie_published_windows_total{status="partial"}[5m])) > 0
          or time() - max by (cluster) (magpie_published_partial_timestamp_seconds > 0) < 600
        labels: {severity: warning}
        annotations:
          summary: "Results were published without some shards."
          runbook: docs/reference/alerts.md#magpiepartialresults

      # By the time, since after an outage the counters begin anew and would show no increase.
      - alert: MagpieWindowsCutShort
        expr: time() - max by (cluster) (magpie_published_cut_short_timestamp_seconds > 0) < 600
        labels: {severity: warning}
        annotations:
          summary: "Windows closed before their events had come, so their counts are too low."
          runbook: docs/reference/alerts.md#magpiewindowscutshort

      # Early, because a window's views can be made only while its events are kept.
      - alert: MagpieViewsBehind
        expr: |
          max by (cluster, kind) (magpie_views_lag_seconds)
          > on (cluster) group_left () clamp_max(min by (cluster) (magpie_retention_seconds) / 4, 300)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The folding of views ({{ $labels.kind }}) is {{ $value | humanizeDuration }} behind the results."
          runbook: docs/reference/alerts.md#magpieviewsbehind

      - alert: MagpieEventsStopped
        expr: |
          max by (cluster) (increase(magpie_published_events_total[5m])) == 0
          and max by (cluster) (increase(magpie_published_events_total[1d])) > 0
          and max by (cluster) (increase(magpie_published_windows_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Results have become empty."
          runbook: docs/reference/alerts.md#magpieeventsstopped

      - alert: MagpieManyRedated
        expr: max by (cluster) (rate(magpie_published_redated_events_total[5m]) / rate(magpie_published_events_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of events count in another window than their own."
          runbook: docs/reference/alerts.md#magpiemanyredated

      # A query cannot match the names of labels, so this lists all that Magpie's series have.
      - alert: MagpieLabelsReplaced
        expr: |
          count by (cluster, job) (
            {__name__=~"magpie_.+", exported_act!=""}
            or {__name__=~"magpie_.+", exported_cause!=""}
            or {__name__=~"magpie_.+", exported_certificate!=""}
            or {__name__=~"magpie_.+", exported_kind!=""}
            or {__name__=~"magpie_.+", exported_log!=""}
            or {__name__=~"magpie_.+", exported_machine!=""}
            or {__name__=~"magpie_.+", exported_merchant!=""}
            or {__name__=~"magpie_.+", exported_name!=""}
            or {__name__=~"magpie_.+", exported_node!=""}
            or {__name__=~"magpie_.+", exported_outcome!=""}
            or {__name__=~"magpie_.+", exported_q!=""}
            or {__name__=~"magpie_.+", exported_reason!=""}
            or {__name__=~"magpie_.+", exported_region!=""}
            or {__name__=~"magpie_.+", exported_source!=""}
            or {__name__=~"magpie_.+", exported_status!=""}
            or {__name__=~"magpie_.+", exported_token!=""}
            or {__name__=~"magpie_.+", exported_version!=""})
        labels: {severity: warning}
        annotations:
          summary: "The job {{ $labels.job }} replaces Magpie's labels with its own, so graphs and alerts mix series up."
          runbook: docs/reference/alerts.md#magpielabelsreplaced

      - alert: MagpieNodeDown
        expr: up{job="magpie"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/reference/alerts.md#magpienodedown

      - alert: MagpieNodeNotReady
        expr: magpie_node_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is up, but cannot work."
          runbook: docs/reference/alerts.md#magpienodenotready

      - alert: MagpieNodeBehind
        expr: |
          magpie_publish_lag_seconds - magpie_grace_seconds > 15
          and on (cluster) min by (cluster) (magpie_publish_lag_seconds - magpie_grace_seconds) <= 15
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear of new results."
          runbook: docs/reference/alerts.md#magpienodebehind

      - alert: MagpieVoterMissing
        expr: sum by (cluster) (magpie_voter_serving or 0 * magpie_voter_seats) < max by (cluster) (magpie_voter_seats)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A voter does not serve."
          runbook: docs/reference/alerts.md#magpievotermissing

      - alert: MagpieLogInTrouble
        expr: min by (cluster, instance) (magpie_log_serving) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} owns a log that it cannot serve well."
          runbook: docs/reference/alerts.md#magpielogintrouble

      - alert: MagpieTooFewCopies
        expr: min by (cluster) (magpie_log_copies) < max by (cluster) (magpie_copies_wanted)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "New events get fewer copies than they should."
          runbook: docs/reference/alerts.md#magpietoofewcopies

      - alert: MagpieRepairStuck
        expr: |
          magpie_storage_short_segments > 0
          and magpie_storage_short_segments >= magpie_storage_short_segments offset 10m
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks copies, and is not catching up."
          runbook: docs/reference/alerts.md#magpierepairstuck

      - alert: MagpieStorageFilling
        expr: magpie_storage_room_bytes / (magpie_storage_room_bytes + magpie_storage_stored_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 85% of its room."
          runbook: docs/reference/alerts.md#magpiestoragefilling

      - alert: MagpieRepeatedTakeovers
        expr: count_over_time((sum by (cluster) (increase(magpie_takeovers_total{cause="failure"}[2m])) > 0)[30m:2m]) >= 4
        labels: {severity: warning}
        annotations:
          summary: "Owners of logs fail again and again."
          runbook: docs/reference/alerts.md#magpierepeatedtakeovers

      - alert: MagpieSlowAcks
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(magpie_ack_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One receipt in a hundred takes over 250 ms."
          runbook: docs/reference/alerts.md#magpieslowacks

      - alert: MagpieOverloaded
        expr: >
          sum by (cluster, instance) (rate(magpie_refusals_total{status=~"429|503"}[2m])) > 1
          or sum by (cluster, instance) (magpie_held_requests) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps callers waiting, or tells them to try again."
          runbook: docs/reference/alerts.md#magpieoverloaded

      - alert: MagpieSourceWastesSessions
        expr: max by (cluster, source) (magpie_largest_source_sessions) > 3000
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} keeps starting new sessions, and will be refused."
          runbook: docs/reference/alerts.md#magpiesourcewastessessions

      - alert: MagpieSessionsFilling
        expr: max by (cluster) (magpie_sessions_fullness) > 0.7
        labels: {severity: warning}
        annotations:
          summary: "A group, or one sender in it, has used 70% of its memory for sessions and spans. New ones are refused when it is full."
          runbook: docs/reference/alerts.md#magpiesessionsfilling

      - alert: MagpieSendersLockedOut
        expr: >
          sum by (cluster, reason, token) (rate(magpie_refusal_reasons_total{
            reason=~"token_limit|source_limit|sessions_full|exports_full|regions_full|memory_full|foreign_source"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Senders keep being refused for {{ $labels.reason }}."
          runbook: docs/reference/alerts.md#magpiesenderslockedout

      # A token's series begins with its first refusals, which are no increase.
      - alert: MagpieSequencesReused
        expr: |
          sum by (cluster, token) (
            magpie_refusal_reasons_total{reason="sequence_reused",token!=""}
              unless last_over_time(magpie_refusal_reasons_total{reason="sequence_reused"}[1d] offset 10m)
            or increase(magpie_refusal_reasons_total{reason="sequence_reused"}[10m])
          ) > 5
        labels: {severity: warning}
        annotations:
          summary: "A sender numbers different batches alike, so their events are not saved."
          runbook: docs/reference/alerts.md#magpiesequencesreused

      - alert: MagpieCallersRefused
        expr: sum by (cluster, status) (rate(magpie_refusals_total{status=~"400|401|403|413"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Callers keep being refused with {{ $labels.status }}."
          runbook: docs/reference/alerts.md#magpiecallersrefused

      - alert: MagpieSpansRejected
        expr: sum by (cluster, reason) (increase(magpie_rejected_spans_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Requests are not counted, since their spans are rejected for {{ $labels.reason }}."
          runbook: docs/reference/alerts.md#magpiespansrejected

      # Spans of other kinds come with most requests, so they matter only when no span counts.
      - alert: MagpieSpansIgnored
        expr: |
          sum by (cluster, reason) (increase(magpie_ignored_spans_total{reason!="not_server"}[10m])) > 0
          or sum by (cluster, reason) (increase(magpie_ignored_spans_total[10m])) > 0
          and on (cluster) sum by (cluster) (increase(magpie_accepted_spans_total[10m])) == 0
        labels: {severity: warning}
        annotations:
          summary: "Spans are not taken for requests, for {{ $labels.reason }}."
          runbook: docs/reference/alerts.md#magpiespansignored

      - alert: MagpieNestedSpans
        expr: sum by (cluster, reason) (increase(magpie_doubtful_spans_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Inner server spans name a merchant ({{ $labels.reason }}), so requests may count twice."
          runbook: docs/reference/alerts.md#magpienestedspans

      - alert: MagpieSampledSpans
        expr: max by (cluster) (increase(magpie_published_sampled_events_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Results hold sampled spans, so their counts are too low."
          runbook: docs/reference/alerts.md#magpiesampledspans

      - alert: MagpieManyConnections
        expr: magpie_connections / magpie_connections_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its connections."
          runbook: docs/reference/alerts.md#magpiemanyconnections

      - alert: MagpieShortOfHeap
        expr: sum by (cluster, instance) (rate(jvm_gc_collection_seconds_sum{job="magpie"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends over a tenth of its time on garbage."
          runbook: docs/reference/alerts.md#magpieshortofheap

      - alert: MagpieClockOff
        expr: abs(magpie_clock_offset_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a second from the cluster's."
          runbook: docs/reference/alerts.md#magpieclockoff

      - alert: MagpieCertificateExpiring
        expr: magpie_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/reference/alerts.md#magpiecertificateexpiring

  # The traffic that Magpie watches. A result lists only what its bounds prove: see docs/guide/suspects.md.
  - name: magpie-traffic
    rules:
      - alert: MagpieRegionFailing
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="region_failing"}) >= 20
        labels: {severity: critical}
        annotations:
          summary: "Requests fail in region {{ $labels.name }}."
          runbook: docs/reference/alerts.md#magpieregionfailing

      - alert: MagpieRegionSilent
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="region_silent"}) >= 20
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.name }} has no requests."
          runbook: docs/reference/alerts.md#magpieregionsilent

      - alert: MagpieRegionSlow
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="region_slow"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "The p99 of region {{ $labels.name }} has doubled."
          runbook: docs/reference/alerts.md#magpieregionslow

      - alert: MagpieSourcesSilent
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="sources_silent"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "Fewer sources report than usual."
          runbook: docs/reference/alerts.md#magpiesourcessilent

      - alert: MagpieMerchantVanished
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="merchant_vanished"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "The large merchant {{ $labels.name }} has all but stopped."
          runbook: docs/reference/alerts.md#magpiemerchantvanished

      - alert: MagpieMerchantSurged
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="merchant_surged"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "The merchant {{ $labels.name }} has tripled its requests."
          runbook: docs/reference/alerts.md#magpiemerchantsurged

      - alert: MagpieLabelFailing
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="label_failing"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "Requests with {{ $labels.name }} fail."
          runbook: docs/reference/alerts.md#magpielabelfailing

      - alert: MagpieLabelSlow
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="label_slow"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "Requests with {{ $labels.name }} are slow."
          runbook: docs/reference/alerts.md#magpielabelslow

      - alert: MagpieLabelSurged
        expr: max by (cluster, name) (magpie_change_age_seconds{kind="label_surged"}) >= 20
        labels: {severity: warning}
        annotations:
          summary: "Requests with {{ $labels.name }} have tripled."
          runbook: docs/reference/alerts.md#magpielabelsurged

      - alert: MagpieSourceSuspect
        expr: max by (cluster, kind, source) (magpie_suspect_times_lower{source!=""})
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: "The source {{ $labels.source }} has far more than its share of {{ $labels.kind }} requests."
          runbook: docs/reference/alerts.md#magpiesourcesuspect

      - alert: MagpieMerchantSuspect
        expr: max by (cluster, kind, merchant) (magpie_suspect_times_lower{merchant!=""})
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: "The merchant {{ $labels.merchant }} has far more than its share of {{ $labels.kind }} requests."
          runbook: docs/reference/alerts.md#magpiemerchantsuspect

  # A burn rate is the share of bad events, divided by the share that an objective allows: see docs/guide/objectives.md.
  # Each node counts the whole cluster's events, so their figures are not added up.
  - name: magpie-objectives
    rules:
      - record: slo:burn_rate:5m
        expr: max by (cluster, name) (rate(magpie_slo_bad_events_total[5m]) / (rate(magpie_slo_events_total[5m]) > 0) / (1 - magpie_slo_target_ratio))
      - record: slo:burn_rate:30m
        expr: max by (cluster, name) (rate(magpie_slo_bad_events_total[30m]) / (rate(magpie_slo_events_total[30m]) > 0) / (1 - magpie_slo_target_ratio))
      - record: slo:burn_rate:1h
        expr: max by (cluster, name) (rate(magpie_slo_bad_events_total[1h]) / (rate(magpie_slo_events_total[1h]) > 0) / (1 - magpie_slo_target_ratio))
      - record: slo:burn_rate:6h
        expr: max by (cluster, name) (rate(magpie_slo_bad_events_total[6h]) / (rate(magpie_slo_events_total[6h]) > 0) / (1 - magpie_slo_target_ratio))
      - record: slo:burn_rate:3d
        expr: max by (cluster, name) (rate(magpie_slo_bad_events_total[3d]) / (rate(magpie_slo_events_total[3d]) > 0) / (1 - magpie_slo_target_ratio))

      # The long range shows that much is spent, and the short one that it goes on.
      - alert: MagpieBudgetBurningFast
        expr: (slo:burn_rate:1h > 14.4 and slo:burn_rate:5m > 14.4) or (slo:burn_rate:6h > 6 and slo:burn_rate:30m > 6)
        labels: {severity: critical}
        annotations:
          summary: "The objective {{ $labels.name }} would spend a month's budget within five days."
          runbook: docs/reference/alerts.md#magpiebudgetburningfast

      - alert: MagpieBudgetBurningSlowly
        expr: slo:burn_rate:3d > 1 and slo:burn_rate:6h > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The objective {{ $labels.name }} will be missed at this rate."
          runbook: docs/reference/alerts.md#magpiebudgetburningslowly
