//! A witness may be another party's. So each line that an earlier release left there is followed by a tag, which binds the line to its file and its
//! place there. A witness can then withhold lines, but can neither make one up nor put one in the place of another.

use aws_lc_rs::{constant_time::verify_slices_are_equal, hmac};
use platform::{IssuanceLog, RegisterName};
use protocol::{Day, encode};
use transport::BearerToken;

const LINE: usize = IssuanceLog::LINE_BYTES;

#[derive(Clone)]
pub struct Tags {
    key: hmac::Key,
    /// An earlier key, and the first run for which it is no good. The network may have seen what it follows from.
    old: (hmac::Key, Day),
}

impl Tags {
    /// Tags make a file this many times as long.
    pub const SCALE: u64 = 2;

    /// A key follows from all the witnesses' tokens. Each witness knows only its own, and unlike the seeds they never change.
    /// Those that are sent `by_tls` make the tags, if there are any yet. The `first` ones' count for runs `before` that day.
    pub fn new(first: &[&BearerToken], by_tls: &[&BearerToken], before: Option<Day>) -> Self {
        let key = |tokens: &[&BearerToken]| {
            let tokens = Vec::from_iter(tokens.iter().map(|token| token.reveal()));
            hmac::Key::new(hmac::HMAC_SHA256, &encode(&("tally issuer tags", tokens)))
        };
        let old = (key(first), before.unwrap_or(Day(u32::MAX)));
        Self { key: key(if by_tls.is_empty() { first } else { by_tls }), old }
    }

    /// How many bytes of lines a witness's file of `length` bytes holds. One that has lost its tag does not count.
    pub fn length_without(length: u64) -> u64 {
        length / (Self::SCALE * LINE as u64) * LINE as u64
    }

    /// As many of the `lines` from byte `at` on as fit a page, each with its tag.
    #[cfg(test)]
    pub fn add(&self, name: RegisterName, at: u64, lines: &[u8]) -> Vec<u8> {
        let placed = lines.as_chunks::<LINE>().0.iter().zip((at..).step_by(LINE));
        let tagged = placed.flat_map(|(line, at)| [*line, Self::tag(&self.key, name, at, line)]);
        tagged.flatten().take(IssuanceLog::PAGE_BYTES).collect()
    }

    /// The reverse of [`add`](Self::add), unless a tag is wrong.
    pub fn remove(&self, name: RegisterName, at: u64, page: &[u8]) -> Option<Vec<u8>> {
        let (pairs, _) = page.as_chunks::<LINE>().0.as_chunks::<2>();
        let keys = || [&self.key].into_iter().chain((Day(name.day) < self.old.1).then_some(&self.old.0));
        let mut placed = pairs.iter().zip((at..).step_by(LINE));
        let are_ours = placed.all(|([line, tag], at)| {
            keys().any(|key| verify_slices_are_equal(&Self::tag(key, name, at, line), tag).is_ok())
        });
        are_ours.then(|| pairs.iter().flat_map(|[line, _]| *line).collect())
    }

    /// It has the form of a line, so a witness keeps it like any other.
    fn tag(key: &hmac::Key, name: RegisterName, at: u64, line: &[u8; LINE]) -> [u8; LINE] {
        let tag = hmac::sign(key, &encode(&(name, at, line)));
        IssuanceLog::line(tag.as_ref().first_chunk().expect("a tag is longer than a record"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: RegisterName = RegisterName { day: 5, writer: 7 };

    fn tags() -> Tags {
        Tags::new(&[&BearerToken::generate()], &[], None)
    }

    #[test]
    fn tokens_that_travelled_in_plain_text_vouch_only_for_the_runs_of_that_time() {
        let [seen, secret] = [(); 2].map(|()| BearerToken::generate());
        let (old, ours) = (Tags::new(&[&seen], &[], None), Tags::new(&[&seen], &[&secret], Some(Day(6))));
        let (line, later) = (IssuanceLog::line(&[1; _]), RegisterName { day: 6, ..NAME });
        let mixed = [old.add(NAME, 0, &line), ours.add(NAME, LINE as u64, &line)].concat();
        assert_eq!(ours.remove(NAME, 0, &mixed).unwrap(), line.repeat(2));
        assert_eq!(ours.remove(later, 0, &old.add(later, 0, &line)), None);
        assert_eq!(ours.remove(later, 0, &ours.add(later, 0, &line)).unwrap(), line);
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
