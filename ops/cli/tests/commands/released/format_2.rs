//! Today's programs open the nodes that commit 0a02a54c stored, and lose nothing.

use std::fs;

use configuration::Configuration;

use super::{CROWD, DAY, HOUR, assert_the_log_is_kept, fixture::with_archive, uploads_closed};
use crate::site::eventually;

#[test]
fn nodes_open_whole() {
    with_archive("deployments-format-2.tar.xz", Some("segments"), |old| {
        let (_up, site, today) = (old.site.up(), &old.site, old.now() / DAY * DAY);
        eventually(|| site.run("status"));
        assert_the_log_is_kept(old);
        let configs = [old.seen("config.json"), old.json("config show")];
        let [before, now] = configs.map(|it| serde_json::from_value::<Configuration>(it).unwrap());
        assert_eq!(now, before);
        site.fails(&format!("job list --token {}", old.token("gone")), "revoked");
        for number in [1, 2] {
            old.read(&format!("release get daily {number}"));
            let (raw, _) = site.output(&format!("release get daily {number} --format raw"));
            assert!(raw == fs::read(site.path(&format!("seen/daily-{number}.raw"))).unwrap());
        }

        // The issuer remembers that this account has had its token.
        old.phone("crowd-0", "opt-in");
        assert_eq!(old.phone("crowd-0", "fetch-tokens")["code"], "unissued");

        // The week began two days ago, and today's uploads are in a slot that is still open.
        for day in 1..=5 {
            old.set_clock(today + day * DAY + 2 * HOUR, 60.0);
            old.read(&format!("release get daily {}", day + 2));
        }
        let week = old.read("release get weekly 1");
        let number = |pointer| week.pointer(pointer).and_then(serde_json::Value::as_f64).expect(pointer);
        let error = number("/rows/0/estimates/0/value") - (3 * CROWD) as f64;
        assert!(error.abs() < 6.0 * number("/columns/0/standard_deviation"), "{week}");
        assert_eq!(uploads_closed(old), 3 * CROWD);
        old.assert_nothing_is_set_aside();
    });
}
