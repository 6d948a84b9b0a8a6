//! The certificate authority behind the HTTPS of the fronts, the issuer and the operator's own relays. It keeps bearer
//! tokens and credentials from eavesdroppers; no promise rests on it.

use anyhow::Result;
use platform::replace_file;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use serving::Certificate;

use crate::{MachineFolder, Node};

pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn generate(deployment: &str) -> Result<Self> {
        Self::with_key(deployment, &new_key()?.serialize_pem())
    }

    /// Its certificates are accepted by all who trust an earlier authority of this deployment and key.
    pub fn with_key(deployment: &str, key_pem: &str) -> Result<Self> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Tally {deployment}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self(CertifiedIssuer::self_signed(params, KeyPair::from_pem(key_pem)?)?))
    }

    pub fn certificate_pem(&self) -> String {
        self.0.pem()
    }

    pub fn key_pem(&self) -> String {
        self.0.key().serialize_pem()
    }

    /// Writes certificates for `node` into its machine's `folder`, in place of any that were issued before. Ed25519 signs
    /// fastest. P-256 is for clients that lack it, such as browsers.
    pub fn issue(&self, node: &Node, folder: &MachineFolder) -> Result<Vec<Certificate>> {
        let issue = |(kind, key): (&str, KeyPair)| {
            let file = |ending| format!("{}-{kind}.{ending}", node.role).into();
            let files = Certificate { chain: file("pem"), key: file("key"), for_addresses: true };
            let written = files.within(folder.path());
            replace_file(written.key, key.serialize_pem().as_bytes())?;
            replace_file(written.chain, self.certify(&node.host, &key)?.as_bytes())?;
            Ok(files)
        };
        let keys = [("ed25519", KeyPair::generate_for(&rcgen::PKCS_ED25519)?), ("p256", new_key()?)];
        keys.into_iter().map(issue).collect()
    }

    /// In PEM. The server may also be reached through a tunnel or proxy on the caller's machine.
    fn certify(&self, host: &str, key: &KeyPair) -> Result<String> {
        let mut params = CertificateParams::new([host, "localhost", "127.0.0.1"].map(str::to_owned))?;
        params.distinguished_name.push(DnType::CommonName, "Tally front");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(key, &self.0)?.pem())
    }
}

/// Every check-in pays for a signature and two verifications, so the curve matters: the library's default, P-384,
/// made them half of all that a simulated phone did.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}
