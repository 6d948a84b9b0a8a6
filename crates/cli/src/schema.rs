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
    let newest = ledger.directory().await?.schema;
    let before = match &newest {
        Some(version) => version.text.parse()?,
        None => current_schema(&target.client(Role::Reader)?).await?,
    };
    let additions =
        schema.additions_to(&before).context("jobs and apps may rely on all that the schema has")?;
    if newest.as_ref().is_none_or(|version| version.text != text) {
        let version = SchemaVersion { serial: newest.map_or(1, |it| it.serial + 1), text: text.clone() };
        ledger.amend(&Directory { schema: Some(version.clone()), ..Directory::default() }).await?;
        ensure!(
            ledger.directory().await?.schema <= Some(version),
            "somebody else applied a schema at the same time; start again from `tally schema show`"
        );
    }
    let path = deployment.schema_path();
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
