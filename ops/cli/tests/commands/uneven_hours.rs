//! What an hourly job says about a steady fleet, when servers are away for some hours (P5).

use deployment::{Cluster, Options, Role};
use front::api::{self, ReleaseReport};
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema, Step};
use platform::ClockPlan;
use protocol::{Day, Hash, Job, Slot, Slots};
use transport::Method;

use crate::{
    running::{persist, start, to_front, wait_until_offered},
    site::{PATIENCE, Site, has_row},
};

/// 2030-01-01, at midnight.
const START: Slot = Slot(Day(21915).0 * 24);
/// Phones that check in each hour. Each is warned once an hour, so the whole fleet sees 24 times as many warnings an hour.
const HOURLY: u32 = 40;
const TRUTH: f64 = 24.0 * HOURLY as f64;

struct Fleet {
    cluster: Cluster,
    site: Site,
    api: api::Client,
    job: Hash,
}

impl Fleet {
    async fn start() -> Self {
        let site = Site::empty();
        let clock = site.path("clock.json");
        ClockPlan::starting_now(START.time() - 3600, 1.0).write(&clock).unwrap();
        let options = Options { clock_plan: Some(clock), no_noise_jobs: true, ..Options::default() };
        let cluster = start(&site, options).await;
        let api = site.deployment().api(api::Role::Engineer).unwrap();
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY \
                   OPTIONS (epsilon = 1, max_groups_contributed = 1, threshold = 2, days = 1, releases = '1h', start = '2030-01-01') \
                   COUNT(*) AS warnings FROM warnings WHERE hours_ago <= 1";
        let job = query::compile("waves", sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap();
        let exact = Job { budget: None, ..job }.calibrated().unwrap();
        let job = persist(async || api.create_job(&exact).await).await.summary.id;
        let fleet = Self { cluster, site, api, job };
        fleet.advance_to(0).await;
        wait_until_offered(&fleet.site, job).await;
        fleet
    }

    /// Sets every machine's clock to half past `hour`.
    fn set_clocks(&self, hour: u32) {
        ClockPlan::starting_now(half_past(hour), 1.0).write(self.site.path("clock.json")).unwrap();
    }

    /// The same, and waits until witnessed time has followed.
    async fn advance_to(&self, hour: u32) {
        self.set_clocks(hour);
        persist(async || {
            anyhow::ensure!(
                Slot::at(self.api.time().await?.witnessed_time) >= START.plus(hour),
                "it is earlier"
            );
            Ok(())
        })
        .await;
    }

    /// One hour's phones check in at half past `hour`.
    async fn check_in(&self, hour: u32) {
        for number in 0..HOURLY {
            self.one_phone(number, hour).await;
        }
    }

    /// Half of the phones are warned at a quarter past each hour, and half at a quarter to.
    async fn one_phone(&self, number: u32, hour: u32) {
        let (deployment, (https, front)) = (self.site.deployment(), to_front(&self.site));
        let config =
            Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
        let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
        let latest = half_past(hour) - if number.is_multiple_of(2) { 900 } else { 2700 };
        for age in (0..8).rev() {
            phone.record(Event::new("warnings", Columns::default()).at(latest - age * 3600)).unwrap();
        }
        let mut step = phone.check_in(half_past(hour));
        while let Ok(Step::Send(requests)) = step {
            let mut answers = Vec::new();
            for phone::Request { path, body, .. } in requests {
                let method = if body.is_some() { Method::POST } else { Method::GET };
                let answer = https.call(method, &front, &path, body.unwrap_or_default(), PATIENCE).await;
                answers.push(answer.ok().and_then(|it| it.ok().ok()).map(|it| it.body));
            }
            step = phone.resume(answers);
        }
    }

    async fn release(&self, hour: u32) -> ReleaseReport {
        persist(async || self.api.release(self.job, Slots::starting(START.plus(hour), 1)).await).await
    }

    /// Each release of these hours must estimate the fleet rightly, or else be marked and give no estimate. Returns the
    /// hours of those that are marked.
    async fn marked(&self, hours: std::ops::Range<u32>) -> Vec<u32> {
        self.advance_to(hours.end + 3).await;
        let mut marked = Vec::new();
        for hour in hours {
            let ReleaseReport { rows, hours_uneven, .. } = self.release(hour).await;
            let estimate = rows.first().and_then(|row| row.measures[0]);
            let is_right = estimate.is_some_and(|it| it.low <= TRUTH && TRUTH <= it.high);
            assert!(
                if hours_uneven > 0 { estimate.is_none() } else { is_right },
                "the fleet saw {TRUTH} warnings in hour {hour}, whose release says {estimate:?}"
            );
            marked.extend((hours_uneven > 0).then_some(hour));
        }
        marked
    }
}

fn half_past(hour: u32) -> u64 {
    START.plus(hour).time() + 1800
}

/// Witnessed time stands still, while uploads are still saved.
#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_ledger_is_not_released_as_a_wave() {
    let fleet = Fleet::start().await;
    for hour in 8..12 {
        fleet.advance_to(hour).await;
        fleet.check_in(hour).await;
    }
    fleet.cluster.with_role(Role::Ledger).for_each(|replica| replica.pause());
    for hour in 12..16 {
        fleet.set_clocks(hour);
        fleet.check_in(hour).await;
    }
    fleet.cluster.with_role(Role::Ledger).for_each(|replica| replica.resume());
    fleet.advance_to(16).await;
    fleet.check_in(16).await;
    assert_eq!(fleet.marked(9..17).await, [11, 12, 13, 14, 15]);

    assert!(has_row(&fleet.site.ok("release get waves 11"), "40 ± 0 at least 60 ± 0 at least 960 ("));
    // The mark reaches the command line and its exports.
    assert!(fleet.site.ok("release get waves 12").contains("Uneven: in 1 of the hours"));
    assert!(fleet.site.ok("release export waves").contains("2030-01-01T12:00:00Z,0,1,"));
    assert_eq!(fleet.api.releases(fleet.job).await.unwrap()[11].hours_uneven, 1);

    // No day has shown that uploads are even around the clock, and a release that has no other mark says so.
    assert_eq!(fleet.release(10).await.caveats, [query::Caveat::Bounded, query::Caveat::TimeOfDay]);
    assert_eq!(fleet.release(11).await.caveats, [query::Caveat::Bounded]);
    assert!(fleet.site.ok("release get waves 11").contains("Time of day: "));
    assert!(fleet.site.ok("release export waves").contains("2030-01-01T11:00:00Z,0,0,bounded time_of_day,"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_fronts_is_not_released_as_a_wave() {
    let fleet = Fleet::start().await;
    for hour in [10, 11] {
        fleet.advance_to(hour).await;
        fleet.check_in(hour).await;
    }
    fleet.cluster.with_role(Role::Front).for_each(|front| front.kill());
    fleet.set_clocks(16);
    fleet.cluster.with_role(Role::Front).for_each(|front| front.start().unwrap());
    fleet.advance_to(16).await;
    // The phones of hours 12 to 15 have been retrying every 15 minutes, as the SDK has them do.
    for _ in 12..=16 {
        fleet.check_in(16).await;
    }
    assert_eq!(fleet.marked(11..17).await, [12, 13, 14, 15, 16]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_works_out_for_itself_that_an_hour_was_uneven() {
    let fleet = Fleet::start().await;
    fleet.advance_to(10).await;
    fleet.check_in(10).await;
    fleet.advance_to(13).await;
    let ReleaseReport { slots, hours_uneven, .. } = fleet.release(10).await;
    assert!(hours_uneven > 0);
    let deployment = fleet.site.deployment();
    let reader = persist(async || {
        let client = deployment.api(api::Role::Reader).unwrap();
        api::VerifyingClient::new(client, deployment.verified_log().unwrap(), deployment.endorsers().unwrap())
            .await
    })
    .await;
    let job = persist(async || reader.job("waves", fleet.job).await).await;
    let release = persist(async || reader.release(&job, slots).await).await;
    assert_eq!(release.report.hours_uneven, hours_uneven);
}
