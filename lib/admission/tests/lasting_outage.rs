//! Which jobs an outage of half of the fleet marks, by a real log.

#[allow(dead_code)]
#[path = "../../../enclave/protocol/tests/protocol/fixtures.rs"]
mod fixtures;

use admission::hours_uneven;
use fixtures::{chip_entry, hours, job, kind, quoted, terms, trust};
use protocol::{Catalog, Close, Closing, Entry, Hash, KeyTerms, ReleaseEntry, Slots, encode};
use question::{CHECK_INS, Notes, Question};

fn day(number: u8) -> Slots {
    hours(24 * u32::from(number), 24 * u32::from(number) + 24)
}

struct Log(Catalog);

impl Log {
    fn push(&mut self, entry: Entry) -> Hash {
        self.0.push(encode(&entry).into()).unwrap();
        entry.id()
    }

    /// The key that is made from `secret` counts so many `uploads` in each of `slots`.
    fn count(&mut self, secret: u8, slots: Slots, uploads: u64) {
        self.push(Entry::Key(quoted(KeyTerms { slots, ..terms(secret) }, 1)));
        let closing = Closing::Frozen { mark: Hash::default(), uploads };
        self.push(Entry::Close(Close { key: terms(secret).public, slots, closing }));
    }

    /// Logs a job that runs for one day, and charges its release.
    fn release(&mut self, name: &str, slots: Slots) -> (Hash, Slots) {
        let job = self.push(Entry::Job(job(|job| {
            (job.name, job.question) = (name.into(), Question::of(CHECK_INS).text());
            let fleet_since = (name == "shrunk").then(|| day(10).start);
            job.notes = Notes { fleet_since, ..Notes::default() }.text();
            (job.slots, job.releases) = (slots, vec![kind(24, "1/1")]);
        })));
        let (share, numbers) = (privacy::Fraction::ONE, Hash::default());
        self.push(Entry::Release(ReleaseEntry { job, slots, share, numbers, is_too_large: false }));
        (job, slots)
    }
}

#[test]
fn every_job_is_marked_unless_it_says_that_the_fleet_has_shrunk_for_good() {
    let (mut log, mut releases) = (Log(Catalog::new(trust().into())), Vec::new());
    log.push(chip_entry(1));
    for number in 0..30 {
        log.count(number, day(number), if number < 10 { 100_000 } else { 50_000 });
        let names = [("old", 5), ("soon-after", 13), ("a-week-after", 17), ("shrunk", 17)];
        for (name, _) in names.iter().filter(|(_, first)| [*first, 29].contains(&number)) {
            releases.push(log.release(name, day(number)));
        }
    }
    let marks = |log: &Log| releases.iter().map(|it| hours_uneven(&log.0, &it.0, it.1)).collect::<Vec<_>>();
    assert_eq!(marks(&log), [0, 24, 24, 0, 24, 24, 24, 0]);

    // Closes that come late would make the days of the outage full, and the last days before it larger.
    for number in 2..30 {
        log.count(100 + number, day(number), 50_000);
    }
    assert_eq!(marks(&log), [0, 24, 24, 0, 24, 24, 24, 0], "a mark never changes");
}

#[test]
fn an_outage_from_a_deployments_second_day_is_marked_whatever_is_logged_later() {
    let (mut log, mut releases) = (Log(Catalog::new(trust().into())), Vec::new());
    log.push(chip_entry(1));
    for number in 11..20 {
        log.count(number, day(number), if number == 11 || number >= 18 { 100_000 } else { 50_000 });
        releases.push(log.release("young", day(number)));
    }
    let marks = |log: &Log| releases.iter().map(|it| hours_uneven(&log.0, &it.0, it.1)).collect::<Vec<_>>();
    let at_first = marks(&log);
    assert_eq!(at_first[1..7], [24; 6]);

    // These would make the deployment older.
    for number in 5..11 {
        log.count(number, day(number), 200_000);
    }
    assert_eq!(marks(&log), at_first, "a mark never changes");
}
