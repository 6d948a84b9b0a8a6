//! The witnesses and the ledger as the [record](replica::record) that a cold start consults.
//!
//! An ordinary start asks three witnesses, of which one knows of every receipt. A fenced start must also leave nothing that could
//! later pass for a loss, although the absent machine may be frozen just before a write. So it needs all four witnesses, and *seals*
//! what each holds: the evidence stays, but no write that is on its way can replace it. Its first watermark in the ledger does the
//! same for a release's entry.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use ledger_client::Ledger;
use protocol::{Entry, Watermark, WatermarkEntry, decode};
use tokio::time::timeout;
use witness_client::{Keeper, watermarks::Contact};

use super::{PATIENCE, Register, blank, is_blank, received, sent};
use crate::{node::Setback, state::Holdings};

/// A seal is kept in the top bits of the generation's number, which is a time in milliseconds.
const SEAL_SHIFT: u32 = 48;
/// In a seal: the witness had what was sealed only from its disk. The other bits count the seals, so that each is new.
const FROM_DISK: u16 = 1 << 15;
const LEDGER_PATIENCE: Duration = Duration::from_secs(30);
const OLD_DISKS: &str = "what these disks lack, so one of them is an old copy";

#[derive(Clone)]
pub(crate) struct Record {
    pub register: Arc<Register>,
    pub ledger: Ledger,
}

struct Answer<'a> {
    witness: &'a Keeper,
    held: Watermark,
    contact: Contact,
}

impl Record {
    /// Succeeds if a generation may start with these `holdings`.
    pub async fn check(&self, mut holdings: Holdings) -> Result<(), Setback> {
        let Register { witnesses, quorum, kept_by, .. } = &*self.register;
        let answers = self.ask(if holdings.fenced_for.is_some() { witnesses.len() } else { *quorum }).await?;
        if !answers.iter().all(|it| is_blank(it.held) || holdings.cover(unsealed(it.held))) {
            return Err(format!("the {kept_by} know of {OLD_DISKS}").into());
        }
        let Some(generation) = holdings.fenced_for else { return Ok(()) };
        if answers.iter().any(|it| is_blank(it.held)) {
            return Err(format!("one of the {kept_by} has lost its register").into());
        }
        if answers.iter().filter(|it| is_vouched_for(it.held, it.contact)).count() + quorum <= witnesses.len()
        {
            return Err(
                format!("most {kept_by} have restarted too, and their disks may be old copies").into()
            );
        }
        if answers.iter().any(|it| it.contact == Contact::Recent) {
            return Err(format!("an earlier start has only just written to the {kept_by}").into());
        }
        // First without the fence, so that a start which must wait does not fill the log.
        self.read_ledger(&mut holdings).await?;
        try_join_all(answers.iter().map(|answer| self.seal(answer))).await?;

        let watermark = Watermark { generation, batches: 0 };
        let fence = [Entry::Watermark(WatermarkEntry { group: holdings.group, watermark })];
        self.ledger.append(&fence).await?;
        let read_back = async {
            while holdings.catalog.index_of(&fence[0].id()).is_none() {
                self.read_ledger(&mut holdings).await?;
            }
            Ok(())
        };
        timeout(LEDGER_PATIENCE, read_back)
            .await
            .map_err(|_| "the ledger does not show what it has logged")?
    }

    /// Adds the ledger's news to `holdings`, and fails if they lack anything that it shows.
    async fn read_ledger(&self, holdings: &mut Holdings) -> Result<(), Setback> {
        let catalog = &mut holdings.catalog;
        let (news, _) = self.ledger.follow(catalog.position().clone(), &catalog.trust().ledger).await?;
        let entries = Vec::from_iter(news.entries().iter().filter_map(|entry| decode(entry).ok()));
        catalog.advance(news);
        if entries.iter().any(|entry| holdings.lack(entry)) {
            return Err(format!("the ledger knows of {OLD_DISKS}").into());
        }
        Ok(())
    }

    /// The first `needed` answers.
    async fn ask(&self, needed: usize) -> Result<Vec<Answer<'_>>, Setback> {
        let Register { witnesses, writer, kept_by, .. } = &*self.register;
        let (mut calls, mut answers) = (FuturesUnordered::new(), Vec::new());
        for witness in witnesses {
            calls.push(async move {
                (witness, timeout(PATIENCE, witness.write_watermark(writer, sent(blank()), None)).await)
            });
        }
        while answers.len() < needed {
            let too_few = || format!("only {} {kept_by} answer, and it must hear {needed}", answers.len());
            if let (witness, Ok(Ok(it))) = calls.next().await.ok_or_else(too_few)? {
                answers.push(Answer { witness, held: received(it.watermark), contact: it.contact });
            }
        }
        Ok(answers)
    }

    async fn seal(&self, &Answer { witness, held, contact }: &Answer<'_>) -> Result<(), Setback> {
        let sealed = sent(sealed(held, contact));
        let now = witness.write_watermark(&self.register.writer, sealed, Some(sent(held))).await?;
        if now.watermark == sealed { Ok(()) } else { Err("an earlier start is still writing".into()) }
    }
}

/// The position that a register's contents name.
pub(super) fn unsealed(mut held: Watermark) -> Watermark {
    held.generation.number &= (1 << SEAL_SHIFT) - 1;
    held
}

/// Whether a witness that gives this answer had its position from the group, with no restart in between.
pub(super) fn is_vouched_for(held: Watermark, contact: Contact) -> bool {
    contact != Contact::Never && seal_of(held) & FROM_DISK == 0
}

fn sealed(held: Watermark, contact: Contact) -> Watermark {
    let count = (seal_of(held) & !FROM_DISK) % !FROM_DISK + 1;
    let seal = if is_vouched_for(held, contact) { count } else { count | FROM_DISK };
    let mut sealed = unsealed(held);
    sealed.generation.number |= u64::from(seal) << SEAL_SHIFT;
    sealed
}

fn seal_of(held: Watermark) -> u16 {
    (held.generation.number >> SEAL_SHIFT) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_seal_is_new_keeps_the_position_and_vouches_for_nothing_that_came_from_a_disk() {
        let first = Watermark {
            generation: protocol::Generation { number: 1_800_000_000_000, nonce: 7 },
            batches: 9,
        };
        for (contact, vouches) in [(Contact::Earlier, true), (Contact::Never, false)] {
            let mut held = sealed(first, contact);
            for _ in 0..=u16::MAX {
                let next = sealed(held, Contact::Earlier);
                assert!(next.generation != held.generation && next.generation != first.generation);
                assert_eq!((unsealed(next), is_vouched_for(next, Contact::Recent)), (first, vouches));
                held = next;
            }
        }
    }
}
