//! `tally release sync`. Each file appears whole or not at all, and is noted as current only afterwards. So a run may be cut off anywhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use front::api::{self, Role, VerifiedJob, VerifyingClient};
use protocol::{Day, Hash, Slot};
use query::days::{ByDay, MAX_DAYS_AGO};
use results::{Export, Format, ReleaseStanding, ReleaseSummary, Selection};

use crate::{
    output::{date, length, one_line, say},
    target::Target,
};

/// In each name's folder. It has the [basis](VerifyingClient::basis) of each file that is current, by its path there.
const BASES: &str = ".bases";
/// Also there. It takes the files whose numbers are now refused, so that a warehouse no longer reads them.
const REFUSED: &str = ".refused";
/// What file systems allow.
const MAX_NAME_BYTES: usize = 255;
const LOCK: &str = ".lock";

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

/// What one file holds.
struct Wanted {
    /// In its name's folder, with no ending.
    path: String,
    /// One release, or all that have an instalment of one day.
    releases: Vec<ReleaseSummary>,
    selection: Selection,
}

struct Copier {
    client: VerifyingClient,
    format: Format,
    new: usize,
    rewritten: usize,
}

pub async fn run(Args { destination, format, target }: Args) -> Result<()> {
    let jobs = target.client(Role::Reader)?.jobs().await?;
    let lock = fs::create_dir_all(&destination).and_then(|()| File::create(destination.join(LOCK)));
    let lock = lock.with_context(|| format!("cannot write to {}", destination.display()))?;
    lock.try_lock().with_context(|| format!("another run may be writing to {}", destination.display()))?;
    let mut copier = Copier { client: target.verifying_client().await?, format, new: 0, rewritten: 0 };
    let mut failures = 0;
    // One job that fails must not keep back the others.
    for name in BTreeSet::from_iter(jobs.iter().filter(|it| it.releases_charged > 0).map(|it| &it.name)) {
        if let Err(why) = copier.copy_name(name, destination.join(folder_name(name))).await {
            eprintln!("{}", one_line(&format!("{name}: {why:#}")));
            failures += usize::from(why.downcast_ref().and_then(api::Error::code) != Some("not_a_reader"));
        }
    }
    say!("Files written: {} new, {} changed.", copier.new, copier.rewritten);
    ensure!(failures == 0, "{failures} job(s) are not up to date; the next run goes on from here");
    Ok(())
}

impl Copier {
    async fn copy_name(&mut self, name: &str, folder: PathBuf) -> Result<()> {
        let (releases, mut jobs) = (self.client.releases(name).await?, BTreeMap::new());
        for id in BTreeSet::from_iter(releases.iter().map(|it| it.job)) {
            jobs.insert(id, self.client.job(name, id).await?);
        }
        // Without it, every file is only checked again.
        let known = fs::read(folder.join(BASES)).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let known: BTreeMap<String, Hash> = known.unwrap_or_default();
        let (mut bases, mut outcome) = (known.clone(), Ok(()));
        let files = wanted(&jobs, &releases, ReleaseStanding::Released);
        // Its build was endorsed when it was copied.
        for file in wanted(&jobs, &releases, ReleaseStanding::Unattested) {
            let path = format!("{}.{}", file.path, self.format.name());
            if files.iter().all(|it| it.path != file.path) {
                bases.remove(&path);
                set_aside(&folder, &path)?;
            }
        }
        for file in files {
            let (path, basis) =
                (format!("{}.{}", file.path, self.format.name()), self.basis(&jobs, &file).await);
            if known.get(&path) == Some(&basis) && folder.join(&path).exists() {
                continue;
            }
            bases.remove(&path);
            match self.copy(&jobs, &file, folder.join(&path)).await {
                Ok(is_settled) => bases.extend(is_settled.then_some((path, basis))),
                // What went wrong with one release need not hold for later ones.
                Err(why) if matches!(why.downcast_ref(), Some(api::Error::Unattested(_))) => {
                    set_aside(&folder, &path)?;
                    outcome = Err(why);
                }
                Err(why) => {
                    outcome = Err(why);
                    break;
                }
            }
        }
        if bases != known {
            platform::replace_file(folder.join(BASES), &serde_json::to_vec(&bases)?)?;
        }
        outcome
    }

    async fn basis(&self, jobs: &BTreeMap<Hash, VerifiedJob>, file: &Wanted) -> Hash {
        let mut all = Vec::new();
        for &ReleaseSummary { job, slots, standing, .. } in &file.releases {
            all.extend(standing.code().bytes());
            if standing == ReleaseStanding::Released {
                all.extend(self.client.basis(&jobs[&job], slots).await.0);
            }
        }
        Hash::of(&all)
    }

    /// Returns whether the file will stay the same for as long as its basis does.
    async fn copy(
        &mut self,
        jobs: &BTreeMap<Hash, VerifiedJob>,
        file: &Wanted,
        path: PathBuf,
    ) -> Result<bool> {
        let (out, not_out): (Vec<ReleaseSummary>, Vec<_>) =
            file.releases.iter().partition(|it| it.standing == ReleaseStanding::Released);
        let mut export = Export::new(out.iter().map(|it| &jobs[&it.job].job), file.selection)?;
        let (mut is_settled, unfit) = (true, "the front's release does not fit its job");
        for ReleaseSummary { job, slots, .. } in &out {
            let release = self.client.release(&jobs[job], *slots).await?;
            is_settled &= release.is_settled;
            export.add(&jobs[job].job, release.report).context(unfit)?;
        }
        let (bytes, old) = (export.finish(&not_out).context(unfit)?.write(self.format), fs::read(&path).ok());
        if old.as_ref() != Some(&bytes) {
            let folder = path.parent().expect("it is in a name's folder");
            fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
            platform::replace_file(&path, &bytes)?;
            *if old.is_some() { &mut self.rewritten } else { &mut self.new } += 1;
        }
        Ok(is_settled)
    }
}

/// Moves the file at `path` in a name's `folder` out of the mirror, if there is one.
fn set_aside(folder: &Path, path: &str) -> Result<()> {
    let (file, refused) = (folder.join(path), folder.join(REFUSED));
    if !file.exists() {
        return Ok(());
    }
    // With another ending, since a pattern such as `**/*.csv` may look into any folder.
    let moved = fs::create_dir_all(&refused)
        .and_then(|()| fs::rename(&file, refused.join(path.replace('/', "_") + REFUSED)));
    moved.with_context(|| format!("cannot move {} aside", file.display()))
}

/// The files for those of a name's `releases` that have this `standing`. They are of these `jobs`.
fn wanted(
    jobs: &BTreeMap<Hash, VerifiedJob>,
    releases: &[ReleaseSummary],
    standing: ReleaseStanding,
) -> Vec<Wanted> {
    let is_out = |it: &&ReleaseSummary| it.standing == standing;
    let by_day = BTreeSet::from_iter(jobs.iter().filter(|it| ByDay::of(&it.1.job).is_some()).map(|it| it.0));
    let (instalments, others): (Vec<ReleaseSummary>, Vec<_>) =
        releases.iter().partition(|it| by_day.contains(&it.job));
    let hour = |start: Slot| date(start.time()).replace(' ', "T").replace(":00", "");
    let mut files = Vec::new();
    for &release @ ReleaseSummary { job: id, slots, .. } in others.iter().filter(is_out) {
        // A job's last release can be of several kinds.
        for hours in jobs[&id].job.releases.iter().map(|kind| kind.length) {
            let selection = Selection { hours: Some(hours), ..Selection::default() };
            if selection.includes(&jobs[&id].job, slots) {
                let path = format!("{}/{}-{}", length(hours), hour(slots.start), id.short());
                files.push(Wanted { path, releases: vec![release], selection });
            }
        }
    }
    for day in days_told(&instalments, is_out).into_iter().map(Day::slots) {
        let selection = Selection { hours: None, from: Some(day.start.0), to: Some(day.end.0) };
        let releases = instalments.iter().copied().filter(|it| selection.has_start(it.slots.start, true));
        let path = format!("by-event-date/{}", query::days::label(day.start.day()));
        files.push(Wanted { path, releases: releases.collect(), selection });
    }
    files
}

/// The days of events that have an instalment among those of a job's `releases` which are out. It may be any but the first, which
/// is in the next day's release.
fn days_told(releases: &[ReleaseSummary], is_out: impl Fn(&&ReleaseSummary) -> bool) -> BTreeSet<Day> {
    let out = BTreeSet::from_iter(releases.iter().filter(is_out).map(|it| it.slots.start.day().0));
    let firsts = releases.iter().map(|it| it.slots.start.day().0);
    let told = firsts.filter(|first| out.range(*first..first + MAX_DAYS_AGO).next().is_some());
    told.filter_map(|first| first.checked_sub(1)).map(Day).collect()
}

/// Anyone who may create a job chooses its name, so it must not choose a path.
fn folder_name(job: &str) -> String {
    let is_plain = |at: usize, it: char| it.is_alphanumeric() || it == '-' || at > 0 && "_.".contains(it);
    let escaped = |it: char| it.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect();
    let name: String = job
        .char_indices()
        .map(|(at, it)| if is_plain(at, it) { it.to_string() } else { escaped(it) })
        .collect();
    if name.len() <= MAX_NAME_BYTES {
        return name;
    }
    // No other folder has a tilde.
    let ending = format!("~{}", Hash::of(job.as_bytes()));
    name[..name.floor_char_boundary(MAX_NAME_BYTES - ending.len())].to_owned() + &ending
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_events_has_a_file_though_its_first_instalment_is_not_out() {
        use ReleaseStanding::{Lost, NotCollected, Open, Released};
        let release = |(day, standing)| ReleaseSummary {
            job: Hash::default(),
            slots: Day(day).slots(),
            share: privacy::Fraction::ONE,
            standing,
            hours_missed: 0,
        };
        let releases =
            Vec::from_iter((10..).zip([Released, NotCollected, Lost, Released, Open]).map(release));
        assert_eq!(days_told(&releases, |it| it.standing == Released), [9, 10, 11, 12].map(Day).into());
    }

    #[test]
    fn a_name_cannot_lead_out_of_the_folder_or_hide_in_it_or_share_anothers() {
        assert_eq!(
            ["../a b", "/x", "città-1.a", "_a", "€", " AC", "%2Fx"].map(super::folder_name),
            ["%2E.%2Fa%20b", "%2Fx", "città-1.a", "%5Fa", "%E2%82%AC", "%20AC", "%252Fx"]
        );
    }

    #[test]
    fn the_longest_names_have_folders_of_their_own() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["🔥".repeat(25), "🔥".repeat(24) + "é", " ".repeat(99) + "a"] {
            std::fs::create_dir(folder.path().join(super::folder_name(&name))).unwrap();
        }
    }
}
