//! `tally audit`. It reads no secret, and no file of a deployment but those in `public/`.

mod entries;
mod print;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use audit::{Auditor, Error, Fault, Finding, FormerEndorser, Memory, Report, Source};
use indicatif::ProgressBar;
use phone::Evidence;
use platform::Clock;
use protocol::{Domain, EndorserKey, Slot, Trust, decode};
use rustls::ClientConfig;
use serde_json::json;
use tlog::{Ed25519, Signed};

use self::print::Printer;
use crate::{files::read, output::period, release};

const FOLLOW_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 passed, 1 failed, 2 a mistake on this side, 3 no verdict. See docs/auditing.md."
)]
pub struct Args {
    #[command(subcommand)]
    subject: Option<Subject>,
    /// A front, or any server of its public files [default: the first in the fronts.txt beside the policy]
    #[arg(long, global = true)]
    url: Option<String>,
    /// The trust.toml that phones carry [default: public/trust.toml in --dir]
    #[arg(long, global = true, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// The endorsers.toml that phones carry [default: the one beside the policy]
    #[arg(long, global = true, value_name = "FILE")]
    endorsers: Option<PathBuf>,
    /// Where to ask the witnesses what they have cosigned [default: any witnesses.toml beside the policy]
    #[arg(long, global = true, value_name = "FILE")]
    witnesses: Option<PathBuf>,
    /// The deployment's folder, if --policy is not given
    #[arg(long, global = true, env = "TALLY_DIR", default_value = crate::target::DEFAULT, value_name = "FOLDER")]
    dir: PathBuf,
    /// Where the last checkpoint is remembered [default: beside the policy, as NAME.checkpoint]
    #[arg(long, global = true, value_name = "FILE")]
    state: Option<PathBuf>,
    /// TLS authorities to accept besides the system's [default: any ca.pem beside the policy]
    #[arg(long, global = true, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Judge the checkpoint's age by a test deployment's clock, such as the demo's, in place of the real one
    #[arg(long, value_name = "FILE")]
    test_clock: Option<PathBuf>,
    /// Keep watching until Ctrl-C, or until the log itself fails a check
    #[arg(long)]
    follow: bool,
    /// Print each result as one line of JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// List the log's entries
    Entries,
    /// Print one entry of the log in full
    Entry {
        /// Its index, or at least 8 digits of its id
        entry: String,
    },
    /// Download a logged build of the aggregator, and check it against its measurement
    Build {
        /// The first digits of its measurement [default: the newest]
        measurement: Option<String>,
        /// Where to save it
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Check a release against its entry in the ledger and its quote, and print its numbers
    Release {
        /// As `tally release get --format raw` writes it
        file: PathBuf,
        /// A release of the job `coverage`, in the same format. Give one for each day, to get the estimates that readers get
        #[arg(long, value_name = "FILE")]
        coverage: Vec<PathBuf>,
    },
    /// Check that evidence proves a fork. Offline, unless --url is given
    Evidence {
        /// As a phone or an audit kept it, in JSON
        file: PathBuf,
    },
}

/// How a command ends. The numbers are its exit status.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Passed = 0,
    Failed = 1,
    Mistake = 2,
    Unknown = 3,
}

pub async fn run(args: Args) -> ExitCode {
    let printer = Printer::new(args.json);
    let outcome =
        carry_out(&args, &printer).await.and_then(|verdict| crate::output::check_written().map(|()| verdict));
    ExitCode::from(outcome.unwrap_or_else(|error| printer.error(&error)) as u8)
}

async fn carry_out(args: &Args, printer: &Printer) -> Result<Verdict> {
    let auditor = || args.auditor(printer.spinner());
    match &args.subject {
        None if args.follow => follow(args, printer).await,
        None => audit_once(args, printer).await,
        Some(Subject::Entries) => entries::list(auditor()?, printer).await,
        Some(Subject::Entry { entry }) => entries::show(auditor()?, entry, printer).await,
        Some(Subject::Build { measurement, output }) => {
            entries::download_build(auditor()?, measurement.as_deref(), output, printer).await
        }
        Some(Subject::Release { file, coverage }) => check_release(args, file, coverage, printer).await,
        Some(Subject::Evidence { file }) => check_evidence(args, file, printer).await,
    }
}

async fn audit_once(args: &Args, printer: &Printer) -> Result<Verdict> {
    let clock = Clock::new(args.test_clock.as_deref())?;
    let report = args.auditor(printer.spinner())?.audit(clock.now()).await?;
    printer.report(&report);
    Ok(Verdict::of(&report))
}

/// Ends with the last verdict. An outage is waited out, but leaves none until it is over.
async fn follow(args: &Args, printer: &Printer) -> Result<Verdict> {
    let clock = Clock::new(args.test_clock.as_deref())?;
    let (told_to_stop, mut auditor) = (platform::shutdown_signal(), args.auditor(printer.spinner())?);
    let (mut last, mut verdict, mut cut_off) = (None::<Report>, Verdict::Unknown, false);
    let watch = async {
        loop {
            match auditor.audit(clock.now()).await {
                Ok(report) => {
                    printer.news(last.as_ref(), &report, cut_off);
                    (verdict, last, cut_off) = (Verdict::of(&report), Some(report), false);
                }
                Err(Error::Unreachable(_)) if cut_off => {}
                Err(error @ Error::Unreachable(_)) => {
                    let unknown = printer.error(&error.into());
                    (verdict, cut_off) = (if verdict == Verdict::Failed { verdict } else { unknown }, true);
                }
                // A front that is behind may catch up.
                Err(error @ Error::Caught(Finding { fault: Fault::Withheld, .. })) => {
                    if !cut_off || verdict != Verdict::Failed {
                        (verdict, cut_off) = (printer.error(&error.into()), true);
                    }
                }
                Err(error) => return error,
            }
            tokio::time::sleep(FOLLOW_EVERY).await;
        }
    };
    tokio::select! {
        error = watch => Err(error.into()),
        () = told_to_stop => Ok(verdict),
    }
}

async fn check_release(args: &Args, file: &Path, coverage: &[PathBuf], printer: &Printer) -> Result<Verdict> {
    let (bytes, mut auditor) = (read(file)?, args.auditor(printer.spinner())?);
    let (job, checked) = auditor.check_release(&bytes).await?;
    let (release, build) = (checked.release(), checked.build());
    let distrusted = deployment::Deployment::distrusted_beside(&args.policy())?;
    if checked.rests_on_any(&distrusted) {
        let text = "The release is logged, but rests on a build or a chip that you distrust.";
        return Ok(printer.conclude(Verdict::Failed, text, json!({ "distrusted": true })));
    }
    if checked.is_too_large() {
        let text = format!("Passed: the endorsed build {} found this release too large.", build.short());
        return Ok(printer.conclude(Verdict::Passed, &text, json!({ "too_large": true, "build": build })));
    }
    let mut domains = Vec::new();
    for dimension in &job.dimensions {
        domains.push(match &dimension.domain {
            Domain::Listed { blob, .. } => Domain::Names(decode(&auditor.source().blob(blob).await?)?),
            domain => domain.clone(),
        });
    }
    let schema = deployment::Deployment::schema_beside(&args.policy())?.map(results::Schemas::from);
    let mut measured = Vec::new();
    for file in coverage {
        let (_, other) = auditor.check_release(&read(file)?).await?;
        measured.extend((!other.rests_on_any(&distrusted)).then(|| other.release().clone()));
    }
    let logged = results::Logged::of(auditor.catalog(), &job, release.slots, schema.as_ref());
    let lacking = logged
        .wanted()
        .into_iter()
        .filter(|it| !measured.iter().any(|has| (has.job, has.slots) == (it.job, it.slots)));
    let ask = |it: protocol::ReleaseEntry| {
        format!(
            "For its coverage, give --coverage with the release of job {} for {}.",
            it.job.short(),
            period(it.slots)
        )
    };
    let notes: String = release::bounds(&job)
        .into_iter()
        .chain(lacking.map(ask))
        .map(|it| crate::output::one_line(&it) + "\n")
        .collect();
    let report = results::label(&job, &domains, release, checked.hash(), logged.with(&measured, &job));
    let Some(report) = report.map(|report| report.raised_by(checked.raised_by())) else {
        return Ok(printer.conclude(
            Verdict::Failed,
            "The release is logged, but does not fit its job.",
            json!({}),
        ));
    };
    let text = format!(
        "{}, {}\n\n{}\n{notes}\nPassed: the ledger's entry names these numbers, and the endorsed build {} produced them.\n\
         The number of check-ins is the one that the operator's hosts logged, which no quote covers.",
        job.name,
        period(release.slots),
        release::as_table(&report),
        build.short(),
    );
    let release = results::Presented::of(&job, report);
    Ok(printer.conclude(Verdict::Passed, &text, json!({ "release": release, "build": build })))
}

/// Here it is the evidence that passes or fails, not the log.
async fn check_evidence(args: &Args, file: &Path, printer: &Printer) -> Result<Verdict> {
    let evidence: Evidence = serde_json::from_slice(&read(file)?)
        .with_context(|| format!("{} is not evidence", file.display()))?;
    let policy = args.trust()?.ledger;
    let conclude =
        |verdict, code: &str, text: &str| Ok(printer.conclude(verdict, text, json!({ "evidence": code })));
    match audit::proves_fork(&evidence, &policy) {
        Ok(true) => return conclude(Verdict::Passed, "fork", "Proven: the log has signed two histories."),
        Err(why) => return conclude(Verdict::Failed, "not-genuine", &format!("This is no evidence: {why}")),
        Ok(false) if args.url.is_some() => {}
        Ok(false) => {
            let text = "Undecided: the log signed both checkpoints, but nothing here shows that they conflict.\n\
                        Add --url to compare each with the public log.";
            return conclude(Verdict::Unknown, "undecided", text);
        }
    }
    let mut auditor = args.auditor(printer.spinner())?;
    for note in [&evidence.ours, &evidence.theirs] {
        match auditor.check_checkpoint(&Signed::verify(note, &policy.log, &Ed25519)?).await {
            Ok(()) => {}
            Err(Error::Caught(found)) if found.fault == Fault::Fork => {
                return conclude(Verdict::Passed, "fork", &format!("Proven: {}", found.detail));
            }
            Err(why) => return conclude(Verdict::Unknown, "undecided", &format!("Undecided: {why}")),
        }
    }
    conclude(Verdict::Failed, "consistent", "This is no evidence: both checkpoints are of the public log.")
}

/// Each line of the file, if there is one, is a key and the last date on which it counted.
fn former_endorsers(path: &Path) -> Result<Vec<FormerEndorser>> {
    let listed: BTreeMap<String, String> =
        if path.exists() { deployment::read_toml(path)? } else { BTreeMap::new() };
    let read = |(key, date): (&String, &String)| -> Result<_> {
        let midnight: jiff::Timestamp = format!("{date}T00:00Z").parse()?;
        let last_day = Slot::at(midnight.as_second().try_into()?).day();
        Ok(FormerEndorser { key: EndorserKey(key.parse()?), last_day })
    };
    let former: Result<_> = listed.iter().map(read).collect();
    former.with_context(|| format!("each line of {} must be like KEY = \"2030-01-31\"", path.display()))
}

impl Args {
    fn policy(&self) -> PathBuf {
        self.policy.clone().unwrap_or_else(|| self.dir.join("public/trust.toml"))
    }

    fn trust(&self) -> Result<Trust> {
        let trust: Trust =
            deployment::read_toml(&self.policy()).context("--policy must name a trust.toml")?;
        trust.ledger.check()?;
        Ok(trust)
    }

    fn auditor(&self, spinner: ProgressBar) -> Result<Auditor> {
        let (trust, policy) = (self.trust()?, self.policy());
        let fronts = || fs::read_to_string(policy.with_file_name("fronts.txt")).ok();
        let url = self.url.clone().or_else(|| Some(format!("https://{}", fronts()?.lines().next()?)));
        let source = Source::new(&url.context("say where the log is, with --url")?, self.tls()?)?;
        let source = source.with_progress(move |file| spinner.set_message(file.to_owned()));
        let memory = Memory(self.state.clone().unwrap_or_else(|| policy.with_extension("checkpoint")));
        let endorsers = self.endorsers.clone().unwrap_or_else(|| policy.with_file_name("endorsers.toml"));
        let former = former_endorsers(&endorsers.with_file_name("former-endorsers.toml"))?;
        let endorsers =
            deployment::read_toml(&endorsers).context("--endorsers must name the app's endorsers.toml")?;
        let beside = Some(policy.with_file_name("witnesses.toml")).filter(|path| path.exists());
        let (mut addresses, mut stock) = Default::default();
        if let Some(path) = self.witnesses.clone().or(beside) {
            (addresses, stock) = (deployment::witness_addresses(&path)?, deployment::stock_witnesses(&path)?);
            // The file comes from the operator, and one that names nobody must not pass for the auditor's choice to ask nobody.
            let is_named = |key: &tlog::VerifierKey| {
                addresses.contains_key(key.name()) || stock.iter().any(|it| it.key == *key)
            };
            let names_some = trust.ledger.witnesses.iter().any(is_named);
            anyhow::ensure!(names_some, "the witnesses.toml names none of the policy's witnesses");
        }
        let auditor = Auditor::new(trust, endorsers, source, &addresses, memory)?;
        Ok(auditor.with_former(former).with_stock_witnesses(&stock)?)
    }

    fn tls(&self) -> Result<Arc<ClientConfig>> {
        let beside = Some(self.policy().with_file_name("ca.pem")).filter(|path| path.exists());
        tls_trusting(self.ca.clone().or(beside).as_deref())
    }
}

/// For a server of public files, whose certificate is from one of this machine's authorities or of those in `ca`.
pub fn tls_trusting(ca: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(platform::system_authorities(ca)?).with_no_client_auth().into())
}

impl Verdict {
    fn of(report: &Report) -> Self {
        if report.findings.is_empty() { Self::Passed } else { Self::Failed }
    }
}
