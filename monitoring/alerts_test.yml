# promtool test rules alerts_test.yml
# Each alert first keeps quiet in a case that is like its own, and then fires.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'magpie_node_ready{cluster="main",instance="n1"}', values: 1x5 stale}
    alert_rule_test:
      - {alertname: MagpieUnreachable, eval_time: 5m}
      - alertname: MagpieUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No Magpie node can be scraped.", runbook: "docs/reference/alerts.md#magpieunreachable"}

  - interval: 1m
    input_series:
      - {series: 'magpie_publish_lag_seconds{cluster="main",instance="n1"}', values: 0+60x9}
      - {series: 'magpie_publish_lag_seconds{cluster="main",instance="n2"}', values: 0x5 60+60x3}
      - {series: 'magpie_grace_seconds{cluster="main",instance="n1"}', values: 0.5x9}
      - {series: 'magpie_grace_seconds{cluster="main",instance="n2"}', values: 0.5x9}
    alert_rule_test:
      - {alertname: MagpieResultsStalled, eval_time: 5m}
      - alertname: MagpieResultsStalled
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations: {summary: "No results are being published.", runbook: "docs/reference/alerts.md#magpieresultsstalled"}

  - interval: 1m
    input_series:
      - {series: 'magpie_region_events{cluster="main",job="magpie-answer",region="eu"}', values: 1x4 stale}
      - {series: 'http_requests{cluster="main",job="shop",region="dc1",exported_region="eu"}', values: 1x9}
      - {series: 'magpie_region_events{cluster="main",job="magpie-answer",region="dc1",exported_region="eu"}', values: _x5 1x4}
      - {series: 'magpie_region_failed_events{cluster="main",job="magpie-answer",region="dc1",exported_region="eu"}', values: _x5 1x4}
    alert_rule_test:
      - {alertname: MagpieLabelsReplaced, eval_time: 4m}
      - alertname: MagpieLabelsReplaced
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, job: magpie-answer, severity: warning}
            exp_annotations: {summary: "The job magpie-answer replaces Magpie's labels with its own, so graphs and alerts mix series up.", runbook: "docs/reference/alerts.md#magpielabelsreplaced"}

  - interval: 1m
    input_series:
      - {series: 'magpie_voter_seats{cluster="main",instance="n4"}', values: 3x9}
      - {series: 'magpie_voter_serving{cluster="main",instance="n1"}', values: 1x5 stale}
      - {series: 'magpie_voter_serving{cluster="main",instance="n2"}', values: 1x5 stale}
    alert_rule_test:
      - {alertname: MagpieNoQuorum, eval_time: 5m}
      - alertname: MagpieNoQuorum
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations: {summary: "Too few voters serve, so no failure can be mended.", runbook: "docs/reference/alerts.md#magpienoquorum"}

  - interval: 1m
    input_series:
      - {series: 'magpie_voter_seats{cluster="main",instance="n1"}', values: 4x9}
      - {series: 'magpie_voter_serving{cluster="main",instance="n1"}', values: 1x9}
      - {series: 'magpie_voter_serving{cluster="main",instance="n2"}', values: 1x9}
    alert_rule_test:
      - alertname: MagpieNoQuorum
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations: {summary: "Too few voters serve, so no failure can be mended.", runbook: "docs/reference/alerts.md#magpienoquorum"}

  - interval: 1m
    input_series:
      - {series: 'magpie_storage_room_bytes{cluster="main",instance="n1"}', values: 1x5 0x3}
    alert_rule_test:
      - {alertname: MagpieStorageFull, eval_time: 5m}
      - alertname: MagpieStorageFull
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: critical}
            exp_annotations: {summary: "n1 has no room for new events.", runbook: "docs/reference/alerts.md#magpiestoragefull"}

  - interval: 1m
    input_series:
      - {series: 'magpie_published_windows_total{cluster="main",instance="n1",status="complete"}', values: 0+6x9}
      - {series: 'magpie_published_windows_total{cluster="main",instance="n1",status="partial"}', values: 0x5 1x3}
    alert_rule_test:
      - {alertname: MagpiePartialResults, eval_time: 5m}
      - alertname: MagpiePartialResults
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Results were published without some shards.", runbook: "docs/reference/alerts.md#magpiepartialresults"}

  # The partial result came before a restarted node's first scrape.
  - interval: 1m
    input_series:
      - {series: 'magpie_published_windows_total{cluster="main",instance="n1",status="partial"}', values: 0x3 stale _ 0x20}
      - {series: 'magpie_published_partial_timestamp_seconds{cluster="main",instance="n1"}', values: 0x3 stale _ 280x20}
    alert_rule_test:
      - {alertname: MagpiePartialResults, eval_time: 3m}
      - alertname: MagpiePartialResults
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Results were published without some shards.", runbook: "docs/reference/alerts.md#magpiepartialresults"}
      - {alertname: MagpiePartialResults, eval_time: 15m}

  - interval: 1m
    input_series:
      - {series: 'magpie_published_cut_short_timestamp_seconds{cluster="main",instance="n1"}', values: 0x3 stale _ 280x20}
    alert_rule_test:
      - {alertname: MagpieWindowsCutShort, eval_time: 3m}
      - alertname: MagpieWindowsCutShort
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Windows closed before their events had come, so their counts are too low.", runbook: "docs/reference/alerts.md#magpiewindowscutshort"}
      - {alertname: MagpieWindowsCutShort, eval_time: 16m}

  - interval: 1m
    input_series:
      - {series: 'magpie_published_events_total{cluster="main",instance="n1"}', values: 0x9 5+5x4 25x9}
      - {series: 'magpie_published_windows_total{cluster="main",instance="n1",status="complete"}', values: 0+6x24}
    alert_rule_test:
      - {alertname: MagpieEventsStopped, eval_time: 9m}
      - alertname: MagpieEventsStopped
        eval_time: 21m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Results have become empty.", runbook: "docs/reference/alerts.md#magpieeventsstopped"}

  - interval: 1m
    input_series:
      - {series: 'magpie_published_events_total{cluster="main",instance="n1"}', values: 0+1000x40}
      - {series: 'magpie_published_redated_events_total{cluster="main",instance="n1"}', values: 0+5x20 150+50x19}
    alert_rule_test:
      - {alertname: MagpieManyRedated, eval_time: 20m}
      - alertname: MagpieManyRedated
        eval_time: 35m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Over 1% of events count in another window than their own.", runbook: "docs/reference/alerts.md#magpiemanyredated"}

  - interval: 1m
    input_series:
      - {series: 'up{cluster="main",instance="n1",job="magpie"}', values: 1 0 1 1 1 0x4}
      - {series: 'up{cluster="main",instance="n9",job="other"}', values: 0x9}
    alert_rule_test:
      - {alertname: MagpieNodeDown, eval_time: 1m}
      - alertname: MagpieNodeDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, job: magpie, severity: warning}
            exp_annotations: {summary: "n1 cannot be scraped.", runbook: "docs/reference/alerts.md#magpienodedown"}

  - interval: 1m
    input_series:
      - {series: 'magpie_node_ready{cluster="main",instance="n1"}', values: 0 0 1 1 1 0x4}
    alert_rule_test:
      - {alertname: MagpieNodeNotReady, eval_time: 1m}
      - alertname: MagpieNodeNotReady
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 is up, but cannot work.", runbook: "docs/reference/alerts.md#magpienodenotready"}

  - interval: 1m
    input_series:
      - {series: 'magpie_publish_lag_seconds{cluster="main",instance="n1"}', values: 0+60x9}
      - {series: 'magpie_publish_lag_seconds{cluster="main",instance="n2"}', values: 0+60x5 0x3}
      - {series: 'magpie_grace_seconds{cluster="main",instance="n1"}', values: 0.5x9}
      - {series: 'magpie_grace_seconds{cluster="main",instance="n2"}', values: 0.5x9}
    alert_rule_test:
      - {alertname: MagpieNodeBehind, eval_time: 5m}
      - alertname: MagpieNodeBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 does not hear of new results.", runbook: "docs/reference/alerts.md#magpienodebehind"}

  - interval: 1m
    input_series:
      - {series: 'magpie_voter_seats{cluster="main",instance="n1"}', values: 3x12}
      - {series: 'magpie_voter_serving{cluster="main",instance="n1"}', values: 1x12}
      - {series: 'magpie_voter_serving{cluster="main",instance="n2"}', values: 1x12}
      - {series: 'magpie_voter_serving{cluster="main",instance="n3"}', values: 1x5 0x6}
    alert_rule_test:
      - {alertname: MagpieVoterMissing, eval_time: 5m}
      - alertname: MagpieVoterMissing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "A voter does not serve.", runbook: "docs/reference/alerts.md#magpievotermissing"}

  - interval: 1m
    input_series:
      - {series: 'magpie_log_serving{cluster="main",instance="n1",log="group-0"}', values: 1x9}
      - {series: 'magpie_log_serving{cluster="main",instance="n1",log="group-1"}', values: 1x5 0x3}
    alert_rule_test:
      - {alertname: MagpieLogInTrouble, eval_time: 5m}
      - alertname: MagpieLogInTrouble
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 owns a log that it cannot serve well.", runbook: "docs/reference/alerts.md#magpielogintrouble"}

  - interval: 1m
    input_series:
      - {series: 'magpie_copies_wanted{cluster="main",instance="n1"}', values: 3x30}
      - {series: 'magpie_log_copies{cluster="main",instance="n1",log="group-0"}', values: 3x30}
      - {series: 'magpie_log_copies{cluster="main",instance="n1",log="group-1"}', values: 3x15 2x14}
    alert_rule_test:
      - {alertname: MagpieTooFewCopies, eval_time: 15m}
      - alertname: MagpieTooFewCopies
        eval_time: 26m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "New events get fewer copies than they should.", runbook: "docs/reference/alerts.md#magpietoofewcopies"}

  - interval: 1m
    input_series:
      - {series: 'magpie_storage_short_segments{cluster="main",instance="n1"}', values: 90-2x30 30x30}
    alert_rule_test:
      - {alertname: MagpieRepairStuck, eval_time: 30m}
      - alertname: MagpieRepairStuck
        eval_time: 50m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 lacks copies, and is not catching up.", runbook: "docs/reference/alerts.md#magpierepairstuck"}

  - interval: 1m
    input_series:
      - {series: 'magpie_storage_room_bytes{cluster="main",instance="n1"}', values: 20x9 10x9}
      - {series: 'magpie_storage_stored_bytes{cluster="main",instance="n1"}', values: 80x9 90x9}
    alert_rule_test:
      - {alertname: MagpieStorageFilling, eval_time: 9m}
      - alertname: MagpieStorageFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 has used over 85% of its room.", runbook: "docs/reference/alerts.md#magpiestoragefilling"}

  - interval: 1m
    input_series:
      - {series: 'magpie_takeovers_total{cluster="main",instance="n1",cause="offer"}', values: 0+1x40}
      - {series: 'magpie_takeovers_total{cluster="main",instance="n1",cause="failure"}', values: 0x5 6x14 7+1x10}
    alert_rule_test:
      - {alertname: MagpieRepeatedTakeovers, eval_time: 20m}
      - alertname: MagpieRepeatedTakeovers
        eval_time: 30m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Owners of logs fail again and again.", runbook: "docs/reference/alerts.md#magpierepeatedtakeovers"}

  - interval: 1m
    input_series:
      - {series: 'magpie_ack_duration_seconds_bucket{cluster="main",instance="n1",le="0.25"}', values: 0+100x20 2090+90x19}
      - {series: 'magpie_ack_duration_seconds_bucket{cluster="main",instance="n1",le="1.0"}', values: 0+100x40}
      - {series: 'magpie_ack_duration_seconds_bucket{cluster="main",instance="n1",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: MagpieSlowAcks, eval_time: 20m}
      - alertname: MagpieSlowAcks
        eval_time: 35m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "One receipt in a hundred takes over 250 ms.", runbook: "docs/reference/alerts.md#magpieslowacks"}

  - interval: 1m
    input_series:
      - {series: 'magpie_refusals_total{cluster="main",instance="n1",status="404"}', values: 0+600x20}
      - {series: 'magpie_refusals_total{cluster="main",instance="n1",status="429"}', values: 0x10 600+600x9}
    alert_rule_test:
      - {alertname: MagpieOverloaded, eval_time: 10m}
      - alertname: MagpieOverloaded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 keeps callers waiting, or tells them to try again.", runbook: "docs/reference/alerts.md#magpieoverloaded"}

  - interval: 1m
    input_series:
      - {series: 'magpie_views_lag_seconds{cluster="main",instance="n1",kind="objectives"}', values: 0x20}
      - {series: 'magpie_views_lag_seconds{cluster="main",instance="n1",kind="declared"}', values: 10x9 10+60x10}
      - {series: 'magpie_retention_seconds{cluster="main",instance="n1"}', values: 3600x20}
      - {series: 'magpie_views_lag_seconds{cluster="brief",instance="n2",kind="objectives"}', values: 10x9 10+60x10}
      - {series: 'magpie_retention_seconds{cluster="brief",instance="n2"}', values: 400x20}
    alert_rule_test:
      - {alertname: MagpieViewsBehind, eval_time: 11m}
      - alertname: MagpieViewsBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {cluster: main, kind: declared, severity: warning}
            exp_annotations: {summary: "The folding of views (declared) is 6m 10s behind the results.", runbook: "docs/reference/alerts.md#magpieviewsbehind"}
          - exp_labels: {cluster: brief, kind: objectives, severity: warning}
            exp_annotations: {summary: "The folding of views (objectives) is 6m 10s behind the results.", runbook: "docs/reference/alerts.md#magpieviewsbehind"}

  - interval: 1m
    input_series:
      - {series: 'magpie_held_requests{cluster="main",instance="n1"}', values: 0 40 40 0x7 900x9}
    alert_rule_test:
      - {alertname: MagpieOverloaded, eval_time: 10m}
      - alertname: MagpieOverloaded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 keeps callers waiting, or tells them to try again.", runbook: "docs/reference/alerts.md#magpieoverloaded"}

  - interval: 1m
    input_series:
      - {series: 'magpie_largest_source_sessions{cluster="main",instance="n1",log="group-0",source="api-17"}', values: 0+500x10}
      - {series: 'magpie_sessions_fullness{cluster="main",instance="n1",log="group-0"}', values: 0.6+0.015x10}
    alert_rule_test:
      - {alertname: MagpieSourceWastesSessions, eval_time: 5m}
      - alertname: MagpieSourceWastesSessions
        eval_time: 9m
        exp_alerts:
          - exp_labels: {cluster: main, source: api-17, severity: warning}
            exp_annotations: {summary: "api-17 keeps starting new sessions, and will be refused.", runbook: "docs/reference/alerts.md#magpiesourcewastessessions"}
      - {alertname: MagpieSessionsFilling, eval_time: 5m}
      - alertname: MagpieSessionsFilling
        eval_time: 9m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "A group, or one sender in it, has used 70% of its memory for sessions and spans. New ones are refused when it is full.", runbook: "docs/reference/alerts.md#magpiesessionsfilling"}

  - interval: 1m
    input_series:
      - {series: 'magpie_refusal_reasons_total{cluster="main",instance="n1",reason="too_old",token="shop"}', values: 0+60x20}
      - {series: 'magpie_refusal_reasons_total{cluster="main",instance="n1",reason="token_limit",token="brief"}', values: 0 0 50x18}
      - {series: 'magpie_refusal_reasons_total{cluster="main",instance="n1",reason="token_limit",token="shop"}', values: 0x10 6+6x9}
      - {series: 'magpie_refusal_reasons_total{cluster="main",instance="n1",reason="sequence_reused",token="shop"}', values: 0 1x9 3+3x9}
    alert_rule_test:
      - {alertname: MagpieSendersLockedOut, eval_time: 9m}
      - alertname: MagpieSendersLockedOut
        eval_time: 18m
        exp_alerts:
          - exp_labels: {cluster: main, reason: token_limit, token: shop, severity: warning}
            exp_annotations: {summary: "Senders keep being refused for token_limit.", runbook: "docs/reference/alerts.md#magpiesenderslockedout"}
      - {alertname: MagpieSequencesReused, eval_time: 9m}
      - alertname: MagpieSequencesReused
        eval_time: 18m
        exp_alerts:
          - exp_labels: {cluster: main, token: shop, severity: warning}
            exp_annotations: {summary: "A sender numbers different batches alike, so their events are not saved.", runbook: "docs/reference/alerts.md#magpiesequencesreused"}

  - interval: 1m
    input_series:
      - {series: 'magpie_refusals_total{cluster="main",instance="n1",status="404"}', values: 0+60x40}
      - {series: 'magpie_refusals_total{cluster="main",instance="n1",status="401"}', values: 0x15 60+60x19}
    alert_rule_test:
      - {alertname: MagpieCallersRefused, eval_time: 15m}
      - alertname: MagpieCallersRefused
        eval_time: 28m
        exp_alerts:
          - exp_labels: {cluster: main, status: "401", severity: warning}
            exp_annotations: {summary: "Callers keep being refused with 401.", runbook: "docs/reference/alerts.md#magpiecallersrefused"}

  - interval: 1m
    input_series:
      - {series: 'magpie_connections{cluster="main",instance="n1"}', values: 70x9 90x9}
      - {series: 'magpie_connections_limit{cluster="main",instance="n1"}', values: 100x19}
    alert_rule_test:
      - {alertname: MagpieManyConnections, eval_time: 9m}
      - alertname: MagpieManyConnections
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 has used over 80% of its connections.", runbook: "docs/reference/alerts.md#magpiemanyconnections"}

  - interval: 1m
    input_series:
      - {series: 'jvm_gc_collection_seconds_sum{cluster="main",instance="n1",job="magpie"}', values: 0+1x15 45+30x19}
    alert_rule_test:
      - {alertname: MagpieShortOfHeap, eval_time: 15m}
      - alertname: MagpieShortOfHeap
        eval_time: 28m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "n1 spends over a tenth of its time on garbage.", runbook: "docs/reference/alerts.md#magpieshortofheap"}

  # One wrong sample is not worth a page. Clocks that stay behind are.
  - interval: 1m
    input_series:
      - {series: 'magpie_clock_voters_ahead_seconds{cluster="main",instance="n1"}', values: 0 21600 0 1.5 1.5 1.5 -3600x3}
      - {series: 'magpie_clock_voters_ahead_seconds{cluster="main",instance="n2"}', values: 0 21600 0 1.5 1.5 1.5 -3600x3}
    alert_rule_test:
      - {alertname: MagpieTimeDisputed, eval_time: 1m}
      - {alertname: MagpieTimeDisputed, eval_time: 5m}
      - alertname: MagpieTimeDisputed
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, severity: critical}
            exp_annotations: {summary: "Most voters' clocks are 1h 0m 0s from the time of cluster main.", runbook: "docs/reference/alerts.md#magpietimedisputed"}

  - interval: 1m
    input_series:
      - {series: 'magpie_clock_offset_seconds{cluster="main",instance="n1"}', values: 0.5x15 -2x14}
    alert_rule_test:
      - {alertname: MagpieClockOff, eval_time: 15m}
      - alertname: MagpieClockOff
        eval_time: 26m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, severity: warning}
            exp_annotations: {summary: "The clock of n1 is over a second from the cluster's.", runbook: "docs/reference/alerts.md#magpieclockoff"}

  - interval: 1m
    input_series:
      - {series: 'magpie_certificate_expiry_timestamp_seconds{cluster="main",instance="n1",certificate="node"}', values: 2592300x9}
    alert_rule_test:
      - {alertname: MagpieCertificateExpiring, eval_time: 4m}
      - alertname: MagpieCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: main, instance: n1, certificate: node, severity: warning}
            exp_annotations: {summary: "The node certificate of n1 expires within 30 days.", runbook: "docs/reference/alerts.md#magpiecertificateexpiring"}

  - interval: 1m
    input_series:
      - {series: 'magpie_accepted_spans_total{cluster="main",instance="n1"}', values: 0+100x20 2000x20}
      - {series: 'magpie_rejected_spans_total{cluster="main",instance="n1",reason="no_region"}', values: 0x5 3x35}
      - {series: 'magpie_ignored_spans_total{cluster="main",instance="n1",reason="nested"}', values: 0x5 1x35}
      - {series: 'magpie_ignored_spans_total{cluster="main",instance="n1",reason="not_server"}', values: 0+500x40}
      - {series: 'magpie_published_sampled_events_total{cluster="main",instance="n1"}', values: 0x5 2x35}
      - {series: 'magpie_doubtful_spans_total{cluster="main",instance="n1",reason="nested_without_flags"}', values: 0x5 1x35}
      - {series: 'magpie_doubtful_spans_total{cluster="main",instance="n1",reason="local_parent"}', values: 0x40}
    alert_rule_test:
      - {alertname: MagpieNestedSpans, eval_time: 5m}
      - alertname: MagpieNestedSpans
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, reason: nested_without_flags, severity: warning}
            exp_annotations: {summary: "Inner server spans name a merchant (nested_without_flags), so requests may count twice.", runbook: "docs/reference/alerts.md#magpienestedspans"}
      - {alertname: MagpieNestedSpans, eval_time: 20m}
      - {alertname: MagpieSampledSpans, eval_time: 5m}
      - alertname: MagpieSampledSpans
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, severity: warning}
            exp_annotations: {summary: "Results hold sampled spans, so their counts are too low.", runbook: "docs/reference/alerts.md#magpiesampledspans"}
      - {alertname: MagpieSpansRejected, eval_time: 5m}
      - alertname: MagpieSpansRejected
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, reason: no_region, severity: warning}
            exp_annotations: {summary: "Requests are not counted, since their spans are rejected for no_region.", runbook: "docs/reference/alerts.md#magpiespansrejected"}
      - {alertname: MagpieSpansIgnored, eval_time: 5m}
      - alertname: MagpieSpansIgnored
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: main, reason: nested, severity: warning}
            exp_annotations: {summary: "Spans are not taken for requests, for nested.", runbook: "docs/reference/alerts.md#magpiespansignored"}
      - alertname: MagpieSpansIgnored
        eval_time: 35m
        exp_alerts:
          - exp_labels: {cluster: main, reason: not_server, severity: warning}
            exp_annotations: {summary: "Spans are not taken for requests, for not_server.", runbook: "docs/reference/alerts.md#magpiespansignored"}

  # Nothing for a minute, then everything for a minute. Node n2 is one result behind.
  - interval: 10s
    input_series:
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="region_slow"}', values: 0x24}
      - {series: 'magpie_suspect_times_lower{cluster="main",instance="n1",kind="slow"}', values: 0x24}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n2",kind="region_slow",name="eu"}', values: _x7 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="region_failing",name="us"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="region_silent",name="sa"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="region_slow",name="eu"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="sources_silent",name="sources"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="merchant_vanished",name="m3"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",instance="n1",kind="merchant_surged",name="m5000"}', values: _x6 10+10x7 stale}
      - {series: 'magpie_suspect_times_lower{cluster="main",instance="n1",kind="slow",source="api-17"}', values: _x6 30x7 stale}
      - {series: 'magpie_suspect_times_lower{cluster="main",instance="n1",kind="failed",merchant="m400"}', values: _x6 30x7 stale}
    alert_rule_test:
      - {alertname: MagpieRegionFailing, eval_time: 0m}
      - alertname: MagpieRegionFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: us, severity: critical}
            exp_annotations: {summary: "Requests fail in region us.", runbook: "docs/reference/alerts.md#magpieregionfailing"}
      - {alertname: MagpieRegionFailing, eval_time: 3m}
      - {alertname: MagpieRegionSilent, eval_time: 0m}
      - alertname: MagpieRegionSilent
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: sa, severity: critical}
            exp_annotations: {summary: "Region sa has no requests.", runbook: "docs/reference/alerts.md#magpieregionsilent"}
      - {alertname: MagpieRegionSilent, eval_time: 3m}
      - {alertname: MagpieRegionSlow, eval_time: 0m}
      - alertname: MagpieRegionSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: eu, severity: warning}
            exp_annotations: {summary: "The p99 of region eu has doubled.", runbook: "docs/reference/alerts.md#magpieregionslow"}
      - {alertname: MagpieRegionSlow, eval_time: 3m}
      - {alertname: MagpieSourcesSilent, eval_time: 0m}
      - alertname: MagpieSourcesSilent
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: sources, severity: warning}
            exp_annotations: {summary: "Fewer sources report than usual.", runbook: "docs/reference/alerts.md#magpiesourcessilent"}
      - {alertname: MagpieSourcesSilent, eval_time: 3m}
      - {alertname: MagpieMerchantVanished, eval_time: 0m}
      - alertname: MagpieMerchantVanished
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: m3, severity: warning}
            exp_annotations: {summary: "The large merchant m3 has all but stopped.", runbook: "docs/reference/alerts.md#magpiemerchantvanished"}
      - {alertname: MagpieMerchantVanished, eval_time: 3m}
      - {alertname: MagpieMerchantSurged, eval_time: 0m}
      - alertname: MagpieMerchantSurged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: m5000, severity: warning}
            exp_annotations: {summary: "The merchant m5000 has tripled its requests.", runbook: "docs/reference/alerts.md#magpiemerchantsurged"}
      - {alertname: MagpieMerchantSurged, eval_time: 3m}
      - {alertname: MagpieSourceSuspect, eval_time: 0m}
      - alertname: MagpieSourceSuspect
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, kind: slow, source: api-17, severity: warning}
            exp_annotations: {summary: "The source api-17 has far more than its share of slow requests.", runbook: "docs/reference/alerts.md#magpiesourcesuspect"}
      - {alertname: MagpieSourceSuspect, eval_time: 3m}
      - {alertname: MagpieMerchantSuspect, eval_time: 0m}
      - alertname: MagpieMerchantSuspect
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, kind: failed, merchant: m400, severity: warning}
            exp_annotations: {summary: "The merchant m400 has far more than its share of failed requests.", runbook: "docs/reference/alerts.md#magpiemerchantsuspect"}
      - {alertname: MagpieMerchantSuspect, eval_time: 3m}
  - interval: 1m
    input_series:
      - {series: 'magpie_change_age_seconds{cluster="main",kind="label_failing",name="version=v42"}', values: 10 70 130 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",kind="label_slow",name="version=v42"}', values: 10 70 130 stale}
      - {series: 'magpie_change_age_seconds{cluster="main",kind="label_surged",name="version=v42"}', values: 10 70 130 stale}
    alert_rule_test:
      - {alertname: MagpieLabelFailing, eval_time: 0m}
      - alertname: MagpieLabelFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: version=v42, severity: warning}
            exp_annotations: {summary: "Requests with version=v42 fail.", runbook: "docs/reference/alerts.md#magpielabelfailing"}
      - {alertname: MagpieLabelFailing, eval_time: 3m}
      - {alertname: MagpieLabelSlow, eval_time: 0m}
      - alertname: MagpieLabelSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: version=v42, severity: warning}
            exp_annotations: {summary: "Requests with version=v42 are slow.", runbook: "docs/reference/alerts.md#magpielabelslow"}
      - {alertname: MagpieLabelSlow, eval_time: 3m}
      - {alertname: MagpieLabelSurged, eval_time: 0m}
      - alertname: MagpieLabelSurged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: main, name: version=v42, severity: warning}
            exp_annotations: {summary: "Requests with version=v42 have tripled.", runbook: "docs/reference/alerts.md#magpielabelsurged"}
      - {alertname: MagpieLabelSurged, eval_time: 3m}
  # After six good hours, a tenth of "outage" is bad for 20 minutes, and 0.8% of "leak" from then on.
  # Two nodes count "fine", which burns at 4, and one of them restarts. "idle" has no events.
  - interval: 1m
    input_series:
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="outage"}', values: 0+1000x720}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="outage"}', values: 0x360 100+100x19 2000x339}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="outage"}', values: 0.999x720}
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="leak"}', values: 0+1000x720}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="leak"}', values: 0x360 8+8x359}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="leak"}', values: 0.999x720}
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="fine"}', values: 0+1000x720}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="fine"}', values: 0+4x720}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="fine"}', values: 0.999x720}
      - {series: 'magpie_slo_events_total{cluster="main",instance="n2",name="fine"}', values: 0+1000x300 0+1000x419}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n2",name="fine"}', values: 0+4x300 0+4x419}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n2",name="fine"}', values: 0.999x720}
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="idle"}', values: 0x720}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="idle"}', values: 0x720}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="idle"}', values: 0.999x720}
    alert_rule_test:
      - {alertname: MagpieBudgetBurningFast, eval_time: 365m}
      - alertname: MagpieBudgetBurningFast
        eval_time: 372m
        exp_alerts:
          - exp_labels: {cluster: main, name: outage, severity: critical}
            exp_annotations: {summary: "The objective outage would spend a month's budget within five days.", runbook: "docs/reference/alerts.md#magpiebudgetburningfast"}
      - {alertname: MagpieBudgetBurningFast, eval_time: 420m}
      - {alertname: MagpieBudgetBurningFast, eval_time: 600m}
      - alertname: MagpieBudgetBurningFast
        eval_time: 660m
        exp_alerts:
          - exp_labels: {cluster: main, name: leak, severity: critical}
            exp_annotations: {summary: "The objective leak would spend a month's budget within five days.", runbook: "docs/reference/alerts.md#magpiebudgetburningfast"}
  # "drip" burns at 2, and "fine" at a half.
  - interval: 1m
    input_series:
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="drip"}', values: 0+2000x90}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="drip"}', values: 0+4x90}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="drip"}', values: 0.999x90}
      - {series: 'magpie_slo_events_total{cluster="main",instance="n1",name="fine"}', values: 0+2000x90}
      - {series: 'magpie_slo_bad_events_total{cluster="main",instance="n1",name="fine"}', values: 0+1x90}
      - {series: 'magpie_slo_target_ratio{cluster="main",instance="n1",name="fine"}', values: 0.999x90}
    alert_rule_test:
      - {alertname: MagpieBudgetBurningSlowly, eval_time: 30m}
      - alertname: MagpieBudgetBurningSlowly
        eval_time: 90m
        exp_alerts:
          - exp_labels: {cluster: main, name: drip, severity: warning}
            exp_annotations: {summary: "The objective drip will be missed at this rate.", runbook: "docs/reference/alerts.md#magpiebudgetburningslowly"}
      - {alertname: MagpieBudgetBurningFast, eval_time: 90m}
