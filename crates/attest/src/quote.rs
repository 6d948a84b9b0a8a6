//! A chip's statement about the program that it runs, and the check of it.

use serde::{Deserialize, Serialize};
use tlog::{Hash, SignatureCheck};

use crate::{ChipCertificate, Signature, VendorKey};

/// What a chip saw when it launched a program. The program has no say in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The hash of the binary.
    pub measurement: Hash,
    /// The hash of the trust configuration that it was given.
    pub trust: Hash,
}

/// A chip's word that a program vouches for some data. It means nothing until [`Quote::verify`] passes.
///
/// The data is not carried: the checker computes it from what it is about to rely on, and so cannot
/// forget to compare. Each use of quotes hashes its data under a label of its own. 224 bytes on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// The chip that speaks.
    pub chip: ChipCertificate,
    /// The program that it claims to run.
    pub identity: Identity,
    /// The chip's signature over [`Quote::message`].
    pub signature: Signature,
}

/// Proof that a genuine chip ran a build under the expected trust configuration, and that the build
/// vouched for the expected data. Whether that build deserves trust is the caller's question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attested {
    measurement: Hash,
}

/// Why a quote was refused. Asking again will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuoteError {
    /// The vendor did not certify the chip.
    #[error("the quote is from a chip that the trusted vendor did not make")]
    UnknownChip,
    /// The quote was altered, or was made for other data.
    #[error("the quote was altered, or was made for something else")]
    BadSignature,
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
    /// What a chip signs to quote `data` for a program.
    pub fn message(identity: &Identity, data: &Hash) -> Vec<u8> {
        [b"tally quote v1\n".as_slice(), &identity.measurement.0, &identity.trust.0, &data.0].concat()
    }

    /// Checks that one of `vendor`'s chips quoted `data` for a program whose trust digest is `trust`.
    pub fn verify(
        &self,
        vendor: &VendorKey,
        trust: &Hash,
        data: &Hash,
        check: &dyn SignatureCheck,
    ) -> Result<Attested, QuoteError> {
        if !self.chip.is_from(vendor, check) {
            return Err(QuoteError::UnknownChip);
        }
        let message = Self::message(&self.identity, data);
        if !check.is_valid(&self.chip.chip_key, &message, self.signature.as_bytes()) {
            return Err(QuoteError::BadSignature);
        }
        if self.identity.trust != *trust {
            return Err(QuoteError::OtherTrust { expected: *trust, found: self.identity.trust });
        }
        Ok(Attested { measurement: self.identity.measurement })
    }
}

impl Attested {
    /// The hash of the binary that the chip ran.
    pub fn measurement(&self) -> Hash {
        self.measurement
    }
}
