//! Tables of events, domains, and jobs that a phone lacks something for.

use phone::{
    CHECK_INS, Columns, Config, Event, Expr, HOURS_AGO, Limits, MAX_WARNINGS, MemoryStorage, Phone, Question,
    Schema, Value, WARNINGS,
};
use protocol::{Dimension, Domain, Job};

use crate::{
    crashes::Full,
    world::{World, drop_receipts, job, job_with, warning},
};

const SCHEMA: &str = "
    table = [{ name = 'scans' }]
    column = [{ name = 'n', of = ['warnings', 'scans'], from = 0, to = 99 },
              { name = 'link', of = 'warnings', domains = true }]";

fn schema() -> Schema {
    SCHEMA.parse().unwrap()
}

fn app(world: &World) -> Phone<MemoryStorage> {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::for_tests())
        .unhidden()
        .with_schema(schema());
    Phone::open(config, MemoryStorage::default()).unwrap()
}

fn asking(name: &str, question: Question, column: &str) -> Job {
    job_with(name, |job| (job.question, job.dimensions[0].column) = (question.text(), column.into()))
}

fn scan(n: i64) -> Event {
    Event::new("scans", Columns::default().integer("n", n))
}

fn domains() -> Job {
    job_with("domains", |job| {
        job.dimensions = vec![Dimension { column: "link".into(), domain: Domain::Opaque }];
        (job.counters, job.max_cohorts) = (Vec::new(), 1);
    })
}

fn warn_about(phone: &mut Phone<MemoryStorage>, link: &str) {
    let given = [("n".into(), Value::Integer(1)), ("link".into(), Value::Name(link.into()))];
    phone
        .record(Event::new(WARNINGS, schema().check_event(WARNINGS, &given, phone.description()).unwrap()))
        .unwrap();
}

/// What the phone tells its owner that it sent to each job: why it did not answer, or else its cohorts' labels.
fn disclosed(world: &mut World, phone: &mut Phone<MemoryStorage>) -> Vec<String> {
    assert_eq!(world.check_in_via(phone, drop_receipts).unwrap_err().code(), "unanswered");
    let answers = phone.disclosure().unwrap().read().unwrap().answers.into_iter();
    let labels =
        |cohort: &phone::Cohort| cohort.labels.iter().map(|(_, value)| value.to_string()).collect::<String>();
    answers.map(|answer| answer.declined.unwrap_or(answer.cohorts.iter().map(labels).collect())).collect()
}

fn holds(phone: &Phone<MemoryStorage>, text: &str) -> bool {
    let file = phone::Storage::read(&mut phone.clone().into_storage(), phone::File::State).unwrap().unwrap();
    file.windows(text.len()).any(|bytes| bytes == text.as_bytes())
}

#[test]
fn each_table_has_its_own_rows_and_a_check_in_counts_them() {
    let jobs = [
        job("warned"),
        asking("scanned", Question::of("scans"), "n"),
        asking("seen", Question::of(CHECK_INS), "scans_seen"),
    ];
    let mut world = World::new(jobs);
    let mut phone = app(&world);
    phone.record_events(vec![scan(4), warning(7).into(), scan(4)]).unwrap();
    assert_eq!(world.collect(&mut phone), [[(7, vec![1])], [(4, vec![2])], [(2, vec![1])]]);
}

#[test]
fn an_event_says_how_many_hours_before_the_upload_it_happened() {
    let mut world = World::new([asking("ages", Question::of("scans"), HOURS_AGO)]);
    let (mut phone, hour) = (app(&world), world.time / 3600 * 3600);
    let times = [hour + 7200, hour, hour - 1, hour - 3600, hour - 5 * 3600, 0];
    phone.record_events(times.map(|time| scan(1).at(time)).into_iter().chain([scan(1)]).collect()).unwrap();
    assert_eq!(world.collect(&mut phone), [[(0, vec![2]), (1, vec![2]), (5, vec![1]), (48, vec![1])]]);
}

#[test]
fn a_flood_of_one_event_does_not_push_out_another() {
    let mut world = World::new([job("warned")]);
    let mut phone = app(&world);
    phone.record(warning(7)).unwrap();
    let bulky = Event::new("scans", Columns::default().name("note", &"x".repeat(900)));
    phone.record_events([vec![scan(1); MAX_WARNINGS], vec![bulky; MAX_WARNINGS]].concat()).unwrap();
    assert_eq!(world.collect(&mut phone)[0], [(7, vec![1])]);
}

#[test]
fn a_job_that_needs_what_the_app_lacks_is_skipped_and_the_others_are_answered() {
    let rate = Question::of(WARNINGS).selecting("warnings", Expr::Or(vec![Expr::column("new"), Expr::ONE]));
    let future = job_with("feature", |job| job.question = r#"{"from":"warnings","sample":0.5}"#.into());
    let jobs = [asking("column", rate, "n"), asking("table", Question::of("calls"), "n"), future, job("old")];
    let mut world = World::new(jobs);
    let mut phone = app(&world);
    phone.record(warning(7)).unwrap();
    let newer = "it needs a newer version of the app";
    assert_eq!(disclosed(&mut world, &mut phone), [newer, newer, newer, "7"]);
}

#[test]
fn a_job_that_asks_about_values_that_the_app_cannot_record_is_skipped() {
    let counting = |name, test| {
        job_with(name, |job| {
            job.question = Question::of(WARNINGS).selecting(&job.counters[0].name, test).text();
            job.dimensions.clear();
        })
    };
    let mut world = World::new([
        counting("new name", Expr::column("kind").is_one_of(&["other", "qr_code"])),
        counting("new range", Expr::column("size").between(Some(10), None).negated()),
        counting("old name", Expr::column("kind").is_one_of(&["other"])),
        counting("old range", Expr::column("size").between(Some(9), Some(99))),
    ]);
    let old = "column = [{ name = 'kind', of = 'warnings', values = ['download', 'other'] }, \
               { name = 'size', of = 'warnings', from = 1, to = 9 }]";
    let mut phone =
        Phone::open(world.config().with_schema(old.parse().unwrap()), MemoryStorage::default()).unwrap();
    phone.record(phone::Warning::new(Columns::default().name("kind", "other").integer("size", 9))).unwrap();
    let answered: Vec<_> = world.collect(&mut phone).iter().map(|section| !section.is_empty()).collect();
    assert_eq!(answered, [false, false, true, true]);
}

#[test]
fn a_rate_that_covers_new_values_without_naming_them_is_skipped_by_an_old_app() {
    let schema = |kinds: &str, most: i64| -> Schema {
        let columns = format!(
            "column = [{{ name = 'kind', of = 'warnings', values = ['download', 'other'{kinds}] }}, \
             {{ name = 'size', of = 'warnings', from = 1, to = {most} }}]"
        );
        columns.parse().unwrap()
    };
    let (old, new) = (schema("", 9), schema(", 'qr_code'", 20));
    for (what, is_answered_by_old_apps) in [
        ("COUNTIF(kind NOT IN ('download', 'other')) / COUNT(*)", false),
        ("COUNTIF(kind <> 'download') / COUNT(*)", false),
        ("SUM(IF(kind = 'download', 0, 1)) / COUNT(*)", false),
        ("COUNTIF(CASE kind WHEN 'other' THEN 'a' ELSE 'b' END = 'b') / COUNT(*)", false),
        ("COUNT(*) AS n, COUNTIF(kind <> 'download')", false),
        ("COUNTIF(size >= 9) / COUNT(*)", false),
        ("COUNTIF(NOT size <= 8) / COUNT(*)", false),
        ("AVG(size)", false),
        ("PERCENTILE_CONT(size, 0.5, contribution_bounds_per_row => (8, 9))", false),
        ("COUNTIF(kind = 'other') / COUNT(*)", true),
        ("SUM(IF(kind = 'other', 1, 0)) / COUNT(*)", true),
        ("COUNTIF(size <= 9) / COUNT(*)", true),
        ("COUNTIF(kind <> 'download')", true),
    ] {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what} AS a FROM warnings");
        let asked = query::compile("rate", &sql, &new, protocol::Slot(0)).unwrap();
        let mut world = World::new([job_with("rate", |job| {
            (job.question, job.counters) = (asked.question, asked.counters);
            job.dimensions.clear();
        })]);
        for (app, is_answered) in [(&old, is_answered_by_old_apps), (&new, true)] {
            let config = world.config().with_schema(app.clone());
            let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
            phone
                .record(phone::Warning::new(Columns::default().name("kind", "other").integer("size", 9)))
                .unwrap();
            assert_eq!(!world.collect(&mut phone)[0].is_empty(), is_answered, "{what}");
        }
    }
}

/// What an app with `schema` adds to each counter of `what`, if it has one warning, and the job's caveats.
fn answer_of(schema: &Schema, what: &str, compiled_for: &Schema) -> (Vec<u64>, Vec<query::Caveat>) {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}");
    let asked = query::compile("a", &sql, compiled_for, protocol::Slot(0)).unwrap();
    let caveats = query::Caveat::of(&asked);
    let mut world = World::new([job_with("a", |job| {
        (job.question, job.counters, job.dimensions) = (asked.question, asked.counters, asked.dimensions);
    })]);
    let mut phone =
        Phone::open(world.config().with_schema(schema.clone()), MemoryStorage::default()).unwrap();
    phone.describe(Columns::default().integer("version", 9)).unwrap();
    phone.record(Event::new(WARNINGS, Columns::default().name("kind", "other")).at(world.time)).unwrap();
    (world.collect(&mut phone)[0].last().map(|cell| cell.1.clone()).unwrap_or_default(), caveats)
}

/// Before and after the app gained a value of each column, a column and a table.
fn old_and_new() -> [Schema; 2] {
    [
        "column = [{ name = 'kind', of = 'warnings', values = ['download', 'other'] },
                   { name = 'version', of = 'phone', from = 1, to = 9 }]",
        "table = [{ name = 'scans' }]
         column = [{ name = 'kind', of = 'warnings', values = ['download', 'other', 'qr_code'] },
                   { name = 'version', of = 'phone', from = 1, to = 20 },
                   { name = 'size', of = 'warnings', from = 1, to = 9 }]",
    ]
    .map(|text| text.parse().unwrap())
}

/// An old app can be left with only models that it cannot name, and its rows are then missing from those models' cohorts.
#[test]
fn a_job_that_groups_by_the_models_version_is_marked_for_older_apps() {
    for group in ["model_version", "IF(model_version > 9, 'new', 'old')"] {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {group} AS model, COUNT(*) AS n FROM warnings GROUP BY 1"
        );
        let job = query::compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), protocol::Slot(0)).unwrap();
        assert!(query::Caveat::of(&job).contains(&query::Caveat::OlderApps), "{group}");
    }
    let sql = include_str!("../../../../examples/jobs/warning-rate.sql");
    let job = query::compile("a", sql, &Schema::EXAMPLE.parse().unwrap(), protocol::Slot(0)).unwrap();
    assert!(query::Caveat::of(&job).contains(&query::Caveat::OlderApps));
}

/// The same holds for any other column: a phone has its memory whether or not its app can say how much.
#[test]
fn a_job_that_only_groups_is_marked_if_an_old_app_is_missing_from_its_cohort() {
    let upto = |most| format!("column = [{{ name = 'memory', of = 'phone', from = 1, to = {most} }}]");
    let [without, narrow, new] =
        [upto(8).replace("memory", "other"), upto(8), upto(16)].map(|text| text.parse::<Schema>().unwrap());
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) memory, COUNT(*) AS n FROM check_ins GROUP BY 1";
    let asked = query::compile("a", sql, &new, protocol::Slot(0)).unwrap();
    let caveats = query::Caveat::of(&asked);
    let mut world = World::new([job_with("a", |job| {
        (job.question, job.counters, job.dimensions) = (asked.question, asked.counters, asked.dimensions);
    })]);
    let cohorts = [without, narrow, new].map(|schema| {
        let description = schema.allowed_description(&[("memory".into(), phone::Value::Integer(12))]);
        let mut phone = Phone::open(world.config().with_schema(schema), MemoryStorage::default()).unwrap();
        phone.describe(description).unwrap();
        world.collect(&mut phone)[0].len()
    });
    assert_eq!(cohorts, [0, 1, 1]);
    assert_eq!(caveats, [query::Caveat::OlderApps], "the cohort has two of its three phones");
}

/// And for a table: a phone scans links whether or not its app can record that.
#[test]
fn a_job_on_a_table_that_an_old_app_lacks_is_marked_though_it_reads_no_column() {
    let [old, new] = old_and_new();
    for what in ["COUNT(*) AS n FROM scans", "COUNT(*) AS n FROM scans WHERE hours_ago <= 1"] {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}");
        let asked = query::compile("a", &sql, &new, protocol::Slot(0)).unwrap();
        let caveats = query::Caveat::of(&asked);
        let mut world = World::new([job_with("a", |job| {
            (job.question, job.counters, job.dimensions) = (asked.question, asked.counters, asked.dimensions);
        })]);
        let cohorts = [&old, &new].map(|schema| {
            let config = world.config().with_schema(schema.clone());
            let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
            phone.record(Event::new("scans", Columns::default()).at(world.time)).unwrap();
            world.collect(&mut phone)[0].len()
        });
        assert_eq!(cohorts, [0, 1]);
        assert_eq!(caveats, [query::Caveat::OlderApps], "{what} has one of its two phones");
    }
}

#[test]
fn a_job_is_marked_if_an_old_app_keeps_from_it_rows_that_it_would_count() {
    let [old, new] = old_and_new();
    for what in [
        "COUNT(*) AS n FROM warnings WHERE kind <> 'qr_code'",
        "COUNT(*) AS n FROM warnings WHERE kind IN ('other', 'qr_code')",
        "COUNT(*) AS n FROM warnings WHERE kind = 'other' OR size = 3",
        "COUNTIF(kind <> 'qr_code') AS n FROM warnings",
        "COUNT(*) AS n, COUNTIF(kind = 'qr_code') AS codes FROM warnings",
        "COUNT(*) AS n, COUNTIF(size = 3) AS threes FROM warnings",
        "COUNT(*) AS n, COUNTIF(scans_seen > 0) AS scanning FROM check_ins",
        "IF(kind = 'qr_code', 1, 0) AS is_code, COUNT(*) AS n FROM warnings GROUP BY 1",
        "size, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (size)",
    ] {
        let ((sent, caveats), (recorded, _)) = (answer_of(&old, what, &new), answer_of(&new, what, &new));
        assert_eq!(recorded[0], 1, "{what}");
        assert!(sent == recorded || caveats == [query::Caveat::OlderApps], "{what} is short, and unmarked");
    }
    for what in [
        "hours_ago, COUNT(*) AS n FROM warnings GROUP BY hours_ago",
        "COUNT(*) AS n FROM warnings WHERE hours_ago <= 1",
        "COUNTIF(warnings_seen > 0) / COUNT(*) AS warned FROM check_ins",
    ] {
        let (sent, caveats) = answer_of(&old, what, &new);
        assert!(sent[0] == 1 && caveats.is_empty(), "{what}: {sent:?}, {caveats:?}");
    }
    let (sent, caveats) = answer_of(&old, "kind, COUNT(*) AS n FROM warnings GROUP BY kind", &new);
    assert!(sent[0] == 1 && caveats == [query::Caveat::OlderApps], "{sent:?}, {caveats:?}");
}

#[test]
fn an_old_app_is_in_the_denominator_of_the_share_of_phones_with_a_newer_version() {
    let [old, new] = old_and_new();
    for test in ["version >= 10", "version = 10"] {
        let what = format!("COUNTIF({test}) / COUNT(*) AS updated FROM check_ins");
        assert_eq!(answer_of(&old, &what, &new).0, [0, 1], "the share with {test} would read 100%");
    }
}

/// The SDKs of earlier releases drop a number beyond their own range, so a phone with much memory leaves that column unknown.
#[test]
fn the_caveat_says_that_an_old_app_may_be_counted_without_its_new_value() {
    let [old, new] = [8, 16].map(|most| {
        format!("column = [{{ name = 'memory', of = 'phone', from = 1, to = {most} }}]").parse().unwrap()
    });
    let (sent, caveats) = answer_of(&old, "COUNTIF(memory >= 10) / COUNT(*) AS large FROM check_ins", &new);
    assert_eq!(sent, [0, 1]);
    assert!(caveats[0].explanation().contains("count as having none of the new values"), "{caveats:?}");
}

#[test]
fn a_domain_is_neither_kept_nor_named_until_the_app_turns_that_on() {
    let listed =
        Question::of(WARNINGS).filtered(Expr::column("link").is_one_of(&["parcel-fee.com"]).negated());
    let mut world = World::new([domains(), asking("filtered", listed, "n"), job("plain")]);
    let mut phone = app(&world);
    warn_about(&mut phone, "https://parcel-fee.com/");
    assert!(!holds(&phone, "parcel-fee"));
    phone.name_domains(true).unwrap();
    warn_about(&mut phone, "https://parcel-fee.com/");
    assert!(holds(&phone, "parcel-fee"));
    phone.name_domains(false).unwrap();
    assert!(!holds(&phone, "parcel-fee"), "turning it off wipes what was kept");
    let off = "it asks for the domains of links, and naming those is turned off";
    assert_eq!(disclosed(&mut world, &mut phone), [off, off, "1"]);

    phone.name_domains(true).unwrap();
    phone.opt_out().unwrap();
    assert!(!phone.names_domains());
}

#[test]
fn only_the_registrable_domain_with_most_warnings_is_named_and_the_owner_is_shown_it() {
    let mut world = World::new([domains()]);
    let mut phone = app(&world);
    phone.name_domains(true).unwrap();
    for link in
        ["http://other.com", "https://zoe.parcel-fee.co.uk/pay?for=zoe", "https://www.parcel-fee.co.uk"]
    {
        warn_about(&mut phone, link);
    }
    assert!(!holds(&phone, "zoe"));
    assert_eq!(disclosed(&mut world, &mut phone), ["parcel-fee.co.uk"]);
}

#[test]
fn a_link_that_was_recorded_whole_is_still_cut_down_before_it_is_sent() {
    let mut world = World::new([domains()]);
    let mut phone = app(&world);
    phone.name_domains(true).unwrap();
    phone.record(Event::new(WARNINGS, Columns::default().name("link", "zoe.evil.top/zoe"))).unwrap();
    assert_eq!(disclosed(&mut world, &mut phone), ["evil.top"]);
}

#[test]
fn the_age_of_an_event_does_not_depend_on_how_the_phones_clock_is_set() {
    let ages = job_with("ages", |job| {
        let domain = protocol::Domain::Range { first: 0, count: 49 };
        job.dimensions = vec![protocol::Dimension { column: phone::HOURS_AGO.into(), domain }];
    });
    for hours_fast in [-8, 0, 8] {
        let mut world = World::new([ages.clone()]);
        let (mut phone, now) = (world.phone(), world.time.strict_add_signed(hours_fast * 3600));
        for age in [7, 5, 3] {
            phone
                .record(phone::Event::new(phone::WARNINGS, Columns::default()).at(now - age * 3600))
                .unwrap();
        }
        phone.check_in_with(now, |request| world.serve(request)).unwrap();
        assert_eq!(world.read(&world.posts()[0]), [[(3, vec![1]), (5, vec![1]), (7, vec![1])]]);
    }
}

#[test]
fn turning_domains_off_drops_an_upload_that_may_name_one() {
    let mut world = World::new([job_with("domains", |job| job.dimensions[0].domain = Domain::Opaque)]);
    let mut phone = world.phone();
    for was_on in [false, true] {
        phone.name_domains(was_on).unwrap();
        world.check_in_via(&mut phone, crate::world::drop_receipts).unwrap_err();
        phone.name_domains(false).unwrap();
        phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        let posts = world.posts().len();
        _ = world.check_in(&mut phone);
        assert_eq!(world.posts().len() - posts, usize::from(!was_on));
        world.pass(24);
    }
}

#[test]
fn turning_domains_off_takes_effect_on_a_full_disk_and_outlasts_a_restart() {
    let mut world = World::new([domains()]);
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::for_tests())
        .unhidden()
        .with_schema(schema());
    let mut phone = app(&world);
    phone.name_domains(true).unwrap();
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    warn_about(&mut phone, "https://parcel-fee.com/");

    let mut phone = Phone::open(config.clone(), Full(phone.into_storage())).unwrap();
    phone.name_domains(false).unwrap_err();
    for _restart in 0..2 {
        assert!(!phone.names_domains() && phone.pending().is_none());
        assert!(phone.events().map(|event| event.columns.get("link")).eq([None]));
        phone.name_domains(true).unwrap_err();
        phone = Phone::open(config.clone(), phone.into_storage()).unwrap();
    }

    let mut phone = Phone::open(config.clone(), phone.into_storage().0).unwrap();
    assert!(!phone.names_domains() && !holds(&phone, "parcel-fee"), "with room, they are wiped");
    phone.name_domains(true).unwrap();
    assert!(Phone::open(config, phone.into_storage()).unwrap().names_domains());
}

#[test]
fn a_domain_that_does_not_fit_in_its_row_is_an_error() {
    let note = "x".repeat(phone::MAX_COLUMNS_BYTES - 20);
    let schema = format!(
        "column = [{{ name = 'note', of = 'warnings', values = ['{note}'] }},
                   {{ name = 'link', of = 'warnings', domains = true }}]"
    );
    let check = |link: &str| {
        let given = [("note".into(), Value::Name(note.clone())), ("link".into(), Value::Name(link.into()))];
        schema.parse::<Schema>().unwrap().check_event(WARNINGS, &given, &Columns::default()).err()
    };
    assert_eq!(check("https://parcel-fee.com/"), Some(phone::ColumnError::TooLarge("link".into())));
    assert_eq!(check("http://192.0.2.1/"), None);
}

#[test]
fn a_link_in_brackets_at_the_end_of_a_sentence_gives_its_own_domain() {
    for link in ["(https://evil.top).", "\"evil.top\".", "evil.top.)..."] {
        let kept = Columns::default().domain("link", link);
        assert_eq!(kept.get("link"), Some(&phone::Value::Name("evil.top".into())), "{link}");
    }
}

#[test]
fn rows_from_before_an_update_count_only_for_the_jobs_that_the_old_app_could_answer() {
    let asking = |column: &str, name| {
        let question =
            Question::of(phone::WARNINGS).selecting("some", Expr::column(column).is_one_of(&[name]));
        job_with(name, |job| {
            job.question = question.text();
            job.counters.push(protocol::Counter { name: "some".into(), cap: 5 });
        })
    };
    let mut world = World::new([asking("kind", "old"), asking("kind", "new"), asking("surface", "chat")]);
    let mut storage = MemoryStorage::default();
    let columns = Columns::default().integer("n", 1).name("kind", "old");
    for (more, columns) in [
        ("]}", columns.clone()),
        (", 'new']}, {name='surface', of='warnings', values=['chat']}", columns.name("surface", "chat")),
    ] {
        let schema = format!(
            "column = [{{name='n', of='warnings', from=0, to=99}}, {{name='kind', of='warnings', values=['old'{more}]"
        );
        let mut phone =
            Phone::open(crate::change_log::real(&world).with_schema(schema.parse().unwrap()), storage)
                .unwrap();
        phone.record(phone::Event::new(phone::WARNINGS, columns)).unwrap();
        storage = phone.into_storage();
        if more.len() > 2 {
            let mut phone =
                Phone::open(world.config().with_schema(schema.parse().unwrap()), storage.clone()).unwrap();
            assert_eq!(world.collect(&mut phone), [[(1, vec![2, 2])], [(1, vec![1, 0])], [(1, vec![1, 1])]]);
        }
    }
}

/// What a job on `column` and a job on all rows are told, and whether the check-in passes for an older app's. The phone holds
/// two warnings with the columns `earlier`, from an SDK that noted no schema, and one from after its update.
fn told_after_an_update_of_the_sdk(column: &str, earlier: Columns) -> Vec<u64> {
    let schema: phone::Schema = "column = [{name='n', of='warnings', from=0, to=99}, \
        {name='surface', of='warnings', from=0, to=1}, {name='sender', of='warnings', from=0, to=1, optional=true}]"
        .parse()
        .unwrap();
    let reading = Question::of(phone::WARNINGS).selecting("some", Expr::column(column));
    let is_older = Expr::column(phone::coverage::SCHEMA_SIZE).between(None, Some(schema.size() - 1));
    let mut world = World::new([
        job_with("reading", |job| {
            job.question = reading.text();
            job.counters.push(protocol::Counter { name: "some".into(), cap: 5 });
        }),
        job_with("all", |_| ()),
        job_with("older", |job| {
            (job.question, job.dimensions, job.max_cohorts) =
                (Question::of(CHECK_INS).filtered(is_older).text(), Vec::new(), 1)
        }),
    ]);
    let mut phone = world.phone();
    phone.record_events(vec![phone::Event::new(phone::WARNINGS, earlier); 2]).unwrap();
    let open = |storage| Phone::open(world.config().with_schema(schema.clone()), storage).unwrap();
    let mut phone = open(phone.into_storage());
    let columns = Columns::default().integer("n", 1).integer("surface", 1).integer("sender", 1);
    phone.record(phone::Event::new(phone::WARNINGS, columns)).unwrap();
    let mut phone = open(phone.into_storage());
    world.collect(&mut phone).iter().map(|cells| cells.iter().map(|(_, counts)| counts[0]).sum()).collect()
}

#[test]
fn rows_of_an_earlier_sdk_that_all_lack_a_required_column_count_for_no_job_that_reads_it() {
    let earlier = Columns::default().integer("n", 1);
    assert_eq!(told_after_an_update_of_the_sdk("surface", earlier.clone()), [1, 3, 1]);
    assert_eq!(told_after_an_update_of_the_sdk("n", earlier.clone()), [3, 3, 1]);
    assert_eq!(told_after_an_update_of_the_sdk("surface", earlier.integer("surface", 0)), [3, 3, 0]);
}

#[test]
#[should_panic(expected = "they are in the denominator")]
fn known_issue_ph6c_rows_of_an_earlier_sdk_count_for_no_job_that_reads_an_optional_column_which_is_newer() {
    let earlier = Columns::default().integer("n", 1).integer("surface", 0);
    assert_eq!(told_after_an_update_of_the_sdk("sender", earlier)[0], 1, "they are in the denominator");
}

#[test]
fn an_old_apps_rows_count_for_no_job_on_a_new_value_however_large_the_schema_is() {
    let question = Question::of(WARNINGS).selecting("some", Expr::column("kind").is_one_of(&["new"]));
    let mut world = World::new([job_with("new", |job| {
        job.question = question.text();
        job.counters.push(protocol::Counter { name: "some".into(), cap: 5 });
    })]);
    let mut phone = world.phone();
    for (kinds, kind) in [("'old'", "old"), ("'old', 'new'", "new")] {
        let schema = format!(
            "column = [{{name='n', of='warnings', from=0, to=10000000000}}, {{name='kind', of='warnings', values=[{kinds}]}}]"
        );
        phone =
            Phone::open(world.config().with_schema(schema.parse().unwrap()), phone.into_storage()).unwrap();
        phone.record(Event::new(WARNINGS, Columns::default().integer("n", 1).name("kind", kind))).unwrap();
    }
    assert_eq!(world.collect(&mut phone), [[(1, vec![1, 1])]]);
}
