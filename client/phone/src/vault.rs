//! What [`File::Secret`] holds: all that the installations on one device must know of each other. No I/O.

use protocol::Day;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{File, Place, StorageError, storage::unless_damaged};

/// They keep the file under 2 KiB. Those that were used longest ago make way.
pub(crate) const MAX_SECRETS: usize = 24;
const MAX_PLACES: usize = 12;

/// The random name of an installation.
pub(crate) type Installation = [u8; 16];

/// What a request for a token is derived from. **Whoever knows it can tell which uploads carry that token.**
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Secret {
    pub bytes: [u8; 32],
    /// The first day of its run. Format 2 had one secret for every run.
    pub run: Option<Day>,
}

/// An installation, and the last day that it used.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub by: Installation,
    pub day: Option<Day>,
}

/// In each list, the latest to be used comes first.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vault {
    /// Each with the last upload that carried its token.
    secrets: Vec<(Secret, Option<Claim>)>,
    /// Who holds each place, and the last day that any holder used.
    places: Vec<(Place, Claim)>,
    /// The last run for which an SDK that had one secret for every run can have made a request.
    pub last_old_run: Option<Day>,
}

impl Vault {
    /// One that is damaged is empty. Format 1 knew of one place, which is taken to be `here`.
    pub fn from_file(file: &[u8], here: Place) -> Result<Self, StorageError> {
        let Some(body) = unless_damaged(File::Secret.open_frame(file))? else { return Ok(Self::default()) };
        let format_2 = || {
            let (secrets, places) = File::Secret.decode(body)?;
            Ok(Self { secrets, places, last_old_run: None })
        };
        File::Secret.decode(body).or_else(|_| format_2()).or_else(|_: StorageError| {
            let (bytes, claim): (_, Claim) = File::Secret.decode(body)?;
            Ok(Self {
                secrets: vec![(Secret { bytes, run: None }, Some(claim))],
                places: vec![(here, claim)],
                last_old_run: None,
            })
        })
    }

    pub fn claim_on(&self, place: Place) -> Option<Claim> {
        self.places.iter().find_map(|(its, claim)| (*its == place).then_some(*claim))
    }

    /// The last day that any installation on the device used. The present is no earlier, whatever clocks and views say.
    pub fn last_day(&self) -> Option<Day> {
        self.places.iter().filter_map(|(_, claim)| claim.day).max()
    }

    pub fn claim_place(&mut self, place: Place, claim: Claim) {
        let day = claim.day.max(self.claim_on(place).and_then(|it| it.day));
        self.places.retain(|(its, _)| *its != place);
        self.places.insert(0, (place, Claim { day, ..claim }));
        self.places.truncate(MAX_PLACES);
    }

    /// Returns false if another installation has used the token of `secret` on that day, or a later one.
    pub fn claim_token(&mut self, secret: &Secret, claim: Claim) -> bool {
        let same = self.secrets.iter_mut().filter(|(its, _)| its.bytes == secret.bytes);
        let claims: Vec<_> = same.map(|(_, claim)| claim).collect();
        let is_free = claims.iter().all(|it| it.is_none_or(|it| it.by == claim.by || it.day < claim.day));
        if is_free {
            claims.into_iter().for_each(|it| *it = Some(claim));
        }
        is_free
    }

    /// Adds `own`, and drops every secret that is not `of_use`.
    pub fn keep_secrets(&mut self, own: &[Secret], of_use: impl Fn(&Secret) -> bool) {
        for secret in own.iter().rev() {
            let kept = self.secrets.extract_if(.., |(its, _)| its == secret).last();
            self.secrets.insert(0, kept.unwrap_or_else(|| (secret.clone(), None)));
        }
        self.secrets.retain(|(secret, _)| of_use(secret));
        self.secrets.truncate(MAX_SECRETS);
    }

    /// Those from which a request for `run` may have been made.
    pub fn secrets_for(&self, run: Day) -> impl Iterator<Item = &Secret> {
        self.secrets.iter().map(|(secret, _)| secret).filter(move |it| it.run.is_none_or(|its| its == run))
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.bytes.zeroize();
    }
}
