//! Opening the folders that the SDK of format 2 wrote. `fixtures/README.md` says what they hold.

use std::{fs, path::PathBuf, process::Command, sync::Arc};

use phone::{File, Storage, WARNINGS};
use tempfile::TempDir;

use crate::{
    Delivery, Deployment, Https, HttpsError, Request, Response, Tally, deployment_files, folder::Folder,
    schedule::set_clock, vault_in_folder,
};

/// Gives the answers that the servers gave to that SDK.
struct Recorded(PathBuf);

impl Https for Recorded {
    fn send(&self, request: Request) -> Result<Response, HttpsError> {
        let body = fs::read(self.0.join(request.path.replace('/', "_")));
        Ok(Response {
            status: 200,
            body: body.map_err(|why| HttpsError::NoResponse { why: why.to_string() })?,
        })
    }
}

fn unpack() -> TempDir {
    let (fixture, archive) = (
        TempDir::new().unwrap(),
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/phones-format-2.tar.xz"),
    );
    assert!(Command::new("tar").args(["xf", archive]).current_dir(&fixture).status().unwrap().success());
    set_clock(fs::read_to_string(fixture.path().join("time")).unwrap().parse().unwrap());
    fixture
}

fn open(fixture: &TempDir, name: &str) -> Tally {
    let [app, vault, responses] = ["app", "vault", "responses"].map(|it| fixture.path().join(name).join(it));
    // No archive keeps a stamp, so the same bytes get a new one.
    for path in [&app, &vault].into_iter().filter(|path| path.exists()) {
        let mut folder = Folder::claim(path.clone()).unwrap();
        let state = Storage::read(&mut folder, File::State).unwrap().unwrap();
        folder.write(File::State, state).unwrap();
    }
    let public = |name: &str| fs::read_to_string(fixture.path().join("public").join(name)).unwrap();
    let deployment = Deployment::new(deployment_files().iter().map(|it| (it.clone(), public(it))).collect());
    let (app, vault) = (app.display().to_string(), Some(vault_in_folder(vault.display().to_string())));
    Tally::new(
        app,
        deployment.unwrap().into(),
        public("schema.toml"),
        Arc::new(Recorded(responses)),
        false,
        vault,
    )
    .unwrap()
}

#[test]
fn phones_of_format_2_keep_their_rows_tokens_and_history_and_seal_what_that_sdk_sealed() {
    let fixture = unpack();
    let phones: [(_, &[_]); 3] =
        [("waiting", &[true]), ("pending", &[true, true]), ("carrying", &[false, true])];
    for (name, were_saved) in phones {
        let tally = open(&fixture, name);
        assert_eq!(tally.store.phone().events_for_next_upload().count(), 2, "{name}");
        // A receipt fits only the bytes that it was given for.
        assert_eq!(tally.check_in().code, "forged-receipt", "{name}");
        let history = tally.history().unwrap();
        for (place, upload) in history.iter().enumerate() {
            let counts = &upload.jobs.iter().find(|job| job.name == WARNINGS).unwrap().counts;
            let warnings = if place == 0 { 2 } else { 1 };
            assert_eq!(
                *counts,
                [format!("region PT: warnings {warnings}, warnings_narrow {warnings}, cut 0")]
            );
        }
        let are_saved: Vec<_> =
            history[1..].iter().map(|it| matches!(it.delivery, Delivery::Saved)).collect();
        assert_eq!(are_saved, were_saved, "{name}");
    }
    assert_eq!(open(&fixture, "opted-out").check_in().code, "opted-out");
}
