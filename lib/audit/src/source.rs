//! Fetching public files. It sends no token, and nothing is believed for having come from here.

use std::{io::Read, sync::Arc, time::Duration};

use flate2::read::MultiGzDecoder;
use http::{HeaderValue, Uri, header::CONTENT_ENCODING};
use ledger_client::MAX_BLOB_BYTES;
use rustls::ClientConfig;
use tlog::Hash;
use transport::{Bytes, Client, Method, Response, StatusCode};

use crate::{Error, Fault};

/// Enough for the largest blob at a few megabits a second.
const TIMEOUT: Duration = Duration::from_secs(180);
const NO_LOG_HERE: &str =
    "; a relay serves no log, so check that the URL is of a front or a copy of its files";

/// The first file that an audit asks for.
pub(crate) const CHECKPOINT: &str = "log/checkpoint";

/// A web server with the log under `log/` and the blobs under `v1/blobs/`.
pub struct Source {
    client: Client,
    address: String,
    prefix: String,
    on_fetch: Box<dyn Fn(&str) + Send + Sync>,
}

impl Source {
    /// The server at `url`, which may also be that of the log itself. `tls` is for an `https` one.
    pub fn new(url: &str, tls: Arc<ClientConfig>) -> Result<Self, Error> {
        let unusable = || Error::Local(format!("{url} is not a URL such as https://tally.example.com"));
        let uri: Uri = url.parse().map_err(|_| unusable())?;
        let (client, usual_port) = match uri.scheme_str() {
            Some("https") => (Client::tls(tls), 443),
            Some("http") => (Client::plain(), 80),
            _ => return Err(unusable()),
        };
        let path = uri.path().trim_end_matches('/');
        Ok(Self {
            // No bundle of entries is as large as the largest blob.
            client: client
                .heeding_proxy()
                .heeding_retry_after()
                .with_response_limit(MAX_BLOB_BYTES)
                .with_header("accept-encoding", HeaderValue::from_static("gzip")),
            address: format!("{}:{}", uri.host().ok_or_else(unusable)?, uri.port_u16().unwrap_or(usual_port)),
            prefix: path.strip_suffix("/log").unwrap_or(path).to_owned(),
            on_fetch: Box::new(|_| ()),
        })
    }

    /// Tells `on_fetch` the path of each file before fetching it.
    pub fn with_progress(self, on_fetch: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { on_fetch: Box::new(on_fetch), ..self }
    }

    /// The blob named `hash`, checked against that name.
    pub async fn blob(&self, hash: &Hash) -> Result<Bytes, Error> {
        let blob = self.get(&format!("v1/blobs/{hash}")).await?;
        match Hash::of(&blob) {
            found if found == *hash => Ok(blob),
            found => {
                Err(Fault::SwappedBlob.because(format!("blob {hash} is served with hash {found}")).into())
            }
        }
    }

    pub(crate) async fn get(&self, file: &str) -> Result<Bytes, Error> {
        self.find(file).await?.ok_or_else(|| self.missing(file))
    }

    /// `None` if the server says that it has no such file.
    pub(crate) async fn find(&self, file: &str) -> Result<Option<Bytes>, Error> {
        (self.on_fetch)(file);
        let path = format!("{}/{file}", self.prefix);
        let answer = self.client.call(Method::GET, &self.address, &path, Bytes::new(), TIMEOUT).await;
        let answer = answer.map_err(|error| Error::Unreachable(error.to_string()))?;
        let unusable = |what| Error::Unreachable(format!("{} answers {what} for {path}", self.address));
        match answer.status {
            StatusCode::OK => decoded(answer).map(Some).map_err(unusable),
            StatusCode::NOT_FOUND | StatusCode::GONE => Ok(None),
            status => Err(unusable(status.to_string())),
        }
    }

    pub(crate) fn missing(&self, file: &str) -> Error {
        let advice = if file == CHECKPOINT { NO_LOG_HERE } else { "" };
        Fault::Missing.because(format!("{}/{file} is not served{advice}", self.prefix)).into()
    }
}

/// The file in `answer`. One that cannot be decoded shows nothing about the log, so it is no forgery.
fn decoded(answer: Response) -> Result<Bytes, String> {
    let encoding = answer.headers.get(CONTENT_ENCODING).map(|it| it.as_bytes().to_ascii_lowercase());
    match encoding.as_deref() {
        None | Some(b"identity") => Ok(answer.body),
        Some(b"gzip" | b"x-gzip") => {
            let (mut file, decoder) = (Vec::new(), MultiGzDecoder::new(&answer.body[..]));
            let read = decoder.take(MAX_BLOB_BYTES as u64 + 1).read_to_end(&mut file);
            let bytes = read.map_err(|error| format!("with broken gzip ({error})"))?;
            (bytes <= MAX_BLOB_BYTES).then(|| file.into()).ok_or_else(|| "with too large a file".into())
        }
        Some(other) => Err(format!("in the unknown encoding {}", other.escape_ascii())),
    }
}
