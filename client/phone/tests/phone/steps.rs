//! A phone takes each of a job's steps once in a release, whatever becomes of its uploads.

use phone::{Action, Columns, Config, Event, Limits, MemoryStorage, Phone, Schema};
use protocol::{Job, Slot, Verdict};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{FIRST_DAY, HOUR, World, drop_receipts};

const SCHEMA: &str = r#"
    table = [{ name = "scans" }, { name = "settings" }]
    column = [
        { name = "tier", of = "phone", from = 0, to = 3 },
        { name = "action", of = "warnings", values = ["none", "trusted", "blocked", "reported"] },
        { name = "turned", of = "settings", values = ["off", "on"] },
    ]"#;
const ACTIVES: &str = "COUNT(DISTINCT phone) FROM scans";
const DAYS: &str =
    "COUNTIF(step = 1) AS one, COUNTIF(step = 2) AS two, COUNTIF(step = 3) AS three FROM DAYS(scans)";
const TURNED_OFF: &str = "COUNTIF(step = 1) AS trusted, COUNTIF(step = 2) AS turned_off \
                          FROM STEPS(warnings(action = 'trusted'), settings(turned = 'off'))";

const NOTHING: [u64; 0] = [];

/// A phone and its operator.
struct App {
    world: World,
    schema: Schema,
    limits: Limits,
    phone: Phone<MemoryStorage>,
}

fn weekly(sql: &str) -> Job {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5, releases = '1w') {sql}");
    query::compile("a", &sql, &SCHEMA.parse().unwrap(), FIRST_DAY.slots().start).unwrap()
}

impl App {
    fn new(jobs: &[&str]) -> Self {
        let world = World::new(jobs.iter().map(|sql| weekly(sql)));
        let mut app =
            Self { phone: world.phone(), world, schema: SCHEMA.parse().unwrap(), limits: Limits::default() };
        app.restart();
        app.phone.describe(Columns::default().integer("tier", 1)).unwrap();
        app
    }

    fn restart(&mut self) {
        let World { trust, endorsers, .. } = &self.world;
        let config = Config::new(trust.clone(), endorsers.clone(), self.limits)
            .unhidden()
            .with_schema(self.schema.clone());
        self.phone = Phone::open(config, self.phone.clone().into_storage()).unwrap();
    }

    fn record(&mut self, table: &str, columns: Columns) -> phone::WarningId {
        self.phone.record(Event::new(table, columns).at(self.world.time)).unwrap()
    }

    fn scan(&mut self) {
        self.record("scans", Columns::default());
    }

    fn warn(&mut self, action: &str) -> phone::WarningId {
        self.record("warnings", Columns::default().name("action", action))
    }

    fn turn(&mut self, to: &str) {
        self.record("settings", Columns::default().name("turned", to));
    }

    /// Checks in on the next day and gets `verdict`. Returns each job's counts, which are none if its section is empty.
    fn tomorrow_with(&mut self, verdict: Verdict) -> Vec<Vec<u64>> {
        self.world.pass(24);
        self.world.verdict = verdict;
        self.restart();
        self.world.check_in(&mut self.phone).unwrap();
        let sections = self.world.read(self.world.posts().last().unwrap());
        sections.into_iter().map(|cells| cells.into_iter().flat_map(|cell| cell.1).collect()).collect()
    }

    /// Those of the first job.
    fn tomorrow(&mut self) -> Vec<u64> {
        self.tomorrow_with(Verdict::Saved).remove(0)
    }
}

#[test]
fn a_phone_that_scans_every_day_counts_once_in_each_week() {
    let mut app = App::new(&[ACTIVES]);
    let counts_on = |_: &u32| {
        (0..3).for_each(|_| app.scan());
        app.tomorrow() == [1]
    };
    assert_eq!(Vec::from_iter((1..28).filter(counts_on)), [1, 7, 14, 21]);
}

#[test]
fn a_refused_upload_gives_its_step_back_and_one_that_may_have_counted_keeps_it() {
    for (verdict, is_told_again) in
        [(Verdict::Refused, true), (Verdict::Saved, false), (Verdict::Closed, false)]
    {
        let mut app = App::new(&[ACTIVES]);
        app.scan();
        assert_eq!(app.tomorrow_with(verdict), [[1]]);
        app.scan();
        assert_eq!(app.tomorrow() == [1], is_told_again, "{verdict:?}");
        app.scan();
        assert_eq!(app.tomorrow(), NOTHING, "{verdict:?}");
    }
}

#[test]
fn days_count_once_each_however_many_rows_they_have_and_however_many_one_upload_carries() {
    let mut app = App::new(&[DAYS]);
    (0..5).for_each(|_| app.scan());
    assert_eq!(app.tomorrow(), [1, 0, 0]);
    for _ in 0..2 {
        (0..5).for_each(|_| app.scan());
        app.world.pass(24);
    }
    assert_eq!(app.tomorrow(), [0, 1, 1]);
}

#[test]
fn a_step_follows_the_one_before_it_across_tables_and_days_but_not_into_the_next_release() {
    let mut app = App::new(&[TURNED_OFF]);
    app.turn("off");
    app.warn("blocked");
    app.turn("off");
    app.warn("trusted");
    app.turn("on");
    assert_eq!(app.tomorrow(), [1, 0]);
    app.turn("off");
    assert_eq!(app.tomorrow(), [0, 1]);

    app.world.pass(24 * 9);
    app.warn("trusted");
    assert_eq!(app.tomorrow(), [1, 0]);
    app.world.pass(24);
    app.turn("off");
    assert_eq!(app.tomorrow(), NOTHING, "the third week has begun");
    app.warn("trusted");
    app.turn("off");
    assert_eq!(app.tomorrow(), [1, 1]);
}

#[test]
fn one_event_takes_one_step_though_a_late_action_brings_it_back() {
    let twice =
        "COUNTIF(step = 1) AS one, COUNTIF(step = 2) AS two FROM STEPS(warnings, warnings(was_reported))";
    let reporters = "COUNT(DISTINCT phone) FROM warnings WHERE was_reported";
    let mut app = App::new(&[twice, reporters]);
    app.world.pass(24 * 3);
    let warning = app.warn("none");
    assert_eq!(app.tomorrow_with(Verdict::Saved), [vec![1, 0], vec![]]);
    app.phone.record_action(warning, Action::Reported).unwrap();
    assert_eq!(app.tomorrow_with(Verdict::Saved), [vec![], vec![1]]);
    // In the next week it is no new report.
    app.world.pass(24);
    app.phone.record_action(warning, Action::Blocked).unwrap();
    assert_eq!(app.tomorrow_with(Verdict::Saved), [NOTHING; 2]);
}

#[test]
fn equal_events_that_share_a_row_each_take_a_step() {
    let mut app = App::new(&["COUNTIF(step = 3) FROM STEPS(scans, scans, scans)"]);
    let scan =
        |hours, n| Event::new("scans", Columns::default().integer("n", n)).at(app.world.time + hours * HOUR);
    // The others fill the table, and their day will not have ended.
    app.phone
        .record_events((0..3).map(|_| scan(0, 0)).chain((0..999).map(|n| scan(23, n))).collect())
        .unwrap();
    assert_eq!(app.tomorrow(), [1]);
}

#[test]
fn a_full_table_keeps_the_order_of_its_events_if_neighbours_can_share_a_row() {
    let mut app = App::new(&["COUNTIF(step = 2) FROM STEPS(warnings, settings(turned = 'off'))"]);
    app.turn("off");
    app.warn("none");
    app.turn("off");
    let plain = Event::new("settings", Columns::default().name("turned", "on")).at(app.world.time);
    app.phone.record_events(vec![plain; 1200]).unwrap();
    assert_eq!(app.tomorrow(), [1]);
}

#[test]
fn a_phone_counts_once_among_those_that_checked_in_and_in_its_cohort_of_that_moment() {
    let mut app = App::new(&["tier, COUNT(DISTINCT phone) FROM check_ins GROUP BY tier"]);
    assert_eq!(app.world.collect(&mut app.phone), [[(1, vec![1])]]);
    app.phone.describe(Columns::default().integer("tier", 2)).unwrap();
    assert_eq!(app.tomorrow(), NOTHING);
    app.world.pass(24 * 6);
    assert_eq!(app.world.collect(&mut app.phone), [[(2, vec![1])]]);
}

#[test]
fn a_phone_is_in_the_cohort_that_it_had_when_it_took_its_first_step() {
    let funnel = format!("tier, {TURNED_OFF} GROUP BY tier");
    let mut app =
        App::new(&["tier, COUNT(DISTINCT phone) FROM warnings WHERE tier = 1 GROUP BY tier", &funnel]);
    let tomorrow = |app: &mut App| {
        app.world.pass(24);
        app.restart();
        app.world.check_in(&mut app.phone).unwrap();
        app.world.read(app.world.posts().last().unwrap())
    };
    app.warn("trusted");
    app.phone.describe(Columns::default().integer("tier", 2)).unwrap();
    assert_eq!(tomorrow(&mut app), [[(1, vec![1])], [(1, vec![1, 0])]]);
    app.turn("off");
    assert_eq!(tomorrow(&mut app), [vec![], vec![(1, vec![0, 1])]]);

    app.world.pass(24 * 6);
    app.warn("trusted");
    app.phone.describe(Columns::default().integer("tier", 3)).unwrap();
    app.turn("off");
    assert_eq!(tomorrow(&mut app), [vec![], vec![(2, vec![1, 1])]], "each release starts afresh");
}

#[test]
fn a_step_that_the_meter_holds_back_is_left_for_a_later_row() {
    let mut app = App::new(&[ACTIVES]);
    app.world.collect(&mut app.phone);
    // The wipe ends in the middle of a week.
    let job = Job {
        slots: protocol::Slots::starting(FIRST_DAY.slots().start.plus(48), 28 * 24),
        ..weekly(ACTIVES)
    };
    app.world.offer.jobs = vec![app.world.log(protocol::Entry::Job(job))];
    app.phone.opt_out().unwrap();
    app.phone.opt_in().unwrap();
    app.world.pass(24 * 26);
    app.scan();
    assert_eq!(app.tomorrow(), NOTHING, "on the last day of the wipe");
    app.scan();
    assert_eq!(app.tomorrow(), [1]);
}

#[test]
fn an_app_that_lacks_the_table_or_a_value_of_any_step_skips_the_job() {
    let (job, schema) = (weekly(TURNED_OFF), SCHEMA.parse::<Schema>().unwrap());
    let question = job.question.parse().unwrap();
    assert!(schema.can_answer(&job, &question));
    let without_table = SCHEMA.replace("\"settings\"", "\"others\"");
    for older in [without_table, SCHEMA.replace("\"off\", ", ""), SCHEMA.replace("turned", "moved")] {
        assert!(!older.parse::<Schema>().unwrap().can_answer(&job, &question), "{older}");
    }
}

#[test]
fn a_state_of_format_4_opens_with_its_rows() {
    let mut app = App::new(&[ACTIVES]);
    app.scan();
    // That format ended before the last two fields, which are empty here.
    let storage =
        crate::formats::as_format(4, &app.phone, |body| body.strip_suffix(&[0, 0]).unwrap().to_vec());
    app.phone = Phone::open(app.world.config(), storage).unwrap();
    assert_eq!(app.tomorrow(), [1]);
}

#[test]
fn a_funnel_that_format_5_began_goes_on_in_the_cohort_of_its_next_step() {
    let mut app = App::new(&[&format!("tier, {TURNED_OFF} GROUP BY tier")]);
    app.warn("trusted");
    assert_eq!(app.tomorrow(), [1, 0]);
    // That format ended before the list of the one job's first columns.
    let origins = 1 + 8 + protocol::encode(&Columns::default().integer("tier", 1)).len();
    let storage = crate::formats::as_format(5, &app.phone, |body| body[..body.len() - origins].to_vec());
    app.phone = Phone::open(app.world.config(), storage).unwrap();
    app.turn("off");
    app.world.pass(24);
    assert_eq!(app.world.collect(&mut app.phone), [[(1, vec![0, 1])]]);
}

/// The truth here goes by the days of the events and the uploads that counted, and shares no code with the phone.
#[test]
fn in_random_lives_each_week_has_exactly_the_days_that_its_saved_uploads_carried() {
    for seed in 0..40 {
        let (mut app, mut dice) = (App::new(&[ACTIVES, DAYS]), ChaCha8Rng::seed_from_u64(seed));
        let (mut waiting, mut truth, mut told) = (Vec::new(), [0u64; 4], [[0; 4]; 4]);
        for day in 1..28 {
            if dice.random_bool(0.4) {
                (0..dice.random_range(1..4)).for_each(|_| app.scan());
                waiting.push(day - 1);
            }
            let verdict = match dice.random_range(0..8) {
                0 => {
                    app.world.pass(24);
                    continue;
                }
                1 | 2 => Verdict::Refused,
                _ => Verdict::Saved,
            };
            if dice.random_bool(0.3) {
                app.world.pass(24);
                app.world.verdict = verdict;
                app.world.check_in_via(&mut app.phone, drop_receipts).unwrap_err();
                app.world.time -= 24 * HOUR;
            }
            let counts = app.tomorrow_with(verdict);
            assert_eq!(Slot::at(app.world.time).day().0, FIRST_DAY.0 + day as u32);
            if verdict == Verdict::Saved {
                truth[day / 7] += waiting.drain(..).filter(|it| day - it <= 7).count() as u64;
                told[day / 7][0] += counts[0].iter().sum::<u64>();
                told[day / 7][1..].iter_mut().zip(&counts[1]).for_each(|(sum, count)| *sum += count);
            }
        }
        assert_eq!(told, truth.map(|days| [1, 1, 2, 3].map(|least| u64::from(days >= least))), "seed {seed}");
    }
}
