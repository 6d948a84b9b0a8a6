//! The registers in which groups of aggregators keep how far they have got.

use std::fs;

use transport::Client;
use witness_client::{Error, Keeper, Seat, Watermark, WatermarkKey};

use crate::{
    common::{log, signer},
    rig::Rig,
};

fn at(generation: u64, batches: u64) -> Watermark {
    Watermark { generation: (generation, 0), batches }
}

fn certified_key() -> WatermarkKey {
    WatermarkKey::generate(&[100; 32].into())
}

#[tokio::test]
async fn a_watermark_only_rises_and_is_replaced_only_by_a_generation_that_has_seen_that_very_one() {
    let (mut rig, key) = (Rig::new().await, certified_key());
    let steps = [
        (at(1, 5), None, at(1, 5)),
        (at(1, 3), Some(at(1, 5)), at(1, 5)),
        (at(2, 0), None, at(1, 5)),
        (at(1, 6), None, at(1, 6)),
        (at(2, 0), Some(at(1, 5)), at(1, 6)),
        (at(2, 0), Some(at(1, 6)), at(2, 0)),
        (at(1, 7), Some(at(1, 6)), at(2, 0)),
    ];
    for (group, restarts) in [(0, true), (1, false)] {
        for (watermark, replaces, held) in steps {
            if restarts {
                rig.start(0).await;
            }
            let answer = rig.keeper(0).write_watermark(&key.writer(group), watermark, replaces).await;
            assert_eq!(answer.unwrap().watermark, held);
        }
    }
}

#[tokio::test]
async fn a_stranger_stores_no_watermark_and_a_witness_can_neither_invent_one_nor_answer_for_another() {
    let (mut rig, key) = (Rig::new().await, certified_key());
    rig.start(0).await;
    let stranger = WatermarkKey::generate(&[1; 32].into()).writer(0);
    assert!(matches!(rig.keeper(0).write_watermark(&stranger, at(1, 1), None).await, Err(Error::Refused(_))));

    let misdirected =
        Keeper::new(Client::plain(), &Seat { key: signer(1).vkey(), address: rig.address(0) }, log().vkey());
    let answer = misdirected.write_watermark(&key.writer(0), at(1, 1), None).await;
    assert!(matches!(answer, Err(Error::BadAnswer(_))));

    // It shows group 1 what group 0 wrote.
    rig.stop(0).await;
    let files = fs::read_dir(rig.config(0).folder.join("watermarks")).unwrap();
    let mut paths = files.map(|file| file.unwrap().path().display().to_string());
    let path = paths.find(|path| path.ends_with("-0")).unwrap();
    fs::copy(&path, format!("{}1", path.strip_suffix('0').unwrap())).unwrap();
    rig.start(0).await;
    let answer = rig.keeper(0).write_watermark(&key.writer(1), at(2, 0), None).await;
    assert!(matches!(answer, Err(Error::BadAnswer(_))));
}

#[tokio::test]
async fn an_empty_register_refuses_a_write_that_names_a_watermark_to_replace() {
    let (mut rig, writer) = (Rig::new().await, certified_key().writer(0));
    rig.start(0).await;
    let answer = rig.keeper(0).write_watermark(&writer, at(1, 6), Some(at(1, 5))).await;
    assert!(matches!(answer, Err(Error::Refused(why)) if why.status == transport::StatusCode::CONFLICT));
    assert_eq!(rig.keeper(0).write_watermark(&writer, at(1, 1), None).await.unwrap().watermark, at(1, 1));
}

#[tokio::test]
async fn rs53_a_keeper_vouches_only_for_a_write_that_was_made_for_its_present_process() {
    let (mut rig, writer, mut stale) = (Rig::new().await, certified_key().writer(0), None);
    for batches in [5, 6, 6] {
        rig.start(0).await;
        let keeper = rig.keeper(0);
        let fresh = keeper.write_watermark(&writer, at(0, 0), None).await.unwrap().challenge;
        for (challenge, vouches) in [(None, false), (stale, false), (fresh, true), (None, true)] {
            let answer =
                keeper.write_watermark_after(challenge, &writer, at(1, batches), Some(at(0, 0))).await;
            assert_eq!(answer.unwrap().contact != witness_client::watermarks::Contact::Never, vouches);
        }
        stale = fresh;
    }
}
