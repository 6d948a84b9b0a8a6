//! Where a local cluster's servers are taken to be.

use deployment::{Node, Role, Shape, Topology};

/// Those that have every role.
const FULL_SITES: u32 = 3;

/// Each role's machines are numbered from 1, and take the sites 1 to 3 in turn. Among `regions`, the fourth witness has site 4 to itself.
pub fn site(node: &Node, regions: bool) -> u32 {
    let number = node.machine.rsplit('-').next().and_then(|number| number.parse().ok());
    match (number.expect("a local machine's name ends in its number"), node.role) {
        (number, Role::Witness) if regions => number,
        (number, _) => (number - 1) % FULL_SITES + 1,
    }
}

/// Whether each site has a front.
pub fn can_be_regions(shape: Shape) -> bool {
    u32::from(shape.fronts) >= FULL_SITES
}

/// A local topology whose sites are its regions. If there are relays, each front has one beside it. An issuer has a standby.
pub fn in_regions(shape: Shape, address: &str) -> Topology {
    let relays = if shape.relays > 0 { shape.fronts } else { 0 };
    let mut topology = Topology::local(Shape { relays, ..shape }, address);
    if shape.tokens {
        topology = topology.with_local_standby();
    }
    for machine in &mut topology.machines {
        machine.region = Some(format!("site-{}", site(&machine.nodes()[0], true)));
    }
    topology
}
