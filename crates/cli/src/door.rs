//! `tally console`: a door to the console on this machine's loopback address.
//!
//! Fronts speak only HTTPS, under the deployment's own authority, which no browser knows. The door speaks plain
//! HTTP to the browser and checks the front's certificate itself. It adds no token, so it gives other users of the
//! machine, and other web pages, nothing that the front would not.
//!
//! A front is the operator's, and could serve pages that show anything. So the door serves the console's pages from
//! this program, and answers their requests for numbers from releases that it has verified itself.

mod numbers;

use std::{
    convert::Infallible,
    env,
    io::{IsTerminal, stdout},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Router,
    extract::Request,
    http::{
        HeaderName,
        header::{CONTENT_DISPOSITION, CONTENT_SECURITY_POLICY, HOST},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use deployment::Deployment;
use front::api::Role;
use tokio::task::JoinSet;
use transport::{Client, Problem, listen, read_body, serve};

use crate::{output::say, target::Folder};

/// Ample for SQL, which is all that the console sends.
const MAX_BODY_BYTES: usize = 1 << 20;
/// Longer than a front waits for the witnesses.
const TIMEOUT: Duration = Duration::from_secs(25);

/// Keeps a browser from showing or running what a front sends as if it were one of our pages.
const NEVER_A_PAGE: [(HeaderName, &str); 2] =
    [(CONTENT_DISPOSITION, "attachment"), (CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'")];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    /// The port on 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

/// Open until it is dropped.
pub struct Door {
    /// Signs in with the engineer's token or else the reader's, if the folder has either.
    pub link: String,
    _server: JoinSet<Infallible>,
}

pub async fn run(args: Args) -> Result<()> {
    let told_to_stop = host::shutdown_signal();
    let door = Door::open(&args.folder.open()?, args.port).await?;
    say!(
        "The console is at\n\n  {}\n\nKeep the link to yourself: it signs you in. Ctrl-C closes it.",
        door.link
    );
    told_to_stop.await;
    Ok(())
}

impl Door {
    pub async fn open(deployment: &Deployment, port: u16) -> Result<Self> {
        Self::with_banner(deployment, port, None).await
    }

    /// A door that puts `banner`, which is HTML, at the top of the console.
    pub async fn with_banner(deployment: &Deployment, port: u16, banner: Option<String>) -> Result<Self> {
        let (client, fronts) = (Client::tls(deployment.tls()?), deployment.fronts()?);
        let listener = listen(&format!("127.0.0.1:{port}")).await?;
        let token = deployment.token(Role::Engineer).or_else(|_| deployment.token(Role::Reader));
        let sign_in = token.map(|token| format!("#token={}", token.reveal())).unwrap_or_default();
        let link = format!("http://{}/{sign_in}", listener.local_addr()?);
        let others = async move |request| pass_on(&client, &fronts, request).await;
        let mut router = front::console_pages().merge(numbers::router(deployment)?).fallback(others);
        if let Some(banner) = banner {
            router = Router::new()
                .route("/", get(async move || front::page_with_banner(&banner)))
                .fallback_service(router);
        }
        let mut server = JoinSet::new();
        server.spawn(serve(listener, router));
        Ok(Self { link, _server: server })
    }

    /// Opens a browser, if someone is at a desktop. Other users can see the token in its command line, so this is
    /// only for a deployment that guards nothing.
    pub fn show_in_browser(&self) {
        let has_screen = ["DISPLAY", "WAYLAND_DISPLAY"].iter().any(|name| env::var_os(name).is_some());
        if has_screen && stdout().is_terminal() {
            let mut opener = Command::new("xdg-open");
            opener.arg(&self.link).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
            // The link has been printed, so a failure needs no word.
            opener.spawn().ok();
        }
    }
}

/// Every request of the API is safe to repeat, so each front is tried in turn.
async fn pass_on(client: &Client, fronts: &[String], request: Request) -> Result<Response, Problem> {
    let (mut head, body) = request.into_parts();
    head.headers.remove(HOST);
    let request = Request::from_parts(head, read_body(body, MAX_BODY_BYTES, TIMEOUT).await?);
    let mut why = "the deployment lists none".to_owned();
    for front in fronts {
        match client.send(front, request.clone(), TIMEOUT).await {
            Ok(answer) => {
                return Ok((answer.status, answer.headers, NEVER_A_PAGE, answer.body).into_response());
            }
            Err(error) => why = error.to_string(),
        }
    }
    Err(Problem::unavailable("no_front", format!("no front answers ({why}). Is `tally up` running?")))
}
