//! `tally upgrade`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use deployment::{Core, Survey};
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
    #[arg(long, hide = true)]
    core: Option<Core>,
    #[command(flatten)]
    when: group::When,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { build, commit, core: _, when, target }: Args) -> Result<()> {
    let (binary, folder) = (Bytes::from(files::read(&build)?), &target.folder);
    let measurement = Hash::of(&binary);
    ensure!(
        is_aggregator(&binary),
        "{} is not a tally-aggregator, or is cut short. Nothing was logged",
        build.display()
    );
    deployment::require_runs_on_nodes(&binary)?;
    let (publisher, survey) = (target.client(Role::Publisher)?, &mut Survey::of(&folder.open()?).await?);
    let new = survey.begin_upgrade_as(&publisher, binary, &commit).await?;
    say!("Build {measurement} is logged.");
    if folder.open()?.trial_endorsers()?.is_empty() {
        say!(
            "Its groups will not be ready until its endorsers have run: tally endorse build --commit {commit}"
        );
    }
    if !new.is_empty() {
        group::tell_folders(&new, folder);
    }
    if survey.has_shards_to_switch(measurement) {
        say!(
            "Waiting for most nodes of each triple to run it... To call this off, upgrade to the old build."
        );
        survey.switch_shards(measurement).await?;
    }
    survey.wait_until_ready(&new).await?;
    when.apply(survey, &[]).await?;
    group::tell_added(survey, &new).await?;
    match survey.switched_from(measurement) {
        Some(day) => say!("Uploads go to build {} from {}.", measurement.short(), group::midnight(day)),
        None => say!("New uploads go to build {}.", measurement.short()),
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
