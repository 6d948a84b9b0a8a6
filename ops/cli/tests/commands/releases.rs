//! From real phones to the numbers that an engineer reads, on a clock that the test moves.

use std::{fs, time::Duration};

use deployment::{Options, Role, Shape, Topology};
use front::api;
use phone::Value;
use phone::{Columns, Config, Limits, MemoryStorage, Outcome, Phone, Request, Step, Verdict, Warning};
use platform::ClockPlan;
use protocol::{Day, Domain, GroupId, Hash, MAX_UPLOAD_BYTES};
use results::ReleaseReport;
use tokio::time::{Instant, sleep};
use transport::{Bytes, Client, Method, Problem};

use crate::site::{PATIENCE, Site, eventually, has_row};

/// 2030-01-01, at midnight.
const DAY: Day = Day(21915);
const HOUR: u64 = 3600;
const CROWD: i64 = 300;
const JOB: &str = "
    SELECT WITH DIFFERENTIAL_PRIVACY
      OPTIONS (epsilon = 0.75, noise = 'worst case', threshold = 50, start = '2030-01-01', days = 1, releases = '2h')
      model_version, site, COUNT(*, contribution_bounds_per_group => (0, 2)) AS warnings
    FROM warnings GROUP BY model_version, site";

/// Phones, and their way to a front.
pub struct Phones {
    pub config: Config,
    pub https: Client,
    pub front: String,
}

impl Phones {
    pub async fn send(&self, path: &str, body: Option<Bytes>) -> Result<Bytes, Problem> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let answer = self.https.call(method, &self.front, path, body.unwrap_or_default(), PATIENCE).await;
        Ok(answer.unwrap().ok()?.body)
    }

    /// A new phone that was warned three times about `site` checks in. Returns its upload.
    pub async fn check_in(&self, site: &str, now: u64) -> Bytes {
        let mut phone = Phone::open(self.config.clone(), MemoryStorage::default()).unwrap();
        for _ in 0..3 {
            phone
                .record(Warning::new(Columns::default().integer("model_version", 2).name("site", site)))
                .unwrap();
        }
        self.upload(phone, now).await
    }

    /// `phone` checks in. Returns its upload.
    pub async fn upload(
        &self,
        mut phone: impl std::borrow::BorrowMut<Phone<MemoryStorage>>,
        now: u64,
    ) -> Bytes {
        let phone = phone.borrow_mut();
        let (deadline, mut upload, mut step) = (Instant::now() + PATIENCE, None, phone.check_in(now));
        loop {
            step = match step {
                Ok(Step::Send(requests)) => {
                    let mut answers = Vec::new();
                    for Request { path, body, .. } in requests {
                        upload = body.clone().or(upload);
                        answers.push(self.send(&path, body).await.ok());
                    }
                    phone.resume(answers)
                }
                Ok(Step::Done(outcome)) => {
                    assert!(
                        matches!(outcome, Outcome::Answered { verdict: Verdict::Saved, .. }),
                        "{outcome:?}"
                    );
                    return upload.unwrap();
                }
                Err(refusal) => {
                    assert!(Instant::now() < deadline, "{refusal}");
                    sleep(Duration::from_millis(100)).await;
                    phone.check_in(now)
                }
            };
        }
    }

    /// Spoils a good upload in each way, and expects each to be refused for its own reason.
    async fn send_damaged(&self, good: &Bytes) {
        let mut flipped = good.to_vec();
        *flipped.last_mut().unwrap() ^= 1;
        let offer = protocol::Upload::parse(good).unwrap().header.offer.0;
        let mut unknown_offer = good.to_vec();
        unknown_offer[good.windows(offer.len()).position(|window| window == offer).unwrap()] ^= 1;
        let damaged = [
            (Vec::new(), 400),
            (b"garbage".to_vec(), 400),
            (good[..good.len() - 1].to_vec(), 400),
            (flipped, 400),
            (vec![0; MAX_UPLOAD_BYTES + 1], 413),
            (unknown_offer, 503),
        ];
        for (bytes, status) in damaged {
            let problem = self.send("/v1/upload", Some(bytes.into())).await.unwrap_err();
            assert_eq!(problem.status.as_u16(), status, "{problem}");
            assert_ne!(problem.code, "other", "{problem}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn phones_are_counted_and_an_engineer_reads_the_release() {
    let site = Site::empty();
    let (clock, midnight) = (site.path("clock.json"), DAY.slots().start.time());
    let set_clock = |time| ClockPlan::starting_now(time, 10.0).write(&clock).unwrap();
    set_clock(midnight - HOUR);
    // Too many names for an entry, so they become a blob.
    let sites: Vec<_> = (0..10_000).map(|n| format!("{n}.example")).collect();
    let schema = format!(
        "column = [{{ name = 'model_version', of = 'warning', from = 1, to = 2 }}, \
                   {{ name = 'site', of = 'warning', values = {sites:?} }}]"
    );
    let topology = Topology::local(Shape { groups: 2, ..Shape::default() }, &site.loopback.address());
    let options = Options { schema, clock_plan: Some(clock.clone()), ..Options::default() };
    let deployment = site.init(&topology, options);
    let cluster = site.start_cluster();
    cluster.wait_until_ready(PATIENCE).await.unwrap();
    cluster.publish_build("abc123").await.unwrap();
    cluster.wait_for_offer(PATIENCE).await.unwrap();

    fs::write(site.path("sites.sql"), JOB).unwrap();
    site.ok("job create sites.sql");
    assert!(site.ok("job create sites.sql").contains("logged already"));
    let api = deployment.api(api::Role::Engineer).unwrap();
    let job = api.jobs().await.unwrap()[0].id;
    let mut repetitive = api.job(job).await.unwrap().job;
    repetitive.dimensions[1].domain = Domain::Names(vec!["same.example".to_owned(); 10_000]);
    assert_eq!(api.create_job(&repetitive).await.unwrap_err().code(), Some("bad_job"));

    let now = midnight;
    cluster.wait_until_planned(PATIENCE).await.unwrap();
    set_clock(now);
    let phones = Phones {
        config: Config::shared(
            deployment.trust().unwrap(),
            deployment.endorsers().unwrap(),
            Limits::default(),
        ),
        https: Client::tls(deployment.tls().unwrap()),
        front: deployment.fronts().unwrap().remove(0),
    };
    wait_until_offered(&phones, job).await;
    phones.send_damaged(&phones.check_in("7.example", now).await).await;
    for _ in 0..CROWD {
        phones.check_in("9999.example", now).await;
    }
    site.fails("release get sites", "none of this job's releases is out");

    set_clock(now + 3 * HOUR);
    let json = eventually(|| site.run("release get sites 1 --format json"));
    let report: ReleaseReport = serde_json::from_str(&json).unwrap();
    let [row] = &report.rows[..] else { panic!("only the crowd's cohort is large enough: {json}") };
    assert_eq!(row.labels, [Value::Integer(2), Value::Name("9999.example".into())]);
    for ((estimate, column), truth) in row.estimates.iter().zip(&report.columns).zip([CROWD, 2 * CROWD]) {
        assert!(((estimate.value - truth).abs() as f64) < 7.0 * column.standard_deviation, "{json}");
        assert_eq!(estimate.high - estimate.value, (1.959_964 * column.standard_deviation).ceil() as i64);
    }
    assert_eq!(Hash::of(&api.raw_release(job, report.slots).await.unwrap()), report.numbers);

    let (uploads, table) = (row.estimates[0], site.ok("release get sites"));
    assert!(table.contains("2030-01-01 00:00 to 2030-01-01 02:00 UTC"), "{table}");
    assert!(has_row(
        &table,
        &format!("2 9999.example at least {} ± {}", uploads.value, uploads.high - uploads.value)
    ));
    assert!(table.contains("19999 of 20000 cohorts are withheld") && !table.contains("7.example"), "{table}");
    let csv = site.ok("release get sites --format csv");
    let heading = "job_id,subtotal,release_start,release_end,hours_missed,caveats,model_version,site,\
                   uploads,uploads_low,uploads_high,warnings,warnings_low,warnings_high,can_answer,uploads_at_least,warnings_at_least,\
                   check_ins,denominator,base,warnings_per_1000,warnings_per_1000_low,warnings_per_1000_high,warnings_per_1000_at_least,\
                   warnings_per_1000_check_ins,warnings_per_1000_check_ins_low,warnings_per_1000_check_ins_high,warnings_per_1000_check_ins_at_least,\
                   answered,answered_low,answered_high,partial,limits,headline";
    let when = "2030-01-01T00:00:00Z,2030-01-01T02:00:00Z,0";
    assert!(
        csv.starts_with(&format!(
            "{heading}\n{job},0,{when},bounded older_apps,2,9999.example,{},{},",
            uploads.value, uploads.low
        )),
        "{csv}"
    );
    assert_eq!(csv.lines().count(), 2);
    assert!(has_row(&site.ok("release list sites"), "02:00 2h released"));
    site.fails("release get sites 2", "still open");
    site.fails("release get sites 13", "numbered 1 to 12");
    assert!(has_row(&site.ok("job show sites"), "0.75 spent"), "a phone uploads into one window a day");

    crate::running::persist(async || cluster.leader(Some(GroupId(0))).await.ok_or("none answers"))
        .await
        .kill();
    cluster.with_role(Role::Ledger).chain(cluster.with_role(Role::Front)).for_each(|process| process.kill());
    cluster.start_all().unwrap();
    assert_eq!(eventually(|| site.run("release get sites 1 --format json")), json);
}

/// A job is in no offer before its first slot, so this also waits for witnessed time to reach that.
async fn wait_until_offered(phones: &Phones, job: Hash) {
    let deadline = Instant::now() + PATIENCE;
    while !phones
        .send("/v1/view/0", None)
        .await
        .is_ok_and(|view| view.windows(job.0.len()).any(|id| id == job.0))
    {
        assert!(Instant::now() < deadline, "the job was never offered");
        sleep(Duration::from_millis(100)).await;
    }
}
