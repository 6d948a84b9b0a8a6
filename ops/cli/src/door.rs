//! `tally console`: a door to the console on this machine's loopback address.
//!
//! Fronts speak only HTTPS, under the deployment's own authority, which no browser knows. The door speaks plain
//! HTTP to the browser and checks the front's certificate itself.
//!
//! The browser never holds a token that a front accepts, since it keeps a history, and anyone may take the port once
//! the door has closed. It holds a secret that is drawn for this run, and the door adds the token for those who show
//! that. So other users of the machine, and other web pages, get nothing that the front would not give them.
//!
//! A front is the operator's, and could serve pages that show anything. So the door serves the console's pages from
//! this program, and answers their requests for numbers from releases that it has verified itself. It passes on a
//! fixed list of other requests, and no header in either direction.

mod numbers;
mod passing;

use std::{
    convert::Infallible,
    env,
    io::{IsTerminal, stdout},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{
        HeaderName,
        header::{
            AUTHORIZATION, CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_SECURITY_POLICY,
            X_CONTENT_TYPE_OPTIONS,
        },
    },
    middleware::{map_request_with_state, map_response},
    response::Response,
    routing::get,
};
use deployment::Deployment;
use front::api::Role;
use protocol::Hash;
use serde_json::json;
use tokio::task::JoinSet;
use transport::{BearerToken, Problem, StatusCode, listen, serve};

use crate::{output::say, target::Target};

/// For each front. Longer than one waits for the witnesses, and shorter than the pages wait for us.
const TIMEOUT: Duration = Duration::from_secs(25);

/// Keeps a browser from showing, running or keeping what a front sends as if it were one of our pages.
const NEVER_A_PAGE: [(HeaderName, &str); 4] = [
    (CONTENT_DISPOSITION, "attachment"),
    (CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (CACHE_CONTROL, "no-store"),
];

#[derive(clap::Args)]
#[command(mut_arg("token", |it| it.help("A bearer token [default: the engineer's from the folder's admin/, or else the reader's]")))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The port on 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

/// Open until it is dropped.
pub struct Door {
    /// Signs in, if the door has a token. It is worth nothing once the door has closed.
    pub link: String,
    _server: JoinSet<Infallible>,
}

pub async fn run(args: Args) -> Result<()> {
    let (told_to_stop, deployment) = (platform::shutdown_signal(), args.target.folder.open()?);
    let token = args.target.given_token()?.or_else(|| folders_token(&deployment));
    let advice = match token {
        Some(_) => "Keep the link to yourself: it signs you in.",
        None => {
            "It shows only what is public. For the rest, set TALLY_TOKEN to your token, and start it again."
        }
    };
    let door = Door::start(&deployment, args.port, token, None).await?;
    if !deployment.schema_path().exists() {
        eprintln!("{}", crate::job_file::NO_OWN_SCHEMA);
    }
    say!("The console is at\n\n  {}\n\n{advice} Ctrl-C closes it.", door.link);
    told_to_stop.await;
    Ok(())
}

impl Door {
    /// A door with the engineer's token or else the reader's, if the folder has either.
    pub async fn open(deployment: &Deployment, port: u16) -> Result<Self> {
        Self::with_banner(deployment, port, None).await
    }

    /// The same, with `banner`, which is HTML, at the top of the console.
    pub async fn with_banner(deployment: &Deployment, port: u16, banner: Option<String>) -> Result<Self> {
        Self::start(deployment, port, folders_token(deployment), banner).await
    }

    async fn start(
        deployment: &Deployment,
        port: u16,
        token: Option<BearerToken>,
        banner: Option<String>,
    ) -> Result<Self> {
        let listener = listen(&format!("127.0.0.1:{port}")).await?;
        let mut link = format!("http://{}/", listener.local_addr()?);
        // No provider is ever named. A front could name any application that may redirect to a loopback port, and be
        // given the user's tokens for it.
        let mut api = passing::public(deployment)?.route("/api/sign-in", get(Json(json!({ "oidc": null }))));
        if let Some(token) = token {
            let secret = BearerToken::generate();
            link += &format!("#token={}", secret.reveal());
            let expected = Hash::of(format!("Bearer {}", secret.reveal()).as_bytes());
            let private =
                numbers::router(deployment, token.clone())?.merge(passing::private(deployment, token)?);
            api = api.merge(private.route_layer(map_request_with_state(expected, admit)));
        }
        let api = api
            .fallback(async || {
                let detail = "`tally console` does not pass that request on, or was started without a token";
                Problem::not_found("not_passed_on", detail)
            })
            .layer(map_response(async |answer: Response| (NEVER_A_PAGE, answer)));
        let mut router = front::console_pages().fallback_service(api);
        if let Some(banner) = banner {
            router = Router::new()
                .route("/", get(async move || front::page_with_banner(&banner)))
                .fallback_service(router);
        }
        let mut server = JoinSet::new();
        server.spawn(serve(listener, router));
        Ok(Self { link, _server: server })
    }

    /// Opens a browser, if someone is at a desktop. Other users can see the link in its command line, so this is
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

fn folders_token(deployment: &Deployment) -> Option<BearerToken> {
    deployment.token(Role::Engineer).or_else(|_| deployment.token(Role::Reader)).ok()
}

/// Only the link's secret gets in. Were pasted tokens passed on, a front could ask for any secret in its refusals.
/// Hashes are compared, so that the time taken says nothing of the secret.
async fn admit(State(expected): State<Hash>, request: Request) -> Result<Request, Problem> {
    let refusal = |code, detail| Err(Problem::new(StatusCode::UNAUTHORIZED, code, detail));
    match request.headers().get(AUTHORIZATION) {
        Some(shown) if Hash::of(shown.as_bytes()) == expected => Ok(request),
        Some(_) => refusal(
            "wrong_token",
            "`tally console` does not know that token. Open the link that it printed, or start it with TALLY_TOKEN \
             set to yours",
        ),
        None => refusal("no_token", "sign in first"),
    }
}
