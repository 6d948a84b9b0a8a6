//! Fleets that upload unevenly, from whole phones through real aggregators. Each fleet is one region, and no job has noise.

use std::{collections::BTreeMap, fs, ops::Range};

use deployment::Options;
use futures_util::{StreamExt, stream};
use phone::{
    Action, Columns, Config, Event, Limits, MemoryStorage, Outcome, Phone, Schema, Step, Value, Warning,
};
use protocol::{Day, Job, Slot, Slots};
use results::{Denominator, LabelledRow, ReleaseReport};

use crate::{
    admission::{START, Stage},
    defaults::served,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::eventually,
};

const PHONES: u32 = 100;
/// The first of each fleet are the odd ones.
const ODD: u32 = 6;
const DAYS: u32 = 16;
/// Each has all its instalments by the end.
const JUDGED: Range<u32> = 2..9;
/// Every phone is warned twice as often on this day.
const SPIKE: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fleet {
    Even,
    OnOnlyOnSundays,
    ThroughOnlyOnSundays,
    AlsoWarnedThrice,
    OutageEachEvening,
    OutageOf18Hours,
    /// The retry on the next day is refused, so the events are carried.
    TenthRefused,
    TenthLost,
}

const FLEETS: [(Fleet, &str); 8] = [
    (Fleet::Even, "IN"),
    (Fleet::OnOnlyOnSundays, "BR"),
    (Fleet::ThroughOnlyOnSundays, "ID"),
    (Fleet::AlsoWarnedThrice, "US"),
    (Fleet::OutageEachEvening, "MX"),
    (Fleet::OutageOf18Hours, "NG"),
    (Fleet::TenthRefused, "DE"),
    (Fleet::TenthLost, "PH"),
];

struct Handset {
    phone: Phone<MemoryStorage>,
    fleet: Fleet,
    region: &'static str,
    number: u32,
}

impl Handset {
    fn is_weekly(&self) -> bool {
        self.number < ODD
            && matches!(
                self.fleet,
                Fleet::OnOnlyOnSundays | Fleet::ThroughOnlyOnSundays | Fleet::AlsoWarnedThrice
            )
    }

    /// Lives through one quarter of a day, which has warnings in its first hour. Returns how many.
    async fn live(&mut self, network: &Phones, day: u32, quarter: u32) -> u32 {
        let (slot, is_away) =
            (START.plus(24 * day + 6 * quarter), self.is_weekly() && !day.is_multiple_of(7));
        if is_away && self.fleet == Fleet::OnOnlyOnSundays {
            return 0;
        }
        let usual = if self.is_weekly() && self.fleet == Fleet::AlsoWarnedThrice { 3 } else { 1 };
        let warnings = if day == SPIKE { 2 * usual } else { usual };
        let warning = Event::from(Warning::new(Columns::default())).at(slot.time());
        let ids = self.phone.record_events(vec![warning; warnings as usize]).unwrap();
        if quarter == (self.number + if self.is_weekly() { 0 } else { day }) % 4 {
            let is_cut_off = match self.fleet {
                Fleet::OutageEachEvening => quarter == 3,
                Fleet::OutageOf18Hours => (18..21).contains(&(4 * day + quarter)),
                _ => is_away,
            };
            let is_lost = matches!(self.fleet, Fleet::TenthRefused | Fleet::TenthLost)
                && (self.number / 10 + day).is_multiple_of(10);
            match is_cut_off {
                true => self.phone.note_failed_check_in(slot.time()).unwrap(),
                false => self.check_in(network, slot, is_lost).await,
            }
            if is_lost && self.fleet == Fleet::TenthLost {
                // This has the phone give its upload up without a verdict.
                [false, true].into_iter().for_each(|is_on| self.phone.name_domains(is_on).unwrap());
            }
        }
        // The user acts only after the check-in.
        ids.into_iter().for_each(|id| assert!(self.phone.record_action(id, Action::Reported).unwrap()));
        warnings
    }

    async fn check_in(&mut self, network: &Phones, now: Slot, is_lost: bool) {
        let mut step = self.phone.check_in(now.time());
        for _ in 0..1000 {
            step = match step {
                Ok(Step::Send(_)) if is_lost && self.phone.last_day() == Some(now.day()) => return,
                Ok(Step::Send(requests)) => {
                    let mut answers = Vec::new();
                    for request in requests {
                        answers.push(network.send(&request.path, request.body).await.ok());
                    }
                    self.phone.resume(answers)
                }
                Ok(Step::Done(Outcome::Answered { slot, .. })) if slot == now => return,
                Ok(Step::Done(_)) => self.phone.check_in(now.time()),
                Err(_) => {
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                    self.phone.check_in(now.time())
                }
            };
        }
        panic!("a phone of {:?} cannot check in: {:?}", self.fleet, step.err());
    }
}

fn row<'a>(report: &'a ReleaseReport, day: Option<u32>, region: &str) -> &'a LabelledRow {
    let date = day.map(|day| query::days::label(Day(START.day().0 + day)));
    let labels: Vec<_> = date.into_iter().chain([Value::Name(region.into())]).collect();
    report
        .rows
        .iter()
        .find(|row| row.labels == labels)
        .unwrap_or_else(|| panic!("no {labels:?} in {report:?}"))
}

/// In percent, of the ratio that is furthest from 1.
fn worst(days: Range<u32>, ratio: impl Fn(u32) -> f64) -> f64 {
    days.map(|day| 100.0 * (ratio(day) - 1.0)).max_by(|a, b| a.abs().total_cmp(&b.abs())).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn rates_and_days_are_right_however_phones_upload() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let schema: Schema = Schema::EXAMPLE.parse().unwrap();
    // So few phones' draws would hide errors of 2%, so two jobs have every day that a phone holds.
    let every_day = ", max_groups_contributed = 7) event_date,";
    let jobs = [
        ("uploaded", ")", "COUNT(*)"),
        // Only an upload that answers such a job is given up when domains are turned off.
        ("domains", ")", "COUNTIF(link_domain = 'example.com')"),
        ("drawn", ") event_date,", "COUNT(*)"),
        ("dated", every_day, "COUNT(*, contribution_bounds_per_group => (0, 30))"),
        ("acted", every_day, "COUNTIF(action = 'reported', contribution_bounds_per_group => (0, 30))"),
    ]
    .map(|(name, start, count)| {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{start} region, {count} AS n FROM warnings GROUP BY ALL"
        );
        let mut job = query::compile(name, &sql, &schema, START).unwrap();
        job.counters[0].cap = 200;
        job
    });
    for job in [query::coverage::job("coverage", START, &schema)].into_iter().chain(jobs) {
        let exact = Job { budget: None, k: 1, ..job }.calibrated().unwrap();
        persist(async || stage.api.create_job(&exact).await).await;
    }
    let last = persist(async || stage.api.job("acted").await).await.summary.id;

    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let network = &Phones { config: config.with_schema(schema), https, front };
    let handset = |(fleet, region), number| {
        let mut phone = Phone::open(network.config.clone(), MemoryStorage::default()).unwrap();
        phone.describe(Columns::default().name("region", region)).unwrap();
        phone.name_domains(fleet == Fleet::TenthLost).unwrap();
        Handset { phone, fleet, region, number }
    };
    let mut handsets: Vec<_> =
        FLEETS.iter().flat_map(|it| (0..PHONES).map(|number| handset(*it, number))).collect();
    let ledger = deployment.ledger().unwrap();
    // Each region's warnings and phone-days on each day.
    let mut truth = BTreeMap::<_, (f64, f64)>::new();
    for (day, quarter) in (0..4 * DAYS).map(|step| (step / 4, step % 4)) {
        stage.advance_to(START.plus(24 * day + 6 * quarter)).await;
        wait_until_offered(&stage.site, last).await;
        // A retry is refused only once its slot has closed. Today's first quarter has those of yesterday's last.
        let retried = Slots { start: START, end: Slot((START.0 + 24 * day - 5).max(START.0)) };
        persist(async || {
            let mut log = protocol::Catalog::new(deployment.trust()?.into());
            log.advance(ledger.follow(Default::default(), &log.trust().ledger).await?.0);
            let mut keys = log.offers_during(retried).flat_map(|offer| offer.keys());
            let are_closed = keys.all(|key| {
                key.slots
                    .iter()
                    .all(|slot| !retried.contains(slot) || log.closing(&key.public, slot).is_some())
            });
            anyhow::ensure!(are_closed, "yesterday has an open slot");
            Ok(())
        })
        .await;
        let lives =
            handsets.iter_mut().map(|it| async move { (it.region, it.live(network, day, quarter).await) });
        for (region, warnings) in stream::iter(lives).buffer_unordered(32).collect::<Vec<_>>().await {
            let (events, phone_days) = truth.entry((region, day)).or_default();
            *events += f64::from(warnings);
            *phone_days += f64::from(warnings.min(1)) / 4.0;
        }
    }
    stage.advance_to(START.plus(24 * DAYS + 2)).await;
    let mut releases = BTreeMap::new();
    for (name, day) in ["coverage", "uploaded", "drawn", "dated", "acted"]
        .iter()
        .flat_map(|it| (0..DAYS).map(|day| (*it, day)))
    {
        let slots = Slots::starting(START.plus(24 * day), 24);
        releases.insert((name, day), persist(async || stage.api.release(name, slots).await).await);
    }
    let json = |command: &str| -> ReleaseReport {
        serde_json::from_str(&eventually(|| stage.site.run(command))).unwrap()
    };
    let [drawn, dated, acted] =
        ["drawn", "dated", "acted"].map(|name| json(&format!("release sum {name} --json")));

    for (fleet, region) in FLEETS {
        let (events, rate) =
            (|day| truth[&(region, day)].0, |day| 1000.0 * truth[&(region, day)].0 / truth[&(region, day)].1);
        let uploaded = |day| row(&releases[&("uploaded", day)], None, region);
        let total =
            |days| worst(JUDGED, |day| row(days, Some(day), region).estimates[1].value as f64 / events(day));
        let found = [
            worst(JUDGED.start..SPIKE, |day| uploaded(day).estimates[1].value as f64 / events(day)),
            worst(JUDGED.start..SPIKE, |day| uploaded(day).per_1000[0].interval.value / rate(day)),
            worst(JUDGED, |day| {
                row(&releases[&("dated", day + 1)], Some(day), region).per_1000[0].interval.value / rate(day)
            }),
            total(&dated),
            total(&acted),
        ];
        println!("{fleet:?}: by upload, per phone-day, first rate, total, total of actions: {found:+.1?}");
        let expected = match fleet {
            Fleet::AlsoWarnedThrice => [45.0, -11.0, 0.0, 0.0],
            Fleet::TenthLost => [0.0, 0.0, -10.0, -10.0],
            _ => [0.0; 4],
        };
        assert!(found[1..].iter().zip(expected).all(|(a, b)| (a - b).abs() <= 2.0), "{fleet:?}: {found:?}");
        for day in JUDGED.filter(|_| fleet != Fleet::TenthLost) {
            let count = row(&drawn, Some(day), region).estimates[1];
            // Six weekly phones can be off by 504 at most. Other draws pass 280 in under one run in ten million, by
            // Hoeffding's bound. The interval's margin is over half of either.
            let most = if fleet == Fleet::AlsoWarnedThrice { 504 } else { 280 };
            let allowed = most.min(2 * (count.high - count.value));
            assert!((count.value - events(day) as i64).abs() <= allowed, "{fleet:?}: {count:?}");
            assert!(
                !count.at_least && (fleet != Fleet::Even || count.value as f64 == events(day)),
                "{drawn:?}"
            );
        }
    }
    assert!(row(&drawn, Some(JUDGED.end), "IN").estimates[1].at_least, "late phones may yet send that day");

    let (healthy, table) = (&releases[&("uploaded", 3)], stage.site.ok("release get uploaded 4"));
    assert!(
        healthy.caveats.is_empty() && healthy.coverage.denominator == Denominator::PhoneDays,
        "{healthy:?}"
    );
    let footer = Vec::from_iter(table.split("\n\n").nth(2).unwrap().lines());
    assert!(footer.len() == 2 && footer[0].ends_with(" check-ins answered. No caveats."), "{table}");
    let outage = stage.site.ok("release get uploaded 5");
    assert!(outage.contains("(50 or 7% fewer than 1 day(s) before), which cover"), "{outage}");

    let (from, to) = (START.0 + 24 * SPIKE, START.0 + 24 * SPIKE + 24);
    let spike = json("release sum drawn --from 2030-01-09 --to 2030-01-10 --json");
    assert_eq!(
        spike,
        serde_json::from_str(&served(&stage, &format!("/api/jobs/drawn/sum?from={from}&to={to}")).await)
            .unwrap()
    );
    let lines = stage.site.ok("release export drawn --from 2030-01-09 --to 2030-01-10 --format jsonl");
    assert_eq!(lines, served(&stage, &format!("/api/jobs/drawn/export/jsonl?from={from}&to={to}")).await);
    let line: serde_json::Value = serde_json::from_str(lines.lines().next().unwrap()).unwrap();
    let cells =
        ["event_date", "region", "n", "n_per_1000", "base"].map(|name| line[name].to_string()).join(" ");
    assert_eq!((spike.rows.len(), &*cells), (FLEETS.len(), r#""2030-01-09" "IN" 800 8000.0 100.0"#));
    stage.site.ok("release sync warehouse --format jsonl");
    assert_eq!(
        crate::periods::files(&stage.site.path("warehouse"))["drawn/by-event-date/2030-01-09.jsonl"],
        lines
    );

    let mut console = stage.site.start("console");
    let link = crate::console::link(&mut console);
    tokio::task::block_in_place(|| crate::console::in_a_browser("days.test.js", &[("LINK", &link)]));

    for name in ["uploaded", "coverage"] {
        fs::write(stage.site.path(name), stage.site.output(&format!("release get {name} 4 --format raw")).0)
            .unwrap();
    }
    let audited: serde_json::Value =
        serde_json::from_str(&stage.site.ok("audit release uploaded --coverage coverage --json")).unwrap();
    assert_eq!(*healthy, serde_json::from_value(audited["release"].clone()).unwrap());
    let alone = stage.site.ok("audit release uploaded");
    assert!(alone.contains("give --coverage") && alone.contains("Coverage pending"), "{alone}");
    assert!(!alone.contains("per 1,000 check-ins"), "{alone}");
}
