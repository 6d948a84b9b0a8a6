//! What the network sees of the links between servers.

use std::{
    collections::BTreeSet,
    fs,
    sync::{Arc, Mutex},
};

use anyhow::ensure;
use deployment::{Link, Options, Role, Service, Shape, Topology};
use platform::ClockPlan;
use protocol::Day;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{
    newcomers::Newcomers,
    prometheus::Prometheus,
    running::{open, persist},
    site::{PATIENCE, Site, eventually},
};

const FIRST_DAY: Day = Day(21_915);
const JOB: &str = "
    SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.75, start = '2030-01-01', days = 1, releases = '2h')
      model_version, COUNT(*) AS warnings
    FROM warnings GROUP BY model_version";

type Kind = (Role, Role, Service);

/// All the bytes of each direction of each connection.
type Capture = Arc<Mutex<Vec<(Kind, Vec<u8>)>>>;

fn tap(link: Link<'_>, capture: Capture) -> String {
    let (kind, target) = ((link.from.role, link.to.role, link.service), link.to.address(link.service));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (address, listener) = (listener.local_addr().unwrap(), TcpListener::from_std(listener).unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (Ok(mut far), capture) = (TcpStream::connect(&target).await, capture.clone()) else {
                continue;
            };
            tokio::spawn(async move {
                near.set_nodelay(true).and(far.set_nodelay(true))?;
                let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
                tokio::try_join!(
                    carry(from_near, to_far, kind, &capture),
                    carry(from_far, to_near, kind, &capture)
                )
            });
        }
    });
    address.to_string()
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    kind: Kind,
    capture: &Capture,
) -> io::Result<()> {
    let place = {
        let mut streams = capture.lock().unwrap();
        streams.push((kind, Vec::new()));
        streams.len() - 1
    };
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = from.read(&mut buffer).await? {
        capture.lock().unwrap()[place].1.extend(&buffer[..length]);
        to.write_all(&buffer[..length]).await?;
    }
    to.shutdown().await
}

/// The last record may be cut short.
fn is_all_tls_records(mut bytes: &[u8]) -> bool {
    while let [20..=23, 3, 1 | 3, high, low, rest @ ..] = bytes {
        bytes = rest.get(usize::from(u16::from_be_bytes([*high, *low]))..).unwrap_or_default();
    }
    bytes.len() < 5
}

pub async fn until_prometheus_scrapes_all_over_tls(site: &Site) {
    site.ok("monitoring monitor");
    let config = fs::read_to_string(site.path("monitor/prometheus.yml")).unwrap();
    assert_eq!(config.matches("job_name:").count(), config.matches("scheme: https").count());
    let (prometheus, nodes) = (Prometheus::start(site, 15), site.deployment().topology().unwrap().nodes());
    persist(async || {
        let up = prometheus.query(r#"up{job=~"tally|tally-witnesses"} == 1"#).await?;
        ensure!(up.len() == nodes.len(), "{up:?}");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_capture_of_every_link_shows_no_token_and_no_released_number() {
    use Role::{Aggregator, Front, Issuer, Ledger, Relay, Witness};
    let (site, capture, midnight) = (Site::empty(), Capture::default(), FIRST_DAY.slots().start.time());
    let set_clock = |time| ClockPlan::starting_now(time, 1.0).write(site.path("clock.json")).unwrap();
    set_clock(midnight - 12 * 3600);
    let shape = Shape { tokens: true, relays: 1, ..Shape::default() };
    let options = Options {
        clock_plan: Some(site.path("clock.json")),
        dial: Some(&mut |link| tap(link, capture.clone())),
        ..Options::default()
    };
    site.init(&Topology::local(shape, &site.loopback.address()), options);
    let cluster = site.start_cluster();
    open(&cluster).await;
    fs::write(site.path("models.sql"), JOB).unwrap();
    eventually(|| site.run("job create models.sql"));
    cluster.wait_until_planned(PATIENCE).await.unwrap();
    set_clock(midnight);
    let phones = Newcomers::of(site.deployment());
    persist(async || phones.check_in("", midnight).await).await;
    set_clock(midnight + 3 * 3600);
    eventually(|| site.run("release get models 1"));
    let (release, _) = site.output("release get models 1 --format raw");
    assert!(release.len() > 100);
    until_prometheus_scrapes_all_over_tls(&site).await;
    drop(cluster);

    let (streams, operator) = (capture.lock().unwrap().clone(), site.deployment().operator_token().unwrap());
    for (kind @ (from, to, _), bytes) in &streams {
        let shows = |secret: &[u8]| bytes.windows(secret.len()).any(|it| it == secret);
        let token = from.party().zip(to.party()).map(|(from, to)| operator.for_role(from).shown_to(to));
        assert!(
            !token.is_some_and(|it| shows(it.reveal().as_bytes())) && !shows(b"Bearer "),
            "{kind:?} shows a token"
        );
        assert!(!shows(&release), "{kind:?} shows the released numbers");
        assert!(is_all_tls_records(bytes), "{kind:?} carries plain text");
    }
    let used =
        BTreeSet::from_iter(streams.iter().filter(|(_, bytes)| !bytes.is_empty()).map(|(kind, _)| *kind));
    let busy = [
        (Relay, Front),
        (Front, Aggregator),
        (Front, Ledger),
        (Aggregator, Ledger),
        (Aggregator, Witness),
        (Ledger, Aggregator),
        (Ledger, Witness),
        (Issuer, Ledger),
        (Issuer, Witness),
        (Witness, Witness),
    ];
    let among_peers = [
        (Ledger, Ledger, Service::Peers),
        (Aggregator, Aggregator, Service::Partials),
        (Aggregator, Aggregator, Service::Main),
    ];
    for kind in busy.map(|(from, to)| (from, to, Service::Main)).into_iter().chain(among_peers) {
        assert!(used.contains(&kind), "nothing went by {kind:?}");
    }
}
