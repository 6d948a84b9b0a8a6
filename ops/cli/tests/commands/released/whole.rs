//! Today's programs open the nodes and the phones that commits 259f7c71 and 7b0cf15e stored, and lose nothing.

use configuration::Configuration;

use super::{
    assert_phones_are_as_they_were, assert_the_log_is_kept, assert_the_releases_and_the_budgets_are_kept,
    finish_the_day_and_the_week,
    fixture::{Fixture, with_archive},
};
use crate::site::eventually;

#[test]
fn nodes_and_phones_of_259f7c71_open_whole() {
    with_archive("259f7c71.tar.xz", Some("segments"), opens_whole);
}

#[test]
fn nodes_and_phones_of_7b0cf15e_open_whole() {
    with_archive("7b0cf15e.tar.xz", Some("nodes"), opens_whole);
}

fn opens_whole(old: &Fixture) {
    // That SDK also shows a warning that it has sent, for as long as its user may act on it.
    assert_phones_are_as_they_were(old, [2, 1, 1, 0]);
    let _up = old.site.up();
    eventually(|| old.site.run("status"));
    assert_the_log_is_kept(old);
    assert_the_releases_and_the_budgets_are_kept(old);
    let configs = [old.seen("config.json"), old.json("config show")];
    let [before, now] = configs.map(|it| serde_json::from_value::<Configuration>(it).unwrap());
    assert_eq!(now, before);
    old.site.fails(&format!("job list --token {}", old.token("gone")), "revoked");
    finish_the_day_and_the_week(old);
}
