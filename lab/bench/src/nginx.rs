//! A real nginx as a cache in front of a front. It keeps only what the front's own headers allow.

use std::{
    env,
    fs::{self, File},
    process::{Child, Command},
};

use anyhow::{Context, Result};
use deployment::Loopback;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::collection::patiently;

/// The header in which it says what its cache did.
pub(crate) const OUTCOME: &str = "x-cache";
/// On a loopback address of its own.
const PORT: u16 = 8080;

/// Stopped when dropped.
pub(crate) struct Nginx {
    pub address: String,
    master: Child,
    _loopback: Loopback,
    _folder: TempDir,
}

impl Nginx {
    /// With an empty cache.
    pub async fn start(front: &str, workers: usize) -> Result<Self> {
        let (folder, loopback) = (tempfile::tempdir()?, Loopback::reserve()?);
        let (address, log) = (format!("{}:{PORT}", loopback.address()), folder.path().join("nginx.log"));
        // Only root's nginx heeds `user`, and without it the workers could not enter the folder.
        let config = format!(
            "daemon off; user root; worker_processes {workers}; pid nginx.pid; error_log stderr;
            worker_rlimit_nofile 16384; events {{ worker_connections 8192; }}
            http {{
                access_log off; keepalive_requests 1000000;
                client_body_temp_path temp; proxy_temp_path temp;
                fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
                proxy_cache_path cache keys_zone=public:16m;
                upstream front {{ server {front}; keepalive 64; }}
                server {{
                    listen {address} reuseport backlog=4096;
                    location / {{
                        proxy_pass https://front; proxy_ssl_protocols TLSv1.3;
                        proxy_http_version 1.1; proxy_set_header Connection '';
                        proxy_cache public; add_header {OUTCOME} $upstream_cache_status;
                    }}
                }}
            }}"
        );
        fs::write(folder.path().join("nginx.conf"), config)?;
        let mut command = Command::new("nginx");
        command.env("PATH", env::var("PATH").unwrap_or_default() + ":/usr/sbin").stderr(File::create(&log)?);
        let master = command.arg("-p").arg(folder.path()).args(["-c", "nginx.conf"]).spawn();
        let master = master.context("cannot start nginx; `tools/install tests` installs it")?;
        let nginx = Self { address, master, _loopback: loopback, _folder: folder };
        let listening = patiently("nginx", async || TcpStream::connect(&nginx.address).await.ok()).await;
        listening.with_context(|| fs::read_to_string(&log).unwrap_or_default())?;
        Ok(nginx)
    }
}

impl Drop for Nginx {
    /// Killing the master would leave its workers behind.
    fn drop(&mut self) {
        if kill_process(Pid::from_child(&self.master), Signal::TERM).is_ok() {
            _ = self.master.wait();
        }
    }
}
