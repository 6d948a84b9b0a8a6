//! Sums by week and month, and a copy of every release for a warehouse. No job has noise.

use std::{collections::BTreeMap, fs, path::Path};

use phone::{Limits, Schema};
use results::{PeriodSum, ReleaseReport};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    defaults::served,
    lacks::{check_in_with, create, first, log, settle, start},
    site::eventually,
};

/// Each file under `folder` that a warehouse would read, by its path there.
pub fn files(folder: &Path) -> BTreeMap<String, String> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (name, path) = (entry.file_name().into_string().unwrap(), entry.path());
        if path.is_dir() {
            all.extend(files(&path).into_iter().map(|(inner, text)| (format!("{name}/{inner}"), text)));
        } else if !name.starts_with('.') {
            all.insert(name, fs::read_to_string(path).unwrap());
        }
    }
    all
}

fn sync(stage: &Stage) -> (String, BTreeMap<String, String>) {
    let said = eventually(|| stage.site.run("release sync warehouse --format jsonl"));
    (said, files(&stage.site.path("warehouse")))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_follows_new_releases_and_changed_marks_and_weeks_are_summed_everywhere() {
    let (stage, what) = (start().await, "COUNT(*) AS n FROM warnings");
    let daily = create(&stage, "daily", "days = 8", what).await;
    // Nothing measures its hours until their day is out.
    let sql =
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 1, releases = '6h') {what}");
    let six =
        log(&stage, query::compile("six/h", &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap()).await;
    let check_in = async |hours, warnings| {
        let (slot, limits) = (START.plus(hours), Limits::for_tests());
        check_in_with(Schema::EXAMPLE, &stage, slot, daily, limits, "ios", &[warnings; 3]).await
    };
    check_in(1, 1).await;
    settle(&stage, START.plus(6), &["six/h"]).await;
    let (path, (_, early)) = (format!("six%2Fh/6h/2030-01-01T00-{}.jsonl", six.short()), sync(&stage));
    assert_eq!(Vec::from_iter(early.keys()), [&path]);
    assert_eq!(sync(&stage).0, "Files written: 0 new, 0 changed.\n");

    // 7 January is a Monday.
    check_in(24 * 6 + 1, 2).await;
    settle(&stage, START.plus(24 * 7), &["daily", "six/h"]).await;
    let (said, late) = sync(&stage);
    assert!(late[&path] != early[&path] && said.contains(" 1 changed"), "{said}{}", late[&path]);
    for (name, folder) in [("six/h", "six%2Fh/"), ("daily", "daily/"), ("coverage", "coverage/")] {
        let copied: String = late.iter().filter(|it| it.0.starts_with(folder)).map(|it| &**it.1).collect();
        assert_eq!(copied, stage.site.ok(&format!("release export {name} --format jsonl")));
    }
    // A file that is current is not fetched again, so this goes unnoticed. One that is missing is.
    let spoilt = stage.site.path(&format!("warehouse/daily/1d/2030-01-01T00-{}.jsonl", daily.short()));
    fs::write(&spoilt, "").unwrap();
    assert_eq!(sync(&stage).0, "Files written: 0 new, 0 changed.\n");
    fs::remove_file(&spoilt).unwrap();
    assert_eq!(sync(&stage), ("Files written: 1 new, 0 changed.\n".into(), late));

    for (period, counts) in [("week", &[3, 6][..]), ("month", &[9])] {
        let json = stage.site.ok(&format!("release sum daily --per {period} --json"));
        let sums: Vec<PeriodSum<ReleaseReport>> = serde_json::from_str(&json).unwrap();
        assert_eq!(Vec::from_iter(sums.iter().map(|it| first(it.sum.as_ref().unwrap()).0)), counts);
        assert!(sums.iter().all(|it| !it.is_whole && first(it.sum.as_ref().unwrap()).1), "{json}");
        let of_front = served(&stage, &format!("/api/jobs/daily/sums/{period}")).await;
        assert_eq!(sums, serde_json::from_str::<Vec<_>>(&of_front).unwrap());
    }
    assert_eq!(stage.site.ok("release sum daily --per week").matches("not a whole week").count(), 2);
    stage.site.fails("release sum daily --per year", "week and month");
    let mut console = stage.site.start("console");
    tokio::task::block_in_place(|| in_a_browser("periods.test.js", &[("LINK", &link(&mut console))]));

    // Numbers that the reader now refuses leave the copy.
    let audited: serde_json::Value = serde_json::from_slice(&stage.site.output("audit --json").0).unwrap();
    let build = audited["builds"][0]["measurement"].as_str().unwrap();
    let distrusted = stage.site.deployment().path().join("public/distrusted.txt");
    fs::write(&distrusted, format!("{build}\n")).unwrap();
    stage.site.fails("release sync warehouse --format jsonl", "not up to date");
    let left = files(&stage.site.path("warehouse"));
    assert!(!left.is_empty() && left.keys().all(|it| it.ends_with(".refused")), "{:?}", left.keys());
    fs::remove_file(distrusted).unwrap();
    assert!(sync(&stage).1.contains_key(&path));
}
