//! `tally schema`.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use front::api::Role;
use ledger_client::{Directory, SchemaVersion};
use query::Schema;

use crate::{
    job_file::{current_schema, read_schema},
    output::say,
    target::Target,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the schema that jobs are compiled against now
    Show {
        #[command(flatten)]
        target: Target,
    },
    /// Add tables, columns and values to a running deployment. Nothing can be taken away
    Apply {
        /// The whole new schema. Start from what `tally schema show` prints
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Show { target } => say!("{}", target.client(Role::Reader)?.schema().await?.trim_end()),
        Command::Apply { file, target } => apply(read_schema(&file)?, &target).await?,
    }
    Ok(())
}

/// The deployment's schema. It comes from a front, since an engineer's copy of `public/` may be out of date.
async fn apply((text, schema): (String, Schema), target: &Target) -> Result<()> {
    let deployment = target.folder.open()?;
    let ledger = deployment.ledger().context("only the operator, who has admin/, can change the schema")?;
    // The first call fails until a restored ledger is whole, and the second is never answered from behind.
    let mut directory = ledger.directory().await?;
    directory.merge(ledger.amend(&Directory::default()).await?.directory);
    let newest = &directory.schema;
    let before = match newest {
        Some(version) => version.text.parse()?,
        None => current_schema(&target.client(Role::Reader)?).await?,
    };
    let additions =
        schema.additions_to(&before).context("jobs and apps may rely on all that the schema has")?;
    let path = deployment.schema_path();
    // A ledger that has lost its disks may have none, or have been given an early one back.
    if let Ok((_, last)) = read_schema(&path) {
        schema
            .additions_to(&last)
            .with_context(|| format!("jobs and apps may rely on all that {} has", path.display()))?;
    }
    if newest.as_ref().is_none_or(|version| version.text != text) {
        let replaces = newest.as_ref().map(|it| it.serial);
        // The time as well, since a ledger that lost its disks may be given an earlier schema back after this one.
        let serial = replaces.map_or(0, |it| it.saturating_add(1)).max(platform::real_ms());
        let version = SchemaVersion { serial, text: text.clone(), replaces };
        let changes = Directory { schema: Some(version.clone()), ..Directory::default() };
        ensure!(
            ledger.amend_checked(directory.withdrawals().count(), &changes).await?
                && ledger.amend(&Directory::default()).await?.directory.schema == Some(version),
            "somebody else changed the deployment at the same time; start again from `tally schema show`"
        );
    }
    fs::write(&path, text)
        .with_context(|| format!("the schema is applied, but {} was not written", path.display()))?;
    if additions.is_empty() {
        say!("The schema is applied. It adds no table, column or value.");
    } else {
        say!("Added {}.", additions.join(", "));
        say!("Jobs can use them now. Ship {} in the app: older apps skip such jobs.", path.display());
        say!(
            "If a running job sums, averages or ranks a column that is now wider, its results are marked as outgrown."
        );
    }
    Ok(())
}
