//! A small server for the tests to call and to attack.

use std::time::Duration;

use axum::{
    Router,
    body::Body,
    routing::{get, post},
};
use tokio::net::TcpListener;
use transport::{Bytes, CallError, Client, Method, Response, listen, read_body};

/// Long enough that only a real failure reaches it.
pub const PATIENT: Duration = Duration::from_secs(60);
pub const MAX_ECHO: usize = 1 << 20;

pub fn router() -> Router {
    Router::new()
        .route("/echo", post(|body: Body| read_body(body, MAX_ECHO, 2 * PATIENT)))
        .route("/hang", get(std::future::pending::<()>))
}

pub async fn port() -> (TcpListener, String) {
    let listener = listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

pub async fn echo(client: &Client, address: &str, body: impl Into<Bytes>) -> Result<Response, CallError> {
    client.call(Method::POST, address, "/echo", body.into(), PATIENT).await
}
