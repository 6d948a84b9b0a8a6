//! Adding the faults to the fleet's history, and having it judged.

use std::{collections::BTreeSet, fs, io, ops::Range, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use checker::history::{Answer, Event, Fault, Undone, read};
use protocol::{Entry, Hash};

use crate::faults::{Peers, Record};

/// Fails if the history at `path`, whose times count from `began`, breaks a promise. Returns how many receipts a later
/// build gave.
///
/// Everyone who knew of the receipts that came in the time `unmarked` may have forgotten them. So those promise nothing, if the
/// log calls their slots unverified.
pub fn judge(
    path: &str,
    faults: &[Record],
    began: Duration,
    unmarked: Option<Range<Duration>>,
) -> Result<usize> {
    let history = fs::read(path).context("the fleet left no history")?;
    String::from_utf8_lossy(&history).lines().for_each(|line| tracing::debug!(target: "history", "{line}"));
    let mut events = read(&history[..]).collect::<io::Result<Vec<_>>>()?;
    let unverified = in_unverified_slots(&events);
    for event in &mut events {
        if let (Event::Attempt(attempt), Some(unmarked)) = (event, &unmarked)
            && attempt.answer == Answer::Saved
            && unverified.contains(&attempt.serial)
            && unmarked.start <= began + Duration::from_millis(attempt.done_ms)
            && began + Duration::from_millis(attempt.sent_ms) <= unmarked.end
        {
            attempt.answer = Answer::Unknown;
        }
    }
    let by_a_later_build = receipts_of_a_later_build(&events);
    let mut events = events.into_iter().map(Ok);
    let start = events.next();
    let struck = faults.iter().flat_map(|fault| events_of(fault, began)).map(Ok);
    let judgement = checker::judge(start.into_iter().chain(struck).chain(events))?;
    eprintln!("{judgement}");
    let findings = judgement.promises.iter().flat_map(|promise| &promise.checks);
    let mut broken = findings.filter(|finding| finding.violations > 0).map(|finding| {
        format!(
            "{} is broken {} times: {}",
            finding.check,
            finding.violations,
            finding.examples.first().map_or("", |it| it)
        )
    });
    if let Some(broken) = broken.next() {
        bail!(broken);
    }
    // A lost majority can take every slot of so short a run. The judge has checked each excuse, but had nothing to count.
    let has_lost_slots = faults.iter().any(|fault| fault.majority_lost.is_some())
        && judgement.excused.iter().any(|excuse| excuse.contains("was reported lost"));
    let needs_a_release = ["acknowledged-counted", "numbers-are-charged"];
    let is_excused = |gap: &String| {
        let check = gap.strip_prefix("the run had no case for ");
        has_lost_slots && check.is_some_and(|check| needs_a_release.contains(&check))
    };
    ensure!(judgement.gaps.iter().all(is_excused), "{}", judgement.gaps.join("; "));
    Ok(by_a_later_build)
}

/// The serial numbers of the uploads whose releases tell readers that they may be short.
fn in_unverified_slots(events: &[Event]) -> BTreeSet<u64> {
    let (mut logged, mut uploads) = (BTreeSet::new(), Vec::new());
    for event in events {
        match event {
            Event::Entry(entry) => _ = logged.insert(&entry.id),
            Event::Sealed(upload) => uploads.push(upload),
            _ => {}
        }
    }
    let mark = |slot| Entry::Nonce(Hash::of(format!("tally unverified slot {slot}\n").as_bytes())).id();
    uploads.iter().filter(|it| logged.contains(&mark(it.slot).to_string())).map(|it| it.serial).collect()
}

fn receipts_of_a_later_build(events: &[Event]) -> usize {
    let (mut first_build, mut keys, mut uploads, mut receipts) = (None, BTreeSet::new(), BTreeSet::new(), 0);
    for event in events {
        match event {
            Event::Key(key) if *first_build.get_or_insert(&key.build) != &key.build => {
                _ = keys.insert(key.key)
            }
            Event::Sealed(upload) if keys.contains(&upload.key) => _ = uploads.insert(upload.serial),
            Event::Attempt(it) if it.answer == Answer::Saved && uploads.contains(&it.serial) => receipts += 1,
            _ => {}
        }
    }
    receipts
}

fn events_of(fault: &Record, began: Duration) -> impl Iterator<Item = Event> {
    let ms = move |time: Duration| time.saturating_sub(began).as_millis() as u64;
    let struck = Event::Fault(Fault {
        at_ms: ms(fault.at),
        action: fault.action.to_owned(),
        nodes: fault.servers.clone(),
        majority_of_disks_lost: fault.majority_lost.is_some(),
        groups_lost: if let Some(Peers::Group(group)) = fault.majority_lost {
            vec![group]
        } else {
            Vec::new()
        },
        every_disk_lost: false,
        striking_ms: 0,
    });
    let undone =
        fault.undone.map(|undone| Event::Undone(Undone { at_ms: ms(undone), began_ms: ms(fault.at) }));
    [struck].into_iter().chain(undone)
}
