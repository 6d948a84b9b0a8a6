//! An upload and its receipt.
//!
//! ```text
//! upload    = version (1) | offer (32) | key (32) | slot (4, little-endian) | encapsulation (1,120) | sealed plaintext
//! plaintext = record | token (354, if the offer has issuer keys)
//! receipt   = verdict (1) | tag (16)
//! ```

use std::iter::zip;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use x25519_batch::{Exchange, Shared};
use zeroize::{Zeroizing, zeroize_stack};

use crate::{
    MAX_RECORD_BYTES, Malformed, MlKemKey, PublicKey, Slot, TOKEN_BYTES, UploadSecret,
    hpke::{Exporter, Kem, Schedule, TAG_BYTES},
    xwing::{Encapsulation, Recipient},
};

const VERSION: u8 = 1;
/// What an upload has besides its plaintext.
pub const UPLOAD_OVERHEAD_BYTES: usize = Header::BYTES + size_of::<Encapsulation>() + TAG_BYTES;

/// The largest upload that an offer may call for.
pub const MAX_UPLOAD_BYTES: usize = UPLOAD_OVERHEAD_BYTES + MAX_RECORD_BYTES + TOKEN_BYTES;

/// The part of an upload that is in the clear. It is bound into the encryption, so it cannot be changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Header {
    /// The offer that gives the record its meaning.
    pub offer: Hash,
    /// Names the key that it is sealed to.
    pub key: PublicKey,
    /// When it was sealed.
    pub slot: Slot,
}

/// An upload, split into its parts but not yet opened.
#[derive(Clone, Copy)]
pub struct Upload<'a> {
    /// See [`Header`].
    pub header: Header,
    encapsulation: &'a Encapsulation,
    sealed: &'a [u8],
}

/// Names an upload but no phone. It is derived from the encryption's secrets, so nobody but the sender can
/// make a second upload with the same id.
pub type UploadId = [u8; 16];

/// Seals uploads that share a header. A phone has only one, and calls [`seal`].
pub struct Sealer {
    recipient: Recipient,
    header: Header,
    schedule: Schedule,
}

/// Opens uploads that share a header.
pub struct Opener<'a> {
    key: &'a UploadSecret,
    header: Header,
    schedule: Schedule,
}

/// An upload in the clear.
pub struct Opened {
    /// The same for every retry.
    pub id: UploadId,
    /// The record (see [`Layout`](crate::Layout)), and then any token.
    pub plaintext: Zeroizing<Vec<u8>>,
    /// For the answer.
    pub receipt_key: ReceiptKey,
}

/// The upload is damaged, or was sealed for something other than its header says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the upload does not open")]
pub struct Unreadable;

/// The final answers to an upload. Anything else means that the phone should send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It is on a majority of disks and counts once, however often it was sent.
    Saved,
    /// Its slot takes no more uploads, and the group cannot tell whether an earlier copy was counted.
    Closed,
    /// It is not counted, and never will be. Its slot closed before any copy came, or its token is missing, forged, not for this
    /// day or key, or was spent by another upload.
    Refused,
}

/// A [`Verdict`] that only the aggregator could have written.
pub type Receipt = [u8; 17];

/// Writes and checks the receipts of one upload. A phone stores it beside the upload; it does not open it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReceiptKey(Exporter);

/// Seals `plaintext` to the key whose halves are `header.key` and `ml_kem`, for the deployment whose trust digest is
/// `trust`. `random` must be fresh and secret. `None` if either half of the key is invalid.
pub fn seal(
    trust: &Hash,
    header: &Header,
    ml_kem: &MlKemKey,
    plaintext: &[u8],
    random: &[u8; 64],
) -> Option<(Vec<u8>, ReceiptKey)> {
    let sealer = Sealer::new(trust, header, ml_kem)?;
    Some(sealer.finish(plaintext, sealer.recipient.encapsulate(random)?))
}

impl Sealer {
    /// See [`seal`].
    pub fn new(trust: &Hash, header: &Header, ml_kem: &MlKemKey) -> Option<Self> {
        let recipient = Recipient::new(ml_kem, header.key)?;
        Some(Self { recipient, header: *header, schedule: header.schedule(trust) })
    }

    /// `exchange` is a fresh one with the header's key. Those cost less when they are made many at a time.
    pub fn seal(&self, plaintext: &[u8], random: &[u8; 32], exchange: &Exchange) -> (Vec<u8>, ReceiptKey) {
        self.finish(plaintext, self.recipient.encapsulate_with(random, exchange))
    }

    fn finish(
        &self,
        plaintext: &[u8],
        (shared, encapsulation): (Shared, Encapsulation),
    ) -> (Vec<u8>, ReceiptKey) {
        let context = self.schedule.context(&shared);
        let upload = [&self.header.bytes()[..], &encapsulation, &context.seal(plaintext)].concat();
        (upload, ReceiptKey(context.exporter))
    }
}

impl Header {
    /// How many bytes it takes.
    pub const BYTES: usize = 1 + 32 + 32 + 4;

    /// What an upload begins with.
    pub fn bytes(&self) -> Vec<u8> {
        [&[VERSION][..], &self.offer.0, &self.key.0, &self.slot.0.to_le_bytes()].concat()
    }

    fn schedule(&self, trust: &Hash) -> Schedule {
        Schedule::new(Kem::XWing, &[b"tally upload\n", &trust.0[..], &self.bytes()].concat())
    }
}

impl<'a> Upload<'a> {
    /// Splits `bytes`, without authenticating anything.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let split = || {
            let (offer, rest) = bytes.strip_prefix(&[VERSION])?.split_first_chunk()?;
            let (key, rest) = rest.split_first_chunk()?;
            let (slot, rest) = rest.split_first_chunk()?;
            let (encapsulation, sealed) = rest.split_first_chunk()?;
            let header =
                Header { offer: Hash(*offer), key: PublicKey(*key), slot: Slot(u32::from_le_bytes(*slot)) };
            Some(Self { header, encapsulation, sealed })
        };
        let fits = (UPLOAD_OVERHEAD_BYTES..=MAX_UPLOAD_BYTES).contains(&bytes.len());
        split().filter(|_| fits).ok_or(Malformed("upload"))
    }

    /// The size of what is sealed inside.
    pub fn plaintext_bytes(&self) -> usize {
        self.sealed.len() - TAG_BYTES
    }
}

impl<'a> Opener<'a> {
    /// For uploads with `header`, in the deployment whose trust digest is `trust`.
    pub fn new(key: &'a UploadSecret, trust: &Hash, header: &Header) -> Self {
        Self { key, header: *header, schedule: header.schedule(trust) }
    }

    /// Opens each of `uploads`, in order. One with another header does not open.
    ///
    /// A batch costs less than opening its uploads singly, because their X25519 is computed together.
    pub fn open_all(&self, uploads: &[Upload<'_>]) -> Vec<Result<Opened, Unreadable>> {
        let opened = self.open_each(uploads);
        // The libraries zero their keys, but not the polynomials and padded keys that they make on the way.
        zeroize_stack::<{ 64 * 1024 }>();
        opened
    }

    #[inline(never)] // So that its stack is the one that `open_all` wipes.
    fn open_each(&self, uploads: &[Upload<'_>]) -> Vec<Result<Opened, Unreadable>> {
        let encapsulations: Vec<_> = uploads.iter().map(|upload| upload.encapsulation).collect();
        let secrets = self.key.decapsulate_all(&encapsulations);
        let open = |upload, shared: &Option<Shared>| self.open(upload, shared.as_deref()?);
        zip(uploads, &secrets).map(|(upload, shared)| open(upload, shared).ok_or(Unreadable)).collect()
    }

    fn open(&self, upload: &Upload<'_>, shared: &[u8; 32]) -> Option<Opened> {
        // The schedule binds the opener's header. Without this, an upload could open under one label and wear another.
        if upload.header != self.header || self.header.key != self.key.public() {
            return None;
        }
        let context = self.schedule.context(shared);
        let plaintext = context.open(upload.sealed)?;
        Some(Opened {
            id: context.exporter.export(Kem::XWing, b"id"),
            plaintext,
            receipt_key: ReceiptKey(context.exporter),
        })
    }
}

impl ReceiptKey {
    /// The receipt that says `verdict`.
    pub fn write(&self, verdict: Verdict) -> Receipt {
        let (code, context) = match verdict {
            Verdict::Saved => (0, &b"saved"[..]),
            Verdict::Closed => (1, &b"closed"[..]),
            Verdict::Refused => (2, &b"refused"[..]),
        };
        let mut receipt = [code; 17];
        receipt[1..].copy_from_slice(&self.0.export(Kem::XWing, context));
        receipt
    }

    /// What `receipt` says, unless it is forged or is for another upload.
    pub fn check(&self, receipt: &[u8]) -> Option<Verdict> {
        let says = |verdict: &Verdict| verify_slices_are_equal(&self.write(*verdict), receipt).is_ok();
        [Verdict::Saved, Verdict::Closed, Verdict::Refused].into_iter().find(says)
    }
}
