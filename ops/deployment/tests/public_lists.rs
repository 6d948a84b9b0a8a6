//! The lists of addresses in `public/` are the operator's to edit, so a command changes only the lines that it is about.

use std::fs;

use deployment::{Deployment, Options, Shape, Topology, add_issuer, init, move_machine};
use tempfile::{TempDir, tempdir};

const LISTS: [&str; 3] = ["fronts.txt", "relays.txt", "issuer.txt"];

fn deployment() -> (Deployment, TempDir) {
    let folder = tempdir().unwrap();
    let topology = Topology::local(Shape { tokens: true, relays: 1, ..Shape::default() }, "127.0.0.1");
    (init(&topology, folder.path(), Options::default()).unwrap(), folder)
}

fn read(folder: &TempDir) -> [String; 3] {
    LISTS.map(|name| fs::read_to_string(folder.path().join("public").join(name)).unwrap())
}

fn write(folder: &TempDir, texts: &[String; 3]) {
    LISTS
        .iter()
        .zip(texts)
        .for_each(|(name, text)| fs::write(folder.path().join("public").join(name), text).unwrap());
}

#[test]
fn a_move_changes_only_the_address_that_moved() {
    let (deployment, folder) = deployment();
    let front = deployment.fronts().unwrap().remove(0);
    let fronts = |at: &str| format!("\u{feff}{at} # was {front}\r\n1{front} {front}1\nfront.example:443");
    let texts = |front| [fronts(front), "relay.partner.example:443\n".into(), "issuer.example:443\n".into()];
    write(&folder, &texts(&front));
    for machine in ["witness-1", "relay-1", "issuer-1"] {
        move_machine(&deployment, machine, "127.0.0.2").unwrap();
        assert_eq!(read(&folder), texts(&front), "after {machine} has moved");
    }
    move_machine(&deployment, "front-1", "127.0.0.2").unwrap();
    assert_eq!(read(&folder), texts(&front.replace("127.0.0.1", "127.0.0.2")));
}

#[test]
fn a_move_that_was_cut_short_leaves_no_address_behind() {
    let (deployment, folder) = deployment();
    let (topology, front) =
        (folder.path().join("admin/topology.toml"), deployment.fronts().unwrap().remove(0));
    let before = fs::read(&topology).unwrap();
    move_machine(&deployment, "front-1", "127.0.0.2").unwrap();
    fs::write(topology, before).unwrap();
    move_machine(&deployment, "front-1", "127.0.0.3").unwrap();
    assert_eq!(deployment.fronts().unwrap(), [front.replace("127.0.0.1", "127.0.0.3")]);
}

#[test]
fn a_new_issuer_adds_its_line_once_and_changes_no_other() {
    let (deployment, folder) = deployment();
    let texts =
        ["front.example:443\n", "relay.partner.example:443\n", "issuer.example:443 # ours"].map(String::from);
    write(&folder, &texts);
    let topology = folder.path().join("admin/topology.toml");
    let before = fs::read(&topology).unwrap();
    // The first is cut short before its commit point.
    for _ in 0..2 {
        fs::write(&topology, &before).unwrap();
        add_issuer(&deployment, "issuer-2", "127.0.0.2").unwrap();
    }
    let new = deployment.topology().unwrap().nodes().into_iter().find(|it| it.machine == "issuer-2").unwrap();
    let [fronts, relays, issuers] = texts;
    assert_eq!(
        read(&folder),
        [fronts, relays, format!("{issuers}\n{}\n", new.address(deployment::Service::Main))]
    );
}
