//! Today's programs open what the bridge made of each release's Raft deployment, and lose none of it.

use std::fs;

use configuration::Configuration;
use deployment::Role;

use super::{
    CROWD, DAY, HOUR, assert_the_log_is_kept, assert_the_releases_and_the_budgets_are_kept,
    fixture::{Fixture, with_archive},
    uploads_closed,
};
use crate::site::eventually;

const ARCHIVE: &str = "bridged.tar.xz";
const SDKS: [&str; 3] = ["a628eab1", "0a02a54c", "259f7c71"];
/// Two phones that came for their verdicts, and one with each of those.
const EARLIER_IN_THE_WEEK: u64 = 5;

#[test]
fn from_a628eab1() {
    with_archive(ARCHIVE, Some("a628eab1"), |old| {
        assert_it_opens_whole(old, &["gone", "first-reader", "first-engineer"]);
    });
}

#[test]
fn from_0a02a54c() {
    with_archive(ARCHIVE, Some("0a02a54c"), |old| assert_it_opens_whole(old, &["gone"]));
}

#[test]
fn from_259f7c71() {
    with_archive(ARCHIVE, Some("259f7c71"), |old| assert_it_opens_whole(old, &["gone"]));
}

#[test]
fn phones_of_a628eab1_that_slept_through_the_migration_check_in() {
    assert_sleeping_phones_check_in("a628eab1", "0.1.tar.xz", None);
}

#[test]
fn phones_of_259f7c71_that_slept_through_the_migration_check_in() {
    assert_sleeping_phones_check_in("259f7c71", "259f7c71.tar.xz", Some("raft"));
}

/// Every start of such a ledger replays versions of the configuration that had Raft groups.
#[test]
fn a_ledger_whose_disks_are_empty_or_end_before_the_migration_gets_its_log_back() {
    with_archive(ARCHIVE, Some("a628eab1"), |old| {
        let data = |name| old.site.deployment().machine(name).data(Role::Ledger);
        let entries = fs::File::options().write(true).open(data("ledger-1").join("log/entries")).unwrap();
        entries.set_len(entries.metadata().unwrap().len() / 2).unwrap();
        for name in ["ledger-2", "ledger-3"] {
            fs::remove_dir_all(data(name)).unwrap();
        }
        let _up = old.site.up();
        assert_the_log_is_kept(old);
        assert_the_settings_are_kept(old, &["gone"]);
    });
}

fn assert_it_opens_whole(old: &Fixture, revoked: &[&str]) {
    let (_up, site, today) = (old.site.up(), &old.site, old.now() / DAY * DAY);
    eventually(|| site.run("status"));
    for line in ["migrate", "migrate --finish"] {
        assert!(eventually(|| site.run(line)).contains("is finished"));
    }
    assert_the_log_is_kept(old);
    assert_the_releases_and_the_budgets_are_kept(old);
    assert_the_settings_are_kept(old, revoked);

    // The issuer remembers that this account has had its token.
    old.give_credential("second", "last-0");
    old.phone("second", "opt-in");
    assert_eq!(old.phone("second", "fetch-tokens")["code"], "unissued");
    for sdk in SDKS {
        let name = format!("new-{sdk}");
        old.give_credential(&name, &name);
        assert_eq!(old.phone_with(Some(sdk), &name, "install")["code"], "stocked", "{sdk}");
        assert_eq!(old.phone_with(Some(sdk), &name, "warn-and-check-in")["code"], "saved", "{sdk}");
    }

    // The second week began five days ago, and today's uploads are in a slot that is still open.
    for day in 1..=2 {
        old.set_clock(today + day * DAY + 2 * HOUR, 240.0);
        old.read(&format!("release get daily {}", day + 12));
    }
    let check_ins = |release| old.read(&format!("release get {release}"))["coverage"]["check_ins"].clone();
    assert_eq!(check_ins("daily 13"), CROWD + SDKS.len() as u64);
    assert_eq!(check_ins("weekly 2"), EARLIER_IN_THE_WEEK + CROWD + SDKS.len() as u64);
    assert_eq!(uploads_closed(old), old.seen("uploads.json").as_u64().unwrap() + SDKS.len() as u64);
    old.assert_nothing_is_set_aside();
}

/// They last heard from a Raft group ten days ago, and two have an upload for which they had no receipt. They run today's SDK.
fn assert_sleeping_phones_check_in(commit: &str, archive: &str, part: Option<&str>) {
    with_archive(ARCHIVE, Some(commit), |old| {
        old.add_phones(archive, part);
        let _up = old.site.up();
        // Nobody gives a verdict after seven days, so those two must tell their apps that they cannot know.
        for (name, code) in
            [("waiting", "saved"), ("pending", "earlier-lost"), ("unconfirmed", "earlier-lost")]
        {
            assert_eq!(old.phone(name, "fetch-tokens")["code"], "stocked", "{name}");
            let phone = old.phone(name, "check-in");
            assert_eq!(phone["code"], code, "{name}");
            let newest = &phone["history"][0];
            assert!(
                newest["delivery"] == "SAVED" && newest["time"].as_u64() >= Some(old.now() / DAY * DAY),
                "{phone}"
            );
        }
        assert_eq!(old.phone("opted-out", "check-in")["code"], "opted-out");
        old.assert_nothing_is_set_aside();
    });
}

fn assert_the_settings_are_kept(old: &Fixture, revoked: &[&str]) {
    let configs = [old.seen("config.json"), old.json("config show")];
    let [before, now] = configs.map(|it| serde_json::from_value::<Configuration>(it).unwrap());
    assert_eq!(now, before);
    old.read("job list");
    for token in revoked {
        old.site.fails(&format!("job list --token {}", old.token(token)), "HTTP 401");
    }
}
