//! Arithmetic, `HAVING`, `ORDER BY` and `LIMIT` give one result, however a release is read.

use deployment::Options;
use phone::{Action, Columns, Config, Limits, MemoryStorage, Phone, Warning};
use results::ReleaseReport;
use transport::{Bytes, Method};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    questions::create,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{PATIENCE, has_row},
};

#[tokio::test(flavor = "multi_thread")]
async fn every_form_of_a_release_has_the_same_rows_in_the_same_order() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let what = "sender, COUNT(*) AS n, SUM(score - 8) AS net FROM warnings GROUP BY 1 \
                HAVING n > 10 ORDER BY net DESC LIMIT 2";
    let job = create(&stage, "net", what).await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, job).await;
    let ((https, front), deployment) = (to_front(&stage.site), stage.site.deployment());
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config: config.clone(), https, front };
    for (count, sender, score) in
        [(12, "stranger", 5), (11, "group", 6), (13, "contact", 9), (4, "business", 9)]
    {
        for _ in 0..count {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            let columns = Columns::default().integer("score", score).name("sender", sender);
            phone.record(Warning { columns, action: Action::Blocked }).unwrap();
            phones.upload(phone, START.time()).await;
        }
    }
    stage.advance_to(START.plus(2)).await;

    let table = stage.site.ok("release get net 1 --wait");
    assert!(
        table.contains("2 more row(s) were released") && !table.contains("are withheld, having"),
        "{table}"
    );
    let (https, front) = to_front(&stage.site);
    let reader = https.with_token(deployment.token(front::api::Role::Reader).unwrap());
    let served = async |path: &str| {
        let answer =
            persist(async || reader.call(Method::GET, &front, path, Bytes::new(), PATIENCE).await).await;
        String::from_utf8(answer.ok().unwrap().body.into()).unwrap()
    };
    let path = format!("/api/jobs/net/releases/{}/{}", START.0, START.0 + 1);
    for json in [
        stage.site.ok("release get net 1 --json"),
        stage.site.ok("release sum net --json"),
        served(&path).await,
    ] {
        let report: ReleaseReport = serde_json::from_str(&json).unwrap();
        let rows =
            report.rows.iter().map(|row| format!("{} {}", row.labels[0], row.measures[0].unwrap().value));
        assert_eq!(rows.collect::<Vec<_>>(), ["contact 13", "group -22"]);
    }
    for csv in [stage.site.ok("release export net"), served("/api/jobs/net/export/csv").await] {
        let [heading, first, second] = csv.lines().collect::<Vec<_>>()[..] else { panic!("{csv}") };
        assert!(heading.contains(",net,net_low,net_high,") && first.contains(",contact,"), "{csv}");
        assert!(second.contains(",group,") && second.contains(",-22.0,-22.0,-22.0,"), "{csv}");
    }
    // A sum over cohorts has those that the clauses left out too.
    let whole = stage.site.ok("release sum net --by");
    assert!(has_row(&whole, "at least 40 ± 0 at least 40 ± 0 -41.0"), "{whole}");
    assert!(whole.contains("may be larger or smaller: net."), "{whole}");
    let mut door = stage.site.start("console");
    in_a_browser("clauses.test.js", &[("LINK", &link(&mut door))]);
}
