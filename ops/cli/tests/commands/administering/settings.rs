//! Endorsers, schemas and other settings, which no old file may bring back.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_endorser_that_was_taken_out_stays_out_when_old_files_name_it() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let ousted = deployment.trial_endorsers().unwrap().remove(0);
    site.configure(|config| {
        let oust = |it: &mut toml::Value| {
            it["keys"]
                .as_table_mut()
                .unwrap()
                .retain(|_, key| key.as_str() != Some(&ousted.key().0.to_string()))
        };
        oust(&mut config["endorsers"]);
        oust(&mut config["fronts"]["endorsers"]);
    });
    stage.restart_with_first_endorsers();
    let (api, ledger) = (deployment.api(api::Role::Reader).unwrap(), deployment.ledger().unwrap());
    let signed = ousted.endorse(&deployment.trust().unwrap(), [Subject::Build(Hash::default())].into(), DAY);
    let is_heeded_by_the_front = async || match api.log_endorsement(&signed).await {
        Err(error) if error.is_transient() => Err(error),
        outcome => Ok(outcome.is_ok()),
    };
    assert!(
        !persist(async || ledger.configuration().await).await.document.endorsers.includes(&ousted.key()),
        "the ledger heeds it again"
    );
    assert!(!persist(is_heeded_by_the_front).await, "the front heeds it again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_that_was_raised_stays_until_the_operator_lowers_it() {
    let stage = Stage::serving(1);
    let set = |quorum: i64| {
        stage.site.configure(|config| {
            config["endorsers"]["quorum"] = quorum.into();
            config["fronts"]["endorsers"]["quorum"] = quorum.into();
        })
    };
    let ledger = stage.site.deployment().ledger().unwrap();
    let after_a_restart = async || {
        stage.restart_with_first_endorsers();
        // The front has read the configuration once it answers a token.
        eventually(|| stage.site.run("job list"));
        let record = persist(async || fetch(&stage.site, "/api/transparency").await).await;
        let at_the_front =
            serde_json::from_slice::<serde_json::Value>(&record).unwrap()["endorsers_needed"].as_u64();
        (
            persist(async || ledger.configuration().await).await.document.endorsers.quorum,
            at_the_front.unwrap(),
        )
    };
    set(3);
    assert_eq!(after_a_restart().await, (3, 3), "an old file lowered it");
    stage.lose_the_disks();
    assert_eq!(after_a_restart().await, (3, 3), "it is forgotten with the ledger's disks");
    set(2);
    assert_eq!(after_a_restart().await, (2, 2), "the operator cannot lower it on purpose");
}

#[test]
fn settings_that_are_old_or_unusable_are_refused_and_change_nothing() {
    let stage = Stage::serving(1);
    let (site, old) = (&stage.site, stage.site.ok("config show"));
    site.configure(|config| _ = config["fronts"]["grants"].as_array_mut().unwrap().pop());
    let current = site.ok("config show");
    // It may be repeated, as after it was interrupted.
    site.ok("config apply config.toml");
    let mut without_fronts: toml::Table = current.parse().unwrap();
    without_fronts.remove("fronts").unwrap();
    for (text, refusal) in [
        (&*old, "has changed since"),
        (&current.replace("quorum = 2", "quorum = 1"), "at least 2"),
        (&current.replace("grants", "granted"), "unknown field"),
        (&without_fronts.to_string(), "leaves a front with no settings"),
    ] {
        fs::write(site.path("config.toml"), text).unwrap();
        site.fails("config apply config.toml", refusal);
    }
    assert_eq!(site.ok("config show"), current);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_column_is_lost_with_the_ledgers_disks_or_by_an_old_folder() {
    let stage = Stage::serving(1);
    let (site, ledger) = (&stage.site, stage.site.deployment().ledger().unwrap());
    let apply = |columns: &[&str]| {
        let column = |name| format!("[[column]]\nname = '{name}'\nof = 'warnings'\nvalues = ['a']\n");
        let text = query::Schema::EXAMPLE.to_owned() + &columns.iter().map(column).collect::<String>();
        fs::write(site.path("schema.toml"), text).unwrap();
        site.run("schema apply schema.toml")
    };
    let columns = ["one", "two", "three", "four"];
    eventually(|| apply(&columns[..1]));
    let older = fs::read(site.deployment().schema_path()).unwrap();
    (2..=3).for_each(|count| drop(eventually(|| apply(&columns[..count]))));
    stage.lose_the_disks();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| site.run("build publish --commit one"));

    let refusal =
        eventually(|| apply(&columns[3..]).err().filter(|it| it.contains("column one")).ok_or("no".into()));
    assert!(refusal.contains("cannot be removed"), "{refusal}");
    fs::write(site.deployment().schema_path(), older).unwrap();
    eventually(|| match apply(&["one", "four"]) {
        Ok(said) => panic!("two columns were taken away: {said}"),
        Err(said) => said.contains("column two cannot be removed").then_some(()).ok_or(said),
    });
    eventually(|| apply(&columns));
    stage.lose_the_disks();
    let current = persist(async || ledger.configuration().await).await.document;
    assert!(current.schema.contains("name = 'four'"), "the old schema came back");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_schemas_that_were_checked_against_the_same_one_the_second_is_refused() {
    let stage = Stage::serving(1);
    let ledger = stage.site.deployment().ledger().unwrap();
    let mut read = Vec::new();
    for (serial, replaces, is_taken) in [(1, 0, true), (2, 0, false), (1, 0, true), (3, 3, true)] {
        read.push(persist(async || ledger.configuration().await).await);
        let mut edited = read[replaces].clone();
        edited.document.schema += &format!("# {serial}\n");
        let swap = read[replaces].swap_for(edited, Hash::default());
        assert_eq!(persist(async || ledger.swap(&swap).await).await, is_taken, "{serial}");
    }
}
