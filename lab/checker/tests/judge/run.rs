//! A made-up run in which every promise is kept, and ways to spoil it.
//!
//! One day has two windows. In each, region r has 20 + 2r phones, and each phone has r mod 5 + 1 warnings. A few
//! more uploads, with the lowest serials, are the awkward cases. Totals come from those formulas, not from rows.

use aws_lc_rs::digest::{SHA256, digest};
use checker::{Judgement, history::*};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SERIAL: u32 = 0;
pub const EXACT: u32 = 1;
pub const NOISY: u32 = 2;
pub const TWIN: u32 = 3;
/// The twin's entry again, as a sampled job that has no releases.
pub const SAMPLED: u32 = 4;
pub const WINDOWS: [Slots; 2] = [Slots { start: 0, end: 12 }, Slots { start: 12, end: 24 }];
pub const VARIANCES: [u64; 2] = [25, 225];
pub const THRESHOLD: u64 = 40;
/// So the first window is due at 975 ms, and the second at 1,875 ms.
pub const HOUR_MS: u64 = 75;
/// Where the chip is in the ledger.
pub const CHIP: usize = 10;
const REGIONS: u64 = 100;
/// Holds fewer than k phones, and only awkward uploads.
pub const TINY_REGION: u64 = REGIONS;

/// Acknowledged on its second attempt.
pub const RETRIED: u64 = 0;
/// Its phone never got a receipt, but it counted.
pub const UNSURE_COUNTED: u64 = 1;
/// Its phone never got a receipt, and it did not count.
pub const UNSURE_DROPPED: u64 = 2;
/// Has more cohorts than a job takes.
pub const OVERFULL: u64 = 3;
/// An attacker's, beyond the caps.
const HOSTILE: u64 = 4;
/// An attacker's, with a spent token.
pub const STUFFED: u64 = 1 << 20;

/// Entries before the first close.
pub const OPENING: usize = 11;

pub struct Run(pub Vec<Event>);

/// Where a draw of noise goes.
#[derive(Clone, Copy)]
pub struct Place {
    pub job: u32,
    pub window: usize,
    pub cohort: u64,
    pub column: usize,
}

/// Honest noise of this variance, the same for the same `seed` and `place`.
pub fn draw(seed: u64, place: Place, variance: u64) -> i64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(
        ((place.cohort * 4 + u64::from(place.job)) * 2 + place.window as u64) * 2 + place.column as u64,
    );
    loop {
        let z: i64 = rng.random_range(-300..=300);
        if rng.random_bool((-((z * z) as f64) / (2.0 * variance as f64)).exp()) {
            return z;
        }
    }
}

pub fn honest(place: Place) -> i64 {
    draw(0, place, VARIANCES[place.column])
}

/// The number of a release's [`Numbers`].
pub fn numbers(job: u32, window: usize) -> u32 {
    2 * job + window as u32
}

/// The first event of a kind for which a test holds, to be changed.
macro_rules! find {
    ($run:expr, $kind:ident, |$it:ident| $test:expr) => {
        ($run.0.iter_mut())
            .filter_map(|event| if let Event::$kind(it) = event { Some(it) } else { None })
            .find(|$it| $test)
            .unwrap()
    };
}
pub(crate) use find;

impl Run {
    pub fn clean() -> Self {
        Self::with_noise(honest)
    }

    pub fn with_noise(noise: impl Fn(Place) -> i64) -> Self {
        let start = Start {
            phone_columns: vec!["region".into()],
            warning_columns: vec![],
            fronts: Some(1),
            shards: vec![],
            share: None,
        };
        let mut run =
            Self(vec![Event::Start(start), Event::Limit(Limit { days: 28, epsilon: 8.0, delta: 1e-5 })]);
        run.0.extend([SERIAL, EXACT, NOISY, TWIN].map(|number| Event::Job(job(number))));
        let sampled =
            Job { job: SAMPLED, narrow_count: Some(2), budget: None, releases: vec![], ..job(TWIN) };
        run.0.extend([
            Event::Job(sampled),
            Event::Offer(Offer { offer: 0, id: id(9), jobs: (2..6).map(id).collect() }),
            Event::Key(Key {
                key: 0,
                public: "key".into(),
                group: Some(0),
                build: "v1".into(),
                readers: vec!["v1".into()],
                chip: id(CHIP),
            }),
            checkpoint(0, 1),
            checkpoint(1, OPENING),
            Event::Saw(Saw { at_ms: 5, phone: None, held: None, shown: 1, refused: None }),
            Event::Saw(Saw { at_ms: 5, phone: Some(0), held: Some(0), shown: 1, refused: None }),
            Event::Loaded(Loaded { at_ms: 6, phone: 0, files: vec!["weights".into()], ran: true }),
            Event::Loaded(Loaded { at_ms: 6, phone: 0, files: vec!["rogue".into()], ran: false }),
            Event::Junk(Junk { at_ms: 7, kind: "garbage".into(), status: Some(400) }),
            issued(2, 1, 1),
            issued(4, 1, 1),
            Event::Asked(Asked { early: true, ..asked(EXACT, 0, 8, Reply::Pending) }),
        ]);
        run.awkward_uploads();
        let mut serials = [vec![RETRIED, UNSURE_COUNTED, OVERFULL, HOSTILE], vec![]];
        let mut unused = HOSTILE + 1..;
        for (window, serials) in serials.iter_mut().enumerate() {
            for region in 0..REGIONS {
                for serial in unused.by_ref().take(20 + 2 * region as usize) {
                    run.upload(
                        serial,
                        window,
                        warnings(&vec![region; region as usize % 5 + 1]),
                        &[Answer::Saved],
                    );
                    serials.push(serial);
                }
            }
            run.release(SERIAL, window, serials.iter().map(|serial| (*serial, vec![1])).collect());
            run.release(EXACT, window, truth(window).collect());
            for job in [NOISY, TWIN] {
                let rows = truth(window).map(|(cohort, values)| {
                    let noisy = |column| values[column] + noise(Place { job, window, cohort, column });
                    (cohort, vec![noisy(0), noisy(1)])
                });
                run.release(job, window, rows.filter(|(_, values)| values[0] >= THRESHOLD as i64).collect());
            }
        }
        let entries = ledger().into_iter().enumerate();
        run.0
            .extend(entries.map(|(at, logged)| Event::Entry(Entry { index: at as u64, id: id(at), logged })));
        run.0.push(Event::Clock(Clock { at_ms: 0, time: 0, speed: 3600.0 * 1000.0 / HOUR_MS as f64 }));
        run.0.push(Event::End(End { at_ms: 9000 }));
        run
    }

    pub fn judge(&self) -> Judgement {
        checker::judge(self.0.iter().cloned().map(Ok)).unwrap()
    }

    /// Adds an event just before the end.
    pub fn add(&mut self, event: Event) {
        self.0.insert(self.0.len() - 1, event);
    }

    pub fn log(&mut self, logged: Logged) {
        let at = self.0.iter().filter(|event| matches!(event, Event::Entry(_))).count();
        self.add(Event::Entry(Entry { index: at as u64, id: id(at), logged }));
    }

    pub fn fault(&mut self, at_ms: u64, action: &str, majority_of_disks_lost: bool) {
        self.add(Event::Fault(Fault {
            at_ms,
            action: action.into(),
            nodes: vec![],
            majority_of_disks_lost,
            groups_lost: vec![],
            every_disk_lost: false,
            striking_ms: 0,
        }));
    }

    pub fn rows(&mut self, job: u32, window: usize) -> &mut Vec<(u64, Vec<i64>)> {
        &mut find!(self, Numbers, |it| it.numbers == numbers(job, window)).rows
    }

    /// Changes every answer that had this release's numbers.
    pub fn answer(&mut self, job: u32, window: usize, reply: &Reply) {
        for event in &mut self.0 {
            match event {
                Event::Asked(it) if it.reply == Reply::Released(numbers(job, window)) => {
                    it.reply = reply.clone()
                }
                _ => {}
            }
        }
    }

    /// These all fall in the first window. [`truth`] says what they add.
    fn awkward_uploads(&mut self) {
        self.upload(RETRIED, 0, warnings(&[TINY_REGION, TINY_REGION + 1]), &[Answer::Unknown, Answer::Saved]);
        self.upload(UNSURE_COUNTED, 0, warnings(&[50]), &[Answer::Unknown]);
        self.upload(UNSURE_DROPPED, 0, warnings(&[50]), &[Answer::Unknown]);
        for serial in [UNSURE_COUNTED, UNSURE_DROPPED] {
            let (hash, answer) = (serial as u32, Answer::Closed);
            self.0.push(Event::Attempt(Attempt { serial, hash, sent_ms: 980, done_ms: 985, answer }));
        }
        self.upload(OVERFULL, 0, warnings(&[53, 52, 51, 54, 54, 54, 54]), &[Answer::Saved]);
        self.upload(
            STUFFED,
            0,
            Contents::Cells(vec![(SERIAL, STUFFED, 0), (EXACT, 56, 1)]),
            &[Answer::Refused],
        );
        self.0.push(Event::Cheated(Cheated {
            serial: STUFFED,
            token: BadToken::Spent,
            spent_by: Some(RETRIED),
        }));
        let cells = [EXACT, NOISY, TWIN].into_iter().flat_map(|job| [(job, 55, 300), (job, 55, 300)]);
        self.upload(
            HOSTILE,
            0,
            Contents::Cells(cells.chain([(SERIAL, HOSTILE, 0)]).collect()),
            &[Answer::Saved],
        );
    }

    fn upload(&mut self, serial: u64, window: usize, contents: Contents, answers: &[Answer]) {
        let (at_ms, slot, hash) = (10 + 2000 * window as u64, WINDOWS[window].start, serial as u32);
        let phone = (![HOSTILE, STUFFED].contains(&serial)).then_some(serial as u32);
        let drew = drew(serial, &contents);
        let sealed =
            Sealed { serial, at_ms, phone, slot, key: 0, offer: 0, checkpoint: 1, contents, hash, size: 200 };
        self.0.extend([Event::Sealed(sealed)].into_iter().chain(drew));
        let attempt =
            |&answer| Event::Attempt(Attempt { serial, hash, sent_ms: at_ms, done_ms: at_ms + 5, answer });
        self.0.extend(answers.iter().map(attempt));
    }

    fn release(&mut self, job: u32, window: usize, rows: Vec<(u64, Vec<i64>)>) {
        let (numbers, at_ms) = (numbers(job, window), 1000 + 2000 * window as u64);
        self.0.push(Event::Numbers(Numbers { numbers, hash: format!("numbers {numbers}"), rows }));
        let replies = [Reply::Pending, Reply::Released(numbers), Reply::Pending, Reply::Released(numbers)];
        self.0.extend(replies.map(|reply| Event::Asked(asked(job, window, at_ms, reply))));
    }
}

/// The cohorts of at least k uploads, with the awkward ones added by hand.
fn truth(window: usize) -> impl Iterator<Item = (u64, Vec<i64>)> {
    (0..REGIONS as i64).map(move |region| {
        let (uploads, count) = match (window, region) {
            (0, 50 | 53) => (1, 1),
            (0, 54 | 55) => (1, 3),
            _ => (0, 0),
        };
        let phones = 20 + 2 * region;
        (region as u64, vec![phones + uploads, phones * (region % 5 + 1).min(3) + count])
    })
}

/// The cohort of the first warning.
fn drew(serial: u64, contents: &Contents) -> Option<Event> {
    let Contents::Rows { warnings, .. } = contents else { return None };
    let rows = warnings.iter().filter(|row| row[0] <= REGIONS).count() as u64;
    let counts = [rows.min(3), rows.min(2), (rows > 3).into()];
    Some(Event::Drew(Drew { serial, job: SAMPLED, cohort: warnings[0][0], counts }))
}

fn warnings(regions: &[u64]) -> Contents {
    Contents::Rows { phone: vec![0], warnings: regions.iter().map(|region| vec![*region]).collect() }
}

/// To account 0, for day 0.
pub fn issued(at_ms: u64, request: u32, signature: u32) -> Event {
    Event::Issued(Issued { account: 0, day: 0, request, signature, sent_ms: at_ms, done_ms: at_ms + 1 })
}

pub fn asked(job: u32, window: usize, at_ms: u64, reply: Reply) -> Asked {
    Asked { job, slots: WINDOWS[window], sent_ms: at_ms, done_ms: at_ms + 1, early: false, reply }
}

fn job(number: u32) -> Job {
    let (column, size, max_count, k) = match number {
        SERIAL => (SERIAL_COLUMN, 1 << 36, None, 1),
        _ => ("region", REGIONS + 1, Some(3), 10),
    };
    let (budget, variances, threshold) = match number {
        SERIAL => (None, vec![0], k),
        EXACT => (None, vec![0, 0], k),
        _ => (Some((2.0, 1e-6)), VARIANCES.to_vec(), THRESHOLD),
    };
    let release =
        |slots| Scheduled { slots, share: (1, 1), variances: variances.clone(), gate: k, threshold };
    Job {
        job: number,
        id: id(2 + number as usize),
        name: format!("job {number}"),
        dimensions: vec![Dimension { column: column.into(), size }],
        max_count,
        narrow_count: None,
        max_cohorts: 2,
        k,
        slots: Slots { start: 0, end: 24 },
        budget,
        is_metered: false,
        releases: WINDOWS.map(release).into(),
    }
}

pub fn release_entry(job: u32, slots: Slots, numbers: u32) -> Logged {
    Logged::Release { job: id(2 + job as usize), slots, share: (1, 1), numbers: format!("numbers {numbers}") }
}

pub fn endorsement(endorser: Option<&str>, build: &str, days: std::ops::RangeInclusive<u32>) -> Logged {
    let (first_day, last_day) = days.into_inner();
    Logged::Endorsement {
        endorser: endorser.map(Into::into),
        subjects: vec![build.into(), id(CHIP)],
        first_day,
        last_day,
    }
}

fn ledger() -> Vec<Logged> {
    let slots = Slots { start: 0, end: 24 };
    let mut all = vec![
        Logged::Build { measurement: "v1".into() },
        Logged::Model { version: 1, files: vec!["weights".into()] },
    ];
    all.extend(vec![Logged::Job; 4]);
    all.push(Logged::Key { public: "key".into(), group: 0, slots });
    all.extend(["a", "b"].map(|name| endorsement(Some(name), "v1", 0..=44)));
    let (jobs, endorsements) = ((2..6).map(id).collect(), vec![id(7), id(8)]);
    all.push(Logged::Offer {
        slots,
        builds: vec![id(0)],
        endorsements,
        keys: vec![id(6)],
        jobs,
        models: vec![id(1)],
    });
    all.push(Logged::Chip);
    for (window, slots) in WINDOWS.into_iter().enumerate() {
        all.push(Logged::Close { public: "key".into(), slots, closing: "frozen".into() });
        all.extend((0..4).map(|job| release_entry(job, slots, numbers(job, window))));
    }
    all
}

pub fn id(index: usize) -> String {
    format!("{index:064x}")
}

/// The true checkpoint of this size.
pub fn checkpoint(checkpoint: u32, size: usize) -> Event {
    Event::Checkpoint(Checkpoint { checkpoint, size: size as u64, root: hex::encode(root(0, size)) })
}

/// By the recursive definition in RFC 6962.
fn root(start: usize, size: usize) -> Vec<u8> {
    if size == 1 {
        return hex::decode(id(start)).unwrap();
    }
    let left = size.next_power_of_two() / 2;
    digest(&SHA256, &[vec![1], root(start, left), root(start + left, size - left)].concat()).as_ref().to_vec()
}
