//! What the network sees of the links between servers, and how their keys are rotated.

use std::{
    collections::BTreeSet,
    fs,
    sync::{Arc, Mutex},
};

use anyhow::ensure;
use deployment::{Binaries, Cluster, Core, Link, Options, Role, Service, Shape, Topology, init};
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{
    monitoring::shell,
    newcomers::Newcomers,
    prometheus::Prometheus,
    running::{open, persist},
    site::{Site, TALLY, eventually},
};

type Kind = (Role, Role, Service);

/// Each kind of link, with whether something on it was a TLS record.
type Seen = Arc<Mutex<BTreeSet<(Kind, bool)>>>;

fn watch(link: Link<'_>, seen: Seen) -> String {
    let (kind, target) = ((link.from.role, link.to.role, link.service), link.to.address(link.service));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (address, listener) = (listener.local_addr().unwrap(), TcpListener::from_std(listener).unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (Ok(mut far), seen) = (TcpStream::connect(&target).await, seen.clone()) else { continue };
            tokio::spawn(async move {
                near.set_nodelay(true).and(far.set_nodelay(true))?;
                let note = |is_tls| _ = seen.lock().unwrap().insert((kind, is_tls));
                let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
                tokio::try_join!(carry(from_near, to_far, note), carry(from_far, to_near, note))
            });
        }
    });
    address.to_string()
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    note: impl Fn(bool),
) -> io::Result<()> {
    loop {
        let mut record = vec![0; 5];
        from.read_exact(&mut record).await?;
        note(matches!(record[..3], [20..=23, 3, 1 | 3]));
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        from.read_exact(&mut record[5..]).await?;
        to.write_all(&record).await?;
    }
}

async fn until_prometheus_scrapes_all_over_tls(site: &Site) {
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
async fn no_link_of_a_new_deployment_carries_plain_text() {
    use Role::{Aggregator, Front, Issuer, Ledger, Relay, Witness};
    let (site, seen) = (Site::empty(), Seen::default());
    let shape = Shape { tokens: true, relays: 1, core: Core::Segments, ..Shape::default() };
    let options = Options { dial: Some(&mut |link| watch(link, seen.clone())), ..Options::default() };
    let deployment =
        init(&Topology::local(shape, &site.loopback.address()), site.path("tally-local"), options);
    let cluster = Cluster::start(deployment.unwrap(), Binaries::beside(TALLY)).unwrap();
    open(&cluster).await;
    site.ok("job create @examples/jobs/warnings-by-region.sql");
    let phones = Newcomers::of(site.deployment());
    persist(async || phones.check_in("", platform::real_ms() / 1000).await).await;
    until_prometheus_scrapes_all_over_tls(&site).await;

    let seen = seen.lock().unwrap();
    assert!(seen.iter().all(|(_, is_tls)| *is_tls), "{seen:?}");
    let busy = [
        (Relay, Front),
        (Front, Aggregator),
        (Front, Ledger),
        (Aggregator, Aggregator),
        (Aggregator, Ledger),
        (Aggregator, Witness),
        (Ledger, Aggregator),
        (Ledger, Witness),
        (Issuer, Ledger),
        (Issuer, Witness),
        (Witness, Witness),
    ];
    let others = [(Ledger, Ledger, Service::Peers), (Aggregator, Aggregator, Service::Partials)];
    for kind in busy.map(|(from, to)| (from, to, Service::Main)).into_iter().chain(others) {
        assert!(seen.contains(&(kind, true)), "nothing went by {kind:?}");
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_deployment_of_release_0_1_refuses_plain_text_once_its_tokens_are_rotated() {
    crate::released::fixture::with_fixture(|old| {
        let site = &old.site;
        let start = || {
            let cluster = Cluster::start(site.deployment(), Binaries::beside(TALLY)).unwrap();
            (cluster, eventually(|| site.run("status")))
        };
        let metrics_as_in_0_1 = || {
            site.ok("monitoring monitor");
            let curl = r#"curl -fsS "http://$ADDRESS/livez"
                curl -sS -H "Authorization: Bearer $(cat monitor/metrics.token)" "http://$ADDRESS/metrics""#;
            shell(
                site,
                &format!("export no_proxy='*'; {curl}"),
                &site.node("ledger-1").address(Service::Status),
            )
        };
        site.ok("role-tokens add");
        let (cluster, status) = start();
        assert!(status.contains("without TLS") && metrics_as_in_0_1().contains("tally_ready"));
        eventually(|| site.run("role-tokens switch"));
        cluster.present().for_each(|process| process.stop());

        let (_cluster, status) = start();
        assert!(!status.contains("without TLS") && metrics_as_in_0_1().contains("tls_required"));
        let post = r#"curl -sS --noproxy '*' -d x "http://$ADDRESS/add-checkpoint""#;
        assert!(shell(site, post, &site.node("witness-1").address(Service::Main)).contains("tls_required"));
        tokio::runtime::Runtime::new().unwrap().block_on(until_prometheus_scrapes_all_over_tls(site));
    });
}
