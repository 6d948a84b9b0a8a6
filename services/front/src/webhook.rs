//! Telling someone of each alert, at least once.
//!
//! Alerts follow from the releases, so there is no queue to lose. The front's disk holds only which of them the receiver has
//! accepted. If that is lost, the last week's are sent again, under the same ids.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{
    Request, Uri,
    header::{CONTENT_TYPE, HOST},
};
use protocol::{Hash, Slot};
use query::alerts::HISTORY_HOURS;
use results::{Alert, Watched};
use rustls::{ClientConfig, crypto::aws_lc_rs::default_provider};
use tokio::{sync::watch, time::sleep};
use transport::{Client, Problem};

use crate::{config::WebhookConfig, spares::Spares};

/// Between two looks for alerts. It doubles with each failure, up to the second.
const PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: usize = 1 << 20;
/// It holds the version, and then [`Sent`].
const FILE: &str = "alerts-sent";
const VERSION: u8 = 1;

/// The alerts that were accepted, each with its hour.
type Sent = BTreeMap<Hash, Slot>;

pub struct Webhook {
    client: Client,
    /// `host:port`. The path may be a secret, so messages name only this.
    address: String,
    host: String,
    path: String,
    disk: Spares,
    failure: watch::Sender<Option<String>>,
}

impl Webhook {
    pub fn new(WebhookConfig { url, ca }: &WebhookConfig, disk: Spares) -> Result<Arc<Self>> {
        let url: Uri = url.parse().context("the webhook's `url` is not a URL")?;
        let server = url.authority().context("the webhook's `url` has no host")?;
        ensure!(
            !server.as_str().contains('@'),
            "the webhook's `url` cannot hold a user; put a secret in its path"
        );
        let is_local =
            server.host().trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback());
        let (client, port) = match url.scheme_str() {
            Some("https") => {
                let tls = ClientConfig::builder_with_provider(default_provider().into())
                    .with_safe_default_protocol_versions()?
                    .with_root_certificates(platform::system_authorities(ca.as_deref())?)
                    .with_no_client_auth();
                (Client::tls(tls.into()).heeding_proxy(), 443)
            }
            Some("http") if is_local => (Client::plain(), 80),
            _ => bail!(
                "alerts hold results, so the webhook's `url` must be https, or http to a loopback address"
            ),
        };
        Ok(Arc::new(Self {
            client: client.heeding_retry_after().with_response_limit(MAX_ANSWER_BYTES),
            address: format!("{}:{}", server.host(), server.port_u16().unwrap_or(port)),
            host: server.to_string(),
            path: url.query().map_or(url.path().into(), |query| format!("{}?{query}", url.path())),
            disk,
            failure: watch::Sender::default(),
        }))
    }

    /// For the status.
    pub fn problem(&self) -> Option<String> {
        self.failure.borrow().as_ref().map(|why| format!("it cannot tell its webhook of alerts: {why}"))
    }

    pub async fn keep_telling<F: Future<Output = Result<Vec<Watched>, Problem>>>(
        self: Arc<Self>,
        alerts: impl Fn() -> F,
    ) {
        let (mut sent, mut pause) = (Sent::new(), PAUSE);
        loop {
            sleep(pause).await;
            let outcome = match alerts().await {
                Ok(watched) => {
                    self.tell(watched.into_iter().flat_map(|it| it.alerts).collect(), &mut sent).await
                }
                Err(why) => Err(why.into()),
            };
            let failure = outcome.err().map(|why| format!("{why:#}"));
            pause = if failure.is_some() { LONGEST_PAUSE.min(2 * pause) } else { PAUSE };
            if self.failure.send_replace(failure.clone()) != failure
                && let Some(problem) = self.problem()
            {
                tracing::warn!("{problem}");
            }
        }
    }

    /// Sends those of `alerts` that neither `sent` nor the disk lists. A disk that fails holds up none of them.
    async fn tell(&self, mut alerts: Vec<Alert>, sent: &mut Sent) -> Result<()> {
        let Some(newest) = alerts.iter().map(|it| it.slots.start).max() else { return Ok(()) };
        let mut on_disk = self.load().await?;
        sent.extend(&on_disk);
        sent.retain(|_, hour| newest < hour.plus(2 * HISTORY_HOURS));
        alerts.retain(|it| !on_disk.contains_key(&it.id));
        // The newest come first, so that those which keep failing do not delay them.
        alerts.sort_by_key(|it| Reverse(it.slots));
        let mut outcome = Ok(());
        for alert in alerts {
            if let Entry::Vacant(unsent) = sent.entry(alert.id) {
                match self.post(&alert).await {
                    Ok(()) => _ = unsent.insert(alert.slots.start),
                    Err(why) => outcome = Err(why),
                }
            }
            if *sent != on_disk {
                outcome = outcome
                    .and(self.disk.write(FILE.into(), protocol::encode(&(VERSION, &*sent)).into()).await);
                on_disk.clone_from(sent);
            }
        }
        outcome
    }

    async fn load(&self) -> Result<Sent> {
        match self.disk.read_file(FILE).await.unwrap_or_default().as_deref() {
            Some([VERSION, sent @ ..]) => Ok(protocol::decode(sent).unwrap_or_default()),
            Some([newer, ..]) => {
                bail!("its file {FILE} has version {newer}, which needs a newer release of Tally")
            }
            Some([]) | None => Ok(Sent::new()),
        }
    }

    async fn post(&self, alert: &Alert) -> Result<()> {
        let request = Request::post(&self.path)
            .header(HOST, &self.host)
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", alert.id.to_string())
            .body(Bytes::from(serde_json::to_vec(alert)?))?;
        let status = self.client.send(&self.address, request, TIMEOUT).await?.status;
        ensure!(status.is_success(), "{} answers {status}", self.address);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use axum::{Json, Router, routing::post};
    use protocol::Slots;
    use transport::StatusCode;

    use super::*;

    fn alert(number: u8) -> Alert {
        let (job, dimensions, labels, ended, against, caveats, text) = Default::default();
        let (id, slots) = (Hash([number; 32]), Slots::starting(Slot(number.into()), 1));
        let watch = question::Watch { of: String::new(), when: question::When::Rises, or_equal: false };
        let observed = query::Interval { value: 0.0, low: 0.0, high: 0.0 };
        Alert { id, job, watch, dimensions, labels, slots, ended, observed, against, caveats, text }
    }

    #[tokio::test]
    async fn an_alert_is_sent_until_it_is_accepted_and_then_not_again_even_after_a_restart() {
        static HEARD: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        let refuses_the_first_call = async |Json(alert): Json<Alert>| {
            let mut heard = HEARD.lock().unwrap();
            heard.push(alert.id.0[0]);
            if alert.id.0[0] == 1 && heard.iter().filter(|it| **it == 1).count() == 1 {
                StatusCode::BAD_GATEWAY
            } else {
                StatusCode::OK
            }
        };
        let (listener, folder) =
            (transport::listen("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
        let url = format!("http://{}/secret", listener.local_addr().unwrap());
        tokio::spawn(transport::serve(
            listener,
            Router::new().route("/secret", post(refuses_the_first_call)),
        ));
        let webhook =
            Webhook::new(&WebhookConfig { url, ca: None }, Spares::new(folder.path(), "test")).unwrap();
        let after_a_restart =
            async |last| webhook.tell((1..=last).map(alert).collect(), &mut Sent::new()).await;

        let why = after_a_restart(2).await.unwrap_err().to_string();
        assert!(why.contains("502") && !why.contains("secret"), "{why}");
        for last in [2, 2, 3] {
            after_a_restart(last).await.unwrap();
        }
        webhook.disk.write(FILE.into(), vec![VERSION + 1].into()).await.unwrap();
        assert!(after_a_restart(4).await.unwrap_err().to_string().contains("newer release"));
        let heard = HEARD.lock().unwrap();
        assert_eq!(*heard, [2, 1, 1, 3]);
    }

    #[tokio::test]
    async fn an_alert_that_the_receiver_does_not_answer_keeps_back_no_other_and_those_come_one_at_a_time() {
        static WORKER: tokio::sync::Mutex<Vec<u8>> = tokio::sync::Mutex::const_new(Vec::new());
        let hangs_on_one = async |Json(alert): Json<Alert>| {
            if alert.id.0[0] == 10 {
                return std::future::pending().await;
            }
            let Ok(mut heard) = WORKER.try_lock() else { return StatusCode::TOO_MANY_REQUESTS };
            sleep(Duration::from_millis(5)).await;
            heard.push(alert.id.0[0]);
            StatusCode::OK
        };
        let (listener, folder) =
            (transport::listen("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(transport::serve(listener, Router::new().route("/", post(hangs_on_one))));
        let webhook =
            Webhook::new(&WebhookConfig { url, ca: None }, Spares::new(folder.path(), "test")).unwrap();
        let why = webhook.tell((1..=20).map(alert).collect(), &mut Sent::new()).await.unwrap_err();
        assert_eq!(*WORKER.lock().await, Vec::from_iter((1..=20).rev().filter(|it| *it != 10)), "{why:#}");
    }

    #[test]
    fn results_go_in_plain_text_to_no_other_machine() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Spares::new(folder.path(), "test");
        let is_taken =
            |url: &str| Webhook::new(&WebhookConfig { url: url.into(), ca: None }, disk.clone()).is_ok();
        assert!(["http://127.0.0.1:9/a?b", "http://[::1]"].into_iter().all(is_taken));
        assert!(
            !["http://hooks.example/a", "https://me:pw@hooks.example", "hooks.example", "/a", ""]
                .into_iter()
                .any(is_taken)
        );
    }
}
