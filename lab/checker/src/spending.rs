//! What the ledger charged for the numbers that engineers saw.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{
    answers::Released,
    evidence::Evidence,
    fates::Fate,
    findings::{Check, Findings},
    history::{Job, Logged, Slots},
    losses::Losses,
};

type Share = (u32, u32);

/// A `release` entry.
struct Charge<'a> {
    index: u64,
    share: Share,
    numbers: &'a str,
}

pub fn judge(
    evidence: &Evidence,
    released: &[Released],
    fates: &[Fate],
    losses: &Losses,
    findings: &mut Findings,
) {
    let mut charges = HashMap::<&str, BTreeMap<Slots, Vec<Charge>>>::new();
    let mut closes = HashMap::<&str, Vec<(u64, Slots)>>::new();
    for entry in &evidence.entries {
        match &entry.logged {
            Logged::Release { job, slots, share, numbers } => {
                let charge = Charge { index: entry.index, share: *share, numbers };
                charges.entry(job).or_default().entry(*slots).or_default().push(charge);
            }
            Logged::Close { public, slots, .. } => {
                closes.entry(public).or_default().push((entry.index, *slots))
            }
            _ => {}
        }
    }
    // A group that lost a majority of its disks may forget a draw. It is the ledger that stops the second.
    let once = |job: &Job, slots: Slots, all: &[Charge], findings: &mut Findings| {
        let repeats = all[1..].iter().enumerate();
        let forgotten_in: Option<Vec<_>> =
            repeats.map(|(earlier, repeat)| losses.of_noise(slots, earlier, repeat.index as usize)).collect();
        for loss in forgotten_in.iter().flatten() {
            findings.excuse(format!("\"{}\", {slots} has {} entries, since {loss}", job.name, all.len()));
        }
        forgotten_in.is_some()
    };
    let served: BTreeSet<_> = released.iter().map(|release| (&release.job.id, release.terms.slots)).collect();
    for job in evidence.jobs.values() {
        let logged = charges.get(job.id.as_str()).into_iter().flatten();
        // A second draw tends to displace the one that was charged, so that neither is served.
        for (slots, all) in logged.clone().filter(|(slots, _)| !served.contains(&(&job.id, **slots))) {
            let holds = once(job, *slots, all, findings);
            findings.case(Check::ChargedOnce, holds, || {
                format!("\"{}\", slots {}..{} has {} entries", job.name, slots.start, slots.end, all.len())
            });
        }
        shares_fit(job, "logged", logged.map(|(slots, all)| (*slots, all[0].share)), findings);
        shares_fit(job, "scheduled", job.releases.iter().map(|terms| (terms.slots, terms.share)), findings);
    }
    for release in released {
        let Released { job, terms, numbers, span } = *release;
        let all = charges.get(job.id.as_str()).and_then(|all| all.get(&terms.slots));
        let first = all.map(|all| &all[0]);
        let charged = first.is_some_and(|it| it.numbers == numbers.hash && same(it.share, terms.share));
        findings.case_during(span, Check::NumbersAreCharged, charged, || {
            format!("{release}: the ledger's first entry for it is missing, or is for other numbers or another share")
        });
        let (Some(all), Some(first)) = (all, first) else { continue };
        let holds = once(job, terms.slots, all, findings);
        findings
            .case_during(span, Check::ChargedOnce, holds, || format!("{release} has {} entries", all.len()));

        let counted = evidence.uploads_to(job, terms.slots).filter(|place| fates[*place] == Fate::Counts);
        let mut used = BTreeSet::new();
        used.extend(counted.map(|place| (evidence.uploads[place].key, evidence.uploads[place].slot)));
        for (key, slot) in used {
            let mut closes = closes.get(evidence.keys[&key].public.as_str()).into_iter().flatten();
            let closed = closes.any(|(index, slots)| *index < first.index && slots.contains(slot));
            findings.case_during(span, Check::ClosedBeforeRelease, closed, || {
                format!("{release} was logged before key {key} closed slot {slot}")
            });
        }
    }
}

/// Each slot's shares sum to at most 1, exactly.
fn shares_fit(job: &Job, whose: &str, shares: impl Iterator<Item = (Slots, Share)>, findings: &mut Findings) {
    let mut by_slot = BTreeMap::<u32, Vec<Share>>::new();
    for (slots, share) in shares {
        let within = slots.start.max(job.slots.start)..slots.end.min(job.slots.end);
        within.for_each(|slot| by_slot.entry(slot).or_default().push(share));
    }
    for (slot, shares) in by_slot {
        let left = shares.iter().try_fold((1u128, 1u128), |(left, whole), &(n, d)| {
            let rest = left.checked_mul(d.into())?.checked_sub(whole.checked_mul(n.into())?)?;
            Some((rest, whole.checked_mul(d.into())?))
        });
        findings.case(Check::SharesFit, left.is_some_and(|(_, whole)| whole > 0), || {
            format!("\"{}\" has {whose} the shares {shares:?} in slot {slot}", job.name)
        });
    }
}

fn same(a: Share, b: Share) -> bool {
    u64::from(a.0) * u64::from(b.1) == u64::from(b.0) * u64::from(a.1)
}
