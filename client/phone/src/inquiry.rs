//! Asking for the verdict on an upload that gets no receipt, as when its key has expired or its build is retired.

use digests::{Answer, Inquiry};
use protocol::{Entry, GRACE_SECONDS, Slot, View, decode};

use crate::{Fate, Phone, Request, Response, Storage, StorageError, head::Head, relayed, relayed::Wrapped};

/// What came of an inquiry.
#[derive(PartialEq)]
pub(crate) enum Reply {
    /// The pending upload has ended, or must wait for another check-in.
    Final,
    /// There is a verdict, which only a newer checkpoint can prove.
    NeedsNewerView,
}

impl<S: Storage> Phone<S> {
    /// The request that asks about the pending upload, if its slot can have closed.
    pub(crate) fn inquiry(&self, view: &View, head: &Head) -> Option<Wrapped> {
        let pending = self.state.pending.as_ref().filter(|_| self.config.inquires())?;
        let (key, digest) =
            pending.name().filter(|_| head.time >= pending.slot.plus(1).time() + GRACE_SECONDS)?;
        let inquiry =
            Inquiry { key, slot: pending.slot, prefix: digest.prefix(), size: head.checkpoint.size };
        // The key of the upload's own offer may have been retired since.
        let current = match head.includes(&view.offer).map(|_| decode(&view.offer.entry)) {
            Ok(Ok(Entry::Offer(offer))) if offer.slots.contains(Slot::at(head.time)) => offer.gateway,
            _ => None,
        };
        let bare = Request::get(inquiry.path(), digests::MAX_ANSWER_BYTES);
        relayed::wrap_request(&self.config, current.or(pending.gateway), bare).ok()
    }

    /// Ends the pending upload if `response` proves its verdict, or if none can come any more.
    pub(crate) fn take_answer(&mut self, response: Response, head: &Head) -> Result<Reply, StorageError> {
        let Some(pending) = &self.state.pending else { return Ok(Reply::Final) };
        let slot = pending.slot;
        let fate = match (response.and_then(|body| decode(&body).ok()), pending.name()) {
            (Some(Answer::Newer), _) => return Ok(Reply::NeedsNewerView),
            (Some(Answer::Proven(proof, entry)), Some((key, digest))) => {
                let is_logged = head.includes(&entry).is_ok_and(|id| id == proof.entry(key, slot).id());
                proof.verdict(digest).filter(|_| is_logged).map(Fate::Answered)
            }
            // Whoever can forge this can also withhold every answer, to the same end.
            (Some(Answer::NoList), _) if !pending.may_get_receipt(head.time) => {
                Some(pending.fate_if_given_up())
            }
            _ => None,
        };
        let is_too_old = !digests::are_kept(slot.day(), head.time);
        if let Some(fate) = fate.or(is_too_old.then(|| pending.fate_if_given_up())) {
            self.end_upload(slot, fate)?;
        }
        Ok(Reply::Final)
    }
}
