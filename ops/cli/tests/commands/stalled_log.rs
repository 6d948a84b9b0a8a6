//! A server whose standard error nobody reads.

use std::{
    io::{Write, pipe},
    time::Duration,
};

use deployment::{Role, Service};
use rustix::io::ioctl_fionbio;
use transport::{Bytes, Client, Method};

use crate::{running::persist, site::Site};

#[tokio::test]
async fn a_server_goes_on_while_its_standard_error_is_a_full_pipe() {
    let (site, (_unread, mut full)) = (Site::initialised(), pipe().unwrap());
    ioctl_fionbio(&full, true).unwrap();
    while full.write(b"\n").is_ok() {}
    ioctl_fionbio(&full, false).unwrap();
    let config = site.deployment().machine("relay-1").config(Role::Relay);
    let mut relay = tokio::process::Command::from(site.command(&format!("run relay {}", config.display())));
    let _relay = relay.stderr(full).kill_on_drop(true).spawn().unwrap();
    let (client, address) = (Client::plain(), site.node("relay-1").address(Service::Status));
    persist(async || {
        let page =
            client.call(Method::GET, &address, "/metrics", Bytes::new(), Duration::from_secs(5)).await?;
        anyhow::ensure!(
            str::from_utf8(&page.body)?.contains("\ntally_log_lines_dropped_total 0\n"),
            "{page:?}"
        );
        Ok(())
    })
    .await;
}
