//! A group refuses a spent token at once, and ends its chunk of ids at every close.

use deployment::Shape;
use protocol::{
    Verdict::{Refused, Saved},
    service,
};

use super::toolkit::*;
use crate::{
    tokens::{Stuffer, counted, job},
    toolkit::{jobs::once_each, *},
};

#[test]
fn a27_a_token_pays_for_one_upload_in_any_slot_or_group_and_whatever_restarts() {
    let operator =
        Setup { shape: Shape { groups: 2, tokens: true, ..Shape::default() }, jobs: vec![job()], ..setup() }
            .start();
    let stuffer = Stuffer::new(&operator);
    let token = stuffer.buy("mallory", 0, DAY);
    let home = stuffer.home(&token);
    let group = &operator.groups[home];
    let first = [stuffer.seal(home, 1, 1, &token)];
    let others = || (1..4).map(|hour| stuffer.seal(home, hour, 666, &token)).collect::<Vec<_>>();
    let second = others();
    let holds_firm = |replica: usize| {
        let outcomes = group.replicas[replica].deliver(&[&first[..], &second, &others(), &first].concat());
        let code = |outcome| if let service::Outcome::Receipt([code, ..]) = outcome { code } else { u8::MAX };
        let wanted = [Saved].into_iter().chain([Refused; 6]).chain([Saved]).map(|verdict| verdict as u8);
        assert_eq!(outcomes.into_iter().map(code).collect::<Vec<_>>(), wanted.collect::<Vec<_>>());
    };
    (0..3).for_each(holds_firm);
    operator.groups[1 - home].expect(&[stuffer.seal(1 - home, 1, 666, &token)], Refused);

    let leads = |at: &usize| {
        group.replicas[*at].wait_for("its role", |_| true)["replica"]["role"]
            == serde_json::json!(replica::Role::Leader)
    };
    let leader = find("a leader", || (0..3).find(leads));
    group.replicas[leader].process.kill();
    holds_firm((leader + 1) % 3);

    // Once more to a group that has only its checkpoint to remember the token by. The parts are the outline, the log
    // and the day's ids.
    group.checkpoint_always();
    group.kill();
    group.start();
    for replica in &group.replicas {
        checkpoint_parts(&replica.process.data_folder(), 3);
    }
    group.kill();
    group.start();
    group.expect(&others(), Refused);
    holds_firm(0);

    // The first upload's slot is closed now, and its token is still spent.
    operator.advance_to(3);
    group.holds(0);
    group.expect(&first, Saved);
    group.expect(&others()[1..], Refused);

    // The close put the token into a chunk, which a restart reads back from the disk. The slot's cells are another.
    for replica in &group.replicas {
        checkpoint_parts(&replica.process.data_folder(), 5);
    }
    group.kill();
    group.start();
    group.expect(&others()[1..], Refused);
    assert_eq!(counted(&operator), once_each([1]));
}
