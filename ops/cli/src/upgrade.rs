//! `tally upgrade`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use deployment::{Core, Group, Survey, Upgrade};
use front::api::Role;
use protocol::Hash;
use transport::Bytes;

use crate::{files, group, output::say, target::Target};

#[derive(clap::Args)]
pub struct Args {
    /// The new tally-aggregator
    build: PathBuf,
    /// The source commit from which auditors can build the same bytes
    #[arg(long)]
    commit: String,
    /// How the groups that succeed Raft groups save uploads: raft or segments. Nodes stay nodes [default: segments]
    #[arg(long)]
    core: Option<Core>,
    #[command(flatten)]
    when: group::When,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { build, commit, core, when, target }: Args) -> Result<()> {
    let (binary, folder) = (Bytes::from(files::read(&build)?), &target.folder);
    let measurement = Hash::of(&binary);
    ensure!(
        is_aggregator(&binary),
        "{} is not a tally-aggregator, or is cut short. Nothing was logged",
        build.display()
    );
    let (publisher, survey) = (target.client(Role::Publisher)?, &mut Survey::of(&folder.open()?).await?);
    if core == Some(Core::Raft) {
        survey.require_a_raft_group()?;
    }
    let core = core.unwrap_or_default();
    survey.require_runnable(&binary, core)?;
    let mut upgrade = survey.begin_upgrade_as(&publisher, binary.clone(), &commit, core).await?;
    say!("Build {measurement} is logged.");
    if folder.open()?.trial_endorsers()?.is_empty() {
        say!(
            "Its groups will not be ready until its endorsers have run: tally endorse build --commit {commit}"
        );
    }
    let is_unready = !upgrade.new.is_empty() && !upgrade.new.iter().any(|group| survey.is_ready(group.id));
    let has_work = !upgrade.old.is_empty() || is_unready;
    if has_work {
        group::tell_folders(&upgrade.new, folder);
    }
    if survey.has_shards_to_switch(measurement) {
        say!(
            "Waiting for most nodes of each triple to run it... To call this off, upgrade to the old build."
        );
        survey.switch_shards(measurement).await?;
    }
    let mut is_finished = !has_work;
    while !is_finished {
        survey.wait_until_ready(&upgrade.new).await?;
        survey.require_another_running(&upgrade.old, false).await?;
        is_finished = survey.finish_upgrade(&mut upgrade, &binary).await?;
        if !is_finished {
            group::tell_folders(&upgrade.new, folder);
        }
    }
    let Upgrade { new, old, .. } = upgrade;
    // One that was drained earlier must not count as the group that a day has left.
    let hurried = if old.is_empty() { Vec::new() } else { survey.drained_groups()? };
    when.apply(survey, &hurried).await?;
    if has_work {
        group::tell_added(survey, &new).await?;
        group::tell_drained(survey, &old, folder).await?;
    }
    if let Some(day) = survey.switched_from(measurement) {
        say!("Uploads go to build {} from {}.", measurement.short(), group::midnight(day));
        return Ok(());
    }
    let is_still_offered =
        |group: &Group| group.build != Some(measurement) && survey.drained_from(group.id).is_some();
    match survey.groups()?.iter().any(is_still_offered) {
        true => {
            say!("Uploads go to build {} once its groups serve.", measurement.short())
        }
        false => say!("New uploads go to build {}.", measurement.short()),
    }
    Ok(())
}

/// It guards against mistakes only, and does not run the file.
pub fn is_aggregator(file: &[u8]) -> bool {
    is_whole_program(file) && has_aggregators_marker(file)
}

/// Whether `file` has the marker from the aggregator's `main.rs`. It is spelt otherwise here, so that `tally` does not have it.
fn has_aggregators_marker(file: &[u8]) -> bool {
    let marker = "this program is a tally aggregator".replace(' ', "_");
    file.windows(marker.len()).any(|bytes| bytes == marker.as_bytes())
}

/// Whether `file` is a little-endian 64-bit ELF file that reaches the end of its table of sections, which comes last.
fn is_whole_program(file: &[u8]) -> bool {
    let Some(header) = file.first_chunk::<64>().filter(|header| header.starts_with(b"\x7fELF\x02\x01"))
    else {
        return false;
    };
    let number = |bytes: &[u8]| bytes.iter().rev().fold(0, |number, byte| number << 8 | u128::from(*byte));
    let (start, entry_bytes, entries) =
        (number(&header[40..48]), number(&header[58..60]), number(&header[60..62]));
    start + entry_bytes * entries <= file.len() as u128
}
