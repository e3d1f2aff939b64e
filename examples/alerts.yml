# Alert rules for Prometheus, for a cluster that was started with --metrics. Name this file under rule_files.
groups:
  - name: swapchain
    rules:
      - alert: SwapchainUnwatched
        expr: up{job="swapchain"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} serves no metrics."
      - alert: SwapchainMachineSilent
        expr: swapchain_machine_up == 0
        for: 10s
        annotations:
          summary: "{{ $labels.machine }} does not answer."
      - alert: SwapchainMachineSlow
        expr: swapchain_machine_slow == 1
        annotations:
          summary: "{{ $labels.machine }} is far slower than the other machines. swapchain status says how."
      - alert: SwapchainNodesDown
        expr: swapchain_nodes - sum without (node, state) (swapchain_node_state{state="up"}) - swapchain_nodes_faulted > 0
        for: 1m
        annotations:
          summary: "{{ $value }} nodes are not up, and no injected fault explains that."
      - alert: SwapchainTimeStandsStill
        expr: >
          changes(swapchain_simulated_time_seconds[2m]) == 0
          and swapchain_simulated_time_seconds and swapchain_simulated_time_seconds offset 2m
        annotations:
          summary: Simulated time stands still. swapchain status says what it waits for.
      - alert: SwapchainCopiesNotWhole
        expr: swapchain_machine_copies_filling == 1
        for: 10m
        annotations:
          summary: "The copies on {{ $labels.machine }} are not whole yet, so lose no other machine."
      - alert: SwapchainZoneAtRisk
        expr: swapchain_zone_shortfalls > 0
        for: 10m
        annotations:
          summary: The cluster could not bear the loss of some zone. swapchain status says which.
      - alert: SwapchainLedgersAtRisk
        expr: swapchain_warnings > 0
        annotations:
          summary: A ledger was lost or has too few copies, or a disk fails. swapchain status says which.
      - alert: SwapchainDiskFull
        expr: swapchain_machine_disk_full == 1
        annotations:
          summary: "The disk of {{ $labels.machine }} is full, so its sites refuse requests."
      - alert: SwapchainRequestsExpire
        expr: >
          sum without (site, outcome) (rate(swapchain_requests_total{outcome="expired"}[5m]))
          / sum without (site, outcome) (rate(swapchain_requests_total[5m])) > 0.05
        for: 5m
        annotations:
          summary: Over 5% of the accepted requests expire.
