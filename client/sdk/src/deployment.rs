//! The files of a deployment's `public/` folder that an app ships.

use std::collections::HashMap;

use phone::{Config, Limits, Schema};
use protocol::Trust;

use crate::{
    TallyError,
    public_text::{certificates, uncommented},
};

const TRUST: &str = "trust.toml";
const ENDORSERS: &str = "endorsers.toml";
const AUTHORITIES: &str = "ca.pem";
const FRONTS: &str = "fronts.txt";
const RELAYS: &str = "relays.txt";
const ISSUER: &str = "issuer.txt";

/// Whom a phone trusts, and where it sends its requests. Ship its files inside the app, and never download them:
/// whoever can replace them can read the counts.
#[derive(Clone, uniffi::Object)]
pub struct Deployment {
    pub(crate) config: Config,
    /// Whether the app has given up its limits.
    pub(crate) is_sandbox: bool,
    servers: Vec<String>,
    issuers: Vec<String>,
    authorities: String,
}

/// The names of the files in `public/` that a [`Deployment`] is made from.
#[uniffi::export]
pub fn deployment_files() -> Vec<String> {
    [TRUST, ENDORSERS, AUTHORITIES, FRONTS, RELAYS, ISSUER].map(String::from).into()
}

#[uniffi::export]
impl Deployment {
    /// Takes the text of each of the [`deployment_files`], by its name.
    #[uniffi::constructor]
    pub fn new(files: HashMap<String, String>) -> Result<Self, TallyError> {
        let text = |name| {
            let text = files.get(name).ok_or_else(|| unusable(name, "it is missing"))?;
            // Files that were joined may have a byte order mark each.
            Ok::<_, TallyError>(text.replace('\u{feff}', ""))
        };
        let addresses = |name| {
            text(name).map(|text| {
                uncommented(&text).flat_map(str::split_whitespace).map(String::from).collect::<Vec<_>>()
            })
        };
        let trust: Trust = toml::from_str(&text(TRUST)?).map_err(|error| unusable(TRUST, error.message()))?;
        trust.ledger.check().map_err(|error| unusable(TRUST, &error.to_string()))?;
        let endorsers =
            toml::from_str(&text(ENDORSERS)?).map_err(|error| unusable(ENDORSERS, error.message()))?;
        // Never both: whoever could block the relays would make the phone show its address to a front.
        let relays = addresses(RELAYS)?;
        let servers = if relays.is_empty() { addresses(FRONTS)? } else { relays };
        if servers.is_empty() {
            return Err(unusable(FRONTS, "it names no front"));
        }
        let (issuers, authorities) = (
            addresses(ISSUER)?,
            certificates(&text(AUTHORITIES)?).map_err(|why| unusable(AUTHORITIES, why))?,
        );
        Ok(Self {
            config: Config::disclosing(trust, endorsers, Limits::default()),
            is_sandbox: false,
            servers,
            issuers,
            authorities,
        })
    }

    /// For a developer's own phone: the same deployment, if it is `tally sandbox`, with **no privacy**. The phone then answers jobs that
    /// have no noise and no threshold, which it otherwise refuses. It throws for any deployment that can be private.
    pub fn test_sandbox(&self) -> Result<Self, TallyError> {
        let (trust, endorsers) = (self.config.trust().clone(), self.config.endorsers().clone());
        if !trust.no_noise_jobs {
            return Err(unusable(TRUST, "testSandbox() takes only the files that `tally sandbox` makes"));
        }
        // Its clock has nothing to do with the phone's.
        let limits = Limits { max_staleness_seconds: u64::MAX, ..Limits::for_tests() };
        Ok(Self { config: Config::disclosing(trust, endorsers, limits), is_sandbox: true, ..self.clone() })
    }

    /// Where the phone checks in, each as `host:port`: the relays, or the fronts if the deployment has no relay.
    pub fn servers(&self) -> Vec<String> {
        self.servers.clone()
    }

    /// Where the phone fetches tokens, each as `host:port`. Any will do. There are none unless uploads need tokens.
    pub fn issuer_addresses(&self) -> Vec<String> {
        self.issuers.clone()
    }

    /// The first of those. An app that calls only this one has no tokens while that is down.
    pub fn issuer_address(&self) -> Option<String> {
        self.issuers.first().cloned()
    }

    /// The deployment's own certificate authorities, in PEM with no other text. It is empty if all its servers have public certificates.
    pub fn authorities(&self) -> String {
        self.authorities.clone()
    }
}

impl Deployment {
    /// For an app that records by the schema with this text.
    pub(crate) fn configure(&self, schema: &str, encapsulate: bool) -> Result<(Config, Schema), TallyError> {
        let schema = schema.parse::<Schema>().map_err(|error| TallyError::Schema(error.to_string()))?;
        let config = self.config.clone().with_schema(schema.clone());
        let config = if encapsulate { config.encapsulating() } else { config };
        Ok((config, schema))
    }
}

fn unusable(file: &str, why: &str) -> TallyError {
    TallyError::Deployment(format!("the deployment's public/{file} cannot be used: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::tests::deployment_texts;

    fn edited(edit: impl Fn(&str, &str) -> String) -> Result<Deployment, TallyError> {
        Deployment::new(
            deployment_texts().iter().map(|(name, text)| (name.clone(), edit(name, text))).collect(),
        )
    }

    #[test]
    fn every_issuer_is_named() {
        let two = |name: &str, text: &str| if name == ISSUER { "east:1\nwest:2\n" } else { text }.to_owned();
        let deployment = edited(two).unwrap();
        assert_eq!(deployment.issuer_addresses(), ["east:1", "west:2"]);
        assert_eq!(deployment.issuer_address().unwrap(), "east:1");
    }

    #[test]
    fn comments_byte_order_marks_and_line_ends_change_nothing() {
        let read = |it: Deployment| {
            (it.servers(), it.issuer_addresses(), it.authorities(), it.config.trust().digest())
        };
        let plain = read(edited(|_, text| text.into()).unwrap());
        assert_eq!(plain.2, deployment_texts()[AUTHORITIES]);
        for edit in [
            |text: &str| format!("# Société Exemple\n{text}\n# relay.example:443"),
            |text: &str| format!("\u{feff}{text}"),
            |text: &str| format!("{} # the last\r\n", text.trim_end().replace('\n', "\r\n")),
        ] {
            assert_eq!(read(edited(|_, text| edit(text)).unwrap()), plain);
        }
    }

    #[test]
    fn only_a_test_deployment_opens_as_a_sandbox_and_only_then_are_the_limits_gone() {
        let with = |flag: &str| {
            let flagged = |line: &str| {
                if line.starts_with("no_noise_jobs") {
                    format!("no_noise_jobs = {flag}")
                } else {
                    line.into()
                }
            };
            edited(|_, text| text.lines().map(flagged).collect::<Vec<_>>().join("\n")).unwrap()
        };
        assert!(with("false").test_sandbox().is_err());
        assert_eq!(*with("true").config.limits(), Limits::default());
        assert!(with("true").test_sandbox().unwrap().config.limits().no_noise_jobs);
    }

    #[test]
    fn certificates_are_found_among_other_text_and_a_file_with_none_or_half_of_one_is_refused() {
        let pem = &deployment_texts()[AUTHORITIES];
        assert_eq!(
            certificates(&format!("subject=Société\n{}{pem}", pem.trim_end())).unwrap(),
            pem.repeat(2)
        );
        assert!(certificates(&pem[..100]).is_err() && certificates("nonsense").is_err());
    }
}
