//! Creating jobs as a front does, in a deployment that exists only as their neighbours.

use admission::{pauses::DEPLOYMENT, spending::daily_rho_at_bounds};
use privacy::Budget;
use protocol::Slot;
use query::{coverage, lead_in};

use super::*;
use crate::engineers::lead_ins::is_lead_in;

const MIDNIGHT: u64 = 22_000 * 86_400;
const HOUR: u64 = 3600;
const PHONES: &str = "platform, COUNT(*) AS uploads FROM check_ins GROUP BY platform";
const WARNINGS: &str =
    "sender, COUNT(*) AS n, COUNTIF(action = 'trusted') / n AS rate FROM warnings GROUP BY 1";

fn schema() -> Schema {
    Schema::EXAMPLE.parse().unwrap()
}

fn at(time: u64) -> Neighbours {
    Neighbours::none(time, &schema(), 100)
}

fn sql(options: &str, what: &str) -> String {
    format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}")
}

/// Gives the jobs that it logs under that `name`, or else the refusal.
fn create(all: &mut Neighbours, name: &str, sql: &str) -> Result<Vec<Arc<CheckedJob>>, Problem> {
    let before = all.jobs.clone();
    all.take(NamedSql { name: name.into(), sql: sql.into() }, &schema(), None)?;
    Ok(all.jobs.iter().filter(|it| it.name == name && !before.contains(it)).cloned().collect())
}

/// The options of a job that, with a lead-in, takes so many `percent` of what a phone allows.
fn taking(percent: f64, days: u32) -> String {
    let epsilon = admission::quota::largest_epsilon(percent / 100.0, days + 1, 1e-12);
    format!("epsilon = {epsilon}, delta = 1e-12, days = {days}")
}

#[test]
fn a_job_that_is_created_at_any_minute_has_a_release_within_three_hours() {
    let minutes = [0, 1, 14, 15, 49, 50, 59];
    for created in
        [0, 1, 11, 22, 23].into_iter().flat_map(|hour| minutes.map(|it| MIDNIGHT + hour * HOUR + it * 60))
    {
        for options in [
            "",
            "renew = TRUE",
            "releases = '1h'",
            "releases = '1h', renew = TRUE",
            "releases = '6h, 1w'",
            "releases = '2d'",
        ] {
            let jobs = create(&mut at(created), "a", &sql(options, PHONES)).unwrap();
            let first = jobs.iter().map(|it| it.schedule()[0].slots).min().unwrap();
            // The witnesses' signature takes five minutes more.
            let is_timely = first.end.time() + protocol::GRACE_SECONDS + 300 <= created + 3 * HOUR;
            assert!(is_timely && first.end.time() >= created + 45 * 60, "{options} at {created}: {first}");
            assert!(
                jobs.get(1).is_none_or(|it| it.slots.end == jobs[0].slots.start),
                "{options} at {created}"
            );
        }
    }
}

#[test]
fn a_job_and_its_lead_in_stay_within_the_budget_of_their_sql_and_ask_the_same() {
    for (options, what) in
        ["days = 1", "days = 2, releases = '6h, 1d'", "noise = 'typical'", "noise = 20", "days = 60"]
            .map(|it| (it, WARNINGS))
    {
        let sql = sql(&format!("epsilon = 0.6, delta = 1e-11, {options}"), what);
        let jobs = create(&mut at(MIDNIGHT + 107 * 60), "a", &sql).unwrap();
        let ([job, lead_in], whole) =
            (<[_; 2]>::try_from(jobs).unwrap(), Budget { epsilon: 0.6, delta: 1e-11 });
        let [own, its] = [&job, &lead_in].map(|it| it.budget.unwrap());
        let used = (own.rho() + its.rho()) / whole.rho();
        assert!((0.999..=1.0).contains(&used) && own.delta + its.delta <= whole.delta, "{options}: {used}");
        assert!(daily_rho_at_bounds(&lead_in) <= its.rho(), "{options}: phones would hold answers back");
        assert!(results::asks_the_same(&job, &lead_in), "{options}");
        assert_eq!(lead_in::whole_budget(&job), Some(whole));
        assert!(
            query::recompile(&job, &sql, &schema()).any(|it| it == **job),
            "{options}: it is not found again"
        );
    }
}

#[test]
fn an_amendment_with_the_same_sql_replaces_a_job_that_cuts_unevenly_and_creating_it_again_does_not() {
    let (mut all, sql) =
        (at(MIDNIGHT + HOUR), sql("epsilon = 0.5", "PERCENTILE_CONT(score, 0.5) FROM warnings"));
    let present = query::compile("a", &sql, &schema(), Slot::at(MIDNIGHT)).unwrap();
    let earlier = query::recompile(&present, &sql, &schema()).find(query::Caveat::must_replace).unwrap();
    all.push(prepare(earlier.clone(), all.trust()).unwrap().0);
    for amend in [false, true] {
        let query =
            Query { name: "a".into(), sql: sql.clone(), fleet: Fleet::default(), after: Vec::new(), amend };
        assert_eq!(logged_twin(&query, &schema(), &all), (!amend).then(|| earlier.clone()));
    }
}

#[test]
fn a_job_with_no_use_or_no_room_for_a_lead_in_has_its_whole_budget() {
    let mut all = at(MIDNIGHT + HOUR);
    let by_day = "event_date, COUNT(*) FROM warnings GROUP BY 1";
    let mut alone = |name: &str, options: &str, what| {
        let jobs = create(&mut all, name, &sql(options, what)).unwrap();
        (jobs.len() == 1).then(|| jobs[0].budget.unwrap().epsilon)
    };
    assert_eq!(alone("weekly", "epsilon = 0.5, releases = '1w'", PHONES), Some(0.5));
    assert_eq!(alone("by-day", "epsilon = 0.5", by_day), Some(0.5));
    assert_eq!(alone("distinct", "epsilon = 0.5", "COUNT(DISTINCT phone) FROM warnings"), Some(0.5));
    assert_eq!(alone("given", "epsilon = 0.5, start = 'next hour'", PHONES), Some(0.5));
    let mut today =
        query::compile("today", &sql("epsilon = 0.7, days = 1", PHONES), &schema(), Slot::at(MIDNIGHT))
            .unwrap();
    today.notes.clear();
    all.push(prepare(today, all.trust()).unwrap().0);
    let crowded_out = create(&mut all, "large", &sql("epsilon = 3", PHONES)).unwrap();
    assert_eq!(Vec::from_iter(crowded_out.iter().map(|it| it.budget.unwrap().epsilon)), [3.0]);
}

#[test]
fn the_lead_ins_of_one_day_share_what_measures_them_and_a_forged_one_is_refused() {
    let mut all = at(MIDNIGHT + 107 * 60);
    let lead_in = create(&mut all, "a", &sql("", WARNINGS)).unwrap().remove(1);
    create(&mut all, "b", &sql("", WARNINGS)).unwrap();
    let today =
        Vec::from_iter(all.jobs.iter().filter(|it| coverage::is_measuring(it) && it.slots == lead_in.slots));
    assert!(today.len() == 1 && all.classes_of(&lead_in)[0].is_counted_by(today[0]), "{today:?}");

    let forged = prepare(Job { name: "c".into(), ..Job::clone(&lead_in) }, all.trust()).unwrap().0;
    assert_eq!(all.admit(&forged).unwrap_err().code, "bad_job");
}

#[test]
fn as_many_jobs_fit_as_a_deployment_has_parts_and_earlier_phones_answer_all_that_they_can_read() {
    for parts in [100, 200] {
        let mut all = Neighbours::none(MIDNIGHT + HOUR, &schema(), parts);
        let ordinary = include_str!("../../../../../lib/query/tests/ordinary.sql").lines().cycle();
        for (number, sql) in (0..parts).zip(ordinary) {
            let jobs = create(&mut all, &format!("ordinary-job-{number}"), sql).unwrap();
            assert!(jobs.iter().any(|it| is_lead_in(it)) != sql.contains("'1w'"), "{number}: {sql}");
            assert!(jobs.iter().all(|it| all.measuring_for(it).is_none()), "{number}");
        }
        for slot in [all.now.plus(12), all.now.plus(36)] {
            let running = Vec::from_iter(all.jobs.iter().filter(|it| it.slots.contains(slot)).cloned());
            assert_eq!(admission::select(all.trust(), running.clone(), slot.day().slots()).1, []);
            let readable = running.iter().filter(|it| !admission::is_skipped_by_earlier_phones(it)).count();
            assert!((30..60).contains(&readable), "{parts}: {readable}");
        }
    }
}

#[test]
fn no_job_is_admitted_for_which_a_phones_meter_has_no_account() {
    let (mut all, options) = (at(MIDNIGHT + HOUR), "epsilon = 0.2, delta = 1e-12, noise = 'typical'");
    let scans = sql(options, "COUNT(*) AS scans FROM links_scanned");
    let refusal = (0..260).find_map(|number| create(&mut all, &format!("job-{number}"), &scans).err());
    assert!(refusal.as_ref().is_some_and(|it| it.detail.contains("512 privacy accounts")), "{refusal:?}");
    assert!(all.jobs.len() > 240, "only {} were admitted", all.jobs.len());
}

/// Two jobs that renew take 45% each.
fn nearly_full() -> Neighbours {
    let mut all = at(MIDNIGHT + HOUR);
    for name in ["a", "b"] {
        create(&mut all, name, &sql(&format!("{}, renew = TRUE", taking(45.0, 28)), PHONES)).unwrap();
    }
    all
}

#[test]
fn a_job_fits_by_pausing_others_whose_room_nobody_else_can_take() {
    let (mut all, incident) = (nearly_full(), taking(30.0, 2));
    assert_eq!(
        create(&mut all, "incident", &sql(&incident, PHONES)).unwrap_err().code,
        "phones_would_refuse"
    );
    let jobs = create(&mut all, "incident", &sql(&format!("{incident}, pauses = 'a'"), PHONES)).unwrap();
    assert_eq!(jobs.len(), 2, "its lead-in pauses them too");

    // It would fit beside the incident, but not once that is retired.
    let refusal = create(&mut all, "opportunist", &sql(&taking(20.0, 1), PHONES)).unwrap_err();
    assert_eq!(refusal.code, "phones_would_refuse");
    create(&mut all, "small", &sql(&taking(5.0, 28), PHONES)).unwrap();
    create(&mut all, "second", &sql(&format!("{}, pauses = 'b'", taking(40.0, 3)), PHONES)).unwrap();
    // Both cannot have the room of one job.
    let refusal =
        create(&mut all, "third", &sql(&format!("{}, pauses = 'b'", taking(40.0, 1)), PHONES)).unwrap_err();
    assert_eq!(refusal.code, "phones_would_refuse");
}

#[test]
fn a_job_keeps_no_room_from_the_terms_that_resume_after_a_pause() {
    let mut all = at(MIDNIGHT + HOUR);
    create(&mut all, "daily", &sql(&format!("{}, renew = TRUE", taking(60.0, 1)), PHONES)).unwrap();
    create(&mut all, "incident", &sql(&format!("{}, pauses = 'daily'", taking(60.0, 3)), PHONES)).unwrap();
    assert!(create(&mut all, "long", &sql(&taking(50.0, 28), PHONES)).is_err());
    create(&mut all, "long", &sql(&taking(30.0, 28), PHONES)).unwrap();
}

#[test]
fn only_running_jobs_of_ones_own_can_be_paused_and_none_that_measures() {
    let mut all = nearly_full();
    create(&mut all, "events", &sql("", WARNINGS)).unwrap();
    let pausing = |names: &str| sql(&format!("days = 1, pauses = '{names}'"), PHONES);
    create(&mut all, "first", &pausing("a")).unwrap();
    let measuring = Vec::from_iter(
        all.jobs.iter().filter(|it| Notes::of(it).owner == DEPLOYMENT).map(|it| it.name.clone()),
    );
    assert!(measuring.len() >= 3, "{measuring:?}");
    for name in measuring.iter().map(String::as_str).chain(["nothing", "first", "incident", "a, nothing"]) {
        assert_eq!(create(&mut all, "incident", &pausing(name)).unwrap_err().code, "cannot_pause", "{name}");
    }
    for options in ["pauses = 'a', renew = TRUE", "pauses = ' , '", "pauses = 3"] {
        assert_eq!(
            create(&mut all, "incident", &sql(options, PHONES)).unwrap_err().code,
            "bad_sql",
            "{options}"
        );
    }

    all.quotas.insert("growth".into(), 2);
    let stranger = Caller { teams: ["growth".into()].into(), ..Caller::named("zoe") };
    let refusal = all.take(NamedSql { name: "theirs".into(), sql: pausing("b") }, &schema(), Some(&stranger));
    assert_eq!(refusal.unwrap_err().code, "wrong_team");
    let unknown = NamedSql { name: "theirs".into(), sql: pausing("nothing") };
    let refusal = all.take(unknown, &schema(), Some(&stranger)).unwrap_err();
    assert!(refusal.detail.contains("no such job"), "{refusal}");
}

#[test]
fn no_job_can_escape_pauses_by_naming_the_deployment_as_its_owner() {
    let refusal =
        create(&mut at(MIDNIGHT), "a", &sql(&format!("owner = '{DEPLOYMENT}'"), WARNINGS)).unwrap_err();
    assert!(refusal.detail.contains("name another with the option `owner`"), "{refusal}");
    create(&mut at(MIDNIGHT), "a", &sql("owner = 'tally-team'", WARNINGS)).unwrap();
}
