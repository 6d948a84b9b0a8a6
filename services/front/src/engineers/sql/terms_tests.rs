//! What a job that renews keeps from term to term, and what it excuses.

use std::collections::BTreeSet;

use protocol::{Catalog, Day, Entry, Hash, encode};
use serde_json::{Value, json};

use super::*;
use crate::engineers::lead_ins::is_lead_in;

const DAY: Day = Day(22_000);
const PHONES: &str = "platform, COUNT(*) AS uploads FROM check_ins GROUP BY platform";

fn schema() -> Schema {
    Schema::EXAMPLE.parse().unwrap()
}

fn sql(options: &str, what: &str) -> String {
    format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}")
}

/// At six in the morning, with a team whose quota has room for one job of [`create`].
fn deployment() -> Neighbours {
    let mut all = Neighbours::none(DAY.slots().start.plus(6).time(), &schema(), 100);
    all.quotas.insert("growth".into(), 45);
    all
}

fn create(all: &mut Neighbours, name: &str, options: &str) -> Result<(), String> {
    let caller = Caller { teams: ["growth".into()].into(), ..Caller::named("zoe") };
    let sql = sql(&format!("epsilon = 2.7{options}"), PHONES);
    all.take(NamedSql { name: name.into(), sql }, &schema(), Some(&caller)).map_err(|it| it.code)
}

fn edited(job: &Job, edit: impl Fn(&mut Value)) -> Job {
    let mut notes = serde_json::from_str(&job.notes).unwrap();
    edit(&mut notes);
    Job { notes: notes.to_string(), ..job.clone() }
}

fn notes_of(job: &Job) -> Value {
    serde_json::from_str(&edited(job, |it| _ = it.as_object_mut().unwrap().remove("renewal_of")).notes)
        .unwrap()
}

/// The term that the ledger logs after these.
fn renewed(terms: &[Job]) -> (Job, Catalog) {
    let mut catalog = Catalog::new(crate::keyless_trust().into());
    terms.iter().for_each(|it| catalog.push(encode(&Entry::Job(it.clone())).into()).unwrap());
    let last_day = terms.last().unwrap().slots.start.day();
    (admission::renewals_due(&catalog, &BTreeSet::new(), last_day).remove(0), catalog)
}

fn daily() -> Job {
    let options =
        "epsilon = 0.2, days = 1, renew = TRUE, team = 'growth', readers = '', alert = 'overruled > 20%'";
    let what = "model_version, COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings GROUP BY 1";
    query::compile("daily", &sql(options, what), &schema(), DAY.slots().start).unwrap()
}

#[test]
fn a_job_that_will_renew_next_month_excuses_no_namesake_from_the_quota_now() {
    let mut all = deployment();
    let later = query::days::label(Day(DAY.0 + 40));
    create(&mut all, "platforms", &format!(", renew = TRUE, start = '{later}'")).unwrap();
    create(&mut all, "other", "").unwrap();
    assert_eq!(create(&mut all, "platforms", ""), Err("over_quota".into()));
}

#[test]
fn a_job_that_renews_gets_no_lead_in_while_its_teams_quota_is_full() {
    let mut all = deployment();
    let sql = sql("epsilon = 2.7, days = 28, team = 'growth'", PHONES);
    let old = query::compile("old", &sql, &schema(), Day(DAY.0 - 27).slots().start).unwrap();
    all.push(prepare(old, all.trust()).unwrap().0);
    create(&mut all, "new", ", renew = TRUE").unwrap();
    assert!(!all.jobs.iter().any(|it| it.name == "new" && is_lead_in(it)));
}

#[test]
fn a_job_that_only_says_that_it_is_a_later_term_is_refused() {
    let all = deployment();
    let job =
        query::compile("a", &sql("epsilon = 1, team = 'growth'", PHONES), &schema(), all.earliest).unwrap();
    let admit = |job| all.admit(&prepare(job, all.trust()).unwrap().0).map_err(|it| it.code.to_string());
    assert_eq!(admit(job.clone()), Ok(()));
    assert_eq!(admit(edited(&job, |it| it["renewal_of"] = json!(Hash([0xab; 32])))), Err("bad_job".into()));
}

#[test]
fn a_renewal_keeps_the_notes_of_a_later_release() {
    let first = edited(&daily(), |it| {
        it["novelty"] = json!({ "share": 0.1 });
        it["alerts"][0]["novelty"] = json!(true);
    });
    let second = renewed(std::slice::from_ref(&first)).0;
    assert_eq!(notes_of(&renewed(&[first.clone(), second]).0), notes_of(&first));
}

#[test]
fn a_renewal_brings_back_the_notes_that_an_earlier_ledger_left_out() {
    let mut terms = vec![daily()];
    for _ in 0..2 {
        let is_known =
            |name: &String, _: &mut Value| !["alerts", "others", "team", "readers"].contains(&name.as_str());
        terms.push(edited(&renewed(&terms).0, |it| it.as_object_mut().unwrap().retain(is_known)));
    }
    let (mended, catalog) = renewed(&terms);
    assert_eq!(notes_of(&mended), notes_of(&terms[0]));
    assert!(!Caller::named("stranger").may_read(&catalog, "daily"), "not even until then");
    let sql = sql(
        "epsilon = 0.2, days = 1, renew = TRUE, team = 'growth', readers = '', alert = 'overruled > 20%'",
        "model_version, COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings GROUP BY 1",
    );
    assert!(query::recompile(&mended, &sql, &schema()).any(|it| it == mended), "it is not found again");
}

#[test]
fn a_renewal_does_not_bring_back_a_list_of_readers_that_was_replaced() {
    let first = edited(&daily(), |it| it["readers"] = json!(["board"]));
    let once = Job { slots: Day(DAY.0 - 1).slots(), ..edited(&daily(), |it| it["renews"] = json!(false)) };
    let (term, mut catalog) = renewed(std::slice::from_ref(&first));
    let board = Caller { teams: ["board".into()].into(), ..Caller::named("zoe") };
    assert!(board.may_read(&catalog, "daily"));
    for job in [once, term] {
        catalog.push(encode(&Entry::Job(job)).into()).unwrap();
        assert!(!board.may_read(&catalog, "daily"));
    }
}

#[test]
fn a_job_that_was_drafted_before_its_name_had_a_team_does_not_take_that_away() {
    let mut all = deployment();
    let drafted = query::compile("a", &sql("start = '2031-01-01'", PHONES), &schema(), all.earliest).unwrap();
    let publisher = Caller { role: configuration::Role::Publisher, ..Caller::named("zoe") };
    all.authorize(&drafted, &publisher).unwrap();
    create(&mut all, "a", ", readers = ''").unwrap();
    assert_eq!(all.authorize(&drafted, &publisher).unwrap_err().code, "changed");
}

#[test]
fn a_job_is_not_given_to_a_team_that_could_not_end_its_pause() {
    let mut all = deployment();
    all.quotas.insert("safety".into(), 45);
    create(&mut all, "uploads", "").unwrap();
    create(&mut all, "incident", ", pauses = 'uploads'").unwrap();
    let publisher = Caller { role: configuration::Role::Publisher, ..Caller::named("zoe") };
    let amend = |all: &Neighbours, team: &str| {
        let sql = sql(&format!("epsilon = 0.1, team = '{team}'"), PHONES);
        let query =
            Query { name: "uploads".into(), sql, fleet: Fleet::default(), after: Vec::new(), amend: true };
        prospect(&query, &schema(), all, Some(&publisher))
            .and_then(admitted)
            .map(drop)
            .map_err(|it| it.detail)
    };
    assert_eq!(amend(&all, "growth"), Ok(()));
    assert!(amend(&all, "safety").unwrap_err().starts_with("incident pauses uploads"));
    all.retire(&all.jobs.iter().filter(|it| it.name == "incident").map(|it| it.id()).collect());
    assert_eq!(amend(&all, "safety"), Ok(()));
}

#[test]
fn a_term_that_is_resumed_brings_back_its_readers_and_may_have_notes_of_its_own() {
    let first = edited(&daily(), |it| it["ticket"] = json!(7));
    let (term, mut catalog) = renewed(std::slice::from_ref(&first));
    prepare(term.clone(), &crate::keyless_trust()).unwrap();
    let successor = Job { slots: term.slots, ..edited(&daily(), |it| it["readers"] = json!(["board"])) };
    let next = renewed(&[first, term.clone()]).0;
    let board = Caller { teams: ["board".into()].into(), ..Caller::named("zoe") };
    for (job, may_read) in [(successor, true), (term, false), (next, false)] {
        catalog.push(encode(&Entry::Job(job)).into()).unwrap();
        assert_eq!(board.may_read(&catalog, "daily"), may_read);
    }
}

#[test]
fn a_large_fleet_has_room_for_a_job_by_domain_and_its_roll() {
    let mut all = Neighbours::none(DAY.slots().start.time(), &schema(), 100);
    all.phones = 400_000_000;
    let mut create = |threshold: u32| {
        let sql = sql(
            &format!("epsilon = 1, threshold = {threshold}"),
            "link_domain, COUNT(*) AS n FROM warnings GROUP BY 1",
        );
        all.take(NamedSql { name: format!("over-{threshold}"), sql }, &schema(), None).map_err(|it| it.detail)
    };
    assert!(create(100).unwrap_err().contains("more rows than fit"));
    assert_eq!(create(100_000), Ok(()));
    assert!(all.jobs.iter().any(|it| it.is_opaque() && query::rolls::demands(it).is_some()));
}
