//! Fetching public files. It sends no token, and nothing is believed for having come from here.

use std::{sync::Arc, time::Duration};

use http::Uri;
use ledger_client::MAX_BLOB_BYTES;
use rustls::ClientConfig;
use tlog::Hash;
use transport::{Bytes, Client, Method, StatusCode};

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
            client: client.with_response_limit(MAX_BLOB_BYTES),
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
        (self.on_fetch)(file);
        let path = format!("{}/{file}", self.prefix);
        let answer = self.client.call(Method::GET, &self.address, &path, Bytes::new(), TIMEOUT).await;
        let answer = answer.map_err(|error| Error::Unreachable(error.to_string()))?;
        match answer.status {
            StatusCode::OK => Ok(answer.body),
            StatusCode::NOT_FOUND | StatusCode::GONE => {
                let advice = if file == CHECKPOINT { NO_LOG_HERE } else { "" };
                Err(Fault::Missing.because(format!("{path} is not served{advice}")).into())
            }
            status => Err(Error::Unreachable(format!("{} answers {status} for {path}", self.address))),
        }
    }
}
