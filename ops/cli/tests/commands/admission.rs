//! Which jobs get into an offer, by every route, in a deployment whose phones have the default limits.

use std::{fs, time::Duration};

use deployment::{Cluster, Options, Role, Shape, Topology};
use front::api::{self, Client};
use futures_util::future::join_all;
use phone::{Config, Limits, MemoryStorage, Phone};
use platform::ClockPlan;
use protocol::{Day, Dimension, Domain, Entry, Job, Offer, Slot, Slots, View, decode};
use query::Schema;
use tokio::time::Instant;
use transport::Method;

use crate::{
    running::{fetch, log, open, persist, to_front, wait_until_offered},
    site::{PATIENCE, Site, eventually},
};

/// 2030-01-01, at midnight.
pub const START: Slot = Slot(Day(21915).0 * 24);

/// A deployment with two fronts, whose clock the test moves. It starts an hour before [`START`].
pub struct Stage {
    pub cluster: Cluster,
    pub site: Site,
    /// Of the first front alone, which commands and phones call too. The other may be a moment ahead or behind.
    pub api: Client,
}

impl Stage {
    pub async fn start(options: Options<'_>) -> Self {
        let site = Site::empty();
        let clock = site.path("clock.json");
        ClockPlan::starting_now(START.time() - 3600, 1.0).write(&clock).unwrap();
        let topology = Topology::local(Shape { fronts: 2, ..Shape::default() }, &site.loopback.address());
        let options = Options { clock_plan: Some(clock), ..options };
        site.init(&topology, options);
        let api = clients_of_fronts(&site).remove(0);
        let cluster = site.start_cluster();
        open(&cluster).await;
        Self { cluster, site, api }
    }

    /// Moves the clock, and waits until both fronts have noticed. Before and after, the ledger gets time to make its offers.
    pub async fn advance_to(&self, slot: Slot) {
        self.advance_to_time(slot.time()).await;
    }

    /// The same, to a Unix time.
    pub async fn advance_to_time(&self, time: u64) {
        self.cluster.wait_until_planned(PATIENCE).await.unwrap();
        ClockPlan::starting_now(time, 1.0).write(self.site.path("clock.json")).unwrap();
        for front in self.fronts() {
            persist(async || {
                anyhow::ensure!(front.time().await?.witnessed_time >= time, "it is earlier");
                Ok(())
            })
            .await;
        }
        self.cluster.wait_until_planned(PATIENCE).await.unwrap();
    }

    pub fn fronts(&self) -> Vec<Client> {
        clients_of_fronts(&self.site)
    }

    pub async fn offer(&self) -> Offer {
        let view: View = decode(&persist(async || fetch(&self.site, "/v1/view/0").await).await).unwrap();
        let Ok(Entry::Offer(offer)) = decode(&view.offer.entry) else { panic!("the view has no offer") };
        offer
    }

    /// The code with which the JSON route refuses `job`.
    async fn refusal(&self, job: &Job) -> String {
        self.api.create_job(job).await.expect_err("it was admitted").code().unwrap().to_owned()
    }

    /// Whether a new phone with the default limits accepts the offer and all that it names.
    fn a_phone_accepts_the_offer(&self, now: Slot) -> bool {
        let config = Config::new(
            self.site.deployment().trust().unwrap(),
            self.site.deployment().endorsers().unwrap(),
            Limits::default(),
        );
        let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
        let get = |request: &phone::Request| {
            let answer = fetch(&self.site, &request.path);
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(answer)).ok()
        };
        let mut step = phone.refresh(now.time());
        while let Ok(phone::Step::Send(requests)) = step {
            step = phone.resume(requests.iter().map(get).collect());
        }
        step.is_ok()
    }
}

/// A client for each front alone.
fn clients_of_fronts(site: &Site) -> Vec<Client> {
    let deployment = site.deployment();
    let client = |front| {
        Client::new(vec![front], deployment.tls().unwrap(), deployment.token(api::Role::Engineer).unwrap())
    };
    deployment.fronts().unwrap().into_iter().map(client).collect()
}

fn sql(epsilon: f64) -> String {
    format!(
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {epsilon}, delta = 1e-12, days = 1, releases = '2h', \
         start = '2030-01-01') platform FROM check_ins GROUP BY platform"
    )
}

fn job(name: &str, epsilon: f64) -> Job {
    query::compile(name, &sql(epsilon), &Schema::EXAMPLE.parse().unwrap(), START).unwrap()
}

/// An epsilon at which a phone has room for one such job, and not for two.
pub fn greedy() -> f64 {
    let mut epsilons = (1..800).map(|hundredths| f64::from(hundredths) / 100.0);
    epsilons.find(|epsilon| Limits::default().share_of_day(&job("any", *epsilon)) > 0.6).unwrap()
}

fn id(job: &Job) -> protocol::Hash {
    Entry::Job(job.clone()).id()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_offers_a_job_that_phones_would_decline_and_declined_hours_are_missed() {
    let stage = Stage::start(Options::default()).await;
    let (first, second, small) = (job("first", greedy()), job("second", greedy()), job("small", 0.05));
    persist(async || stage.api.create_job(&first).await).await;
    assert_eq!(stage.refusal(&second).await, "phones_would_refuse");
    fs::write(stage.site.path("second.sql"), sql(greedy())).unwrap();
    stage.site.fails("job create second.sql", "phones would refuse");

    // The operator can go round the fronts. Then the ledger's planner leaves the job out.
    log(&stage.site, &[Entry::Job(second.clone()), Entry::Job(small.clone())]).await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, id(&small)).await;
    let respondents = persist(async || stage.api.job("respondents-2h").await).await.summary.id;
    assert_eq!(stage.offer().await.jobs, [respondents, id(&first), id(&small)]);
    assert_eq!(stage.refusal(&job("late", 0.05)).await, "starts_in_past", "part of its first hour has gone");

    // He can also write an offer himself. Phones decline the job in it, and engineers are told so.
    let mut jobs = stage.offer().await.jobs;
    jobs.push(id(&second));
    stage.advance_to(START.plus(1)).await;
    let slots = protocol::Slots::starting(START, 1);
    log(&stage.site, &[Entry::Offer(Offer { serial: 1000, slots, jobs, ..stage.offer().await })]).await;
    let front = stage.fronts().remove(0);
    assert_eq!(front.releases(id(&first)).await.unwrap()[0].hours_missed, 0);
    assert_eq!(front.releases(id(&second)).await.unwrap()[0].hours_missed, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_has_its_first_hour_whole_or_that_hour_is_missed() {
    let stage = Stage::start(Options::default()).await;
    let hourly = |name: &str, start: Slot| {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1, days = 1, releases = '1h', start = 'next hour') \
                   COUNT(*) AS uploads FROM check_ins";
        query::compile(name, sql, &query::Schema::EXAMPLE.parse().unwrap(), start).unwrap()
    };
    let last_minute = START.plus(3).time() - 60;
    ClockPlan::starting_now(last_minute, 0.0).write(stage.site.path("clock.json")).unwrap();
    for front in stage.fronts() {
        persist(async || {
            front.time().await.ok().filter(|it| it.witnessed_time >= last_minute).ok_or("it is earlier")
        })
        .await;
    }
    let (hasty, timely) = (hourly("hasty", START.plus(3)), hourly("timely", START.plus(4)));
    assert_eq!(stage.refusal(&hasty).await, "starts_in_past");
    persist(async || stage.api.create_job(&timely).await).await;
    wait_until_offered(&stage.site, id(&timely)).await;

    // The operator can go round the fronts, and log a job whose first hour has begun.
    stage.advance_to(START.plus(3)).await;
    log(&stage.site, &[Entry::Job(hasty.clone())]).await;
    wait_until_offered(&stage.site, id(&hasty)).await;
    stage.advance_to(START.plus(4)).await;
    let missed = async |job| {
        stage.api.releases(id(job)).await.unwrap()[..2].iter().map(|it| it.hours_missed).collect::<Vec<_>>()
    };
    assert_eq!([missed(&hasty).await, missed(&timely).await], [[1, 0], [0, 0]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_comes_late_in_the_hour_after_midnight_has_missed_it() {
    let stage = Stage::start(Options::default()).await;
    let hourly = |name: &str, start: Slot| {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1, days = 2, releases = '1h', start = 'next hour') \
                   COUNT(*) AS uploads FROM check_ins";
        query::compile(name, sql, &query::Schema::EXAMPLE.parse().unwrap(), start).unwrap()
    };
    let (evening, midnight) = (START.plus(22), START.plus(24));
    let (timely, hasty) = (hourly("timely", evening), hourly("hasty", midnight));
    persist(async || stage.api.create_job(&timely).await).await;
    stage.advance_to(evening).await;
    wait_until_offered(&stage.site, id(&timely)).await;
    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config = Config::new(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::default());
    persist(async || {
        let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
        phone.opt_in().unwrap();
        let mut step = phone.check_in(evening.time());
        while let Ok(phone::Step::Send(requests)) = step {
            let mut answers = Vec::new();
            for phone::Request { path, body, .. } in requests {
                let method = if body.is_some() { Method::POST } else { Method::GET };
                let answer = https.call(method, &front, &path, body.unwrap_or_default(), PATIENCE).await;
                answers.push(answer.ok().and_then(|it| it.ok().ok()).map(|it| it.body));
            }
            step = phone.resume(answers);
        }
        step.map(drop)
    })
    .await;

    stage.advance_to(midnight).await;
    persist(async || stage.api.release(id(&timely), Slots::starting(evening, 1)).await).await;
    log(&stage.site, &[Entry::Job(hasty.clone())]).await;
    wait_until_offered(&stage.site, id(&hasty)).await;
    stage.advance_to(midnight.plus(1)).await;
    let missed = async |job, first: usize| {
        let releases = stage.api.releases(id(job)).await.unwrap();
        releases[first..first + 2].iter().map(|it| it.hours_missed).collect::<Vec<_>>()
    };
    assert_eq!([missed(&hasty, 0).await, missed(&timely, 2).await], [[1, 0], [0, 0]]);
}

/// Nobody uploads, so no close shows that the day has begun.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_comes_late_after_midnight_has_missed_that_hour_though_nothing_has_closed() {
    let stage = Stage::start(Options::default()).await;
    let midnight = START;
    let [timely, hasty] = ["timely", "hasty"].map(|name| {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1, days = 1, releases = '1h', start = 'next hour') \
                   COUNT(*) AS uploads FROM check_ins";
        query::compile(name, sql, &query::Schema::EXAMPLE.parse().unwrap(), midnight).unwrap()
    });
    persist(async || stage.api.create_job(&timely).await).await;
    let (trust, ledger) =
        (stage.site.deployment().trust().unwrap(), stage.site.deployment().ledger().unwrap());
    let mut catalog = protocol::Catalog::new(trust.clone().into());
    let deadline = std::time::Instant::now() + PATIENCE;
    while catalog.current_offer(midnight).is_none_or(|it| it.offer().jobs.is_empty()) {
        assert!(std::time::Instant::now() < deadline, "tomorrow's offer never had the job");
        catalog.advance(
            persist(async || ledger.follow(catalog.position().clone(), &trust.ledger).await).await.0,
        );
    }
    stage.advance_to(midnight).await;
    wait_until_offered(&stage.site, id(&timely)).await;
    log(&stage.site, &[Entry::Job(hasty.clone())]).await;
    wait_until_offered(&stage.site, id(&hasty)).await;
    stage.advance_to(midnight.plus(1)).await;
    let missed = async |job| {
        stage.api.releases(id(job)).await.unwrap()[..2].iter().map(|it| it.hours_missed).collect::<Vec<_>>()
    };
    assert_eq!([missed(&hasty).await, missed(&timely).await], [[1, 0], [0, 0]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_fronts_that_race_for_the_last_room_admit_one_job() {
    let stage = Stage::start(Options::default()).await;
    stage.advance_to(Slot(START.0 - 1)).await;
    let race = async |(number, front): (usize, Client)| {
        let job = job(&format!("racer {number}"), greedy());
        persist(async || match front.create_job(&job).await {
            Err(error) if error.is_transient() => Err(error),
            answer => Ok(answer.err().map(|error| error.code().unwrap().to_owned())),
        })
        .await
    };
    let racers = stage.fronts().into_iter().cycle().take(6).enumerate().map(race);
    let refusals: Vec<_> = join_all(racers).await.into_iter().flatten().collect();
    assert_eq!(refusals, ["phones_would_refuse"; 5]);
    let jobs = stage.api.jobs().await.unwrap();
    let names = Vec::from_iter(jobs.iter().map(|it| it.name.split(' ').next().unwrap()));
    assert_eq!(names, ["respondents-2h", "racer"], "those that lost were never logged");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_job_that_is_admitted_makes_phones_drop_the_offer() {
    let stage = Stage::start(Options::default()).await;
    let listing = |name: &str, mebibytes: usize| {
        let names = (0..mebibytes << 10).map(|number| format!("{name}{number:01000}")).collect();
        let dimensions = vec![Dimension { column: "site".into(), domain: Domain::Names(names) }];
        Job { dimensions, ..job(name, 0.05) }
    };
    assert_eq!(stage.refusal(&listing("one long list", 17)).await, "job_too_large");
    // Each list is within a phone's limit, and the three together are not.
    for name in ["a", "b"] {
        persist(async || stage.api.create_job(&listing(name, 11)).await).await;
    }
    assert_eq!(stage.refusal(&listing("c", 11)).await, "offer_too_large");

    // A new phone's view holds every job's entry, and has a limit too.
    let mut last = None;
    for number in 0..80 {
        let name = "x".repeat(60_000);
        let dimensions = vec![Dimension { column: "site".into(), domain: Domain::Names(vec![name]) }];
        match stage.api.create_job(&Job { dimensions, ..job(&format!("wordy {number}"), 0.01) }).await {
            Ok(report) => last = Some(report.summary.id),
            Err(refusal) => {
                assert!(matches!(refusal.code(), Some("offer_too_large" | "phones_would_refuse")))
            }
        }
    }
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, last.unwrap()).await;
    assert!(stage.a_phone_accepts_the_offer(START));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_thousands_of_dimensions_is_refused_before_any_work_is_done_on_it() {
    let stage = Stage::start(Options::default()).await;
    let dimension =
        |number| Dimension { column: format!("c{number}"), domain: Domain::Names(vec!["a".into()]) };
    let wide = Job { dimensions: (0..12_000).map(dimension).collect(), ..job("wide", 0.05) };
    // Processor time, unlike the time that an answer takes, does not depend on how busy the machine is.
    let used = || stage.cluster.with_role(Role::Front).map(|front| front.usage().cpu).sum::<Duration>();
    let (before, began) = (used(), Instant::now());
    let refusal = stage.refusal(&wide).await;
    let spent = used() - before;
    assert!(spent < Duration::from_secs(2), "it took {spent:?} of processor time in {:?}", began.elapsed());
    assert_eq!(refusal, "job_too_large");
    eventually(|| stage.site.run("job list"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_asks_no_more_of_the_aggregators_than_they_allow() {
    let stage = Stage::start(Options::default()).await;
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.2) link_domain FROM warnings GROUP BY 1";
    let create = |number: u32| {
        fs::write(stage.site.path(&format!("{number}.sql")), sql).unwrap();
        stage.site.run(&format!("job create {number}.sql"))
    };
    eventually(|| create(0));
    let plan: serde_json::Value = serde_json::from_str(&stage.site.ok("job plan 0.sql --json")).unwrap();
    let room = (1.0 / plan["servers"]["share_of_disk"].as_f64().unwrap()) as u32;
    assert!((1..room).all(|number| create(number).is_ok()));
    assert!(create(room).unwrap_err().contains("the aggregators have no room"));
    stage.site.fails(&format!("job plan {room}.sql"), "of the disk that aggregators allow");
}
