//! `tally refill-ledger`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use audit::{Auditor, Memory, Source};
use deployment::{Operator, Role};

use crate::{audit::tls_trusting, output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Any server of the log's public files, such as a cache or an auditor's copy [default: the first front]
    #[arg(long)]
    url: Option<String>,
    /// Have an upgrade from release 0.1 go on without the later groups, API tokens and schema, which no disk has any more
    #[arg(long, conflicts_with = "url")]
    settings_lost: bool,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { url, settings_lost, folder }: Args) -> Result<()> {
    let deployment = folder.open()?;
    if settings_lost {
        deployment.ledger()?.give_up_directory().await.context("see `tally status`")?;
        say!(
            "The ledger goes on with the settings that it has. To list the later groups again, run `tally group add`."
        );
        say!("Then weigh the groups, apply public/schema.toml, and create the API's tokens again.");
        return Ok(());
    }
    let first_front = deployment.fronts()?.first().map(|front| format!("https://{front}"));
    let url = url.or(first_front).context("say where a copy of the log is, with --url")?;
    let (source, scratch) =
        (Source::new(&url, tls_trusting(Some(&deployment.ca_path()))?)?, tempfile::tempdir()?);
    let memory = Memory(scratch.path().join("checkpoint"));
    let mut copy = Auditor::new(
        deployment.trust()?,
        deployment.endorsers()?,
        source,
        &BTreeMap::new(),
        transport::PlainText::Refused,
        memory,
    )?;
    let head = copy.catch_up().await.with_context(|| format!("cannot read the log at {url}"))?;

    let nodes = deployment.topology()?.nodes();
    let replicas = nodes.iter().filter(|node| node.role == Role::Ledger);
    let statuses = Operator::new(&deployment)?.statuses(replicas).await;
    let published = statuses.iter().flatten().map(|status| status.log_size.unwrap_or(0)).min().unwrap_or(0);
    let missing = copy.catalog().entries().get(published as usize..).unwrap_or_default();
    deployment.ledger()?.refill(head.note(), missing).await.context("see `tally status`, and try again")?;
    say!("The ledger has all {} entries of that copy.", head.checkpoint().size);
    say!("It goes on once three witnesses have cosigned no more than that: see `tally status`.");
    Ok(())
}
