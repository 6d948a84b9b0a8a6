//! A witness may be another party's. So each line that release 0.1 left with it is followed by a tag, which binds the line to its file and its
//! place there. A witness can then withhold lines, but can neither make one up nor put one in the place of another.

use aws_lc_rs::hmac;
use platform::{IssuanceLog, RegisterName};
use protocol::encode;

use crate::WitnessLink;

const LINE: usize = IssuanceLog::LINE_BYTES;

#[derive(Clone)]
pub struct Tags(hmac::Key);

impl Tags {
    /// Tags make a file this many times as long.
    pub const SCALE: u64 = 2;

    /// The key follows from all the witnesses' tokens. Each witness knows only its own, and unlike the seeds they never change.
    pub fn new(witnesses: &[&WitnessLink]) -> Self {
        let tokens = Vec::from_iter(witnesses.iter().map(|link| link.token.reveal()));
        Self(hmac::Key::new(hmac::HMAC_SHA256, &encode(&("tally issuer tags", tokens))))
    }

    /// How many bytes of lines a witness's file of `length` bytes holds. One that has lost its tag does not count.
    pub fn length_without(length: u64) -> u64 {
        length / (Self::SCALE * LINE as u64) * LINE as u64
    }

    /// As many of the `lines` from byte `at` on as fit a page, each with its tag.
    fn add(&self, name: RegisterName, at: u64, lines: &[u8]) -> Vec<u8> {
        let placed = lines.as_chunks::<LINE>().0.iter().zip((at..).step_by(LINE));
        let tagged = placed.flat_map(|(line, at)| [*line, self.tag(name, at, line)]);
        tagged.flatten().take(IssuanceLog::PAGE_BYTES).collect()
    }

    /// The reverse of [`add`](Self::add), unless a tag is wrong.
    pub fn remove(&self, name: RegisterName, at: u64, page: &[u8]) -> Option<Vec<u8>> {
        let (pairs, _) = page.as_chunks::<LINE>().0.as_chunks::<2>();
        let lines = Vec::from_iter(pairs.iter().flat_map(|[line, _]| *line));
        let expected = self.add(name, at, &lines);
        aws_lc_rs::constant_time::verify_slices_are_equal(&expected, pairs.as_flattened().as_flattened())
            .ok()?;
        Some(lines)
    }

    /// It has the form of a line, so a witness keeps it like any other.
    fn tag(&self, name: RegisterName, at: u64, line: &[u8; LINE]) -> [u8; LINE] {
        let tag = hmac::sign(&self.0, &encode(&(name, at, line)));
        IssuanceLog::line(tag.as_ref().first_chunk().expect("a tag is longer than a record"))
    }
}

#[cfg(test)]
mod tests {
    use transport::BearerToken;

    use super::*;

    const NAME: RegisterName = RegisterName { day: 5, writer: 7 };

    fn tags() -> Tags {
        Tags::new(&[&WitnessLink { address: String::new(), token: BearerToken::generate(), key: None }])
    }

    #[test]
    fn a_line_is_taken_back_only_in_its_own_file_and_place() {
        let (ours, lines) = (tags(), [1, 2, 3].map(|byte| IssuanceLog::line(&[byte; _])).concat());
        let page = ours.add(NAME, 0, &lines);
        assert!(IssuanceLog::are_whole(&page));
        assert_eq!(ours.remove(NAME, 16, &page[32..]).unwrap(), lines[16..]);
        assert_eq!(ours.remove(NAME, 0, &page[..80]).unwrap(), lines[..32]);
        assert_eq!(Tags::length_without(80), 32);
        assert_eq!(ours.remove(NAME, 0, &page[32..]), None);
        assert_eq!(ours.remove(RegisterName { writer: 9, ..NAME }, 0, &page), None);
        assert_eq!(ours.remove(RegisterName { day: 6, ..NAME }, 0, &page), None);
        assert_eq!(tags().remove(NAME, 0, &page), None);
    }

    #[test]
    fn half_a_page_of_lines_fills_a_page() {
        let (tags, lines) = (tags(), IssuanceLog::line(&[1; _]).repeat(IssuanceLog::PAGE_BYTES / LINE));
        let page = tags.add(NAME, 0, &lines);
        assert_eq!(page.len(), IssuanceLog::PAGE_BYTES);
        assert_eq!(tags.remove(NAME, 0, &page).unwrap(), lines[..lines.len() / 2]);
    }
}
