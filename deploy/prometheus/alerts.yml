# Example alerts for Kettle. They expect a scrape job named "kettle" that gives
# each target a "site" label; docs/guides/operations.md has one. alerts_test.yml tests them.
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
        expr: kettle_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks its site, its disk or its address. Its /readyz says which; run kettle doctor on it."

      # During an upgrade across a break in the protocol, each side has a coordinator.
      - alert: KettleSiteSplit
        expr: sum by (site, protocol) (kettle_is_coordinator * on (instance) group_left (protocol) kettle_info) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} coordinators: its network is split, or its nodes differ in key or seeds."

      - alert: KettleLookupsWaiting
        expr: max by (site) (max_over_time(kettle_lookup_longest_wait_seconds[2m])) > 15
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Pulls in site {{ $labels.site }} cannot begin, since nobody lists their files. Run kettle doctor there."

      - alert: KettleLookupsRefused
        expr: |
          sum by (site) (increase(kettle_lookups_total{result=~"denied|not_found"}[15m])) > 5
            and sum by (site) (increase(kettle_lookups_total{result=~"ok|remembered"}[15m])) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Every pull in site {{ $labels.site }} is refused. Look for a token that has expired, or a wrong hub."

      - alert: KettleAnswersFromMemory
        expr: sum by (site) (increase(kettle_lookups_total{result="remembered"}[10m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Site {{ $labels.site }} cannot ask the origin, and delivers commits that may be old."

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
          (
            sum by (site) (increase(kettle_failed_leases_total[5m])) > 10
              or sum by (site) (increase(kettle_origin_responses_total{code=~"none|5.."}[5m])) > 5
          )
            and sum by (site) (increase(kettle_received_bytes_total{source="origin"}[5m])) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Site {{ $labels.site }} gets only errors from the origin."

      - alert: KettleOriginLimits
        expr: sum by (site, code) (increase(kettle_origin_responses_total{code=~"402|429"}[10m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The origin keeps answering site {{ $labels.site }} with {{ $labels.code }}: a quota is spent."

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
        expr: |
          sum without (result) (increase(kettle_pulls_total{result=~"no_space|unavailable|failed"}[15m])) > 0
            or increase(kettle_failed_files_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Pulls fail on {{ $labels.instance }}. Look first at its disk, with kettle ls."

      - alert: KettleReleasesLackCopies
        expr: max by (site) (kettle_releases_lacking_copies) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} published releases of site {{ $labels.site }} have fewer than two copies. kettle status names them."

      - alert: KettleReleasesWithoutCopies
        expr: max by (site) (kettle_releases_without_copies) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "No keeper of {{ $value }} published releases of site {{ $labels.site }} answers. Bring one back."

      - alert: KettleWarnings
        expr: count by (site) (kettle_warnings > 0)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} machines of site {{ $labels.site }} have warnings. kettle status shows them."

      - alert: KettleHoldup
        expr: max by (site) (kettle_site_holdups) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Machines of site {{ $labels.site }} are waiting for one of their own. kettle status names it."

      - alert: KettleDiskFull
        expr: kettle_disk_free_bytes < 1e9
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Set keep-free; kettle ls says what cannot be evicted."

      - alert: KettleFewDescriptors
        expr: process_open_fds{job="kettle"} > 0.9 * process_max_fds
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The daemon on {{ $labels.instance }} is running out of descriptors. Raise its LimitNOFILE."

      - alert: KettleLastCopiesEvicted
        expr: sum by (site) (increase(kettle_evicted_last_copy_bytes_total[1d])) > 1e11
        labels: { severity: info }
        annotations:
          summary: "Site {{ $labels.site }} is forgetting releases. Pin those that must not be fetched again."

      - alert: KettleProtocolSkew
        expr: max by (site) (kettle_other_protocol_machines) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Site {{ $labels.site }} has machines on two protocols, and the smaller side cannot download. Finish the upgrade."

      - alert: KettleVersionSkew
        expr: count(count by (version) (kettle_info)) > 1
        for: 1d
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} versions of Kettle have been running for a day. Finish the upgrade."
