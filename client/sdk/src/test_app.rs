//! An app whose servers live in memory.

use std::sync::{Arc, Mutex};

use phone::{Destination, Schema};
use tempfile::TempDir;

use crate::{
    Deployment, Https, HttpsError, Request, Response, Tally,
    recording::tests::deployment_texts,
    schedule::now,
    vault_in_folder,
    world::{HOUR, World},
};

/// Both servers. Its function sees each request first, and says whether to answer it.
pub struct Servers(pub Mutex<World>, pub Mutex<Arc<Gate>>);
type Gate = dyn Fn(&str) -> bool + Send + Sync;

impl Https for Servers {
    fn send(&self, request: Request) -> Result<Response, HttpsError> {
        let gate = self.1.lock().unwrap().clone();
        let to = if is_fetch(&request.path) { Destination::Issuer } else { Destination::Front };
        let request =
            phone::Request { to, body: request.body.map(Into::into), ..phone::Request::get(request.path, 0) };
        let body = gate(&request.path).then(|| self.0.lock().unwrap().serve(&request)).flatten();
        Ok(Response { status: if body.is_some() { 200 } else { 503 }, body: body.unwrap_or_default().into() })
    }
}

pub fn is_fetch(path: &str) -> bool {
    path.starts_with("/v1/tokens")
}

/// Brings `world` up to the present, and opens an app there whose user has opted in.
pub fn open(mut world: World) -> (TempDir, Tally, Arc<Servers>) {
    world.pass((now() - world.time) / HOUR);
    let mut deployment = Deployment::new(deployment_texts().clone()).unwrap();
    deployment.config = world.config().with_disclosures();
    let servers = Arc::new(Servers(world.into(), Mutex::new(Arc::new(|_| true))));
    let parent = TempDir::new().unwrap();
    let [folder, vault] = ["tally", "vault"].map(|name| parent.path().join(name).display().to_string());
    let (schema, vault) = (Schema::EXAMPLE.into(), Some(vault_in_folder(vault)));
    let tally = Tally::new(folder, deployment.into(), schema, servers.clone(), false, vault).unwrap();
    tally.opt_in().unwrap();
    (parent, tally, servers)
}
