//! Reaching a server through the HTTP proxy that the environment names.

use std::io;

use bytes::Bytes;
use http::{
    Request, Uri,
    header::{HOST, PROXY_AUTHORIZATION},
};
use http_body_util::Empty;
use hyper::{client::conn::http1::handshake, upgrade::Upgraded};
use hyper_util::{
    client::proxy::matcher::{Intercept, Matcher},
    rt::TokioIo,
};
use tokio::net::TcpStream;

/// The proxy for `address`, by `HTTPS_PROXY`, `HTTP_PROXY`, `ALL_PROXY` and `NO_PROXY`.
pub(crate) fn for_address(address: &str, is_tls: bool) -> io::Result<Option<Intercept>> {
    let uri =
        Uri::builder().scheme(if is_tls { "https" } else { "http" }).authority(address).path_and_query("/");
    let uri = uri.build().map_err(io::Error::other)?;
    let setting = |name: &str| {
        let mut values = [name.to_owned(), name.to_lowercase()].into_iter().filter_map(std::env::var_os);
        values.find(|value| !value.is_empty()).map(|value| value.to_string_lossy().into_owned())
    };
    let names = [if is_tls { "HTTPS_PROXY" } else { "HTTP_PROXY" }, "ALL_PROXY"];
    let Some((name, url)) = names.into_iter().find_map(|name| Some((name, setting(name)?))) else {
        return Ok(None);
    };
    let exempt = setting("NO_PROXY").unwrap_or_default();
    // The matcher knows no ports.
    if exempt.split(',').any(|it| it.trim().eq_ignore_ascii_case(address)) {
        return Ok(None);
    }
    let through = |url: &str| Matcher::builder().all(url).no(&exempt).build_lossy().intercept(&uri);
    // The matcher takes a URL that it cannot use for none, and we would then go round the proxy.
    match through(&url) {
        None if through("http://proxy").is_some() => {
            Err(io::Error::other(format!("{name} must be a URL that begins with http://")))
        }
        proxy => Ok(proxy),
    }
}

/// Whether plain HTTP to `address` would go through a proxy.
pub fn has_plain_proxy(address: &str) -> bool {
    for_address(address, false).is_ok_and(|proxy| proxy.is_some())
}

/// Makes `request` one that `proxy` forwards to `address` (RFC 9112, 3.2.2). Most proxies tunnel only to the port of HTTPS.
pub(crate) fn readdress(request: &mut Request<Bytes>, proxy: &Intercept, address: &str) -> io::Result<()> {
    *request.uri_mut() = format!("http://{address}{}", request.uri()).parse().map_err(io::Error::other)?;
    request.headers_mut().extend(proxy.basic_auth().map(|it| (PROXY_AUTHORIZATION, it.clone())));
    Ok(())
}

/// A connection to the proxy itself.
pub(crate) async fn connect(proxy: &Intercept) -> io::Result<TcpStream> {
    let uri = proxy.uri();
    let host = uri.host().filter(|_| uri.scheme_str() == Some("http"));
    let host =
        host.ok_or_else(|| failure(proxy, &"only a proxy whose URL begins with http:// can be used"))?;
    let socket = crate::dial(format!("{host}:{}", uri.port_u16().unwrap_or(80))).await;
    socket.map_err(|why| failure(proxy, &why))
}

fn failure(proxy: &Intercept, why: &dyn std::fmt::Display) -> io::Error {
    io::Error::other(format!("the proxy {}: {why}", proxy.uri()))
}

/// A connection to `address`, by `CONNECT`. The proxy looks the name up.
pub(crate) async fn tunnel(proxy: &Intercept, address: &str) -> io::Result<TokioIo<Upgraded>> {
    let failed = |why: &dyn std::fmt::Display| failure(proxy, why);
    let socket = TokioIo::new(connect(proxy).await?);
    let (mut sender, driver) = handshake(socket).await.map_err(|why| failed(&why))?;
    let mut request = Request::connect(address).header(HOST, address);
    if let Some(credentials) = proxy.basic_auth() {
        request = request.header(PROXY_AUTHORIZATION, credentials);
    }
    let request = request.body(Empty::<Bytes>::new()).map_err(io::Error::other)?;
    let ask = async {
        let answer = sender.send_request(request).await.map_err(|why| failed(&why))?;
        if !answer.status().is_success() {
            return Err(failed(&format_args!("it answers {}", answer.status())));
        }
        hyper::upgrade::on(answer).await.map_err(|why| failed(&why))
    };
    let drive = async { driver.with_upgrades().await.map_err(|why| failed(&why)) };
    tokio::try_join!(ask, drive).map(|(tunnel, ())| TokioIo::new(tunnel))
}
