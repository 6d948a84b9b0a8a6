//! The keys that describe phones, jobs, attackers and analysts.

use std::collections::BTreeSet;

use checker::history::{Answer, Contents, Event, Reply, Scheduled};

use crate::run::{Run, SMALL, plain_unless, shipped};

#[test]
fn the_smoke_workload_keeps_every_promise_and_would_show_half_the_noise() {
    let run = Run::raced_and_paced(12, &shipped("smoke.toml"), "");
    for promise in ["P1", "P2", "P3", "P4", "P6", "P7"] {
        assert!(run.count(&format!("/promises/{promise}/checked")) > 0, "{promise} was not checked");
    }
    for figure in
        ["/latency_ms/max", "/release_delay_ms/max", "/bytes_per_checkin", "/server_cpu_us_per_checkin"]
    {
        assert!(run.count(figure) > 0, "{figure} is missing");
    }
    assert!(run.count("/peak_rss_mb/aggregator") > 0);
    assert_eq!(run.report["phases"].as_array().unwrap().len(), 3);
    assert_eq!((&run.report["relay"], &run.report["tokens"]), (&true.into(), &true.into()));
    // One phone in sixteen fetches its token, and the others' are as good.
    let fetched =
        run.events.iter().filter(|event| matches!(event, Event::Issued(it) if it.account < 3000)).count();
    assert!((1..run.sealed().count() / 4).contains(&fetched), "{fetched} tokens were fetched");
    assert!(run.summary.starts_with("saved  "), "the summary must lead with the share that was saved");

    for column in 0..2 {
        let broken = run.broken_once_edited(|event| {
            let Event::Job(job) = event else { return };
            let variances = job.releases.iter_mut().filter_map(|terms| terms.variances.get_mut(column));
            variances.for_each(|variance| *variance *= 2);
        });
        assert!(broken.contains_key("noise-spread"), "column {column} passes with half its variance");
    }
}

#[test]
fn a_bad_network_and_every_attack_change_no_total() {
    let run = Run::of(
        &format!(
            r#"{SMALL}
            days = 0.25
            drain_s = 30
            phase = [
              {{ duration_s = 4, rate = 40, network = {{ connections = 3 }} }},
              {{ duration_s = 4, rate = 10, end_rate = 60, burst_s = 0.5, network = {{ rtt_ms = 40 }} }},
            ]
            network = {{ lost_request = 0.1, lost_ack = 0.1, duplicate = 0.2, late = 0.3, late_h = 4, slow = 0.1, slow_s = 0.3 }}
            retry = {{ timeout_ms = 1000, attempts = 6, backoff_ms = 20, backoff_max_ms = 100, jitter = 0.5 }}
            clock = {{ skewed = 0.2, skew_h = 200 }}
            ledger = {{ history = 40, old_checkpoint = 0.4, no_checkpoint = 0.2, poll_rate = 10 }}
            hostile = {{ rate = 20 }}
            analysts = {{ rate = 10, racers = 3, early = 0.5 }}"#
        ),
        &plain_unless("--fronts 2 --groups 2"),
    );
    for kind in
        ["garbage", "truncated", "oversized", "bit-flip", "unknown-job", "stall", "replay", "over-bounds"]
    {
        assert!(run.sum(&format!("/hostile/{kind}")) > 0, "there was no {kind}");
    }
    assert!(run.count("/failed_attempts/lost-on-purpose") > 0);
    assert!(run.count("/refused/stale") > 0, "no clock was far enough ahead");
    assert!(run.count("/phases/1/injected_ms/p50") >= 80);
    assert!(run.sum("/polls") > 0);
    assert!(
        run.any(|event| matches!(event, Event::Asked(asked) if asked.early && asked.reply == Reply::Pending))
    );
    assert!(run.any(|event| matches!(event, Event::Saw(saw) if saw.phone.is_some() && saw.held.is_none())));
    assert_eq!(run.sealed().map(|sealed| sealed.key).collect::<BTreeSet<_>>().len(), 2);
}

#[test]
fn meters_keep_a_job_within_its_budget_while_receipts_are_lost_and_servers_fail() {
    // The job's budget pays for one upload's single warning, and not for two.
    let run = Run::of(
        r#"phones = 150
        days = 4
        phase = [{ duration_s = 16, rate = 35 }]
        dimension = [{ name = "region", scope = "phone", cardinality = 2 }]
        job = [{ group_by = ["region"], k = 1, window_h = 24, max_cohorts = 1, max_count = 1, epsilon = 4, noise = 1.3 }]
        warnings = { zero_share = 0.1 }
        network = { lost_ack = 0.2, duplicate = 0.2 }
        fault = [
          { at_s = 3, action = "kill", role = "aggregator-leader", for_s = 2 },
          { at_s = 7, action = "kill", role = "ledger-leader", for_s = 2 },
          { at_s = 10, action = "kill-all", role = "all", for_s = 1 },
        ]"#,
        &plain_unless(""),
    );
    assert!(run.any(|event| matches!(event, Event::HeldBack(_))));
    // Had the phones sent what they held back, the judge would have seen it.
    let broken = run.broken_once_edited(|event| {
        if let Event::HeldBack(held_back) = event {
            held_back.job = u32::MAX;
        }
    });
    assert!(broken.contains_key("phone-keeps-job-budget"), "{broken:?}");
    // And so it would, had they held back what a larger budget could afford.
    let broken = run.broken_once_edited(|event| {
        if let Event::Job(job) = event {
            job.budget.iter_mut().for_each(|(epsilon, _)| *epsilon *= 2.0);
        }
    });
    assert!(broken.contains_key("held-back-only-if-needed"), "{broken:?}");
}

#[test]
fn the_events_of_an_upload_that_came_too_late_count_once_in_a_later_one() {
    let run = Run::raced_and_paced(
        20,
        r#"phones = 100
        days = 4
        phase = [{ duration_s = 20, rate = 19 }]
        dimension = [{ name = "sender", cardinality = 3 }]
        job = [{ group_by = ["sender"], k = 1, audit = true, window_h = 24, max_count = 100 }]
        warnings = { zero_share = 0.2 }
        network = { lost_upload = 0.25, lost_ack = 0.1 }
        retry = { timeout_ms = 500, late = 1, late_h = 12 }"#,
        "",
    );
    assert!(run.any(|event| matches!(event, Event::Carried(_))));
    assert!(run.count("/days_lost") < run.count("/refused/refused"), "{}", run.report);
    // Had a phone carried an upload of which it could not know, the judge would have seen it.
    let broken = run.broken_once_edited(|event| match event {
        Event::Attempt(attempt) if attempt.answer == Answer::Refused => attempt.answer = Answer::Closed,
        _ => {}
    });
    assert!(broken.contains_key("events-counted-once"), "{broken:?}");
}

#[test]
fn sampled_jobs_get_fair_draws_and_lose_only_narrow_counts_to_the_meter() {
    // The last job's budget pays for a narrow count of 1 once, and never for one of 2.
    let run = Run::of(
        r#"phones = 200
        days = 4
        phase = [{ duration_s = 16, rate = 45 }]
        dimension = [
          { name = "sender", values = ["contact", "stranger", "group"] },
          { name = "link", cardinality = 5, domains = true },
        ]
        job = [
          { group_by = ["sender"], k = 1, audit = true, window_h = 24, max_count = 2, wide_count = 8 },
          { group_by = ["link"], k = 1, audit = true, window_h = 24, max_count = 2, wide_count = 2 },
          { group_by = ["sender"], k = 1, window_h = 24, max_count = 2, wide_count = 8, epsilon = 4, noise = 2 },
        ]
        warnings = { zero_share = 0.1, alpha = 0.6, max = 40 }
        network = { lost_ack = 0.2, duplicate = 0.2 }
        hostile = { rate = 3, kinds = ["over-bounds"] }
        fault = [{ at_s = 5, action = "kill", role = "aggregator-leader", for_s = 2 }]"#,
        &plain_unless(""),
    );
    for counts in [[1, 1, 0], [1, 0, 0], [8, 0, 1]] {
        assert!(run.any(|event| matches!(event, Event::Drew(it) if it.job == 3 && it.counts == counts)));
    }
    let broken = run.broken_once_edited(|event| {
        if let Event::Drew(drew) = event {
            drew.counts[1] = drew.counts[0].min(2);
        }
    });
    assert!(broken.contains_key("phone-keeps-job-budget"), "{broken:?}");
    let broken = run.broken_once_edited(|event| {
        if let Event::Job(job) = event {
            job.budget.iter_mut().for_each(|(epsilon, _)| *epsilon *= 2.0);
        }
    });
    assert!(broken.contains_key("held-back-only-if-needed"), "{broken:?}");
    // The judge would notice phones that always drew their first warning's cohort.
    let mut first = 0;
    let broken = run.broken_once_edited(|event| match event {
        Event::Sealed(sealed) => {
            let Contents::Rows { warnings, .. } = &sealed.contents else { return };
            first = warnings.first().map_or(0, |row| row[0]);
        }
        Event::Drew(drew) if drew.job == 1 => drew.cohort = first,
        _ => {}
    });
    assert!(broken.contains_key("draws-unbiased"), "{broken:?}");
}

#[test]
fn jobs_by_whole_days_are_counted_exactly_and_keep_their_budgets() {
    let run = Run::of(
        r#"phones = 200
        days = 4
        phase = [{ duration_s = 16, rate = 45 }]
        dimension = [{ name = "event_date", cardinality = 9 }]
        job = [
          { group_by = ["event_date"], k = 1, audit = true, window_h = 24, max_count = 2, max_cohorts = 7 },
          { group_by = ["event_date"], k = 1, window_h = 24, max_count = 2, wide_count = 8, epsilon = 4, noise = 2 },
        ]
        warnings = { zero_share = 0.1, alpha = 0.6, max = 40 }
        network = { lost_ack = 0.2, duplicate = 0.2 }
        fault = [{ at_s = 5, action = "kill", role = "aggregator-leader", for_s = 2 }]"#,
        &plain_unless(""),
    );
    assert!(run.any(|event| matches!(event, Event::Drew(it) if it.cohort == 7)));
    assert!(!run.any(|event| matches!(event, Event::Drew(it) if !(1..=7).contains(&it.cohort))));
    let broken = run.broken_once_edited(|event| {
        if let Event::Drew(drew) = event {
            drew.counts[1] = drew.counts[0].min(2);
        }
    });
    assert!(broken.contains_key("phone-keeps-job-budget"), "{broken:?}");
}

/// With the front down, hours end between recording and sealing, so the oldest warnings wait for a later upload.
#[test]
fn warnings_that_wait_for_a_later_upload_are_counted_once() {
    let run = Run::of(
        r#"phones = 200
        days = 3
        phase = [{ duration_s = 12, rate = 45 }]
        dimension = [{ name = "event_date", cardinality = 9 }]
        job = [{ group_by = ["event_date"], k = 1, audit = true, window_h = 24, max_count = 2, max_cohorts = 7 }]
        warnings = { zero_share = 0.0, alpha = 0.1, max = 60 }
        network = { lost_ack = 0.2, duplicate = 0.2, rtt_ms = 100 }
        fault = [{ at_s = 1, action = "kill", role = "front", for_s = 1.5 }]"#,
        &plain_unless(""),
    );
    assert_eq!(run.victims().len(), 1);
}

#[test]
fn jobs_of_every_shape_are_counted_over_several_days() {
    let run = Run::raced_and_paced(
        12,
        r#"seed = 7
        phones = 150
        days = 3
        phase = [
          { duration_s = 6, rate = 30 },
          { duration_s = 6, rate = 30, pin = { platform = "ios", link = 5 }, pin_share = 1.0, warnings = { max = 3 } },
        ]
        dimension = [
          { name = "platform", scope = "phone", values = ["android", "ios"], weights = [1, 0] },
          { name = "link", cardinality = 1000000000000, zipf = 1.3 },
          { name = "action", cardinality = 1000000 },
        ]
        job = [
          { group_by = [], k = 1, audit = true, window_h = 24, max_count = 2 },
          { group_by = ["link", "action"], k = 1, audit = true, window_h = 100, max_cohorts = 8 },
          { group_by = ["platform"], count = 4, start_h = 2.5, stagger_h = 30, lifetime_h = 11, k = 2, epsilon = 4 },
          { group_by = ["link"], window_h = 12, k = 2, epsilon = 4, delta = 1e-5, budget_epsilon = 6 },
        ]
        warnings = { zero_share = 0.1, alpha = 0.8, max = 40 }
        ledger = { history = 0 }"#,
        "",
    );
    let first = run.jobs().next().unwrap().slots.start;
    let hours: Vec<_> =
        run.jobs().skip(1).map(|job| (job.slots.start - first, job.slots.end - first)).collect();
    assert_eq!(hours, [(0, 72), (0, 100), (3, 15), (33, 45), (63, 75), (0, 48)]);
    assert_eq!(run.report["skipped_jobs"].as_array().unwrap().len(), 1);
    let pinned = |contents: &Contents| match contents {
        Contents::Rows { phone, warnings } => phone[0] == 1 && warnings.last().is_some_and(|row| row[1] == 5),
        Contents::Cells(_) => false,
    };
    assert!(run.sealed().any(|sealed| pinned(&sealed.contents)));
}

#[test]
fn a_release_that_touches_several_days_has_the_noise_for_that_many() {
    let run = Run::raced_and_paced(
        9,
        r#"phones = 600
        days = 3
        phase = [{ duration_s = 9, rate = 200 }]
        dimension = [
          { name = "region", scope = "phone", cardinality = 16 },
          { name = "nearly_constant", scope = "phone", cardinality = 1000000, zipf = 20.0 },
        ]
        # The releases of three days are counted in tables, and those of two by sorting.
        job = [
          { count = 24, group_by = ["region"], metric = "uploads", k = 1, window_h = 72, max_cohorts = 1, epsilon = 4.0 },
          { count = 20, group_by = ["region", "nearly_constant"], metric = "uploads", k = 1, window_h = 36, max_cohorts = 1, epsilon = 4.0 },
        ]
        retry = { timeout_ms = 10000 }"#,
        "--groups 2",
    );
    // Had the releases of either length been drawn with the variance for one day, the judge would have seen it.
    for days in [2, 3] {
        let broken = run.broken_once_edited(|event| {
            let Event::Job(job) = event else { return };
            let touches_so_many = |terms: &&mut Scheduled| terms.slots.days_touched() == days;
            job.releases
                .iter_mut()
                .filter(touches_so_many)
                .for_each(|terms| terms.variances[0] *= u64::from(days));
        });
        assert!(broken.contains_key("noise-spread"), "releases of {days} days could have one day's noise");
    }
}

#[test]
fn phones_refuse_what_the_witnessed_ledger_does_not_hold() {
    let run = Run::of(
        &format!(
            r#"{SMALL}
            days = 0.25
            phase = [{{ duration_s = 10, rate = 60 }}]
            publish = [
              {{ at_s = 0, kind = "model", adopt = 0.5, adopt_h = 1 }},
              {{ at_s = 1, kind = "model", adopt = 0.3, adopt_h = 0, logged = false }},
              {{ at_s = 0, kind = "aggregator", logged = false }},
              {{ at_s = 4, kind = "aggregator", endorsed = false }},
            ]
            fault = [
              {{ at_s = 2, action = "fork-view", role = "ledger", for_s = 4, share = 0.3 }},
              {{ at_s = 6, action = "stale-view", role = "front", for_s = 4, share = 0.5, age_s = 6 }},
            ]
            ledger = {{ poll_rate = 20 }}"#
        ),
        &plain_unless(""),
    );
    assert_eq!(run.victims().len(), 2);
    assert!(run.count("/failed_attempts/not-logged") > 0, "the unlogged build was never offered");
    assert!(run.count("/failed_attempts/unendorsed") > 0, "the unendorsed build was never offered");
    assert!(run.count("/failed_attempts/unwitnessed") + run.count("/failed_attempts/fork") > 0);
    assert!(run.count("/models/adopted") > 0 && run.count("/models/refused") > 0);
    // Only a stale view has an upload sealed for an earlier slot than one that was sealed long before it.
    let behind = |late: &&checker::history::Sealed| {
        run.sealed().any(|early| early.slot > late.slot && early.at_ms + 1000 < late.at_ms)
    };
    assert!(run.sealed().any(|sealed| behind(&sealed)), "no phone took a stale view");
}

#[test]
fn domains_that_nobody_listed_are_counted_exactly_though_a_leader_dies() {
    let run = Run::of(
        r#"phones = 2000
        days = 0.25
        drain_s = 30
        phase = [{ duration_s = 10, rate = 60 }]
        dimension = [{ name = "site", cardinality = 5000, zipf = 1.2, domains = true }]
        job = [
          { group_by = ["site"], k = 3, window_h = 2, max_cohorts = 2, audit = true },
          { group_by = ["site"], k = 3, window_h = 6, max_cohorts = 1, epsilon = 8.0 },
        ]
        warnings = { zero_share = 0.3 }
        hostile = { rate = 10 }
        fault = [{ at_s = 4, action = "kill", role = "aggregator-leader", for_s = 2 }]"#,
        "",
    );
    assert!(run.jobs().skip(1).all(|job| job.dimensions[0].size == u64::MAX), "they have no list of values");
    // Only these jobs' rows have a counter.
    let has_domains = |event: &Event| matches!(event, Event::Numbers(it) if it.rows.len() > 3 && it.rows.iter().all(|(_, values)| values.len() == 2));
    assert!(run.any(has_domains));
    let broken = run.broken_once_edited(|event| {
        let Event::Numbers(numbers) = event else { return };
        numbers.rows.iter_mut().filter(|(_, values)| values.len() == 2).for_each(|(domain, _)| *domain += 1);
    });
    assert!(!broken.is_empty(), "the judge passes counts that are given to the wrong domains");
}
