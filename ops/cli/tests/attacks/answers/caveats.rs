//! A front that hides or invents what a release lacks.

use super::*;

#[test]
fn a_release_that_comes_out_just_after_it_was_listed_is_not_shown_without_its_marks() {
    let operator = Operator::start();
    let (api, front) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let listed_before = persist("the list", || wait(api.releases("census")));
    operator.group().save(&operator.uploads([1]));
    operator.end_first_hour();
    operator.raw_census();
    let (is_shown, text) = front.run(&["release", "get", "census", "1"]);
    assert!(is_shown && text.contains("It is from 1 check-ins"), "{text}");

    front.lie("/api/jobs/census/releases", json!(listed_before).to_string());
    let (is_shown, text) = front.run(&["release", "get", "census", "1"]);
    assert!(text.contains(if is_shown { "It is from 1 check-ins" } else { "still open" }), "{text}");
}

#[test]
fn a_front_cannot_invent_the_share_that_phones_held_back() {
    let operator = released(&[census()]);
    let (liar, slots) = (LyingFront::start(&operator), census().slots);
    let lie = json!({ "share": 0.77, "margin": 0.0, "measured_in": slots, "is_large": true });
    liar.lie(&format!("/api/jobs/{}/held-back/{}", id(&census()), slots.end.0), lie.to_string());
    assert!(!liar.run(&["release", "get", "census"]).1.contains("77.0%"), "the front's share is shown");
    let in_console = |text: &str| {
        let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
        in_a_browser("marks.test.js", &[("LINK", &door.link), ("SHOWN", text)]);
    };
    // This folder has no schema, and the front's guesses are not used in its place.
    let (is_shown, text) = liar.run(&["release", "get", "census", "--format", "csv"]);
    assert!(is_shown && text.contains("held back is not known"), "{text}");
    in_console("held back is not known");
    // Nor does an export lose that note if the front then denies the releases in it.
    let list = "/api/jobs/census/releases";
    liar.later_lies.lock().unwrap().push((list.into(), StatusCode::OK, "[]".into()));
    let (is_shown, text) = liar.run(&["release", "export", "census"]);
    assert!(is_shown && text.contains("held back is not known"), "{text}");
    liar.lies.lock().unwrap().retain(|(path, ..)| path != list);
    let schema = "column = [{ name = 'site', of = 'warning', from = 0, to = 9 }]";
    fs::write(liar.engineers_folder.schema_path(), schema).unwrap();
    let (_, text) = liar.run(&["release", "get", "census"]);
    assert!(text.contains("hold back 0.0%") && !text.contains("77.0%"), "{text}");
    in_console("The plan expects phones to hold back 0");
}

#[test]
fn a_front_cannot_pass_a_measured_share_off_as_unmeasured_by_withholding_a_release() {
    let daily = |job: &mut Job| (job.slots, job.releases[0].length, job.max_cohorts) = (hours(0, 48), 24, 1);
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNTIF(warnings_seen > 0) AS warned FROM check_ins";
    let schema = query::Schema::EXAMPLE.parse().unwrap();
    let rate = query::compile("rate", sql, &schema, DAY.slots().start).unwrap();
    let [measured, warned] = [
        edited(daily),
        edited(|job| {
            daily(job);
            (job.name, job.question, job.counters) = (rate.name, rate.question, rate.counters);
            job.dimensions.clear();
        }),
    ];
    let operator = Setup { jobs: vec![measured.clone(), warned.clone()], ..Setup::default() }.start();
    let liar = LyingFront::start(&operator);
    until("the second day's offer", || {
        operator.catalog().current_offer(DAY.slots().end).is_some_and(|offer| offer.offer().jobs.len() == 2)
    });
    for end in [24, 48] {
        operator.advance_to(end + 1);
        for job in [&measured, &warned] {
            operator.release(job, hours(end - 24, end)).ok().unwrap();
        }
    }
    let get = || liar.run(&["release", "get", "census", "--format", "csv"]);
    assert!(!get().1.contains("did not serve"));

    let path =
        format!("/api/jobs/{}/releases/{}/{}/raw", id(&warned), DAY.slots().start.0, DAY.slots().end.0);
    liar.answer(
        &path,
        StatusCode::GONE,
        json!({ "code": "lost", "detail": "0.1% was held back" }).to_string(),
    );
    let (is_shown, text) = get();
    assert!(
        is_shown && text.contains("not known: the front did not serve") && !text.contains("0.1%"),
        "{text}"
    );
}

#[test]
fn a_front_cannot_hide_the_marks_of_a_release() {
    // The job is logged behind the fronts' backs, and so is on offer for only the second of its hours.
    let late = edited(|job| (job.name, job.slots, job.releases[0].length) = ("late".into(), hours(0, 2), 2));
    let operator = Operator::start();
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    operator.advance_to(1);
    let before = operator.append(&[Entry::Job(late.clone())]).note;
    until("its offer", || {
        operator
            .catalog()
            .current_offer(late.slots.start.plus(1))
            .is_some_and(|it| it.offer().jobs.contains(&id(&late)))
    });
    operator.advance_to(3);
    let mut report = persist("the release", || wait(api.release(id(&late), late.slots)));
    assert_eq!((report.hours_missed, report.coverage.check_ins), (1, 0));

    let mut listed = wait(api.releases("late")).unwrap();
    (report.hours_missed, report.coverage.check_ins, listed[0].hours_missed) = (0, 1000, 0);
    let release = format!("releases/{}/{}", late.slots.start.0, late.slots.end.0);
    for series in ["late".into(), id(&late).to_string()] {
        liar.lie(&format!("/api/jobs/{series}/releases"), json!(listed).to_string());
        liar.lie(&format!("/api/jobs/{series}/{release}"), json!(report).to_string());
    }
    let everywhere = || {
        let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
        [
            (liar.run(&["release", "get", "late"]), "Hours missed: for 1 of these 2 hours"),
            (liar.run(&["release", "get", "late"]), "It is from 0 check-ins"),
            (liar.run(&["release", "list", "late", "--json"]), "\"hours_missed\": 1"),
            (through(&door, "/api/jobs/late/releases"), "\"hours_missed\":1"),
            (
                through(&door, &format!("/api/jobs/late/{release}")),
                "\"hours_missed\":1,\"coverage\":{\"check_ins\":0,",
            ),
        ]
    };
    for ((is_shown, text), mark) in everywhere() {
        assert!(is_shown && text.contains(mark), "a front that hides the mark is believed: {text}");
    }
    let (folder, file) = (operator.cluster.deployment(), liar.engineers_folder.path().join("release"));
    fs::write(&file, wait(api.raw_release(id(&late), late.slots)).unwrap()).unwrap();
    let audit = tally(folder, &["audit", "release", file.to_str().unwrap()]);
    assert!(
        String::from_utf8_lossy(&audit.stdout).contains("Hours missed: for 1 of these 2 hours"),
        "{audit:?}"
    );
    assert!(String::from_utf8_lossy(&audit.stdout).contains("which no quote covers"), "{audit:?}");

    // A log from before the release has no marks for it, and neither has one that nobody cosigned.
    for (note, why) in [(before, "does not have it"), (String::new(), "not witnessed")] {
        liar.lie("/log/checkpoint", note);
        let (is_shown, text) = liar.run(&["release", "get", "late"]);
        assert!(!is_shown && text.contains(why), "{text}");
    }
}

#[test]
fn a_front_cannot_hide_that_the_readers_own_schema_has_outgrown_a_job() {
    let ranges = [("score".into(), (5, 9))].into();
    let job = edited(|job| job.notes = question::Notes { ranges, ..Default::default() }.text());
    let operator = released(std::slice::from_ref(&job));
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let file = liar.engineers_folder.path().join("release");
    fs::write(&file, wait(api.raw_release(id(&job), job.slots)).unwrap()).unwrap();
    let marked = |own: &str, served: &str| {
        fs::write(liar.engineers_folder.schema_path(), own).unwrap();
        liar.lie("/api/schema.toml", served.to_owned());
        liar.lie("/api/schema", json!(served.parse::<query::Schema>().unwrap()).to_string());
        let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
        let release = format!("/api/jobs/census/releases/{}/{}", job.slots.start.0, job.slots.end.0);
        [
            (liar.run(&["release", "get", "census"]), "Outgrown"),
            (liar.run(&["release", "export", "census"]), "outgrown:score"),
            (through(&door, &release), "\"outgrown\""),
            (through(&door, "/api/jobs/census/export/csv"), "outgrown:score"),
            // The pages go by this for sums of cohorts.
            (through(&door, "/api/schema"), "{\"from\":5,\"to\":15}"),
            (liar.run(&["audit", "release", file.to_str().unwrap()]), "Outgrown"),
        ]
        .map(|((is_shown, text), mark)| {
            assert!(is_shown, "{text}");
            text.contains(mark)
        })
    };
    let (old, wider) =
        (query::Schema::EXAMPLE, query::Schema::EXAMPLE.replace("from = 5\nto = 9", "from = 5\nto = 15"));
    assert_eq!(marked(old, old), [false; 6]);
    assert_eq!(marked(&wider, old), [true; 6]);
    assert_eq!(marked(&wider, &old.replace("\"score\"", "\"renamed\"")), [true; 6]);
    // A reader whose copy is old still learns of it from an honest front. The audit asks no front for a schema.
    assert_eq!(marked(old, &wider), [true, true, true, true, true, false]);

    // If both are old, the reader cannot know of a wider schema, and says that there may be one.
    marked(old, old);
    let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
    let release = format!("/api/jobs/census/releases/{}/{}", job.slots.start.0, job.slots.end.0);
    for ((is_shown, text), mark) in [
        (liar.run(&["release", "export", "census"]), "may_be_outgrown"),
        (liar.run(&["release", "get", "census", "--json"]), "may_be_outgrown"),
        (liar.run(&["release", "get", "census"]), "cuts the newer values"),
        (through(&door, &release), "may_be_outgrown"),
        (through(&door, "/api/jobs/census/export/csv"), "may_be_outgrown"),
        (liar.run(&["audit", "release", file.to_str().unwrap()]), "cuts the newer values"),
    ] {
        assert!(is_shown && text.contains(mark), "{mark:?} is not in {text}");
    }
}
