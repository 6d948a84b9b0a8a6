//! `tally model`.

use std::{
    fs,
    io::{IsTerminal, stderr, stdin},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use deployment::Survey;
use front::api::Role;
use indicatif::HumanBytes;

use crate::{
    model_files::{ModelFile, ModelFiles},
    output::{harmless, say},
    target::{Folder, Target},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Log a model, for good. Phones run no model that is not logged
    Publish {
        /// The model's file, or its folder. Everything in that becomes public, but for hidden files
        path: PathBuf,
        /// What jobs will call `model_version`
        #[arg(long)]
        version: u32,
        /// Give it to no phone until `tally rollout start` does
        #[arg(long)]
        candidate: bool,
        #[command(flatten)]
        go: GoAhead,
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

#[derive(clap::Args)]
pub struct GoAhead {
    /// Do not ask first. It asks only at a terminal
    #[arg(long, short)]
    yes: bool,
    /// Only list the files
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Publish { path, version, candidate, go, target } => {
            publish(&path, version, candidate, go, &target).await
        }
        Command::Retire { version, folder } => {
            Survey::of(&folder.open()?).await?.retire_model(version).await?;
            say!("Model {version} is retired, and no longer offered.");
            Ok(())
        }
    }
}

async fn publish(path: &Path, version: u32, is_candidate: bool, go: GoAhead, target: &Target) -> Result<()> {
    let cannot_read = || format!("cannot read a model from {}", path.display());
    let ModelFiles { shown, hidden } = ModelFiles::at(path).with_context(cannot_read)?;
    let names = shown.iter().map(|file| file.name.as_str()).collect::<Vec<_>>().join(", ");
    let preview = preview(&shown, &hidden);
    if go.dry_run {
        say!("{preview}");
        return Ok(());
    }
    eprintln!("{}", harmless(&preview));
    let client = target.client(Role::Publisher)?;
    let value = question::Value::Integer(version.into());
    if client.schema_or(None).await.is_ok_and(|it| it.may_describe("model_version", &value) == Some(false)) {
        eprintln!(
            "warning: the schema's model_version cannot hold {version}. Apps pass over this model while another is \
             offered, and those that run it are missing from counts by model_version. Widen the column with \
             `tally schema apply`, and ship that schema in the app."
        );
    }
    ensure!(
        go.yes || !(stdin().is_terminal() && stderr().is_terminal()) || is_confirmed()?,
        "nothing was published"
    );
    let files = shown.into_iter().map(|file| Ok((file.name, fs::read(file.path)?)));
    let files = files.collect::<Result<Vec<_>>>().with_context(cannot_read)?;
    let published = match is_candidate {
        true => client.publish_candidate(version, files).await?,
        false => client.publish_model(version, files).await?,
    };
    say!("Model {version} ({names}) is entry {} of the ledger.", published.index);
    Ok(())
}

fn preview(shown: &[ModelFile], hidden: &[String]) -> String {
    let mut lines = vec!["Anyone will be able to download these files, for good:".to_owned()];
    for file in shown {
        let link = if file.is_elsewhere { format!(", from {}", file.path.display()) } else { String::new() };
        lines.push(format!("  {} ({}{link})", file.name, HumanBytes(file.bytes)));
    }
    if !hidden.is_empty() {
        lines.push(format!("These are hidden, and are left out: {}", hidden.join(", ")));
    }
    lines.join("\n")
}

fn is_confirmed() -> Result<bool> {
    eprint!("Publish them? [y/N] ");
    let answer = stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
