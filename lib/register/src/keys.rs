//! Owners sign their ballots, votes and horizons, so a keeper can hide one, but can invent none.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::{Ballot, Horizon, Name, Owner, State, Vote};

/// An owner's Ed25519 key. In a configuration file it is 64 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PublicKey(tlog::Hash);

/// An Ed25519 signature.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// A value and a signature, which nobody has necessarily checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    /// What is claimed.
    pub value: T,
    /// It also covers the kind of value, and the register's name.
    pub signature: Signature,
}

/// A caller's own key, or the public keys that a keeper knows. Clones are cheap.
#[derive(Clone)]
pub struct Keys(Arc<dyn Scheme>);

/// A way to sign. Servers use Ed25519, and model checks bring something faster.
pub trait Scheme: Send + Sync {
    /// Signs as `owner`.
    fn sign(&self, owner: Owner, message: &[u8]) -> Signature;
    /// Whether `owner` signed.
    fn verify(&self, owner: Owner, message: &[u8], signature: &Signature) -> bool;
}

struct Ed25519 {
    own: Option<(Owner, Ed25519KeyPair)>,
    public: BTreeMap<Owner, PublicKey>,
}

/// What is signed. Signatures are stored, so its encoding must not change.
#[derive(Serialize)]
enum Statement {
    Promise(Name, Ballot),
    Vote(Name, Vote),
    Finish(Horizon),
}

impl PublicKey {
    /// The public half of the key that [`Keys::of_owner`] makes from `seed`.
    pub fn of(seed: &[u8; 32]) -> Self {
        Self(tlog::Hash(pair(seed).public_key().as_ref().try_into().expect("a public key has 32 bytes")))
    }

    pub(crate) fn bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}

impl From<&tlog::VerifierKey> for PublicKey {
    fn from(key: &tlog::VerifierKey) -> Self {
        Self(tlog::Hash(*key.public_key()))
    }
}

impl From<tlog::Hash> for PublicKey {
    fn from(bytes: tlog::Hash) -> Self {
        Self(bytes)
    }
}

impl From<PublicKey> for tlog::Hash {
    fn from(key: PublicKey) -> Self {
        key.0
    }
}

impl Keys {
    /// For a caller. All processes of one owner in one deployment share the secret `seed`.
    pub fn of_owner(owner: Owner, seed: &[u8; 32]) -> Self {
        Self(Arc::new(Ed25519 {
            own: Some((owner, pair(seed))),
            public: [(owner, PublicKey::of(seed))].into(),
        }))
    }

    /// For a keeper, which serves only the owners that are listed. It can sign nothing.
    pub fn public(public: BTreeMap<Owner, PublicKey>) -> Self {
        Self(Arc::new(Ed25519 { own: None, public }))
    }

    /// Only for model checks.
    pub fn with_scheme(scheme: impl Scheme + 'static) -> Self {
        Self(Arc::new(scheme))
    }

    /// For [`Request::Promise`](crate::Request::Promise). Like the next two, it panics without the owner's secret key.
    pub fn sign_ballot(&self, name: Name, ballot: Ballot) -> Signed<Ballot> {
        self.sign(ballot, Statement::Promise(name, ballot))
    }

    /// For [`Request::Vote`](crate::Request::Vote).
    pub fn sign_vote(&self, name: Name, vote: Vote) -> Signed<Vote> {
        self.sign(vote, Statement::Vote(name, vote))
    }

    /// For [`Request::Finish`](crate::Request::Finish).
    pub fn sign_horizon(&self, horizon: Horizon) -> Signed<Horizon> {
        self.sign(horizon, Statement::Finish(horizon))
    }

    /// Whether the register's owner signed it.
    pub fn check_ballot(&self, name: Name, ballot: &Signed<Ballot>) -> bool {
        self.check(&ballot.signature, Statement::Promise(name, ballot.value))
    }

    /// Whether the register's owner signed it.
    pub fn check_vote(&self, name: Name, vote: &Signed<Vote>) -> bool {
        self.check(&vote.signature, Statement::Vote(name, vote.value))
    }

    /// Whether the owner of the registers that it finishes signed it.
    pub fn check_horizon(&self, horizon: &Signed<Horizon>) -> bool {
        self.check(&horizon.signature, Statement::Finish(horizon.value))
    }

    /// Whether the register's owner signed all of it.
    pub fn check_state(&self, name: Name, state: &State) -> bool {
        state.promise.is_none_or(|it| self.check_ballot(name, &it))
            && state.vote.is_none_or(|it| self.check_vote(name, &it))
    }

    fn sign<T>(&self, value: T, statement: Statement) -> Signed<T> {
        Signed { value, signature: self.0.sign(statement.owner(), &statement.bytes()) }
    }

    fn check(&self, signature: &Signature, statement: Statement) -> bool {
        self.0.verify(statement.owner(), &statement.bytes(), signature)
    }
}

impl Scheme for Ed25519 {
    fn sign(&self, owner: Owner, message: &[u8]) -> Signature {
        let (_, pair) =
            self.own.as_ref().filter(|own| own.0 == owner).expect("only its owner writes a register");
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(pair.sign(message).as_ref());
        signature
    }

    fn verify(&self, owner: Owner, message: &[u8], signature: &Signature) -> bool {
        self.public.get(&owner).is_some_and(|key| {
            UnparsedPublicKey::new(&ED25519, key.bytes()).verify(message, signature.0.as_flattened()).is_ok()
        })
    }
}

impl Statement {
    fn owner(&self) -> Owner {
        match self {
            Self::Promise(name, _) | Self::Vote(name, _) => name.owner(),
            Self::Finish(horizon) => horizon.owner(),
        }
    }

    fn bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, b"tally register v1\n".to_vec()).expect("a statement always encodes")
    }
}

fn pair(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")
}

/// Keys never change, so they are no part of the state that a model check compares.
impl PartialEq for Keys {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Keys {}

impl Hash for Keys {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keys")
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", tlog::Hash(self.0[0]))
    }
}
