//! `tally schema`.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use configuration::Configuration;
use front::api::Role;
use query::Schema;

use crate::{job_file::read_schema, output::say, target::Target};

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

async fn apply((text, schema): (String, Schema), target: &Target) -> Result<()> {
    let deployment = target.folder.open()?;
    deployment.ledger().context("only the operator, who has admin/, can change the schema")?;
    let replace = |config: &mut Configuration| {
        let before = std::mem::replace(&mut config.document.schema, text.clone()).parse()?;
        let additions =
            schema.additions_to(&before).and_then(|it| schema.check_follows(&before).map(|()| it));
        additions.context("jobs and apps may rely on all that the schema has")
    };
    let (additions, path) = (deployment.configure(replace).await?, deployment.schema_path());
    // It may be a link to the app's own copy.
    platform::replace_public_file(fs::canonicalize(&path).unwrap_or(path.clone()), text.as_bytes())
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
