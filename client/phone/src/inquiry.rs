//! Asking for a proof of whether the pending upload counted, once its key is gone and nobody can write its receipt.

use digests::{DAYS_KEPT, Digest, MAX_ANSWER_BYTES, Proof, Query, Shown};
use protocol::{Entry, PublicKey, Slot, Upload, Verdict, View, decode};

use crate::{
    Config, Refusal, Request, Response,
    head::Head,
    relayed::{self, Wrapped},
    upload::Pending,
};

/// Bounds what a front can have a phone read in one check-in, to 4 MiB. The next goes on from there.
const MAX_PARTS: usize = 16;

/// What an answer comes to.
pub(crate) enum Answer {
    Verdict(Verdict),
    /// A part of the proof, which shows that so many first entries have no close of the upload's slot.
    Part {
        log_size: u64,
        /// Asks for the next part, if this check-in may read another.
        next: Option<Inquiry>,
    },
    /// There is no proof. Nobody signs that, but whoever could forge it could withhold a proof too.
    Never,
}

/// What a phone asks, and how.
#[derive(Clone, Copy)]
pub(crate) struct Inquiry {
    query: Query,
    /// From the view's offer. The one that the upload was sealed under may have been retired since.
    gateway: Option<PublicKey>,
    /// How many parts this check-in will then have asked for.
    part: usize,
}

impl Inquiry {
    /// `None` if the servers keep nothing of that upload's day any more.
    pub fn about(pending: &Pending, view: &View, head: &Head) -> Result<Option<Self>, Refusal> {
        let (slot, present) = (pending.slot, Slot::at(head.time));
        let upload = Upload::parse(&pending.upload).ok();
        let Some(upload) = upload.filter(|_| present.day().0 <= slot.day().0.saturating_add(DAYS_KEPT))
        else {
            return Ok(None);
        };
        head.includes(&view.offer)?;
        let gateway = match decode(&view.offer.entry) {
            Ok(Entry::Offer(offer)) if offer.slots.contains(present) => offer.gateway,
            _ => return Err(Refusal::OutOfDate),
        };
        let (key, digest) = (upload.header.key, Digest::of(&pending.upload));
        let query = Query { key, slot, digest, size: head.checkpoint.size, since: pending.log_size };
        Ok(Some(Self { query, gateway, part: 1 }))
    }

    /// It names an upload, and a relay passes on no other read. So it is encapsulated wherever there is a gateway.
    pub fn request(&self, config: &Config) -> Result<Wrapped, Refusal> {
        let bare = Request::get(format!("{}{}", digests::PATH, self.query), MAX_ANSWER_BYTES);
        if self.gateway.is_none() && !config.encapsulates() {
            return Ok((bare, None));
        }
        let (request, exchange) = relayed::encapsulate(bare, self.gateway)?;
        Ok((Request { max_response_bytes: ohttp_codec::MAX_RESPONSE_BYTES, ..request }, exchange))
    }

    pub fn read(&self, response: Response, head: &Head) -> Result<Answer, Refusal> {
        let proof: Option<Proof> =
            decode(&response.ok_or(Refusal::Unanswered)?).or(Err(Refusal::ForgedReceipt))?;
        let shown = proof.map(|it| it.check(&self.query, &head.checkpoint)).transpose();
        Ok(match shown.or(Err(Refusal::ForgedReceipt))? {
            Some(Shown::Verdict(verdict)) => Answer::Verdict(verdict),
            Some(Shown::Part(query)) => Answer::Part {
                log_size: query.since,
                next: (self.part < MAX_PARTS).then_some(Self { query, part: self.part + 1, ..*self }),
            },
            None => Answer::Never,
        })
    }
}
