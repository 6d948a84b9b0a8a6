//! The syntax of HTTP/1.1 (RFC 9112), on `httparse`. No I/O.
//!
//! A request whose length two servers might read differently is refused, so that none can be smuggled past a proxy.

use std::{
    io::Write,
    mem::{MaybeUninit, take},
};

use bytes::{Buf, Bytes, BytesMut};
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, Version,
    header::{CONNECTION, CONTENT_LENGTH, DATE, EXPECT, TRANSFER_ENCODING},
};
use httparse::Status;
use memchr::{memchr, memchr_iter};
use transport::Problem;

use crate::site::date;

const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 100;
/// For all of a body's chunk extensions and trailers, which are ignored.
const MAX_IGNORED_BYTES: usize = 16 << 10;
/// Sixteen digits and the line's end.
const CHUNK_SIZE_BYTES: usize = 18;

/// What is still to come of a request's body.
pub(super) struct Framing {
    next: Next,
    ignored: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Next {
    /// So many bytes, and then the end.
    Last(u64),
    ChunkSize,
    /// So many bytes, and then the end of their line.
    Chunk(u64),
    Trailer,
}

/// What the text begins with.
enum Part {
    Data(usize),
    Syntax(usize),
    /// The body has ended, or there is too little text to tell.
    Nothing,
}

/// How far a request's head has been looked for.
#[derive(Default)]
pub(super) struct Search {
    /// The blank lines before it.
    skipped: usize,
    /// It does not end within so many bytes.
    searched: usize,
}

impl Search {
    /// Takes the head from the start of `text`, once all of it is there.
    pub fn take_head(&mut self, text: &mut BytesMut) -> Option<Result<Request<Framing>, Problem>> {
        let blank = text.iter().take_while(|byte| b"\r\n".contains(byte)).count();
        text.advance(blank);
        self.skipped += blank;
        let mut line_ends = memchr_iter(b'\n', &text[self.searched..]).map(|at| self.searched + at + 1);
        let length =
            line_ends.find(|end| matches!(text[..*end], [.., b'\n', b'\r', b'\n'] | [.., b'\n', b'\n']));
        self.searched = text.len();
        if self.skipped + length.unwrap_or(self.searched) > MAX_HEAD_BYTES {
            return Some(Err(head_too_large()));
        }
        length.map(|length| parse_head(&take_start(text, length)))
    }
}

/// The first `count` bytes of `text`. If they are all of it, it keeps no memory.
fn take_start(text: &mut BytesMut, count: usize) -> Bytes {
    if count == text.len() { take(text) } else { text.split_to(count) }.freeze()
}

fn parse_head(head: &Bytes) -> Result<Request<Framing>, Problem> {
    let (mut room, mut parsed) = ([MaybeUninit::uninit(); MAX_HEADERS], httparse::Request::new(&mut []));
    match parsed.parse_with_uninit_headers(head, &mut room) {
        Ok(Status::Complete(length)) if length == head.len() => request(head, &parsed).ok_or_else(malformed),
        Err(httparse::Error::TooManyHeaders) => Err(head_too_large()),
        _ => Err(malformed()),
    }
}

fn request(head: &Bytes, parsed: &httparse::Request<'_, '_>) -> Option<Request<Framing>> {
    let mut headers = HeaderMap::with_capacity(parsed.headers.len());
    for httparse::Header { name, value } in &*parsed.headers {
        let value = HeaderValue::from_maybe_shared(head.slice_ref(value)).ok()?;
        headers.append(HeaderName::from_bytes(name.as_bytes()).ok()?, value);
    }
    let version = if parsed.version? == 1 { Version::HTTP_11 } else { Version::HTTP_10 };
    let mut request = Request::new(Framing::of(&headers, version)?);
    *request.method_mut() = Method::from_bytes(parsed.method?.as_bytes()).ok()?;
    *request.uri_mut() = Uri::from_maybe_shared(head.slice_ref(parsed.path?.as_bytes())).ok()?;
    (*request.version_mut(), *request.headers_mut()) = (version, headers);
    Some(request)
}

/// Whether the client may send another request after this one.
pub(super) fn keeps_alive<B>(request: &Request<B>) -> bool {
    request.version() == Version::HTTP_11 && !says_close(request.headers())
}

pub(super) fn says_close(headers: &HeaderMap) -> bool {
    let mut options = headers.get_all(CONNECTION).iter().flat_map(|it| it.as_bytes().split(|it| *it == b','));
    options.any(|option| option.trim_ascii().eq_ignore_ascii_case(b"close"))
}

/// Whether the client waits to be asked for the body.
pub(crate) fn expects_continue<B>(request: &Request<B>) -> bool {
    request.version() != Version::HTTP_10
        && request.headers().get(EXPECT).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"))
}

/// Writes the head of `answer`, and returns whether its body follows.
pub(super) fn write_head<B>(
    to: &mut Vec<u8>,
    answer: &Response<B>,
    length: usize,
    is_head: bool,
    is_last: bool,
) -> bool {
    let (status, headers) = (answer.status(), answer.headers());
    for part in ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"] {
        to.extend_from_slice(part.as_bytes());
    }
    let mut write = |name: &HeaderName, value: &[u8]| {
        [name.as_ref(), &b": "[..], value, b"\r\n"].into_iter().for_each(|part| to.extend_from_slice(part));
    };
    // A router has dropped the body of its answer to `HEAD` already, and has said how long it was.
    let is_stripped = is_head && length == 0;
    for (name, value) in headers {
        let is_ours =
            [CONNECTION, DATE, TRANSFER_ENCODING].contains(name) || name == CONTENT_LENGTH && !is_stripped;
        if !is_ours {
            write(name, value.as_bytes());
        }
    }
    if is_last {
        write(&CONNECTION, b"close");
    }
    write(&DATE, date().as_bytes());
    let has_length = !matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) && !is_stripped;
    if has_length {
        write!(to, "content-length: {length}\r\n").expect("a vector takes everything");
    }
    to.extend_from_slice(b"\r\n");
    has_length && !is_head
}

impl Framing {
    fn of(headers: &HeaderMap, version: Version) -> Option<Self> {
        let (mut codings, mut lengths) =
            (headers.get_all(TRANSFER_ENCODING).iter(), headers.get_all(CONTENT_LENGTH).iter());
        let next = match (codings.next(), lengths.next()) {
            (None, None) => Next::Last(0),
            (None, Some(length)) if lengths.all(|other| other == length) => {
                Next::Last(length.to_str().ok().filter(|digits| !digits.starts_with('+'))?.parse().ok()?)
            }
            (Some(coding), None) if version == Version::HTTP_11 && codings.next().is_none() => {
                coding.as_bytes().eq_ignore_ascii_case(b"chunked").then_some(Next::ChunkSize)?
            }
            _ => return None,
        };
        Some(Self { next, ignored: 0 })
    }

    /// Unless the body is in chunks.
    pub fn length(&self) -> Option<u64> {
        if let Next::Last(length) = self.next { Some(length) } else { None }
    }

    pub fn has_ended(&self) -> bool {
        self.next == Next::Last(0)
    }

    /// Takes as much of the body as `text` holds. `None` if it is malformed.
    pub fn take_body(&mut self, text: &mut BytesMut) -> Option<Bytes> {
        let mut chunks = Vec::new();
        loop {
            let is_in_chunks = self.length().is_none();
            match self.step(text)? {
                Part::Data(count) if !is_in_chunks => return Some(take_start(text, count)),
                Part::Data(count) => chunks.extend_from_slice(&take_start(text, count)),
                Part::Syntax(count) => drop(take_start(text, count)),
                Part::Nothing => return Some(chunks.into()),
            }
        }
    }

    /// Moves past the first part of `text`, which the caller must then remove. `None` if that is malformed.
    fn step(&mut self, text: &[u8]) -> Option<Part> {
        match &mut self.next {
            Next::Last(0) => return Some(Part::Nothing),
            _ if text.is_empty() => return Some(Part::Nothing),
            Next::Last(left) | Next::Chunk(left @ 1..) => {
                let count = (text.len() as u64).min(*left);
                *left -= count;
                return Some(Part::Data(count as usize));
            }
            _ => {}
        }
        let end = memchr(b'\n', text);
        let line = &text[..end.map_or(text.len(), |end| end + 1)];
        let needed = if self.next == Next::Trailer { 2 } else { CHUNK_SIZE_BYTES };
        let ignored =
            Some(self.ignored + line.len().saturating_sub(needed)).filter(|it| *it <= MAX_IGNORED_BYTES)?;
        if end.is_none() {
            return Some(Part::Nothing);
        }
        let next = match (self.next, line.strip_suffix(b"\r\n").filter(|it| !it.contains(&b'\r'))?) {
            (Next::Chunk(_), []) => Next::ChunkSize,
            (Next::Trailer, []) => Next::Last(0),
            (Next::Trailer, _) => Next::Trailer,
            (Next::ChunkSize, [first, ..]) if first.is_ascii_hexdigit() => {
                match httparse::parse_chunk_size(line) {
                    Ok(Status::Complete((_, 0))) => Next::Trailer,
                    Ok(Status::Complete((_, size))) => Next::Chunk(size),
                    _ => return None,
                }
            }
            _ => return None,
        };
        *self = Self { next, ignored };
        Some(Part::Syntax(line.len()))
    }
}

fn malformed() -> Problem {
    Problem::bad_request("malformed", "the request is not HTTP/1.1, or does not have one clear length")
}

fn head_too_large() -> Problem {
    let detail = format!("a request may have at most {MAX_HEADERS} headers, in {MAX_HEAD_BYTES} bytes");
    Problem::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "too_large", detail)
}
