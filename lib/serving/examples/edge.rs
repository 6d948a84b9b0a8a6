//! The edge alone: what a phone's connection costs this crate, or nginx, with nothing behind it.
//!
//! `cargo run --release -p serving --example edge -- RATE [NGINX]`
//!
//! The server has the last core, and phones have the others. Each shakes hands with X25519MLKEM768 and P-256, fetches 4,000
//! bytes, pauses for 0.8 s, and posts 2,000. NGINX is the path of one that is built with OpenSSL 3.5 or later.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::Path,
    process::{Child, Command},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Request, Response};
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustls::{ClientConfig, NamedGroup, RootCertStore, crypto::aws_lc_rs::default_provider};
use serving::{Callers, Certificate, Certificates, RequestBody, Site, Threads, Tls};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    task::{JoinSet, yield_now},
    time::sleep,
};
use tokio_rustls::TlsConnector;

const SECONDS: u64 = 10;
const PAUSE: Duration = Duration::from_millis(800);
/// Phones never sleep on their sockets, or the server would pay to wake them.
const NAP: Duration = Duration::from_micros(500);
const VIEW: &[u8] = &[b'v'; 4000];

struct Edge;

/// Killed when dropped.
struct Server(Child);

fn main() -> Result<()> {
    let (first, second) =
        (env::args().nth(1).context("say how many connections a second")?, env::args().nth(2));
    transport::raise_file_limit();
    if let ("serve", Some(address)) = (&*first, &second) {
        return serve(address);
    }
    let (rate, folder): (u64, _) = (first.parse()?, tempfile::tempdir()?);
    let (key, mut roots) = (KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?, RootCertStore::empty());
    let certificate = CertificateParams::new(["localhost".to_owned()])?.self_signed(&key)?;
    fs::write(folder.path().join("chain.pem"), certificate.pem())?;
    fs::write(folder.path().join("key.pem"), key.serialize_pem())?;
    roots.add(certificate.der().clone())?;
    let config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?;
    let tls = &Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into();

    let (allowed, address) = (sched_getaffinity(None)?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    let (last, others) = cores.split_last().filter(|_| cores.len() > 1).context("it needs two cores")?;
    pin(*last)?;
    let server = Server::start(folder.path(), address, second)?;
    thread::sleep(Duration::from_secs(1));
    let (before, each) = (server.usage()?, SECONDS * rate / others.len() as u64);
    thread::scope(|scope| {
        let threads: Vec<_> =
            others.iter().map(|core| scope.spawn(move || phones(*core, each, address, tls))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("phones do not panic"))
    })?;
    let (after, count) = (server.usage()?, (each * others.len() as u64) as f64);
    let (us, kb) = ((after.0 - before.0) / count, (after.1 - before.1) / (rate as f64 * PAUSE.as_secs_f64()));
    println!("{us:.1} µs for each connection, and {kb:.1} KB for each that is open");
    Ok(())
}

fn pin(core: usize) -> Result<()> {
    let mut set = CpuSet::new();
    set.set(core);
    Ok(sched_setaffinity(None, &set)?)
}

#[tokio::main(flavor = "current_thread")]
async fn phones(core: usize, count: u64, address: SocketAddr, tls: &TlsConnector) -> Result<()> {
    pin(core)?;
    let (start, mut check_ins) = (Instant::now(), JoinSet::new());
    for number in 0..count {
        while start.elapsed() < Duration::from_micros(1_000_000 * SECONDS * number / count) {
            thread::sleep(NAP);
            yield_now().await;
        }
        check_ins.spawn(check_in(Ipv4Addr::new(127, 0, 1, 1 + (number % 250) as u8), address, tls.clone()));
    }
    check_ins.join_all().await.into_iter().collect()
}

async fn check_in(from: Ipv4Addr, to: SocketAddr, tls: TlsConnector) -> Result<()> {
    let (socket, mut answers) = (TcpSocket::new_v4()?, Vec::with_capacity(8 << 10));
    socket.bind((from, 0).into())?;
    socket.set_nodelay(true)?;
    let mut stream = tls.connect("localhost".try_into()?, socket.connect(to).await?).await?;
    let group = stream.get_ref().1.negotiated_key_exchange_group().map(|group| group.name());
    ensure!(group == Some(NamedGroup::X25519MLKEM768), "the server has no post-quantum key exchange");
    stream.write_all(b"GET /view HTTP/1.1\r\nHost: localhost\r\n\r\n").await?;
    while !answers.ends_with(VIEW) {
        ensure!(stream.read_buf(&mut answers).await? > 0, "a view broke off");
    }
    sleep(PAUSE).await;
    let head =
        b"POST /upload HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 2000\r\n\r\n";
    stream.write_all(&[&head[..], &[0; 2000]].concat()).await?;
    stream.read_to_end(&mut answers).await?;
    ensure!(answers.ends_with(b"receipt"), "an upload got no receipt");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn serve(address: &str) -> Result<()> {
    let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false };
    let (tls, threads) =
        (Tls::new(&Certificates::watch(&[files])?, Callers::Phones)?, Arc::new(Threads::start()?));
    let serving = serving::serve(
        threads.listen(address).await?,
        tls,
        Arc::new(Edge),
        Default::default(),
        threads.clone(),
    );
    match threads.first().spawn(serving).await? {}
}

impl Site for Edge {
    async fn answer(&self, request: Request<RequestBody>) -> Response<Bytes> {
        if serving::is_read(request.method()) {
            return Response::new(VIEW.into());
        }
        let upload = transport::read_body(request.into_body(), 2000, Duration::from_secs(30)).await;
        upload.map_or_else(serving::refusal, |_| Response::new("receipt".into()))
    }
}

impl Server {
    fn start(folder: &Path, address: SocketAddr, nginx: Option<String>) -> Result<Self> {
        let Some(nginx) = nginx else {
            let mut command = Command::new(env::current_exe()?);
            return Ok(Self(command.args(["serve", &address.to_string()]).current_dir(folder).spawn()?));
        };
        let config = format!(
            "daemon off; master_process off; user root; pid nginx.pid; events {{ worker_connections 16384; }}
            http {{
                access_log off; client_body_temp_path temp; proxy_temp_path temp;
                fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
                server {{
                    listen {address} ssl backlog=4096; ssl_certificate chain.pem; ssl_certificate_key key.pem;
                    ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                    ssl_session_tickets off; ssl_conf_command NumTickets 0;
                    location /view {{ return 200 {}; }}
                    location /upload {{ return 200 receipt; }}
                }}
            }}",
            str::from_utf8(VIEW)?
        );
        fs::write(folder.join("nginx.conf"), config)?;
        Ok(Self(
            Command::new(nginx).arg("-p").arg(folder).args(["-c", "nginx.conf", "-e", "stderr"]).spawn()?,
        ))
    }

    /// Its CPU time in microseconds, and the most memory that it has held, in kilobytes. The kernel's memory is left out.
    fn usage(&self) -> Result<(f64, f64)> {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.0.id()));
        let ticks: f64 = read("stat")?.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
        let status = read("status")?;
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        Ok((1e4 * ticks, 1.024 * peak.context("the server has ended")?.parse::<f64>()?))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}
