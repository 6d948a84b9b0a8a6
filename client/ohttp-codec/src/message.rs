//! Requests and responses in Binary HTTP (RFC 9292), with only the parts that a check-in uses.

use std::io::Cursor;

use bhttp::{Field, Message, Mode, StatusCode};
use bytes::Bytes;

/// A `GET` or a `POST`. It has no place for a header, so none can be sent, and any that arrives is dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// From the first slash on.
    pub path: String,
    /// `POST` these bytes; with none, `GET`.
    pub body: Option<Bytes>,
}

/// An answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// Names, in lower case, and values.
    pub headers: Vec<(Vec<u8>, Vec<u8>)>,
    /// The body.
    pub body: Bytes,
}

impl Request {
    /// The authority is the same for every phone. A gateway serves only its own front, whatever is asked for.
    pub fn encode(&self) -> Vec<u8> {
        let method = if self.body.is_some() { "POST" } else { "GET" };
        let head = Message::request(method.into(), "https".into(), "tally".into(), self.path.clone().into());
        encode(head, self.body.as_deref().unwrap_or_default())
    }

    /// `None` for anything but a `GET` or a `POST`, and for one that expects an interim answer (RFC 9458, 5.1).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let message = decode(bytes).filter(|it| !it.header().iter().any(expects_to_continue))?;
        let body = match message.control().method()? {
            b"GET" => None,
            b"POST" => Some(Bytes::copy_from_slice(message.content())),
            _ => return None,
        };
        Some(Self { path: str::from_utf8(message.control().path()?).ok()?.to_owned(), body })
    }
}

impl Response {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut head = Message::response(StatusCode::try_from(self.status).expect("it is an HTTP status"));
        self.headers.iter().for_each(|(name, value)| head.put_header(&name[..], &value[..]));
        encode(head, &self.body)
    }

    /// `None` for anything but a response.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let message = decode(bytes)?;
        Some(Self {
            status: message.control().status()?.code(),
            headers: message
                .header()
                .iter()
                .map(|field| (field.name().into(), field.value().into()))
                .collect(),
            body: Bytes::copy_from_slice(message.content()),
        })
    }
}

fn expects_to_continue(field: &Field) -> bool {
    let mut expectations = field.value().split(|byte| *byte == b',');
    field.name().eq_ignore_ascii_case(b"expect")
        && expectations.any(|it| it.trim_ascii().eq_ignore_ascii_case(b"100-continue"))
}

fn encode(mut message: Message, content: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(content.len() + 64);
    message.write_content(content);
    message.write_bhttp(Mode::KnownLength, &mut bytes).expect("a vector takes any write");
    bytes
}

fn decode(bytes: &[u8]) -> Option<Message> {
    let read = |bytes: &[u8]| {
        let mut cursor = Cursor::new(bytes);
        Some((Message::read_bhttp::<_, Cursor<&[u8]>>(&mut cursor).ok()?, cursor.position() as usize))
    };
    if let Some((message, _)) = read(bytes) {
        return Some(message);
    }
    // Empty sections at the end may be left off (RFC 9292, 3.8), which the library allows only at a known length. Each would
    // have been one zero. A zero that ends anything else would hide that the message was cut short.
    let (message, end) = read(&[bytes, &[0; 3]].concat())?;
    let are_empty = [
        message.trailer().fields().is_empty(),
        message.content().is_empty(),
        message.header().fields().is_empty(),
    ];
    are_empty.iter().take(end.saturating_sub(bytes.len())).all(|it| *it).then_some(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_expects_an_interim_answer_is_refused() {
        let with = |name: &str, value: &str| {
            let mut head = Message::request("POST".into(), "https".into(), "tally".into(), "/p".into());
            head.put_header(name, value);
            Request::decode(&encode(head, b"hi"))
        };
        assert_eq!((with("expect", "100-continue"), with("Expect", "a, 100-Continue")), (None, None));
        assert!(with("note", "100-continue").is_some());
    }

    #[test]
    fn a_message_of_indeterminate_length_may_leave_off_only_its_empty_sections() {
        let head = |method: &[u8]| [b"\x02", method, b"\x05https\x01t\x02/p\x01a\x01b\0"].concat();
        let (get, post) = (head(b"\x03GET"), [&head(b"\x04POST")[..], b"\x02hi\0"].concat());
        for zeros in 0..4 {
            let body = |start: &[u8]| Request::decode(&[start, &vec![0; zeros]].concat()).unwrap().body;
            assert_eq!((body(&get), body(&post)), (None, Some("hi".into())));
        }
        for cut in [&get[..get.len() - 1], &post[..post.len() - 1], &post[..post.len() - 2]] {
            assert_eq!(Request::decode(cut), None);
        }
    }
}
