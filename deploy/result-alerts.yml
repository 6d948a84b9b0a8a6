# Rules on what phones report, for whoever watches for a wave of scams. They read /api/metrics, so they see only
# released numbers. Copy them and change the factors to suit a job. See docs/company.md.
# An outage piles uploads up, which looks like a wave. So a count must also rise by half for each 1,000 phone-days or check-ins.
# The counts of respondents are left out, since each rollout of a schema is a wave in them.
groups:
  - name: tally-results
    rules:
      # The low end of the newest interval is held against twice the last week's estimates, and their usual margin below,
      # so that noise alone does not fire it. High ends are no baseline, since they allow for a wave.
      # Every front serves the same numbers, and `max without` makes them one alert.
      - alert: TallyResultSpike
        expr: >-
          max without (instance, node) (tally_result_low)
          > max without (instance, node) (2 * clamp_min(avg_over_time(tally_result[7d]), 0)
            + avg_over_time(tally_result[7d]) - avg_over_time(tally_result_low[7d]))
          unless ignoring (denominator) max without (instance, node) (tally_result_per_1000_low)
          <= 1.5 * clamp_min(max without (instance, node) (avg_over_time(tally_result_per_1000[7d])), 0)
          unless on (name, hours, column) (
            tally_result_low{column="uploads"} and on (name, hours)
            tally_result_check_ins > 1.5 * avg_over_time(tally_result_check_ins[7d]))
          unless on (name) tally_result{name=~"respondents-.*"}
        labels: { severity: ticket }
        annotations:
          summary: >-
            In {{ $labels.name }}, {{ $labels.column }} is over twice its average of the last week.

      # A cohort that was withheld has no average, but it is known to have been below the threshold. One that has been
      # withheld for days on end was well below it, so it is news as soon as it is surely above.
      - alert: TallyResultAppeared
        expr: >-
          (max without (instance, node) (tally_result_low{column="uploads"})
            > on (name, hours) group_left 3 * max by (name, hours) (tally_result_threshold offset 1h)
            unless max without (instance, node) (tally_result_low offset 1h)
          or max without (instance, node) (tally_result_low{column="uploads"})
            > on (name, hours) group_left max by (name, hours) (tally_result_threshold offset 3d)
            unless max without (instance, node) (last_over_time(tally_result_low{column="uploads"}[7d] offset 1h)))
          unless on (name, hours) tally_result_check_ins > 1.5 * avg_over_time(tally_result_check_ins[7d])
          unless on (name) tally_result{name=~"respondents-.*"}
        labels: { severity: ticket }
        annotations:
          summary: >-
            In {{ $labels.name }}, a cohort that was withheld is now clearly over the threshold.
