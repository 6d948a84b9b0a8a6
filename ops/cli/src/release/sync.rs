//! `tally release sync`. The files are its only state, and each appears whole or not at all. So a run may be cut off anywhere.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use front::api::{Format, ReleaseStanding, Role, Selection, Table, VerifiedJob, VerifyingClient};
use protocol::{Day, Slot, Slots};
use query::days::{ByDay, MAX_DAYS_AGO};

use crate::{
    output::{date, length, one_line, say},
    target::Target,
};

#[derive(clap::Args)]
pub struct Args {
    /// Where the files are kept. It is made if it is missing
    #[arg(value_name = "DESTINATION")]
    destination: PathBuf,
    /// csv, jsonl or parquet
    #[arg(long, default_value = "parquet")]
    format: Format,
    #[command(flatten)]
    target: Target,
}

struct Copier {
    client: VerifyingClient,
    destination: PathBuf,
    format: Format,
    written: usize,
}

pub async fn run(Args { destination, format, target }: Args) -> Result<()> {
    let jobs = target.client(Role::Reader)?.jobs().await?;
    let mut copier = Copier { client: target.verifying_client().await?, destination, format, written: 0 };
    let mut failures = 0;
    // One job that fails must not keep back the others.
    for name in BTreeSet::from_iter(jobs.iter().filter(|it| it.releases_charged > 0).map(|it| &it.name)) {
        if let Err(why) = copier.copy_name(name).await {
            eprintln!("{}", one_line(&format!("{name}: {why:#}")));
            failures += usize::from(!why.downcast_ref().is_some_and(front::api::Error::is_for_other_readers));
        }
    }
    say!("Wrote {} file(s).", copier.written);
    ensure!(failures == 0, "{failures} job(s) are not up to date; the next run goes on from here");
    Ok(())
}

impl Copier {
    async fn copy_name(&mut self, name: &str) -> Result<()> {
        let mut out = self.client.releases(name).await?;
        out.retain(|it| it.standing == ReleaseStanding::Released);
        let mut days = BTreeSet::new();
        for id in BTreeSet::from_iter(out.iter().map(|it| it.job)) {
            let job = self.client.job(name, id).await?;
            for slots in out.iter().filter(|it| it.job == id).map(|it| it.slots) {
                match ByDay::of(&job.job) {
                    Some(_) => days.extend(slots.start.day().0.checked_sub(1).map(Day)),
                    None => self.copy_release(&job, slots).await?,
                }
            }
        }
        self.copy_days(name, &days).await
    }

    async fn copy_release(
        &mut self,
        verified @ VerifiedJob { job, .. }: &VerifiedJob,
        slots: Slots,
    ) -> Result<()> {
        // A job's last release can be of several kinds.
        for hours in job.releases.iter().map(|kind| kind.length) {
            let path = self.path(&job.name, &length(hours), slots.start, &format!("-{}", job.id().short()));
            if (Selection { hours: Some(hours), ..Selection::default() }).includes(job, slots)
                && !path.exists()
            {
                let (mut table, release) = (Table::default(), self.client.release(verified, slots).await?);
                table.add_rows(job, &release.report).context("the front's release does not fit its job")?;
                self.write(&path, &table)?;
            }
        }
        Ok(())
    }

    /// The release that brings a new day brings instalments of those before it. They are written first, so that none is left out of date.
    async fn copy_days(&mut self, name: &str, days: &BTreeSet<Day>) -> Result<()> {
        for &day in days {
            let path = |day: &Day| self.path(name, "by-event-date", day.slots().start, "");
            if days.range(day..Day(day.0 + MAX_DAYS_AGO)).any(|later| !path(later).exists()) {
                let (path, Slots { start, end }) = (path(&day), day.slots());
                let selection = Selection { hours: None, from: Some(start.0), to: Some(end.0) };
                let (table, _) = self.client.export(name, selection).await?;
                self.write(&path, &table)?;
            }
        }
        Ok(())
    }

    fn path(&self, name: &str, kind: &str, start: Slot, suffix: &str) -> PathBuf {
        let hour = date(start.time()).replace(' ', "T").replace(":00", "");
        self.destination
            .join(folder_name(name))
            .join(kind)
            .join(format!("{hour}{suffix}.{}", self.format.name()))
    }

    fn write(&mut self, path: &Path, table: &Table) -> Result<()> {
        let folder = path.parent().expect("it is in a job's folder");
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        platform::replace_file(path, &table.write(self.format))?;
        self.written += 1;
        Ok(())
    }
}

/// Anyone who may create a job chooses its name, so it must not choose a path.
fn folder_name(job: &str) -> String {
    let is_plain = |it: char| it.is_alphanumeric() || "-_".contains(it);
    let escaped = |it: char| it.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect();
    job.chars().map(|it| if is_plain(it) { it.to_string() } else { escaped(it) }).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_jobs_name_cannot_lead_out_of_the_folder() {
        assert_eq!(
            ["../a b", "/x", "città-1"].map(super::folder_name),
            ["%2E%2E%2Fa%20b", "%2Fx", "città-1"]
        );
    }

    #[test]
    fn two_names_never_share_a_folder() {
        assert_eq!(["€", " AC"].map(super::folder_name), ["%E2%82%AC", "%20AC"]);
    }
}
