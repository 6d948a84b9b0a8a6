//! `tally model`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use deployment::Survey;
use front::api::Role;

use crate::{
    output::say,
    target::{Folder, Target},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Log a model, for good. Phones run no model that is not logged
    Publish {
        /// A folder that holds the model's files and nothing else. They become public
        folder: PathBuf,
        /// What jobs will call `model_version`
        #[arg(long)]
        version: u32,
        #[command(flatten)]
        target: Target,
    },
    /// Stop offering a model, for good. Phones drop it at their next check-in
    Retire {
        /// Its version
        version: u32,
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Publish { folder, version, target } => publish(&folder, version, &target).await,
        Command::Retire { version, folder } => {
            Survey::of(&folder.open()?).await?.retire_model(version).await?;
            say!("Model {version} is retired, and no longer offered.");
            Ok(())
        }
    }
}

async fn publish(folder: &Path, version: u32, target: &Target) -> Result<()> {
    let client = target.client(Role::Publisher)?;
    let files =
        read_files(folder).with_context(|| format!("cannot read a model from {}", folder.display()))?;
    let names = files.iter().map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(", ");
    let published = client.publish_model(version, files).await?;
    say!("Model {version} ({names}) is entry {} of the ledger.", published.index);
    Ok(())
}

fn read_files(folder: &Path) -> Result<Vec<(String, Vec<u8>)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().into_string().ok().context("a file's name is not UTF-8")?;
        ensure!(entry.path().is_file(), "{name} is not a file; a model's folder holds only files");
        files.push((name, fs::read(entry.path())?));
    }
    files.sort();
    Ok(files)
}
