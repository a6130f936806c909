# promtool test rules deploy/prometheus/alerts_test.yml
# Each site has one fault, or none. Its series are all those that the fault moves, and all that the rule needs beside them.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="kettle",site="healthy",instance="a"}', values: 1x60 }
      - { series: 'kettle_ready{site="healthy",instance="a"}', values: 1x20 0 0 1x40 }
      - { series: 'kettle_lookup_longest_wait_seconds{site="healthy",instance="a"}', values: 0x30 40 0x30 }
      - { series: 'kettle_lookups_total{site="healthy",instance="a",result="ok"}', values: 0+1x60 }
      - { series: 'kettle_lookups_total{site="healthy",instance="a",result="not_found"}', values: 0+1x60 }
      - { series: 'kettle_pulls_total{site="healthy",instance="a",result="abandoned"}', values: 0+1x60 }
      - { series: 'kettle_pending_bytes{site="healthy",instance="a"}', values: 1000x60 }
      - { series: 'kettle_received_bytes_total{site="healthy",instance="a",source="origin"}', values: 0+1e9x60 }
      - { series: 'kettle_origin_wasted_bytes_total{site="healthy",instance="a"}', values: 0+5e7x60 }
      - { series: 'kettle_origin_responses_total{site="healthy",instance="a",code="503"}', values: 0+9x60 }
      - { series: 'kettle_origin_responses_total{site="healthy",instance="a",code="429"}', values: 0x25 3x35 }
      - { series: 'kettle_disk_free_bytes{site="healthy",instance="a"}', values: 5e10x60 }

      - { series: 'up{job="kettle",site="dead",instance="b"}', values: 1 0x60 }

      - { series: 'kettle_lookup_longest_wait_seconds{site="hub-down",instance="c"}', values: 0+60x60 }
      - { series: 'kettle_origin_responses_total{site="hub-down",instance="c",code="none"}', values: 0+4x60 }
      - { series: 'kettle_received_bytes_total{site="hub-down",instance="c",source="origin"}', values: 0x60 }
      - { series: 'kettle_lookups_total{site="hub-down",instance="c",result="remembered"}', values: 0+1x60 }

      # The endpoint gives a lookup up after 30 seconds, and its client asks again.
      - { series: 'kettle_lookup_longest_wait_seconds{site="throttled",instance="d"}', values: 0x28 25 3 28 0 20 9 22 1 29 4 18 0 27 }
      - { series: 'kettle_origin_responses_total{site="throttled",instance="d",code="429"}', values: 0+0.2x60 }

      - { series: 'kettle_lookups_total{site="refused",instance="e",result="denied"}', values: 0+1x60 }
      - { series: 'kettle_lookups_total{site="refused",instance="e",result="ok"}', values: 7x60 }

      - { series: 'kettle_pending_bytes{site="stalled",instance="f"}', values: 1000x60 }
      - { series: 'kettle_received_bytes_total{site="stalled",instance="f",source="site"}', values: 5x60 }
      - { series: 'kettle_site_holdups{site="stalled",instance="f"}', values: 1x60 }

      - { series: 'kettle_pulls_total{site="full",instance="g",result="no_space"}', values: 0x35 1x25 }
      - { series: 'kettle_disk_free_bytes{site="full",instance="g"}', values: 1000x60 }
      - { series: 'kettle_evicted_last_copy_bytes_total{site="full",instance="g"}', values: 0+1e10x60 }

      - { series: 'kettle_is_coordinator{site="split",instance="h"}', values: 1x60 }
      - { series: 'kettle_is_coordinator{site="split",instance="i"}', values: 1x60 }
      - { series: 'kettle_info{site="split",instance="h",version="2",protocol="4"}', values: 1x1500 }
      - { series: 'kettle_info{site="split",instance="i",version="2",protocol="4"}', values: 1x1500 }
      - { series: 'kettle_ready{site="split",instance="i"}', values: 0x60 }
      - { series: 'kettle_warnings{site="split",instance="i"}', values: 1x60 }

      - { series: 'kettle_is_coordinator{site="upgrading",instance="j"}', values: 1x60 }
      - { series: 'kettle_is_coordinator{site="upgrading",instance="k"}', values: 1x60 }
      - { series: 'kettle_info{site="upgrading",instance="j",version="2",protocol="4"}', values: 1x1500 }
      - { series: 'kettle_info{site="upgrading",instance="k",version="3",protocol="5"}', values: 1x1500 }
      - { series: 'kettle_other_protocol_machines{site="upgrading",instance="k"}', values: 1x60 }

      - { series: 'kettle_releases_lacking_copies{site="healthy",instance="a"}', values: 0x10 1x5 0x45 }
      - { series: 'kettle_releases_lacking_copies{site="bereft",instance="m"}', values: 2x60 }
      - { series: 'kettle_releases_without_copies{site="bereft",instance="m"}', values: 0x36 1x24 }

      - { series: 'kettle_wrong_pieces_total{site="flaky",instance="l"}', values: 0x10 1x50 }
      - { series: 'kettle_origin_wasted_bytes_total{site="flaky",instance="l"}', values: 0+1e9x60 }
      - { series: 'kettle_received_bytes_total{site="flaky",instance="l",source="origin"}', values: 0+1e9x60 }
      - { series: 'process_open_fds{job="kettle",site="flaky",instance="l"}', values: 1000x60 }
      - { series: 'process_max_fds{job="kettle",site="flaky",instance="l"}', values: 1024x60 }
    promql_expr_test:
      - expr: sum by (site, alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{site="dead",alertname="KettleNodeDown"}', value: 1 }
          - { labels: '{site="hub-down",alertname="KettleLookupsWaiting"}', value: 1 }
          - { labels: '{site="hub-down",alertname="KettleOriginFailing"}', value: 1 }
          - { labels: '{site="hub-down",alertname="KettleAnswersFromMemory"}', value: 1 }
          - { labels: '{site="throttled",alertname="KettleLookupsWaiting"}', value: 1 }
          - { labels: '{site="throttled",alertname="KettleOriginLimits"}', value: 1 }
          - { labels: '{site="refused",alertname="KettleLookupsRefused"}', value: 1 }
          - { labels: '{site="stalled",alertname="KettlePullStalled"}', value: 1 }
          - { labels: '{site="stalled",alertname="KettleHoldup"}', value: 1 }
          - { labels: '{site="full",alertname="KettlePullsFailing"}', value: 1 }
          - { labels: '{site="full",alertname="KettleDiskFull"}', value: 1 }
          - { labels: '{site="full",alertname="KettleLastCopiesEvicted"}', value: 1 }
          - { labels: '{site="split",alertname="KettleSiteSplit"}', value: 1 }
          - { labels: '{site="split",alertname="KettleNodeAdrift"}', value: 1 }
          - { labels: '{site="split",alertname="KettleWarnings"}', value: 1 }
          - { labels: '{site="upgrading",alertname="KettleProtocolSkew"}', value: 1 }
          - { labels: '{site="bereft",alertname="KettleReleasesLackCopies"}', value: 1 }
          - { labels: '{site="bereft",alertname="KettleReleasesWithoutCopies"}', value: 1 }
          - { labels: '{site="flaky",alertname="KettleWrongPieces"}', value: 1 }
          - { labels: '{site="flaky",alertname="KettleOriginWaste"}', value: 1 }
          - { labels: '{site="flaky",alertname="KettleFewDescriptors"}', value: 1 }
      - expr: count_over_time(ALERTS{alertstate="firing",site="healthy"}[1h])
        eval_time: 1h
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing",site=""})
        eval_time: 24h5m
        exp_samples:
          - { labels: '{alertname="KettleVersionSkew"}', value: 1 }
