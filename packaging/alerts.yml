# Prometheus rules. Scrape the operator port of every replica and front as the job "guildhall".
groups:
  - name: guildhall
    rules:
      - alert: GuildhallDown
        expr: up{job="guildhall"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} does not answer. While a replica is down, restart no other.'
      - alert: GuildhallNotServing
        expr: guildhall_serving == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} is not serving. `guildhall status` says why.'
      - alert: GuildhallGroupsHeld
        expr: guildhall_held_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} holds groups, which nobody can use. See "Reopen the groups" in the manual.'
      - alert: GuildhallGroupsWaiting
        expr: guildhall_waiting_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has groups that wait for a witness. `guildhall status` names the command that ends the wait.'
      - alert: GuildhallGroupsDisputed
        expr: guildhall_disputed_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has groups with rival branches. See "A disputed group" in the manual.'
      - alert: GuildhallGroupsStranded
        expr: guildhall_stranded_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has released groups to a server that does not serve them. See "A handoff that lost a server" in the manual.'
      - alert: GuildhallEmptied
        expr: guildhall_emptied == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} began on empty disks, but has run before. Mount its volumes.'
      - alert: GuildhallWitnessUnreached
        expr: guildhall_unreached_witnesses > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} cannot reach a witness, for which the next start of all replicas would wait. `guildhall status` says which.'
      - alert: GuildhallStoppedCopy
        expr: guildhall_stopped_copies > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps a stopped copy of a group that has gone on. `guildhall status` names it.'
      - alert: GuildhallLogDiverged
        expr: guildhall_diverged_logs > 0
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} differs from the other replicas. See "Placing replicas" in the manual.'
      - alert: GuildhallDiskFull
        expr: guildhall_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} takes only removals and purges. See "A full disk" in the manual.'
      - alert: GuildhallDiskFilling
        expr: predict_linear(guildhall_disk_room_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} will have a full disk within a day.'
      - alert: GuildhallMemoryFull
        expr: guildhall_memory_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has no memory for more accounts or groups.'
      - alert: GuildhallMemoryHigh
        expr: process_resident_memory_bytes / guildhall_memory_limit_bytes > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} uses over 90% of its memory.'
      - alert: GuildhallGroupFull
        expr: guildhall_full_groups > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} has a group that has used its share. `guildhall status` names it.'
      - alert: GuildhallDamage
        expr: guildhall_damaged_values > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} has damaged values that no other replica has mended.'
      - alert: GuildhallDutyFailing
        expr: guildhall_failing_duties > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps failing to purge, erase, refill or feed a standby. `guildhall status` says why.'
      - alert: GuildhallTimeUnconfirmed
        expr: guildhall_time_unconfirmed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} has seen the clocks leap. See "Confirm the time" in the manual.'
      - alert: GuildhallNotReloaded
        expr: guildhall_config_not_reloaded == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} does not go by its config or certificate. `guildhall status` says why.'
      - alert: GuildhallFollowerLags
        expr: guildhall_log_follower_lag_entries > 1000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} leads a log whose follower is far behind.'
      - alert: GuildhallElections
        expr: delta(guildhall_log_term[15m]) > 10
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps electing leaders. Check the disks and the links between replicas.'
      - alert: GuildhallSlowRequests
        expr: histogram_quantile(0.99, rate(guildhall_request_duration_seconds_bucket{kind=~"join|write"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} takes over a second for one {{ $labels.kind }} in a hundred.'
      - alert: GuildhallRequestsRefused
        expr: rate(guildhall_limit_refusals_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps refusing requests by the limit on {{ $labels.limit }}.'
      - alert: GuildhallCallersRefused
        expr: rate(guildhall_connections_refused_total[5m]) > 0 or rate(guildhall_handshakes_shed_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps turning callers away. Raise its limit on open files, or add fronts.'
      - alert: GuildhallServerUnreached
        expr: guildhall_unreached_servers > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} cannot reach another server. `guildhall status` says which, and why.'
      - alert: GuildhallPushesRefused
        expr: increase(guildhall_pushes_total{outcome=~"refused|denied"}[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: 'A push service has refused a wake-up of {{ $labels.instance }}. Its log says which, and why.'
      - alert: GuildhallPushesFailing
        expr: rate(guildhall_pushes_total{outcome=~"failed|throttled"}[15m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} keeps failing to send wake-ups. Its log says where, and why.'
