//! Trying a job on a simulated fleet, for the console's editor.
//!
//! The simulator is no part of this program. If `tally-lab` is installed beside it, the front runs that as a child
//! process: one at a time, on one thread of low priority, and killed if it takes too long or the engineer hangs up.

use std::{env, io, process::Stdio, time::Duration};

use axum::{body::Body, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use tokio::{io::AsyncWriteExt, process::Command, sync::Semaphore, time::timeout};
use transport::{Problem, StatusCode};

use super::{Shared, create::check_name};
use crate::api::TrialRequest;

/// The child aims to take five seconds. The console gives up after thirty.
const TIMEOUT: Duration = Duration::from_secs(20);
static RUNNING: Semaphore = Semaphore::const_new(1);

pub(super) async fn run(State(shared): State<Shared>, body: Body) -> Result<impl IntoResponse, Problem> {
    let query = shared.read_query(body).await?;
    check_name(&query.name)?;
    let request = TrialRequest { query, schema: shared.schema_text() };
    let busy =
        |_| Problem::unavailable("busy", "this front is running another trial; try again in a few seconds");
    let _turn = RUNNING.try_acquire().map_err(busy)?;
    let output = match timeout(TIMEOUT, ask_the_lab(&request)).await {
        Ok(Ok(output)) => output,
        Ok(Err(error)) => {
            let detail = format!(
                "this front cannot run tally-lab ({error}); install it beside tally, or use `tally job try`"
            );
            return Err(Problem::unavailable("no_lab", detail));
        }
        Err(_) => {
            return Err(Problem::unavailable(
                "busy",
                "this front has too little time to spare; use `tally job try`",
            ));
        }
    };
    let complaint = String::from_utf8_lossy(&output.stderr);
    match complaint.trim().strip_prefix("error: ") {
        _ if output.status.success() => Ok(([(CONTENT_TYPE, "application/json")], output.stdout)),
        Some(why) => Err(Problem::new(StatusCode::BAD_REQUEST, "bad_trial", why)),
        None => Err(Problem::unavailable("interrupted", format!("tally-lab ended with {}", output.status))),
    }
}

async fn ask_the_lab(request: &TrialRequest) -> io::Result<std::process::Output> {
    let mut command = Command::new(env::current_exe()?.with_file_name("tally-lab"));
    command.arg("try-for-front").env_clear().kill_on_drop(true);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    if let Some(mut input) = child.stdin.take() {
        input.write_all(&serde_json::to_vec(request)?).await?;
    }
    child.wait_with_output().await
}
