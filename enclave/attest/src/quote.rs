//! A chip's statement about the program that it runs, and what comes of checking it.

use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{ChipCertificate, PatchLevel, Report, VendorKey};

/// What a chip saw when it launched a program. The program has no say in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The first 32 of the 48 bytes of the launch measurement. An emulated chip puts the hash of the binary there.
    pub measurement: Hash,
    /// The hash of the trust configuration that it was given.
    pub trust: Hash,
}

/// A chip's word that a program vouches for some data: its report, with the certificate that checks it.
/// It means nothing until [`Quote::verify`] passes. Each use of quotes hashes its data under a label of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// The chip that speaks.
    pub chip: ChipCertificate,
    /// What it says.
    pub report: Report,
}

/// Proof that a genuine, patched chip ran a build out of its host's reach, under the expected trust configuration, and
/// that the build vouched for the expected data. Whether that build and that chip deserve trust is the caller's question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attested {
    pub(crate) measurement: Hash,
}

/// Why a quote was refused. Asking again will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuoteError {
    /// The vendor did not certify the chip.
    #[error("the quote is from a chip that the trusted vendor did not make")]
    UnknownChip,
    /// See the message.
    #[error("the quote's certificate or report is of a kind that this build does not know")]
    Unsupported,
    /// The quote was altered, or was made for other data.
    #[error("the quote was altered, or was made for something else")]
    BadSignature,
    /// See the message.
    #[error("the report names another chip or patch level than its certificate does")]
    OtherCertificate,
    /// Its firmware is too old, or was when the guest was launched, or can be rolled back to one that is.
    #[error(
        "the chip's patch level ({found}) is below the floor ({floor}); update and commit its firmware, and restart"
    )]
    Unpatched {
        /// The level that falls short.
        found: PatchLevel,
        /// The least that is accepted.
        floor: PatchLevel,
    },
    /// See the message.
    #[error("the report shows no mitigations that its firmware has verified; update that, and restart")]
    Unmitigated,
    /// See the message.
    #[error(
        "the firmware has not checked that no memory has two addresses, so the host may be able to change the guest's"
    )]
    AliasedMemory,
    /// See the message.
    #[error("the quoted guest allows debugging, so its host can read it")]
    Debuggable,
    /// See the message.
    #[error("the quoted guest allows a migration agent, which can export its memory")]
    Migratable,
    /// See the message.
    #[error("the report was not asked for at the guest's highest privilege level (VMPL 0)")]
    Unprivileged,
    /// See the message.
    #[error("the quoted guest does not demand that its ciphertext be hidden from its host")]
    VisibleCiphertext,
    /// The program trusts other keys than the checker does.
    #[error("the quoted program runs under trust configuration {found:?}, not our {expected:?}")]
    OtherTrust {
        /// The checker's digest.
        expected: Hash,
        /// The quoted digest.
        found: Hash,
    },
}

impl Quote {
    /// Checks that one of `vendor`'s chips quoted `data` for a program whose trust digest is `trust`.
    pub fn verify(&self, vendor: &VendorKey, trust: &Hash, data: &Hash) -> Result<Attested, QuoteError> {
        self.report.verify(&self.chip.verify(vendor)?, trust, data)
    }
}

impl Attested {
    /// The build that the chip ran: see [`Identity::measurement`].
    pub fn measurement(&self) -> Hash {
        self.measurement
    }
}
