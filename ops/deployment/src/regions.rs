//! Regions: sets of machines that may all be lost together.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};

use crate::{Machine, Node, Role, Topology, topology::check_name};

impl Topology {
    /// The region of `node`'s machine, if the topology has regions.
    pub fn region_of(&self, node: &Node) -> Option<&str> {
        self.machines.iter().find(|machine| machine.name == node.machine)?.region.as_deref()
    }

    /// The region and address of a new machine at `[REGION/]ADDRESS`. It is in the region of any other at that address.
    pub(crate) fn locate(&self, place: &str) -> Result<(Option<String>, String)> {
        let (named, address) = place.split_once('/').map_or((None, place), |(it, rest)| (Some(it), rest));
        let neighbours = self.machines.iter().filter(|machine| machine.address == address);
        let known = BTreeSet::from_iter(neighbours.filter_map(|machine| machine.region.as_deref()));
        let region = named.or(known.first().copied().filter(|_| known.len() == 1));
        match region {
            Some(region) => {
                ensure!(
                    self.has_regions(),
                    "this deployment has no regions; give only the address {address}"
                );
                ensure!(
                    known.is_empty() || known.contains(region),
                    "{address} is not in the region {region}"
                );
            }
            None => ensure!(
                !self.has_regions(),
                "say which region {address} is in, as REGION/{address}, or to `tally group rebuild` with --regions"
            ),
        }
        Ok((region.map(str::to_owned), address.to_owned()))
    }

    /// Fails if the loss of one region would stop receipts, releases or tokens.
    pub(crate) fn check_regions(&self) -> Result<()> {
        if !self.has_regions() {
            return Ok(());
        }
        for machine in &self.machines {
            let Some(region) = &machine.region else {
                bail!("{} has no region; give every machine one, or none", machine.name)
            };
            check_name(region)?;
        }
        for peers in self.nodes().chunk_by(Node::is_peer_of) {
            let (kind, needed) = match (peers[0].role, peers[0].group) {
                (role @ (Role::Front | Role::Issuer | Role::Relay), _) => (format!("{role}s"), 1),
                (Role::Witness, _) => ("witnesses".to_owned(), peers.len() / 2 + 1),
                (Role::Ledger, _) => ("ledger's replicas".to_owned(), peers.len() / 2 + 1),
                (_, Some(group)) => (format!("aggregators of group {group}"), peers.len() / 2 + 1),
                (role, None) => (format!("{role}s"), peers.len() / 2 + 1),
            };
            for region in BTreeSet::from_iter(peers.iter().filter_map(|node| self.region_of(node))) {
                let lost = peers.iter().filter(|node| self.region_of(node) == Some(region));
                let lost = Vec::from_iter(lost.map(|node| &node.machine[..]));
                let left = peers.len() - lost.len();
                ensure!(
                    left >= needed,
                    "losing the region {region} ({}) would leave {left} of the {kind}, and it takes {needed}; spread them over more regions",
                    lost.join(", ")
                );
            }
        }
        Ok(())
    }

    fn has_regions(&self) -> bool {
        self.machines.iter().any(|machine| machine.region.is_some())
    }
}

/// Where `machine` is, as [`Topology::locate`] takes it.
pub(crate) fn place_of(Machine { region, address, .. }: &Machine) -> String {
    region.as_ref().map_or_else(|| address.clone(), |region| format!("{region}/{address}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, init, read_toml};

    fn example() -> Topology {
        toml::from_str(include_str!("../../../examples/three-regions.toml")).unwrap()
    }

    fn refusal(edit: impl Fn(&mut Machine)) -> String {
        let mut topology = example();
        topology.machines.iter_mut().for_each(edit);
        topology.check().unwrap_err().to_string()
    }

    #[test]
    fn a_placement_that_one_regions_loss_would_stop_is_refused() {
        example().check().unwrap();
        let cases = [
            (
                &["witness-4"][..],
                "east (witness-1, witness-4) would leave 2 of the witnesses, and it takes 3",
            ),
            (&["west-ledger"], "would leave 1 of the ledger's replicas, and it takes 2"),
            (&["west-node"], "would leave 1 of the aggregators of group 0, and it takes 2"),
            (&["west-front", "north-front"], "would leave 0 of the fronts"),
            (&["west-issuer"], "would leave 0 of the issuers"),
            (&["west-relay", "north-relay"], "would leave 0 of the relays"),
        ];
        for (moved, expected) in cases {
            let said = refusal(|machine| {
                if moved.contains(&&machine.name[..]) {
                    machine.region = Some("east".into());
                }
            });
            assert!(said.contains(expected), "{said}");
        }
        let said = refusal(|machine| _ = machine.region.take_if(|_| machine.name == "west-node"));
        assert!(said.contains("west-node has no region"), "{said}");
    }

    #[test]
    fn a_new_machine_is_in_its_neighbours_region_or_the_one_that_is_named() {
        let mut topology = example();
        let region = |topology: &Topology, place| topology.locate(place).ok().map(|(region, _)| region);
        assert_eq!(region(&topology, "192.0.2.1"), Some(Some("east".into())));
        assert_eq!(topology.locate("west/::1").unwrap(), (Some("west".into()), "::1".into()));
        assert_eq!(["west/192.0.2.1", "::1"].map(|place| region(&topology, place)), [None, None]);
        topology.machines.iter_mut().for_each(|machine| machine.region = None);
        assert_eq!(["west/::1", "::1"].map(|place| region(&topology, place)), [None, Some(None)]);
    }

    #[test]
    fn a_relay_knows_every_front_and_prefers_its_own_regions() {
        let folder = tempfile::tempdir().unwrap();
        let deployment = init(&example(), folder.path(), Options::default()).unwrap();
        let relay: relay::Config = read_toml(&deployment.machine("west-relay").config(Role::Relay)).unwrap();
        assert_eq!((relay.fronts.len(), relay.preferred_fronts), (3, vec!["198.51.100.3:7430".to_owned()]));
    }
}
