//! What engineers were told: every release comes, never early, and always the same.

use std::collections::BTreeMap;

use crate::{
    evidence::Evidence,
    findings::{Check, Findings, Span},
    history::{Asked, Job, Numbers, Reply, Scheduled, Slots},
    losses::Losses,
};

/// A release whose numbers an engineer saw.
pub struct Released<'a> {
    pub job: &'a Job,
    pub terms: &'a Scheduled,
    /// From the first answer that had any.
    pub numbers: &'a Numbers,
    /// From the sealing of its first upload to that answer.
    pub span: Span,
}

impl std::fmt::Display for Released<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "\"{}\", {}", self.job.name, self.terms.slots)
    }
}

/// Returns every scheduled release that came, by job and then in the order of its schedule.
pub fn judge<'a>(evidence: &'a Evidence, losses: &Losses, findings: &mut Findings) -> Vec<Released<'a>> {
    let firsts = first_final_answers(evidence, findings);
    let mut released = Vec::new();
    for job in evidence.jobs.values() {
        for terms in &job.releases {
            let first = firsts.get(&(job.job, terms.slots));
            let sealed = evidence.by_slot.range(terms.slots.start..terms.slots.end);
            let from = sealed.map(|(_, places)| evidence.uploads[places[0]].at_ms).min();
            let to = first.map_or(u64::MAX, |asked| asked.done_ms);
            let span = Span(from.unwrap_or(to), to);
            let name = || format!("\"{}\", {}", job.name, terms.slots);
            let failure = match first.map(|asked| &asked.reply) {
                Some(Reply::Released(numbers)) => {
                    released.push(Released { job, terms, numbers: &evidence.numbers[numbers], span });
                    None
                }
                Some(Reply::Lost) => match losses.of_release(job, terms.slots, to) {
                    Some(loss) => {
                        findings.excuse(format!("{} was reported lost, since {loss}", name()));
                        None
                    }
                    None if evidence.all_lost_ms.is_some_and(|lost_ms| lost_ms <= to) => {
                        findings.excuse_beyond_repair(format!("{} was reported lost", name()));
                        None
                    }
                    None => Some("was reported lost, though no disks that held it had been"),
                },
                Some(Reply::NotCollected) => (evidence.uploads_to(job, terms.slots))
                    .any(|place| evidence.uploads[place].saved)
                    .then_some("was reported as not collected, though uploads to it were acknowledged"),
                Some(Reply::Unaffordable) => Some("was reported unaffordable, though its job scheduled it"),
                _ if evidence.all_lost_ms.is_some() => {
                    findings.excuse_beyond_repair(format!("{} never came", name()));
                    None
                }
                _ => match losses.of_numbers(job, terms.slots, last_pending_ms(evidence, job, terms.slots)) {
                    Some(loss) => {
                        findings.excuse(format!("{} was charged and never came, since {loss}", name()));
                        None
                    }
                    None => Some("never came"),
                },
            };
            findings.case_during(span, Check::ReleasesArrive, failure.is_none(), || {
                format!("{} {}", name(), failure.unwrap_or_default())
            });
        }
    }
    released
}

fn last_pending_ms(evidence: &Evidence, job: &Job, slots: Slots) -> u64 {
    let its = evidence.asked.iter().filter(|asked| (asked.job, asked.slots) == (job.job, slots));
    its.filter(|asked| asked.reply == Reply::Pending).map(|asked| asked.done_ms).max().unwrap_or(0)
}

/// Holds every later final answer to the first. "Not yet" may follow numbers, from a server that is cut off.
///
/// Only once every server has lost its disk may "lost" follow numbers, or they it. The numbers then stand as the first
/// answer, and are judged like any others.
fn first_final_answers<'a>(
    evidence: &'a Evidence,
    findings: &mut Findings,
) -> BTreeMap<(u32, Slots), &'a Asked> {
    let mut firsts = BTreeMap::<_, &Asked>::new();
    for asked in &evidence.asked {
        let (job, span) = (&evidence.jobs[&asked.job], Span(asked.sent_ms, asked.done_ms));
        let name = || format!("\"{}\", {}", job.name, asked.slots);
        let has_numbers = matches!(asked.reply, Reply::Released(_));
        if asked.early && !matches!(asked.reply, Reply::Failed(_)) {
            findings.case_during(span, Check::EarlyRefused, !has_numbers, || {
                format!("{} was released at {} ms, before its end", name(), asked.done_ms)
            });
        }
        if has_numbers && !job.releases.iter().any(|terms| terms.slots == asked.slots) {
            findings.case_during(span, Check::NumbersAreCharged, false, || {
                format!("{} was released, but is not in the job's schedule", name())
            });
        }
        if matches!(asked.reply, Reply::Pending | Reply::Failed(_)) {
            continue;
        }
        let Some(&first) = firsts.get(&(asked.job, asked.slots)) else {
            firsts.insert((asked.job, asked.slots), asked);
            continue;
        };
        let lost_with_every_disk = |it: &Asked| {
            it.reply == Reply::Lost && evidence.all_lost_ms.is_some_and(|lost_ms| lost_ms <= it.done_ms)
        };
        if matches!(first.reply, Reply::Released(_)) && lost_with_every_disk(asked) {
            findings.excuse_beyond_repair(format!("{} was served, and later reported lost", name()));
        } else if has_numbers && lost_with_every_disk(first) {
            findings.excuse_beyond_repair(format!("{} was reported lost, and later served", name()));
            firsts.insert((asked.job, asked.slots), asked);
        } else {
            findings.case_during(span, Check::SameAnswer, asked.reply == first.reply, || {
                format!("{} was {:?}, and at {} ms {:?}", name(), first.reply, asked.done_ms, asked.reply)
            });
        }
    }
    firsts
}
