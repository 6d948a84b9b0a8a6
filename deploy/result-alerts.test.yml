# promtool test rules deploy/result-alerts.test.yml
rule_files: [result-alerts.yml]
tests:
  - name: a rise within the noise is no spike, and two fronts give one alert
    interval: 5m
    input_series:
      - { series: 'tally_result_low{name="waves",column="warnings",node="a"}', values: 0x50 250x10 900x10 }
      - { series: 'tally_result_high{name="waves",column="warnings",node="a"}', values: 100x50 350x10 1000x10 }
      - { series: 'tally_result_low{name="waves",column="warnings",node="b"}', values: 0x50 250x10 900x10 }
      - { series: 'tally_result_high{name="waves",column="warnings",node="b"}', values: 100x50 350x10 1000x10 }
    alert_rule_test:
      - { alertname: TallyResultSpike, eval_time: 260m }
      - alertname: TallyResultSpike
        eval_time: 315m
        exp_alerts:
          - exp_labels: { name: waves, column: warnings, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over three times its average of the last week." }

  - name: a large new cohort is news, but not in a job's first release
    interval: 5m
    input_series:
      - { series: 'tally_result_threshold{name="domains",hours="1"}', values: 100x60 }
      - { series: 'tally_result_low{name="domains",hours="1",column="uploads",domain="old"}', values: 5000x60 }
      - { series: 'tally_result_low{name="domains",hours="1",column="uploads",domain="small"}', values: _x30 110x30 }
      - { series: 'tally_result_low{name="domains",hours="1",column="uploads",domain="wave"}', values: _x30 900x30 }
    alert_rule_test:
      - { alertname: TallyResultAppeared, eval_time: 10m }
      - alertname: TallyResultAppeared
        eval_time: 160m
        exp_alerts:
          - exp_labels: { name: domains, hours: "1", column: uploads, domain: wave, severity: ticket }
            exp_annotations: { summary: "In domains, a cohort that was withheld is now over three times the threshold." }

  - name: uploads that an outage has piled up are no spike, unless each 1,000 have more too
    interval: 5m
    input_series:
      - { series: 'tally_result_low{name="piled",hours="1",column="warnings"}', values: 50x50 900x10 }
      - { series: 'tally_result_high{name="piled",hours="1",column="warnings"}', values: 100x50 1000x10 }
      - { series: 'tally_result_per_1000_low{name="piled",hours="1",column="warnings"}', values: 5x60 }
      - { series: 'tally_result_per_1000_high{name="piled",hours="1",column="warnings"}', values: 10x60 }
      - { series: 'tally_result_low{name="waves",hours="1",column="warnings"}', values: 50x50 900x10 }
      - { series: 'tally_result_high{name="waves",hours="1",column="warnings"}', values: 100x50 1000x10 }
      - { series: 'tally_result_per_1000_low{name="waves",hours="1",column="warnings"}', values: 5x50 90x10 }
      - { series: 'tally_result_per_1000_high{name="waves",hours="1",column="warnings"}', values: 10x50 100x10 }
    alert_rule_test:
      - alertname: TallyResultSpike
        eval_time: 265m
        exp_alerts:
          - exp_labels: { name: waves, hours: "1", column: warnings, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over three times its average of the last week." }
