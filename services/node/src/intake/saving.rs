//! Saving a round's opened uploads, without those that this process has stored already.

use aggregator::api::{OpenedSection, Tag};
use futures_util::future::try_join_all;
use protocol::{Receipt, Slot, service::Batch};
use segment::{AppendError, BatchError, Fate, Section};
use transport::Problem;

use super::{digests, stored::Finding, unavailable};
use crate::Node;

/// Gives the receipt of each upload that is saved, by its place, and says whether that took a commit. An upload gets none if its
/// slot has meanwhile been left behind, or if its token has paid for too many.
pub(super) async fn save(
    node: &Node,
    uploads: &Batch,
    opened: Vec<(OpenedSection, Vec<Tag>)>,
    must_commit: bool,
) -> Result<(Vec<(usize, Receipt)>, bool), Problem> {
    let (mut claim, mut new, mut copies) = (node.intake.stored.begin(), Vec::new(), Vec::new());
    let mut sections = Vec::new();
    for (section, tags) in opened {
        let (header, digests) = (section.header, digests(uploads, &section));
        let Some(sealed) = section.sealed else { continue };
        let findings = claim.sort(header.slot, &tags, &digests);
        for ((place, receipts), finding) in section.uploads.into_iter().zip(&findings) {
            match finding {
                Finding::New => new.push((header.slot, (place, receipts.saved))),
                Finding::Copy(original) => copies.push((*original, (place, receipts.saved))),
                Finding::OneTooMany => {}
            }
        }
        let kept = Vec::from_iter(findings.iter().map(|finding| *finding == Finding::New));
        if kept.contains(&true) {
            sections.push(thin(node, Section { header, sealed, digests }, kept));
        }
    }
    let commits = must_commit || !sections.is_empty();
    if commits {
        let first_slot = commit(node, try_join_all(sections).await?).await.map_err(unavailable)?;
        new.retain(|(slot, _)| *slot >= first_slot);
        node.intake.count_batch(new.len());
        claim.saved_from(first_slot);
    }
    // A copy may be of one of our own.
    drop(claim);
    let mut receipts = Vec::from_iter(new.into_iter().map(|(_, receipt)| receipt));
    for (original, receipt) in copies {
        receipts.extend(node.intake.stored.is_saved(original).await.then_some(receipt));
    }
    Ok((receipts, commits))
}

async fn thin(node: &Node, mut section: Section, kept: Vec<bool>) -> Result<Section, Problem> {
    if kept.contains(&false) {
        let mut are_kept = kept.iter();
        section.digests.retain(|_| are_kept.next() == Some(&true));
        section.sealed = node.keys.thin(section.header, section.sealed, kept).await.map_err(unavailable)?;
    }
    Ok(section)
}

/// Commits one batch. It holds the sections from the slot that is returned on.
async fn commit(node: &Node, mut sections: Vec<Section>) -> Result<Slot, AppendError> {
    let (_timer, mut first_slot) = (node.intake.commits.start(), Slot(0));
    loop {
        first_slot = first_slot.max(node.writing.first_slot().ok_or(AppendError::NotReady)?);
        sections.retain(|section| section.header.slot >= first_slot);
        // Commit point. Two stores have synced the batch, and then three keepers its end.
        match node.writing.append(sections.clone()).await {
            Ok(Fate::Saved) => return Ok(first_slot),
            Ok(Fate::Unknown) | Err(AppendError::Batch(BatchError::Late)) => {}
            Err(why) => return Err(why),
        }
    }
}
