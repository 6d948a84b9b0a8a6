//! One range of a file (RFC 9110, section 14), by which a phone resumes a download.

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue, Response, StatusCode,
    header::{CONTENT_RANGE, IF_RANGE, RANGE},
};

/// The part of `file` that a request with these `headers` asks for. A server may ignore any range, so this gives the whole file
/// unless there is just one, which begins within it. A part holds all of `file` in memory.
pub fn part_of(file: Bytes, headers: &HeaderMap) -> Response<Bytes> {
    let Some((first, last)) = asked(headers, file.len()) else { return Response::new(file) };
    let mut part = Response::new(file.slice(first..=last));
    *part.status_mut() = StatusCode::PARTIAL_CONTENT;
    let range = HeaderValue::try_from(format!("bytes {first}-{last}/{}", file.len()));
    part.headers_mut().insert(CONTENT_RANGE, range.expect("it is ASCII"));
    part
}

fn asked(headers: &HeaderMap, length: usize) -> Option<(usize, usize)> {
    // No file has a validator, so none can match.
    let range = headers.get(RANGE).filter(|_| !headers.contains_key(IF_RANGE))?;
    let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    let (first, last) = (first.parse().ok()?, if last.is_empty() { usize::MAX } else { last.parse().ok()? });
    let last = last.min(length.checked_sub(1)?);
    (first <= last).then_some((first, last))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(file: &'static str, range: &str) -> (u16, Option<String>, Bytes) {
        let answer = part_of(file.into(), &HeaderMap::from_iter([(RANGE, range.parse().unwrap())]));
        let range = answer.headers().get(CONTENT_RANGE).map(|it| it.to_str().unwrap().to_owned());
        (answer.status().as_u16(), range, answer.into_body())
    }

    #[test]
    fn one_range_is_served_and_anything_else_gets_the_whole_file() {
        for (range, said, part) in
            [("1-2", "1-2", "bc"), ("0-0", "0-0", "a"), ("2-99", "2-3", "cd"), ("3-", "3-3", "d")]
        {
            assert_eq!(
                answer("abcd", &format!("bytes={range}")),
                (206, Some(format!("bytes {said}/4")), part.into())
            );
        }
        for range in [
            "bytes=4-5",
            "bytes=2-1",
            "bytes=-2",
            "bytes=0-1,2-3",
            "lines=0-1",
            "bytes=0-99999999999999999999",
        ] {
            assert_eq!(answer("abcd", range), (200, None, "abcd".into()), "{range}");
        }
        assert_eq!(answer("", "bytes=0-9"), (200, None, Bytes::new()));
    }

    /// Every text of up to five of these.
    #[test]
    fn whatever_is_asked_the_answer_holds_the_bytes_that_it_says() {
        let pieces = ["", "0", "1", "4", "-", ",", " ", "+", "18446744073709551615"];
        for number in 0..pieces.len().pow(5) {
            let text = String::from_iter(
                (0..5).map(|place| pieces[number / pieces.len().pow(place) % pieces.len()]),
            );
            let (status, range, body) = answer("abcd", &format!("bytes={text}"));
            let first = usize::from(body[0] - b'a');
            assert!(b"abcd"[first..].starts_with(&body));
            let said = format!("bytes {first}-{}/4", first + body.len() - 1);
            assert!((status, range) == (206, Some(said)) || (status, body.len()) == (200, 4), "{text}");
        }
    }
}
