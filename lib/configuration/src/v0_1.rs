//! Importing what release 0.1 stored. It had no document. Each machine's file had settings of its own, the log revoked those
//! that a file had once lost, and the ledger kept a directory of later changes beside its log.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::hmac;
use protocol::{
    Catalog, Day, Endorsers, GroupId, Hash, IssuerKey, PublicKey, Slot, Slots, Weight, Withdrawal, encode,
};
use serde::{Deserialize, Serialize};

use crate::{Access, Configuration, Document, Gateway, Grant, Group, Issuer};

/// At a front's status port, the operator may `GET` the list of its [copies](DirectoryCopy) here.
pub const COPIES_PATH: &str = "/v1/directory/copies";

/// The ledger's directory, as its disks hold it. The order of the fields is part of that format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Each later group's `hosts` and `partials`.
    added: BTreeMap<GroupId, (Vec<String>, Vec<String>)>,
    claimed: BTreeMap<GroupId, Hash>,
    /// With a serial, of which the greater held.
    weights: BTreeMap<GroupId, (u64, Weight)>,
    drained: BTreeSet<GroupId>,
    hurried: BTreeSet<GroupId>,
    removed: BTreeSet<GroupId>,
    retired: BTreeSet<Hash>,
    /// Each token's name and role.
    tokens: BTreeMap<Hash, (String, String)>,
    revoked: BTreeSet<Hash>,
    powers: BTreeMap<String, BTreeSet<Hash>>,
    issuers: BTreeMap<Day, IssuerKey>,
    /// With when each was first heard of, or zero.
    issuer_seeds: BTreeMap<Hash, u64>,
    issuer_accounts: BTreeMap<Hash, u64>,
    /// Its serial, its text, and the serial of the one that it replaced.
    schema: Option<(u64, String, Option<u64>)>,
}

/// The whole directory as the ledger once had it. Each front kept some on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryCopy {
    directory: Directory,
    /// Its HMAC, so that a front can add nothing.
    tag: Vec<u8>,
}

/// The `[powers]` of a front's or a ledger replica's file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Powers {
    /// What was taken out at this revision or a later one stays out.
    pub revision: u32,
    /// Whose they are.
    pub node: String,
    /// That node's secret.
    pub key: Hash,
    /// No longer used.
    pub first: BTreeSet<Hash>,
}

/// The settings of a ledger replica's file.
pub struct LedgerFile<'a> {
    /// Whether uploads needed tokens.
    pub tokens: bool,
    /// The gateway's key that it was to offer.
    pub gateway: Option<PublicKey>,
    /// The keys that came before that one.
    pub gateway_replaces: &'a [PublicKey],
    /// The first groups.
    pub groups: BTreeMap<GroupId, Group>,
    /// Those that it [heeded](Powers::endorsers).
    pub endorsers: Endorsers,
}

/// The settings of a front's file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontImport {
    /// Whose they are.
    pub node: String,
    /// That node's secret, so that no front can speak for another.
    pub key: Hash,
    /// Those that it [heeded](Powers::access).
    pub access: Access,
    /// The schema that the deployment was made with.
    pub schema: String,
}

impl Directory {
    /// Replays a change that the ledger's disks hold.
    pub fn amend(&mut self, changes: Self) {
        // Of two values for one key, the earlier holds.
        fn add<K: Ord, V>(held: &mut BTreeMap<K, V>, new: BTreeMap<K, V>, rank: impl Fn(&V) -> i128) {
            for (key, value) in new {
                if held.get(&key).is_none_or(|old| rank(&value) > rank(old)) {
                    held.insert(key, value);
                }
            }
        }
        add(&mut self.added, changes.added, |_| 0);
        add(&mut self.claimed, changes.claimed, |_| 0);
        add(&mut self.issuers, changes.issuers, |_| 0);
        add(&mut self.issuer_accounts, changes.issuer_accounts, |since| -i128::from(*since));
        add(&mut self.issuer_seeds, changes.issuer_seeds, |since| -i128::from(since.wrapping_sub(1)));
        for (group, weighing) in changes.weights {
            self.weights.entry(group).and_modify(|held| *held = weighing.max(*held)).or_insert(weighing);
        }
        self.hurried.extend(changes.hurried);
        self.drained.extend(changes.drained);
        self.removed.extend(changes.removed);
        self.retired.extend(changes.retired);
        self.tokens.extend(changes.tokens);
        self.revoked.extend(changes.revoked);
        self.schema = self.schema.take().max(changes.schema);
    }

    /// Whether `changes` bring no schema, or one that was checked against the present one.
    pub fn has_schema_behind(&self, changes: &Self) -> bool {
        changes.schema.as_ref().is_none_or(|new| new.2 == self.schema.as_ref().map(|held| held.0))
    }

    /// All that it takes out of use, which the log may not have yet.
    pub fn withdrawals(&self) -> Vec<Withdrawal> {
        let Self { drained, retired, revoked, .. } = self.clone();
        Configuration { drained, retired, revoked, ..Configuration::default() }.withdrawals().collect()
    }

    /// The first document, with all that is out of use. `logged` has what the log has withdrawn.
    pub fn import(&self, file: LedgerFile<'_>, logged: &Configuration, catalog: &Catalog) -> Configuration {
        let mut revoked = logged.revoked.clone();
        let mut newest = |history: &BTreeMap<Hash, u64>| {
            let last = history.values().max();
            let replaced = history.iter().filter(|(_, since)| Some(*since) < last);
            revoked.extend(replaced.map(|(setting, _)| Issuer::revocation_of(*setting)));
            history.keys().copied().find(|setting| !revoked.contains(&Issuer::revocation_of(*setting)))
        };
        let (seed, accounts) = (newest(&self.issuer_seeds), newest(&self.issuer_accounts));
        let mut offers = Vec::from_iter(catalog.offers_during(Slots { start: Slot(0), end: Slot(u32::MAX) }));
        offers.sort_by_key(|offer| catalog.index_of(&offer.id()));
        let mut keys = self.issuers.clone();
        for (run, key) in offers.iter().flat_map(|it| it.offer().issuer_keys(catalog.trust().days_per_token))
        {
            keys.entry(run).or_insert_with(|| key.clone());
        }
        // The file may be an old copy.
        let last_offered = offers.iter().rev().find_map(|offer| offer.offer().gateway);
        let offered = file
            .gateway
            .map(|own| last_offered.filter(|it| !file.gateway_replaces.contains(it)).unwrap_or(own));

        let mut groups = file.groups;
        for (id, (hosts, partials)) in self.added.clone() {
            groups.entry(id).or_insert(Group { weight: Weight::default(), hosts, partials });
        }
        for (id, group) in &mut groups {
            group.weight = self.weights.get(id).map_or(group.weight, |(_, weight)| *weight);
        }
        let is_marked =
            |label: &[u8], id: u32| revoked.contains(&Hash::of_parts(&[label, &id.to_be_bytes()]));
        let known = groups.keys().chain(self.claimed.keys()).chain(&logged.drained).copied();
        let mut last_group = known.chain(catalog.keys().map(|key| key.group)).max().map_or(0, |id| id.0);
        while last_group < u32::MAX && is_marked(b"tally group number v1\n", last_group + 1) {
            last_group += 1;
        }
        let marked = logged.drained.iter().filter(|id| is_marked(b"tally removed group v1\n", id.0));
        let removed: BTreeSet<_> = marked.chain(&self.removed).copied().collect();
        groups.retain(|id, _| !removed.contains(id));

        let grant = |(hash, (name, role)): (Hash, (String, String))| {
            Some((hash, Grant { name, role: role.parse().ok()? }))
        };
        let document = Document {
            build: None,
            next_build: None,
            triples: Default::default(),
            lost_nodes: Default::default(),
            groups,
            last_group,
            hurried: self.hurried.clone(),
            removed,
            endorsers: file.endorsers,
            gateway: Gateway { offered, next: None },
            issuer: file.tokens.then_some(Issuer { seed, accounts, replaced: 0, keys }),
            tokens: self.tokens.clone().into_iter().filter_map(grant).collect(),
            fronts: None,
            imported: BTreeMap::new(),
            schema: self.schema.clone().map(|(_, text, _)| text).unwrap_or_default(),
        };
        Configuration { document, revoked, ..logged.clone() }
    }
}

impl DirectoryCopy {
    /// The directory, if a ledger with this secret made the copy.
    pub fn verified(self, peer_seed: &[u8; 32]) -> Option<Directory> {
        let key = Hash::of_parts(&[b"tally directory copies v1\n", peer_seed]);
        let key = hmac::Key::new(hmac::HMAC_SHA256, &key.0);
        hmac::verify(&key, &encode(&self.directory), &self.tag).is_ok().then_some(self.directory)
    }
}

impl Powers {
    /// The [`key`](Self::key) of `node`, from the secret of the ledger's replicas.
    pub fn key_of(peer_seed: &[u8; 32], node: &str) -> Hash {
        Hash::of_parts(&[b"tally powers key v1\n", peer_seed, node.as_bytes()])
    }

    /// Those of a file's endorsers whom the log has not `revoked` for this node, and the highest quorum that it demanded.
    pub fn endorsers(&self, mut file: Endorsers, revoked: &BTreeSet<Hash>) -> Endorsers {
        file.keys.retain(|_, key| self.heeds(&format!("the endorser {}", key.0), revoked));
        // A quorum's id ends in the revision and then the quorum.
        let id = Hash::of_parts(&[b"tally quorum v1\n", &self.key.0]);
        let ids = ending_in(id, (u64::from(self.revision) << 32).to_be_bytes())..=ending_in(id, [u8::MAX; 8]);
        let demanded = revoked.range(ids).filter_map(|id| id.0.last_chunk().copied().map(u32::from_be_bytes));
        file.quorum = demanded.map(|quorum| quorum as usize).fold(file.quorum, usize::max);
        file
    }

    /// The same for all that a front's file gives.
    pub fn access(&self, mut file: Access, revoked: &BTreeSet<Hash>) -> Access {
        let heeds = |power: String| self.heeds(&power, revoked);
        file.grants.retain(|it| heeds(format!("the {}'s grant {}", it.role.name(), it.sha256)));
        if let Some(oidc) = &mut file.oidc {
            let audiences = Vec::from_iter([&oidc.client_id].into_iter().chain(&oidc.api_audience));
            let source = format!("{:?} of {}'s tokens for {audiences:?}", oidc.groups_claim, oidc.issuer);
            oidc.roles
                .retain(|group, role| heeds(format!("the {}'s role for {group:?} in {source}", role.name())));
        }
        Access { endorsers: self.endorsers(file.endorsers, revoked), ..file }
    }

    /// A power's id is 16 bytes of a hash of these very words, 12 zeros, and the revision.
    fn heeds(&self, power: &str, revoked: &BTreeSet<Hash>) -> bool {
        let id = Hash::of_parts(&[b"tally power v4\n", &self.key.0, &Hash::of(power.as_bytes()).0]);
        let at = |revision: u32| ending_in(id, u128::from(revision).to_be_bytes());
        revoked.range(at(self.revision)..=at(u32::MAX)).next().is_none()
    }
}

impl FrontImport {
    /// Whether `document` still lacks it. Once the operator has written `fronts`, no file is heeded again.
    pub fn is_awaited(document: &Document, node: &str) -> bool {
        document.access(Some(node)).is_none()
    }

    pub(crate) fn apply(&self, document: &mut Document) {
        if Self::is_awaited(document, &self.node) {
            document.imported.insert(self.node.clone(), self.access.clone());
            if document.schema.is_empty() {
                document.schema.clone_from(&self.schema);
            }
        }
    }
}

/// Whether what the log has `revoked` was only a note that a node had gained a power.
pub fn is_marker(revoked: &Hash) -> bool {
    revoked.0.starts_with(b"gained")
}

fn ending_in<const N: usize>(mut id: Hash, end: [u8; N]) -> Hash {
    id.0[32 - N..].copy_from_slice(&end);
    id
}
