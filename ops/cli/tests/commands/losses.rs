//! Numbers that are off because no release holds the right one. See journal/numbers-that-no-release-holds.md.

use std::fs;

use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::Hash;
use results::LabelledRow;

use crate::{
    admission::{START, Stage},
    lacks::{create, read, settle, start},
    releases::Phones,
    running::{to_front, wait_until_offered},
    site::eventually,
};

/// Three phones of one `platform` and `region` with a schema of their `own`, each with a warning for each of these days and scores.
#[derive(Clone, Copy)]
struct Crowd<'a> {
    own: &'a str,
    platform: &'a str,
    region: &'a str,
    warnings: &'a [(u32, i64)],
}

const PLAIN: Crowd<'_> = Crowd { own: Schema::EXAMPLE, platform: "ios", region: "IN", warnings: &[(1, 5)] };

/// The total of a job's second day.
async fn total(options: &str, what: &str, grown: Option<&str>, crowds: &[Crowd<'_>]) -> LabelledRow {
    read(&play(&[("n", options, what)], grown, crowds).await, "sum n --from 2030-01-02 --by").rows.remove(0)
}

/// The `crowds` first get through on the second day of the `jobs`. The schema is `grown` once those are logged.
async fn play(jobs: &[(&str, &str, &str)], grown: Option<&str>, crowds: &[Crowd<'_>]) -> Stage {
    let (stage, noon, mut job) = (start().await, START.plus(36), Hash::default());
    for (name, options, what) in jobs {
        job = create(&stage, name, options, what).await;
    }
    if let Some(grown) = grown {
        fs::write(stage.site.path("grown.toml"), grown).unwrap();
        eventually(|| stage.site.run("schema apply grown.toml"));
    }
    for slot in [START.plus(24), noon] {
        stage.advance_to(slot).await;
        wait_until_offered(&stage.site, job).await;
    }
    for crowd in crowds.iter().flat_map(|it| [it; 3]) {
        let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
        let config =
            Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
        let schema: Schema = crowd.own.parse().unwrap();
        let phones = Phones { config: config.with_schema(schema.clone()), https, front };
        let mut phone = Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap();
        let description = Columns::default().name("platform", crowd.platform).name("region", crowd.region);
        phone.describe(description.clone()).unwrap();
        phone.name_domains(crowd.platform == "ios").unwrap();
        let warning = |&(day, score): &(u32, i64)| {
            let given = [("score".into(), phone::Value::Integer(score))];
            let allowed = schema.allowed_event("warnings", &given, &description).unwrap();
            Event::from(Warning::new(allowed)).at(START.plus(24 * day).time())
        };
        if jobs.len() > 1 {
            phone.note_failed_check_in(START.time()).unwrap();
        }
        phone.record_events(crowd.warnings.iter().map(warning).collect()).unwrap();
        phones.upload(phone, noon.time()).await;
    }
    settle(&stage, START.plus(48), &Vec::from_iter(jobs.iter().map(|it| it.0).chain(["coverage"]))).await;
    stage
}

/// Each job has two regions whose true counts differ. It reads the same in both, and so does coverage.
#[tokio::test(flavor = "multi_thread")]
async fn two_fleets_with_different_truths_give_the_same_releases() {
    let (bounded, count) = ("max_groups_contributed = 1", "region, COUNT(*) FROM warnings GROUP BY 1");
    let android = Crowd { platform: "android", ..PLAIN };
    let cases = [
        ("h1", bounded, count, PLAIN, [("IN", &[(0, 5), (1, 5)][..]), ("BR", &[(1, 5); 2])]),
        ("kd13", bounded, count, PLAIN, [("ID", &[(1, 5); 3]), ("US", &[(1, 5); 30])]),
        (
            "an16",
            "days = 2",
            "region, COUNT(*), COUNTIF(link_domain = 'example.com') FROM warnings GROUP BY 1",
            android,
            [("MX", &[(1, 5)]), ("NG", &[(1, 5); 2])],
        ),
    ];
    let crowds = cases.iter().flat_map(|&(.., like, pair)| {
        // So that no region is withheld.
        let answering = pair.map(|(region, _)| Crowd { region, ..PLAIN });
        pair.map(|(region, warnings)| Crowd { region, warnings, ..like }).into_iter().chain(answering)
    });
    let stage = play(&cases.map(|it| (it.0, it.1, it.2)), None, &Vec::from_iter(crowds)).await;
    for (name, .., pair) in cases {
        for report in [name, "coverage"].map(|it| read(&stage, &format!("get {it} 2"))) {
            let [one, other] = pair.map(|(region, _)| {
                let rows =
                    report.rows.iter().filter(|row| row.labels[0] == phone::Value::Name(region.into()));
                Vec::from_iter(rows.map(|row| &row.estimates))
            });
            assert!(one.len() == 1 && one == other, "{name}: {one:?} and {other:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it reads (6, 2000.0)")]
async fn known_issue_h1_kd16_the_day_after_an_outage_has_its_own_count_and_rate() {
    let late = Crowd { warnings: &[(0, 5), (1, 5)], ..PLAIN };
    let row = total("max_groups_contributed = 1", "COUNT(*) FROM warnings", None, &[late]).await;
    let found = (row.estimates[1].value, row.per_1000[0].interval.value);
    assert!(found == (3, 1000.0), "it reads {found:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it reads 9.")]
async fn known_issue_kd13_a_job_with_bounds_of_its_own_counts_every_event() {
    let busy = Crowd { warnings: &[(1, 5); 10], ..PLAIN };
    assert_counts(total("max_groups_contributed = 1", "COUNT(*) FROM warnings", None, &[busy]).await, 30);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it reads 3.")]
async fn known_issue_an16_a_count_beside_a_test_of_a_domain_has_every_phone() {
    let what = "COUNT(*), COUNTIF(link_domain = 'example.com') FROM warnings";
    assert_counts(total("days = 2", what, None, &[PLAIN, Crowd { platform: "android", ..PLAIN }]).await, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_job_counts_a_value_that_the_schema_gained() {
    let grown = Schema::EXAMPLE.replace(r#""android", "ios""#, r#""android", "ios", "web""#);
    let crowds = [PLAIN, Crowd { own: &grown, platform: "web", ..PLAIN }];
    assert_counts(
        total("days = 2", "platform, COUNT(*) FROM warnings GROUP BY 1", Some(&grown), &crowds).await,
        6,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_app_counts_a_value_that_its_schema_lacks() {
    let grown = Schema::EXAMPLE.replace("from = 5\n", "from = 4\n");
    let crowds = [&grown, Schema::EXAMPLE].map(|own| Crowd { own, warnings: &[(1, 4)], ..PLAIN });
    assert_counts(total("days = 2", "COUNTIF(score < 7) FROM warnings", Some(&grown), &crowds).await, 6);
}

fn assert_counts(row: LabelledRow, truth: i64) {
    assert!(row.estimates[1].value == truth, "it reads {}.", row.estimates[1].value);
}
