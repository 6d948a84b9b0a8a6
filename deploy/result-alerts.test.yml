# promtool test rules deploy/result-alerts.test.yml
rule_files: [result-alerts.yml]
tests:
  - name: a rise within the noise is no spike, and two fronts give one alert
    interval: 5m
    input_series:
      - { series: 'tally_result_low{name="waves",column="warnings",node="a"}', values: 0x50 140x10 900x10 }
      - { series: 'tally_result{name="waves",column="warnings",node="a"}', values: 50x50 190x10 950x10 }
      - { series: 'tally_result_low{name="waves",column="warnings",node="b"}', values: 0x50 140x10 900x10 }
      - { series: 'tally_result{name="waves",column="warnings",node="b"}', values: 50x50 190x10 950x10 }
    alert_rule_test:
      - { alertname: TallyResultSpike, eval_time: 260m }
      - alertname: TallyResultSpike
        eval_time: 315m
        exp_alerts:
          - exp_labels: { name: waves, column: warnings, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over twice its average of the last week." }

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
            exp_annotations: { summary: "In domains, a cohort that was withheld is now clearly over the threshold." }

  - name: uploads that an outage has piled up are no spike, unless each 1,000 have more too
    interval: 5m
    input_series:
      - { series: 'tally_result_low{name="piled",hours="1",column="warnings"}', values: 50x50 900x10 }
      - { series: 'tally_result{name="piled",hours="1",column="warnings"}', values: 75x50 950x10 }
      - { series: 'tally_result_per_1000_low{name="piled",hours="1",column="warnings",denominator="check_ins"}', values: 5x60 }
      - { series: 'tally_result_per_1000{name="piled",hours="1",column="warnings",denominator="check_ins"}', values: 7.5x60 }
      - { series: 'tally_result_low{name="waves",hours="1",column="warnings"}', values: 50x50 900x10 }
      - { series: 'tally_result{name="waves",hours="1",column="warnings"}', values: 75x50 950x10 }
      - { series: 'tally_result_per_1000_low{name="waves",hours="1",column="warnings",denominator="check_ins"}', values: 5x50 90x10 }
      - { series: 'tally_result_per_1000{name="waves",hours="1",column="warnings",denominator="check_ins"}', values: 7.5x50 95x10 }
    alert_rule_test:
      - alertname: TallyResultSpike
        eval_time: 265m
        exp_alerts:
          - exp_labels: { name: waves, hours: "1", column: warnings, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over twice its average of the last week." }

  - name: a threefold outbreak is a spike, and so is a tenfold one in a cohort whose intervals reach far up
    interval: 5m
    input_series:
      - { series: 'tally_result_low{name="waves",column="warnings",region="IN"}', values: 900x300 2900x10 }
      - { series: 'tally_result{name="waves",column="warnings",region="IN"}', values: 1000x300 3000x10 }
      - { series: 'tally_result_high{name="waves",column="warnings",region="IN"}', values: 1100x300 3100x10 }
      - { series: 'tally_result_low{name="waves",column="warnings",region="NG"}', values: 100x300 1900x10 }
      - { series: 'tally_result{name="waves",column="warnings",region="NG"}', values: 200x300 2000x10 }
      - { series: 'tally_result_high{name="waves",column="warnings",region="NG"}', values: 2900x300 4700x10 }
    alert_rule_test:
      - { alertname: TallyResultSpike, eval_time: 1495m }
      - alertname: TallyResultSpike
        eval_time: 1510m
        exp_alerts:
          - exp_labels: { name: waves, column: warnings, region: IN, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over twice its average of the last week." }
          - exp_labels: { name: waves, column: warnings, region: NG, severity: ticket }
            exp_annotations: { summary: "In waves, warnings is over twice its average of the last week." }

  - name: a cohort that has always been withheld is news just over the threshold, and one that comes and goes is not
    interval: 5m
    input_series:
      - { series: 'tally_result_threshold{name="waves",hours="1"}', values: 100x1010 }
      - { series: 'tally_result_low{name="waves",hours="1",column="uploads",region="NG"}', values: _x1000 150x10 }
      - { series: 'tally_result_low{name="waves",hours="1",column="uploads",region="MX"}', values: 80x11 _x988 150x10 }
    alert_rule_test:
      - alertname: TallyResultAppeared
        eval_time: 5010m
        exp_alerts:
          - exp_labels: { name: waves, hours: "1", column: uploads, region: NG, severity: ticket }
            exp_annotations: { summary: "In waves, a cohort that was withheld is now clearly over the threshold." }

  - name: a schema's rollout is no news
    interval: 5m
    input_series:
      - { series: 'tally_result_threshold{name="respondents-1h",hours="1"}', values: 1200x310 }
      - { series: 'tally_result{name="respondents-1h",hours="1",column="uploads",schema_size="8"}', values: 2000x300 9000x10 }
      - { series: 'tally_result_low{name="respondents-1h",hours="1",column="uploads",schema_size="8"}', values: 1700x300 8700x10 }
      - { series: 'tally_result_low{name="respondents-1h",hours="1",column="uploads",schema_size="9"}', values: _x300 8700x10 }
    alert_rule_test:
      - { alertname: TallyResultSpike, eval_time: 1510m }
      - { alertname: TallyResultAppeared, eval_time: 1510m }
