//! The API's tokens: making, granting and revoking them.

use super::*;

#[test]
fn a_token_that_was_made_and_never_shown_is_shown_by_a_repeat() {
    let (stage, line) = (Stage::serving(1), "token create robot --role reader");
    // The command cannot print, so it ends as if its answer had been lost.
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!stage.site.command(line).stdout(full).output().unwrap().status.success());
    assert!(stage.site.ok("token list").contains("robot"));
    let token = stage.site.ok(line);
    eventually(|| stage.site.run(&format!("job list --token {}", token.trim())));
    assert_eq!(stage.site.ok("token list").matches("robot").count(), 1);
    stage.site.fails(line, "named robot already");
}

#[test]
fn a_grant_that_was_taken_out_stays_out_when_an_old_file_gives_it() {
    let stage = Stage::serving(1);
    let (site, front) = (&stage.site, stage.cluster.process("front-1").unwrap());
    let token = site.deployment().token(api::Role::Reader).unwrap();
    let grants = site.ok("config show").parse::<toml::Table>().unwrap()["fronts"]["grants"].clone();
    assert!(stage.accepts(token.reveal()));
    site.configure(|config| config["fronts"]["grants"].as_array_mut().unwrap().clear());
    front.restart().unwrap();
    assert!(!stage.accepts(token.reveal()));

    front.kill();
    let path = site.deployment().machine("front-1").config(Role::Front);
    edit(&path, |file| _ = file.insert("grants".into(), grants.clone()));
    site.fails("machine replace front-1", "has `grants`");
    site.fails(&format!("run front {}", path.display()), "has `grants`");
    edit(&path, |file| _ = file.remove("grants"));
    site.ok("machine replace front-1");
    front.start().unwrap();
    assert!(!stage.accepts(token.reveal()), "the token works again");

    stage.lose_the_disks();
    front.start().unwrap();
    assert!(!stage.accepts(token.reveal()), "the token works again once the ledger's disks are lost");

    site.configure(|config| config["fronts"]["grants"] = grants.clone());
    assert!(stage.accepts(token.reveal()), "the operator cannot give it again on purpose");
}

#[test]
fn a_restarted_front_honours_no_token_until_the_witnesses_have_confirmed_the_ledgers_log() {
    let stage = Stage::serving(1);
    let (site, token) = (&stage.site, stage.site.ok("token create later --role reader"));
    assert!(stage.accepts(token.trim()));
    let nodes = || [Role::Front, Role::Ledger].into_iter().flat_map(|role| stage.cluster.with_role(role));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success())
    };
    nodes().for_each(|node| node.kill());
    nodes().for_each(|node| copy(&node.data_folder(), &site.path(&node.node().name)));
    stage.cluster.start_all().unwrap();
    site.ok("token revoke later");

    nodes().chain(stage.cluster.with_role(Role::Witness)).for_each(|node| node.kill());
    for node in nodes() {
        fs::remove_dir_all(node.data_folder()).unwrap();
        copy(&site.path(&node.node().name), &node.data_folder());
        node.start().unwrap();
    }
    stage.wait_for("status", "waits to hear what its witnesses hold");
    // The front may not listen yet.
    eventually(|| {
        let said = site.run(&format!("job list --token {}", token.trim())).unwrap_err();
        said.contains("does not know which tokens are revoked").then_some(()).ok_or(said)
    });
    stage.cluster.start_all().unwrap();
    assert!(!stage.accepts(token.trim()), "the token works again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_is_acknowledged_only_once_it_would_outlive_the_ledgers_disks() {
    let stage = Stage::serving(1);
    let (ledger, trust) =
        (stage.site.deployment().ledger().unwrap(), stage.site.deployment().trust().unwrap());
    let silence = stage.silence_witnesses(4).await;
    let token = Hash::of(b"stolen");
    let revoke = async || ledger.edit(|config| _ = config.revoked.insert(token)).await;
    persist(async || {
        assert!(revoke().await.is_err(), "no witness has heard of it");
        anyhow::ensure!(ledger.configuration().await?.revoked.contains(&token), "it is not revoked");
        Ok(())
    })
    .await;
    assert!(revoke().await.is_err(), "a repeat was acknowledged, since it changes nothing");
    stage.lose_the_disks();
    stage.redirect_the_ledger("");
    drop(silence);
    persist(revoke).await;
    for replica in stage.cluster.with_role(Role::Ledger) {
        replica.kill();
        fs::remove_dir_all(replica.data_folder()).unwrap();
    }
    stage.cluster.with_role(Role::Ledger).for_each(|replica| replica.start().unwrap());

    let entry = Entry::Withdrawal(protocol::Withdrawal::Revoked(token)).id();
    persist(async || {
        let mut catalog = protocol::Catalog::new(trust.clone().into());
        catalog.advance(ledger.follow(Default::default(), &trust.ledger).await?.0);
        anyhow::ensure!(catalog.index_of(&entry).is_some(), "the revocation is not in the log");
        Ok(())
    })
    .await;
}
