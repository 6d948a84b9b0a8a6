//! Nodes that die in the middle of a release.

use protocol::{Entry, Hash, decode};

use crate::{
    stage::{Stage, eventually, hours, slot},
    tap::{Link, Moment, Step},
};

#[tokio::test(flavor = "multi_thread")]
async fn f6_a_node_that_dies_around_any_step_leaves_one_entry_and_one_set_of_numbers() {
    let stage = Stage::start().await;
    let steps = [Step::LogClose, Step::LogRelease, Step::StoreNumbers];
    let moments = steps.into_iter().flat_map(|step| [Moment::Before(step), Moment::After(step)]);
    let rounds: Vec<_> = (1..).step_by(2).zip(moments).collect();
    for &(hour, moment) in &rounds {
        stage.save_some().await;
        stage.tap.set(Link::CutAt(moment, slot(hour)));
        stage.go_to(hour + 2).await;
        eventually("the step", async || stage.tap.is_cut().then_some(()).ok_or("it has not come")).await;
        stage.cluster.process(&stage.tap.cut_by()).unwrap().kill();
        stage.tap.set(Link::Open);
        stage.assert_whole(hour).await;
        stage.recover().await;
    }

    let log = eventually("the log", async || stage.log().await).await;
    for (hour, moment) in rounds {
        let served = Hash::of(&stage.release(stage.hourly, hours(hour, 1)).await.unwrap());
        let logged = log.entries().iter().filter_map(|entry| match decode(entry).ok()? {
            Entry::Release(entry) if entry.slots == hours(hour, 1) => Some(entry.numbers),
            _ => None,
        });
        // Every draft has a new salt, so a second would show even without noise.
        assert_eq!(logged.collect::<Vec<_>>(), [served], "{moment:?}");
        assert_eq!(stage.tap.numbers_for(slot(hour)), [served], "{moment:?}");
    }
}
