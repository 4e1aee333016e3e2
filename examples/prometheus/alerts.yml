groups:
  - name: trainline
    rules:
      # Every control node counts every verdict, so these take the highest count, not the sum.
      - alert: TrainsLost
        expr: max(increase(trainline_lost_trains_total[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Trains were lost in the last minute. `trainline ledger` says why.

      - alert: TrainsPartial
        expr: max(increase(trainline_partial_trains_total[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Trains were saved without some modules in the last minute.

      - alert: NoControlQuorum
        expr: absent(trainline_ready{role="control"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No control node can write, so no train gets a verdict.

      - alert: TrainsLate
        expr: trainline_late == 1
        labels: {severity: warning}
        annotations:
          summary: Trains are saved late. `trainline status` names the node and the cause.

      - alert: NodeDown
        expr: up{job="trainline"} == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: NodeStalled
        expr: trainline_stalled == 1 or trainline_responsive == 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is running, but does no work."

      - alert: NodeWarns
        expr: trainline_warnings > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has a warning. `trainline status` shows it."

      - alert: FrontendBufferFilling
        expr: trainline_free_slots / trainline_slots < 0.2
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "The buffer of {{ $labels.node }} is nearly full. The console names the bottleneck."

      - alert: DiskSlow
        expr: trainline_write_backlog_seconds > 1
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.node }} wait for {{ $value | humanizeDuration }}."

      - alert: DiskFullWithinAnHour
        expr: predict_linear(trainline_free_bytes[10m], 3600) < 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "At this rate the disk of {{ $labels.node }} is full within an hour."

      - alert: ConsoleDown
        expr: trainline_console == 0
        for: 1m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.node }} serves no console. See console.log in its folder."
