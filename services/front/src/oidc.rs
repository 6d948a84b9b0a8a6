//! Sign-in with the company's OpenID Connect provider.
//!
//! A front keeps no sessions. The provider signs a token that says who someone is and which groups they are in, and they
//! show it with each request, as they would an API token. So any front can serve them, and a restart signs nobody out.

mod claims;
mod provider;
mod routes;

use std::sync::{Arc, Mutex};

use configuration::OidcConfig;
use tokio::task::JoinSet;
use transport::Problem;

pub use self::provider::check_issuer;
pub(crate) use self::{claims::Person, provider::Provider, routes::router};
use crate::settings::Settings;

/// The provider that the configuration names, if any.
pub struct SignIn {
    settings: Arc<Settings>,
    current: Mutex<Option<Following>>,
}

struct Following {
    config: OidcConfig,
    provider: Result<Arc<Provider>, Problem>,
    /// Keeps its keys fresh until this is dropped.
    _refreshing: JoinSet<()>,
}

impl SignIn {
    /// Starts a task that fetches each new provider's keys before anyone asks for them.
    pub fn follow(settings: Arc<Settings>) -> Arc<Self> {
        let sign_in = Arc::new(Self { settings, current: Mutex::default() });
        let follower = sign_in.clone();
        tokio::spawn(async move { follower.settings.watch(|| drop(follower.provider())).await });
        sign_in
    }

    /// It fails if its settings cannot be used on this machine.
    pub fn provider(&self) -> Result<Option<Arc<Provider>>, Problem> {
        let mut current = self.current.lock().expect("no holder panics");
        let wanted = self.settings.oidc();
        if wanted.as_ref() != current.as_ref().map(|it| &it.config) {
            let earlier = current.as_ref().and_then(|it| it.provider.clone().ok());
            *current = wanted.map(|config| {
                let unusable = |why| {
                    Problem::unavailable("provider_unavailable", format!("its sign-in is unusable: {why:#}"))
                };
                let provider = Provider::new(config.clone()).map_err(unusable);
                if let (Ok(provider), Some(earlier)) = (&provider, earlier) {
                    provider.take_keys_of(&earlier);
                }
                let _refreshing = provider.iter().map(|it| it.clone().keep_refreshing()).collect();
                Following { config, provider, _refreshing }
            });
        }
        current.as_ref().map(|it| it.provider.clone()).transpose()
    }
}
