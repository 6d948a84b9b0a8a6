//! `tally refill-ledger`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use audit::{Auditor, Memory, Source};
use deployment::{Deployment, Operator, Role};
use futures_util::future::join_all;
use tlog::{Ed25519, Witnessed};
use transport::Bytes;

use crate::{audit::tls_trusting, output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Any server of the log's public files, such as a cache or an auditor's copy [default: the first front, or any aggregator that has more]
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
        import_fronts_copies(&deployment, |front, why| {
            eprintln!("The settings on {front} cannot be fetched, and are not waited for: {why:#}");
            Ok(())
        })
        .await?;
        say!(
            "The ledger goes on with the settings that it has. To list the later groups again, run `tally group add`."
        );
        say!("Then weigh the groups, apply public/schema.toml, and create the API's tokens again.");
        return Ok(());
    }
    let (nodes, operator, policy) =
        (deployment.topology()?.nodes(), Operator::new(&deployment)?, deployment.trust()?.ledger);
    let statuses = operator.statuses(nodes.iter().filter(|node| node.role == Role::Ledger)).await;
    let mut notes = statuses
        .iter()
        .flatten()
        .flat_map(|it| it.note.as_deref().into_iter().chain(it.stalled.as_deref()).chain(it.waiting_for()));
    if notes.any(|note| note.contains(ledger::AWAITS_EVERY_FRONT)) {
        import_fronts_copies(&deployment, |front, why| {
            Err(why.context(format!(
                "{front} may have the newest settings: start it on this release, or do without it with --settings-lost"
            )))
        })
        .await?;
        say!("The ledger has every front's copy of the settings, and goes on with the newest.");
        return Ok(());
    }
    let published = statuses.iter().flatten().map(|status| status.log_size.unwrap_or(0)).min().unwrap_or(0);

    let aggregators =
        Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Aggregator && url.is_none()));
    let notes = join_all(aggregators.iter().map(|node| operator.checkpoint(node))).await;
    let heads = aggregators
        .into_iter()
        .zip(notes)
        .filter_map(|(node, note)| Some((node, policy.verify(&note.ok()?, &Ed25519).ok()?)));
    let public = public_copy(&deployment, url, published).await;
    let public_size = public.as_ref().map_or(0, |(head, _)| head.checkpoint().size);
    let (head, missing) = match heads.max_by_key(|(_, head)| head.checkpoint().size) {
        Some((node, head)) if head.checkpoint().size > public_size => {
            let missing = operator.entries(node, published..head.checkpoint().size).await?;
            (head, missing)
        }
        _ => public?,
    };
    deployment.ledger()?.refill(head.note(), &missing).await.context("see `tally status`, and try again")?;
    say!(
        "The ledger has all {} entries of that copy, of which it lacked {}.",
        head.checkpoint().size,
        missing.len()
    );
    say!("It goes on once three witnesses have cosigned no more than that: see `tally status`.");
    Ok(())
}

/// Takes the fronts' copies of release 0.1's settings to the ledger, which a front may be unable to reach. It stops if `on_missing`
/// fails for one that gives none.
async fn import_fronts_copies(
    deployment: &Deployment,
    on_missing: impl Fn(&str, anyhow::Error) -> Result<()>,
) -> Result<()> {
    let (mut fronts, operator) = (deployment.topology()?.nodes(), Operator::new(deployment)?);
    fronts.retain(|node| node.role == Role::Front);
    let answers = join_all(fronts.iter().map(|front| operator.directory_copies(front))).await;
    let mut copies = Vec::new();
    for (front, answer) in fronts.iter().zip(answers) {
        match answer {
            Ok(theirs) => copies.extend(theirs),
            Err(why) => on_missing(&front.name, why)?,
        }
    }
    deployment.ledger()?.give_last_copies(&copies).await.context("see `tally status`")
}

/// The checkpoint at `url` or else at the first front, and its entries from number `from` on.
async fn public_copy(
    deployment: &Deployment,
    url: Option<String>,
    from: u64,
) -> Result<(Witnessed, Vec<Bytes>)> {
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
    Ok((head, copy.catalog().entries().get(from as usize..).unwrap_or_default().to_vec()))
}
