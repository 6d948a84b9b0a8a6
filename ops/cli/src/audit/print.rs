//! An audit's results, for people or as JSON.

use std::collections::BTreeSet;

use audit::{Endorser, Error, Finding, JobAccount, Loss, Reader, Report};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::{Value, json};

use super::Verdict;
use crate::output::{date, length, period, say, table};

/// Of builds and of models, in text. JSON has them all.
const NEWEST_SHOWN: usize = 8;

pub struct Printer {
    json: bool,
    spinner: ProgressBar,
}

impl Printer {
    pub fn new(json: bool) -> Self {
        Self { json, spinner: ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear) }
    }

    /// Shows what is being fetched, until the first result is printed.
    pub fn spinner(&self) -> ProgressBar {
        self.spinner.clone()
    }

    /// Prints `text`, or else `fields` with `ok` added.
    pub fn conclude(&self, verdict: Verdict, text: &str, mut fields: Value) -> Verdict {
        self.spinner.finish_and_clear();
        self.spinner.set_draw_target(indicatif::ProgressDrawTarget::hidden());
        fields["ok"] = (verdict == Verdict::Passed).into();
        match verdict {
            _ if self.json => say!("{fields}"),
            Verdict::Mistake => eprintln!("{}", harmless(text)),
            _ => say!("{}", text.lines().map(harmless).collect::<Vec<_>>().join("\n")),
        }
        verdict
    }

    pub fn error(&self, error: &anyhow::Error) -> Verdict {
        let fields = json!({ "error": format!("{error:#}") });
        match error.downcast_ref() {
            Some(Error::Caught(found)) => {
                self.conclude(Verdict::Failed, &finding(found), json!({ "findings": [found] }))
            }
            Some(Error::Unreachable(why)) => {
                self.conclude(Verdict::Unknown, &format!("No verdict: {why}"), fields)
            }
            Some(Error::Local(_)) | None => {
                self.conclude(Verdict::Mistake, &format!("error: {error:#}"), fields)
            }
        }
    }

    pub fn report(&self, report: &Report) {
        self.conclude(Verdict::of(report), &whole(report), json!(report));
    }

    /// What has changed since `last`, if anything has, or if the server is back `after_outage`.
    pub fn news(&self, last: Option<&Report>, report: &Report, after_outage: bool) {
        let Some(last) = last else { return self.report(report) };
        if !after_outage && (last.size, &last.findings) == (report.size, &report.findings) {
            return;
        }
        let time = date(report.witnessed_time);
        let mut lines =
            vec![format!("{time} UTC  {} entries, extending the {} seen before", report.size, last.size)];
        let builds = report.builds.iter().skip(last.builds.len());
        lines.extend(builds.map(|build| format!("  new build {}", build.measurement.short())));
        lines.extend(
            report
                .models
                .iter()
                .skip(last.models.len())
                .map(|model| format!("  new model {}", model.version)),
        );
        lines.extend(report.jobs.iter().skip(last.jobs.len()).map(|job| format!("  new job {}", asked(job))));
        let is_new = |reader: &&Reader| last.readers.iter().all(|old| old.measurement != reader.measurement);
        let new_readers = report.readers.iter().filter(is_new);
        lines.extend(new_readers.map(|reader| format!("  new reader {}", reader.measurement.short())));
        if report.loss_worst != last.loss_worst {
            lines.push(format!("  a phone's worst 28 days now cost {}", loss(&report.loss_worst)));
        }
        lines.extend(
            report.notes.iter().filter(|it| !last.notes.contains(it)).map(|note| format!("Note: {note}")),
        );
        lines.extend(report.findings.iter().filter(|it| !last.findings.contains(it)).map(finding));
        self.conclude(Verdict::of(report), &lines.join("\n"), json!(report));
    }
}

fn whole(report: &Report) -> String {
    let Report { deployment, size, blobs_checked, keys_checked, .. } = report;
    let history = report.extends.map_or("first seen now, and remembered".into(), |old| {
        format!("extends the {old} entries seen before")
    });
    let builds = report
        .builds
        .iter()
        .map(|it| format!("{} (commit {})", it.measurement.short(), harmless(&it.commit)));
    let mut lines = vec![
        format!("Deployment {deployment}\n"),
        format!("ledger     {size} entries, witnessed at {} UTC", date(report.witnessed_time)),
        format!("history    {history}"),
        format!("witnesses  {}", witnesses(report)),
        format!("builds     {}", newest(builds.collect())),
        format!(
            "models     {}",
            newest(report.models.iter().map(|model| model.version.to_string()).collect())
        ),
        format!("checked    the hashes of {blobs_checked} blobs, and the quotes of {keys_checked} keys\n"),
    ];
    if !report.readers.is_empty() {
        let heading = ["READER", "PUBLISHED", "KEYS", "CAN READ WHAT IS SENT TO THEM"];
        lines.push(table(heading, report.readers.iter().map(reader)) + "\n");
    }
    lines.push(
        table(["ENDORSER", "UNTIL (UTC)", "VOUCHES FOR"], report.endorsers.iter().map(endorser)) + "\n",
    );
    if !report.jobs.is_empty() {
        let heading = ["JOB", "FROM (UTC)", "FOR", "RELEASES", "DELTA", "EPSILON", "SPENT", "LEFT"];
        lines.push(table(heading, report.jobs.iter().map(job)) + "\n");
        // A job's terms share its name and its question.
        let questions = BTreeSet::from_iter(report.jobs.iter().map(asked));
        lines.push(Vec::from_iter(questions).join("\n") + "\n");
    }
    lines.push("What one installation of the app can lose in 28 days, across all jobs".into());
    lines.push(format!("until now  {}", loss(&report.loss_now)));
    lines.push(format!("at worst   {}\n", loss(&report.loss_worst)));
    lines.extend(report.notes.iter().map(|note| format!("Note: {note}")));
    lines.extend(report.findings.iter().map(finding));
    lines.extend(report.findings.is_empty().then(|| "Passed.".to_owned()));
    lines.join("\n")
}

fn witnesses(Report { witnesses: answers, findings, .. }: &Report) -> String {
    let answered = answers.iter().filter(|answer| answer.size.is_some()).count();
    match (answered, answers.len()) {
        (_, 0) => "not asked, so the last 36 hours could be hidden; give --witnesses".into(),
        (answered, asked) if answered == asked => format!("all {asked} were asked, and answered"),
        // With too few there would be a finding, or no report.
        (answered, asked) if findings.is_empty() => {
            format!("{answered} of {asked} answered, which is enough")
        }
        (answered, asked) => {
            format!("only {answered} of {asked} answered, so the last 36 hours could be hidden")
        }
    }
}

fn endorser(Endorser { name, subjects, last_day, .. }: &Endorser) -> Vec<String> {
    let until = last_day.map_or("-".into(), |day| date(day.slots().end.time()));
    vec![name.clone(), until, newest(subjects.iter().map(ToString::to_string).collect())]
}

fn reader(Reader { measurement, published, keys, slots }: &Reader) -> Vec<String> {
    let published = if *published { "yes" } else { "no" };
    vec![measurement.short(), published.to_owned(), keys.to_string(), period(*slots)]
}

fn job(JobAccount { name, slots, releases, spending, .. }: &JobAccount) -> Vec<String> {
    let budget = spending.map_or(vec!["-".into(), "no noise".into()], |it| {
        let epsilons =
            [it.budget.epsilon, it.epsilon_spent, it.epsilon_left].map(|epsilon| format!("{epsilon:.2}"));
        [format!("{:.0e}", it.budget.delta)].into_iter().chain(epsilons).collect()
    });
    [vec![harmless(name), date(slots.start.time()), length(slots.len()), releases.to_string()], budget]
        .concat()
}

fn asked(job: &JobAccount) -> String {
    harmless(&format!("{}: {}", job.name, job.question))
}

fn loss(&Loss { jobs, jobs_without_noise, epsilon, epsilon_without_meter, delta }: &Loss) -> String {
    match (jobs, jobs_without_noise) {
        (0, _) => "nothing".into(),
        (_, 0) => format!(
            "epsilon {epsilon:.2} with its meter, {epsilon_without_meter:.2} with no meter (delta {delta:.0e}), to {jobs} job(s)"
        ),
        _ => format!("no bound: {jobs_without_noise} of {jobs} job(s) add no noise"),
    }
}

fn finding(found: &Finding) -> String {
    let place = found.entry.map(|index| format!(" (entry {index})")).unwrap_or_default();
    format!("FAILED {}{place}: {}", found.fault, harmless(&found.detail))
}

fn newest(all: Vec<String>) -> String {
    match all.len().saturating_sub(NEWEST_SHOWN) {
        _ if all.is_empty() => "none".into(),
        0 => all.join(", "),
        older => format!("{}, and {older} older", all[older..].join(", ")),
    }
}

/// The operator writes names, and could write one that redraws the terminal or passes for a verdict.
pub fn harmless(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
