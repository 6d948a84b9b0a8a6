//! An upload that can get no receipt still gets its verdict, from the list of its slot.

use digests::{Answer, Inquiry, List};
use phone::{Fate, MemoryStorage, Outcome, Phone, Refusal, Response};
use protocol::{Slot, Verdict, decode, encode};

use crate::world::{World, drop_receipts, job, warning};

type TestPhone = Phone<MemoryStorage>;

/// A phone whose upload of the warning 1 has left, and has no receipt.
fn unanswered(has_arrived: bool) -> (World, TestPhone) {
    let mut world = World::new([job("a")]);
    let mut phone = Phone::open(world.config().persistent().inquiring(), MemoryStorage::default()).unwrap();
    phone.record(warning(1)).unwrap();
    let outcome = phone.check_in_with(world.time, |it| {
        (has_arrived || it.body.is_none()).then(|| drop_receipts(it, world.serve(it)))?
    });
    assert_eq!(outcome.unwrap_err().code(), "unanswered");
    (world, phone)
}

/// A check-in in which that upload gets no receipt, and `meddle` may replace the answer to each inquiry.
fn inquire(
    world: &mut World,
    phone: &mut TestPhone,
    meddle: impl Fn(&mut World, Inquiry, Response) -> Response,
) -> Result<Outcome, Refusal> {
    let old = phone.pending().cloned();
    phone.check_in_with(world.time, |it| {
        let response = (it.body != old).then(|| world.serve(it))?;
        match Inquiry::parse(&it.path) {
            Some(inquiry) => meddle(world, inquiry, response),
            None => response,
        }
    })
}

fn times_counted(world: &World) -> usize {
    world.counted.iter().map(|upload| world.read(upload)[0].len()).sum()
}

#[test]
fn a_warning_counts_once_whether_its_upload_or_the_receipt_was_lost() {
    for (has_arrived, verdict) in [(false, Verdict::Refused), (true, Verdict::Saved)] {
        for days in [1, 2, 7] {
            let (mut world, mut phone) = unanswered(has_arrived);
            let slot = Slot::at(world.time);
            world.pass(24 * days);
            inquire(&mut world, &mut phone, |_, _, answer| answer).unwrap();
            assert_eq!(phone.fates()[0], (slot, Fate::Answered(verdict)));
            assert_eq!((times_counted(&world), phone.losses()), (1, 0));
        }
    }
}

#[test]
fn a_phone_keeps_its_events_while_the_group_cannot_answer() {
    let (mut world, mut phone) = unanswered(false);
    for _ in 0..7 {
        world.pass(24);
        assert_eq!(inquire(&mut world, &mut phone, |_, _, _| None).unwrap_err().code(), "unanswered");
    }
    inquire(&mut world, &mut phone, |_, _, answer| answer).unwrap();
    assert_eq!((times_counted(&world), phone.losses()), (1, 0));
}

#[test]
fn a_phone_goes_on_once_neither_a_receipt_nor_a_list_can_be_had() {
    for (days, answer) in [(8, None), (2, Some(encode(&Answer::NoList).into()))] {
        let (mut world, mut phone) = unanswered(true);
        world.pass(24 * (days - 1));
        inquire(&mut world, &mut phone, |_, _, _| answer.clone()).unwrap_err();
        world.pass(24);
        inquire(&mut world, &mut phone, |_, _, _| answer.clone()).unwrap();
        assert_eq!((times_counted(&world), phone.losses()), (1, 1));
    }
}

#[test]
fn no_list_but_the_logged_one_of_its_own_slot_makes_a_phone_carry() {
    let (mut world, mut phone) = unanswered(true);
    world.pass(48);
    let made_up = |_: &mut World, inquiry: Inquiry, answer: Response| match decode(answer.as_ref()?) {
        Ok(Answer::Proven(_, entry)) => {
            Some(encode(&Answer::Proven(List::new(Vec::new(), 0).prove(inquiry.prefix), entry)).into())
        }
        _ => answer,
    };
    let of_another_slot = |world: &mut World, inquiry: Inquiry, _| {
        Some(encode(&world.answer(Inquiry { slot: inquiry.slot.plus(1), ..inquiry })).into())
    };
    assert_eq!(inquire(&mut world, &mut phone, made_up).unwrap_err().code(), "unanswered");
    assert_eq!(inquire(&mut world, &mut phone, of_another_slot).unwrap_err().code(), "unanswered");
}

#[test]
#[should_panic(expected = "the warning was never counted")]
fn known_issue_s11b_an_upload_that_was_lost_on_its_way_is_carried_though_its_slots_list_is_gone() {
    let (mut world, mut phone) = unanswered(false);
    world.pass(8 * 24);
    inquire(&mut world, &mut phone, |_, _, _| Some(encode(&Answer::NoList).into())).unwrap();
    assert_eq!(times_counted(&world), 1, "the warning was never counted");
}

#[test]
#[should_panic(expected = "the warning was counted twice")]
fn known_issue_kd17_jn20_a_host_that_logs_a_false_list_has_no_event_counted_twice() {
    let (mut world, mut phone) = unanswered(true);
    // The host leaves out of its list an upload that has counted.
    let counted = std::mem::take(&mut world.counted);
    world.pass(48);
    inquire(&mut world, &mut phone, |_, _, answer| answer).unwrap();
    world.counted.extend(counted);
    assert_eq!(times_counted(&world), 1, "the warning was counted twice");
}

#[test]
fn an_inquiry_is_encapsulated_to_the_gateway_key_that_is_on_offer_now() {
    let [old, new] = [1, 2].map(|seed| protocol::SecretKey::new(&[seed; 32]).public());
    assert_ne!(old.0[0], new.0[0]);
    let mut world = World::new([job("a")]);
    let mut phone =
        Phone::open(world.config().inquiring().encapsulating(), MemoryStorage::default()).unwrap();
    let mut key_ids = Vec::new();
    for gateway in [old, new] {
        world.offer.gateway = Some(gateway);
        world.pass(48);
        _ = phone.check_in_with(world.time, |request| {
            key_ids.extend(request.body.as_ref().map(|body| body[0]));
            request.body.is_none().then(|| world.serve(request))?
        });
    }
    assert_eq!(key_ids, [old, old, new].map(|key| key.0[0]));
}
