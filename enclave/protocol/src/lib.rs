//! What Tally's parts say to each other, and the checks on it. No I/O.
//!
//! The ledger holds [`Entry`]s. A [`Catalog`] replays them and knows what they add up to. A phone reads a
//! [`View`] of the ledger, packs its counts by the offer's [`Layout`], and seals them into an [`Upload`].
//! The answer is a [`Receipt`], and the outcome, hours later, a [`Release`].
//!
//! A type named `Checked…` can only be made by passing its check. `docs/protocol.md` gives the bytes.

mod catalog;
mod chip;
mod codec;
mod cohort;
mod cost;
mod endorsement;
mod entry;
mod follow;
pub mod hpke;
mod job;
mod key;
mod offer;
mod record;
mod release;
mod run;
mod schedule;
pub mod service;
mod standing;
mod time;
mod token;
mod trust;
mod upload;
mod view;
mod weight;
pub mod xwing;

pub use attest::ChipCertificate;
pub use catalog::{Catalog, Ignored, LoggedJob};
pub use chip::{ChipEvidence, chip_id};
pub use codec::{Malformed, decode, encode};
pub use cohort::CohortKey;
pub use cost::{CostError, REFERENCE_FLEET, ServerCost};
pub use endorsement::{
    CheckedEndorsement, Endorsement, EndorsementError, EndorsementTerms, EndorserKey, Endorsers,
    MAX_ENDORSED_DAYS, Subject, Unendorsed,
};
pub use entry::{
    Build, Close, Closing, ConfigEntry, Entry, Generation, Model, ReleaseEntry, Watermark, WatermarkEntry,
    Withdrawal,
};
pub use follow::{Advance, FollowError, LogPosition, LogUpdate};
pub use hpke::{PublicKey, SecretKey};
pub use job::{CheckedJob, Counter, Dimension, Domain, Job, JobError};
pub use key::{CheckedKey, GroupId, Key, KeyError, KeyTerms};
pub use offer::{CheckedOffer, MAX_ISSUER_KEYS, Offer, OfferError};
pub use record::{Cell, Layout, MAX_RECORD_BYTES};
pub use release::{
    Attestation, AttestationTerms, AttestedRelease, MAX_ATTESTATION_BYTES, MAX_RELEASE_BYTES, Release, Row,
    keys_digest,
};
pub use run::RunLength;
pub use schedule::{ReleaseKind, Scheduled};
pub use standing::{ReleaseStatus, coordinator};
pub use time::{Day, GRACE_SECONDS, LONGEST_GRACE_SECONDS, Slot, Slots};
pub use tlog::{Hash, MAX_ENTRY_BYTES};
pub use token::{
    CheckedToken, IssuerKey, Nullifier, RSA_BYTES, TOKEN_BYTES, TOKENS_PATH, TokenRequest, TokenTerms,
    token_challenge, token_lot,
};
pub use trust::Trust;
pub use upload::{
    Header, MAX_UPLOAD_BYTES, Opened, Opener, Receipt, ReceiptKey, Sealer, UPLOAD_OVERHEAD_BYTES, Unreadable,
    Upload, UploadId, Verdict, seal,
};
pub use view::{ProvenEntry, View};
pub use weight::{OfferedKey, Weight, pick};
pub use xwing::{MlKemKey, UploadSecret};
