//! A probe and its answer. They have the shapes of an upload and a receipt, so they take the same way through relays and fronts.

use protocol::{Header, Receipt};

/// It stands where an upload has its encapsulation, which is random.
const MARK: &[u8] = b"tally probe v1\n\0";

/// No phone takes it for a receipt.
pub const ANSWER: Receipt = *b"\xfftally probe v1\n\0";

/// A probe of the length of an upload, which no key opens.
pub fn probe(header: &Header, length: usize) -> Vec<u8> {
    let mut probe = [&header.bytes(), MARK].concat();
    probe.resize(length, 0);
    probe
}

/// Anyone can send a probe. That gains him nothing, since each prober counts only the answers to its own.
pub fn is_probe(upload: &[u8]) -> bool {
    upload.get(Header::BYTES..).is_some_and(|rest| rest.starts_with(MARK))
}

#[cfg(test)]
mod tests {
    use protocol::{Hash, PublicKey, Slot, UPLOAD_OVERHEAD_BYTES, Upload};

    use super::*;

    #[test]
    fn a_probe_is_routed_as_an_upload_and_is_told_from_one() {
        let header = Header { offer: Hash::of(b"offer"), key: PublicKey([7; 32]), slot: Slot(9) };
        let mut bytes = probe(&header, UPLOAD_OVERHEAD_BYTES + 100);
        let parsed = Upload::parse(&bytes).unwrap();
        assert_eq!((parsed.header, parsed.plaintext_bytes()), (header, 100));
        assert!(is_probe(&bytes));
        assert!((0..Header::BYTES + MARK.len()).all(|length| !is_probe(&bytes[..length])));
        bytes[Header::BYTES] ^= 1;
        assert!(!is_probe(&bytes));
    }
}
