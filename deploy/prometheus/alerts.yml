# Example alerts for Kettle. They expect a scrape job named "kettle" that gives
# each target a "site" label; docs/guides/operations.md has one.
groups:
  - name: kettle
    rules:
      - alert: KettleNodeDown
        expr: up{job="kettle"} == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer, so pulls there wait. Run kettle doctor on it."

      - alert: KettleNodeAdrift
        expr: kettle_has_coordinator == 0 or kettle_has_quorum == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority of its site. Run kettle doctor on it."

      - alert: KettleSiteSplit
        expr: sum by (site) (kettle_is_coordinator) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} coordinators: its network is split, or its nodes differ in key or seeds."

      - alert: KettlePullStalled
        expr: |
          min_over_time(kettle_pending_bytes[5m]) > 0
            and sum without (source) (increase(kettle_received_bytes_total[5m])) == 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "A pull on {{ $labels.instance }} is not moving. kettle status says why."

      - alert: KettleOriginFailing
        expr: |
          sum by (site) (increase(kettle_failed_leases_total[5m])) > 10
            and sum by (site) (increase(kettle_received_bytes_total{source="origin"}[5m])) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Site {{ $labels.site }} gets only errors from the origin."

      - alert: KettleOriginWaste
        expr: |
          sum by (site) (increase(kettle_origin_wasted_bytes_total[1h]))
            > 1e9 + 0.1 * sum by (site) (increase(kettle_received_bytes_total{source="origin"}[1h]))
        labels: { severity: ticket }
        annotations:
          summary: "Site {{ $labels.site }} loses over a tenth of its origin bytes. Look for a flaky node or proxy."

      - alert: KettleWrongPieces
        expr: sum by (site) (increase(kettle_wrong_pieces_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A node of site {{ $labels.site }} sent bad pieces, which were refused. Check its memory and disk."

      - alert: KettlePullsFailing
        expr: increase(kettle_failed_files_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Pulls fail on {{ $labels.instance }}. Look first at its disk, with kettle ls."

      - alert: KettleLastCopiesEvicted
        expr: sum by (site) (increase(kettle_evicted_last_copy_bytes_total[1d])) > 1e11
        labels: { severity: info }
        annotations:
          summary: "Site {{ $labels.site }} is forgetting releases. Pin those that must not be fetched again."

      - alert: KettleVersionSkew
        expr: count(count by (version) (kettle_info)) > 1
        for: 1d
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} versions of Kettle have been running for a day. Finish the upgrade."
