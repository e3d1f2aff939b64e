# For `promtool test rules`. In the first case nothing is wrong, and in the second everything is.
rule_files: [../../examples/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="swapchain"}', values: 1x20}
      - {series: 'swapchain_machine_up{machine="m"}', values: 1x20}
      - {series: swapchain_nodes, values: 1x20}
      - {series: 'swapchain_node_state{node="n", state="up"}', values: 0x20}
      - {series: swapchain_faults, values: 1x20}
      - {series: swapchain_nodes_faulted, values: 1x20}
      - {series: swapchain_simulated_time_seconds, values: 0+6x20}
      - {series: 'swapchain_machine_copies_filling{machine="m"}', values: 0x12 1x8}
      - {series: swapchain_warnings, values: 0x20}
      - {series: swapchain_zone_shortfalls, values: 0x12 1x8}
      - {series: 'swapchain_machine_disk_full{machine="m"}', values: 0x20}
      - {series: 'swapchain_machine_slow{machine="m"}', values: 0x20}
      - {series: 'swapchain_requests_total{site="s", outcome="delivered"}', values: 0+100x20}
      - {series: 'swapchain_requests_total{site="s", outcome="expired"}', values: 0+1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 15m, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'up{job="swapchain"}', values: 0x20}
      - {series: 'swapchain_machine_up{machine="m"}', values: 0x20}
      - {series: swapchain_nodes, values: 1x20}
      - {series: 'swapchain_node_state{node="n", state="up"}', values: 0x20}
      - {series: swapchain_faults, values: 1x20}  # on a link, or elsewhere
      - {series: swapchain_nodes_faulted, values: 0x20}
      - {series: swapchain_simulated_time_seconds, values: 6x20}
      - {series: 'swapchain_machine_copies_filling{machine="m"}', values: 1x20}
      - {series: swapchain_warnings, values: 1x20}
      - {series: swapchain_zone_shortfalls, values: 1x20}
      - {series: 'swapchain_machine_disk_full{machine="m"}', values: 1x20}
      - {series: 'swapchain_machine_slow{machine="m"}', values: 1x20}
      - {series: 'swapchain_requests_total{site="s", outcome="delivered"}', values: 0+100x20}
      - {series: 'swapchain_requests_total{site="s", outcome="expired"}', values: 0+10x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: "{}", value: 10}]}
  - name: a server that has gone says nothing of time
    interval: 1m
    input_series:
      - {series: 'swapchain_simulated_time_seconds{instance="gone"}', values: 0+1x5 stale}
      - {series: 'swapchain_simulated_time_seconds{instance="still"}', values: 0 1x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 7m
        exp_samples: [{labels: 'ALERTS{alertname="SwapchainTimeStandsStill", alertstate="firing", instance="still"}', value: 1}]
