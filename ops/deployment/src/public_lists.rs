//! The addresses in `public/`. The operator edits the lists that apps read, so a command changes only the address that it is about.

use anyhow::Result;
use platform::{read_addresses, replace_public_file};
use transport::PlainText;

use crate::{
    Deployment, Node, Role, Service, Topology,
    files::read,
    folder::{FRONTS, ISSUER, RELAYS, WITNESSES},
    outside_witness::Witnesses,
};

/// Each role that phones call, and the file that lists its servers.
pub(crate) const LISTS: [(Role, &str); 3] =
    [(Role::Front, FRONTS), (Role::Relay, RELAYS), (Role::Issuer, ISSUER)];

impl Deployment {
    /// Wherever the list of `node`'s role has one of the addresses that it has `left`, it gets its present one.
    pub(crate) fn relist(&self, node: &Node, left: &[String]) -> Result<()> {
        let Some((_, name)) = LISTS.iter().find(|(role, _)| *role == node.role) else { return Ok(()) };
        let path = self.path().join(name);
        replace_public_file(&path, replaced(&read(&path)?, left, &node.address(Service::Main)).as_bytes())
    }

    /// Adds `issuer` to the end of its list, unless it is there.
    pub(crate) fn list_issuer(&self, issuer: &Node) -> Result<()> {
        let (path, address) = (self.path().join(ISSUER), issuer.address(Service::Main));
        if read_addresses(&path)?.contains(&address) {
            return Ok(());
        }
        let text = read(&path)?;
        let gap = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
        replace_public_file(path, format!("{text}{gap}{address}\n").as_bytes())
    }

    /// That file follows from the topology alone.
    pub(crate) fn publish_witnesses(&self, topology: &Topology, plain_text: PlainText) -> Result<()> {
        replace_public_file(self.path().join(WITNESSES), Witnesses::text(topology, plain_text)?.as_bytes())
    }
}

/// It finds addresses where [`read_addresses`] does.
fn replaced(text: &str, old: &[String], new: &str) -> String {
    let is_gap = |it: char| it.is_whitespace() || it == '\u{feff}';
    let mut changed = String::new();
    for line in text.split_inclusive(['\n', '\r']) {
        let (addresses, comment) = line.split_at(line.find('#').unwrap_or(line.len()));
        for piece in addresses.split_inclusive(is_gap) {
            let (word, gap) = piece.split_at(piece.trim_end_matches(is_gap).len());
            changed.extend([if old.iter().any(|old| old == word) { new } else { word }, gap]);
        }
        changed.push_str(comment);
    }
    changed
}
