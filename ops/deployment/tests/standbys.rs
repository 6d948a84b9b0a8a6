//! What `add_issuer` leaves in the issuers' folders.

use std::{fs, process::Command};

use deployment::{
    MachineFolder, Options, Role, Shape, Topology, add_issuer, init, read_toml, update_machine,
};
use tempfile::tempdir;

fn topology() -> Topology {
    Topology::local(Shape { tokens: true, ..Shape::default() }, "127.0.0.1")
}

#[test]
fn a_copy_from_before_an_issuer_was_added_is_refused_as_old() {
    let folder = tempdir().unwrap();
    let deployment = init(&topology(), folder.path().join("deployment"), Options::default()).unwrap();
    let (first, copy) = (deployment.machine("issuer-1"), folder.path().join("copy"));
    add_issuer(&deployment, "issuer-2", "127.0.0.2").unwrap();
    assert!(Command::new("cp").arg("-a").args([first.path(), &copy]).status().unwrap().success());
    add_issuer(&deployment, "issuer-3", "127.0.0.3").unwrap();
    let copy = MachineFolder::at(copy).unwrap();
    assert!(update_machine(&first, &copy).unwrap_err().to_string().contains("is an old copy"));
    update_machine(&copy, &first).unwrap();
    assert_eq!(read_toml::<issuer::Config>(&copy.config(Role::Issuer)).unwrap().other_issuers.len(), 2);
}

#[test]
fn a_standby_shows_the_companys_certificate_before_its_own() {
    let folder = tempdir().unwrap();
    let deployment = init(&topology(), folder.path(), Options::default()).unwrap();
    let first = deployment.machine("issuer-1");
    let mut config: issuer::Config = read_toml(&first.config(Role::Issuer)).unwrap();
    for (chain, key) in [("tls/chain.pem", "tls/key.pem"), ("/etc/tally/chain.pem", "/etc/tally/key.pem")] {
        config
            .certificates
            .insert(0, serving::Certificate { chain: chain.into(), key: key.into(), for_addresses: false });
    }
    fs::write(first.config(Role::Issuer), toml::to_string(&config).unwrap()).unwrap();
    add_issuer(&deployment, "issuer-2", "127.0.0.2").unwrap();
    let standby: issuer::Config = read_toml(&deployment.machine("issuer-2").config(Role::Issuer)).unwrap();
    let chains = |config: issuer::Config| Vec::from_iter(config.certificates.into_iter().map(|it| it.chain));
    assert_eq!(chains(standby), chains(config));
}
