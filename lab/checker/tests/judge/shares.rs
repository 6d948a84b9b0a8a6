//! A run that is split into shares gets the verdict that it would have had whole.

use std::io;

use checker::{Judgement, history::*, shares::merge};

use crate::{broken, run::*, saw};

/// The second share has the odd serial numbers, and other numbers for all that it defines.
fn split(run: &Run) -> [Vec<Event>; 2] {
    [0, 1].map(|number| {
        let (mut events, shift) = (run.0.clone(), 100 * number);
        events.retain_mut(|event| {
            match event {
                Event::Start(it) => it.share = Some(Share { run: "run".into(), number, of: 2 }),
                Event::Offer(it) => it.offer += shift,
                Event::Key(it) => it.key += shift,
                Event::Checkpoint(it) => it.checkpoint += shift,
                Event::Sealed(it) => {
                    (it.offer, it.key, it.checkpoint) =
                        (it.offer + shift, it.key + shift, it.checkpoint + shift);
                    return it.serial % 2 == u64::from(number);
                }
                Event::Attempt(it) => return it.serial % 2 == u64::from(number),
                Event::Drew(it) => return it.serial % 2 == u64::from(number),
                Event::Job(_) | Event::Clock(_) | Event::Entry(_) | Event::End(_) => {}
                _ => return number == 0,
            }
            true
        });
        events
    })
}

fn judge(shares: impl IntoIterator<Item = Vec<Event>>) -> io::Result<Judgement> {
    merge(shares.into_iter().map(|events| events.into_iter().map(Ok)).collect()).and_then(checker::judge)
}

#[test]
fn every_case_is_judged_once_whichever_share_comes_first() {
    let run = Run::clean();
    let [first, second] = split(&run);
    let merged = judge([second, first]).unwrap();
    assert!(merged.ok(), "{merged}");
    assert_eq!(merged.promises, run.judge().promises);
}

#[test]
fn what_only_both_shares_together_show_is_caught() {
    let [first, mut second] = split(&Run::clean());
    for event in &mut second {
        if let Event::Sealed(sealed) = event {
            sealed.size += 1;
        }
    }
    assert_eq!(broken(&judge([first, second]).unwrap(), |_| true), ["upload-size"].into());

    let [mut first, mut second] = split(&Run::clean());
    for (share, root) in [(&mut first, "aa"), (&mut second, "bb")] {
        let defined = Event::Checkpoint(Checkpoint { checkpoint: 77, size: 3, root: root.repeat(32) });
        share.splice(1..1, [defined, saw(None, 77, None)]);
    }
    assert!(broken(&judge([first, second]).unwrap(), |_| true).contains("same-size-same-root"));
}

#[test]
fn shares_that_do_not_make_one_run_are_an_error() {
    let [first, second] = split(&Run::clean());
    let spoiled = |spoil: fn(&mut Run)| {
        let mut second = Run(second.clone());
        spoil(&mut second);
        vec![first.clone(), second.0]
    };
    for (shares, reason) in [
        (vec![second.clone()], "share 0 is missing"),
        (vec![first.clone(), second.clone(), second.clone()], "share 1 was given twice"),
        (vec![first.clone(), Run::clean().0], "a whole run"),
        (spoiled(|run| find!(run, Start, |_it| true).share.as_mut().unwrap().of = 3), "another run"),
        (spoiled(|run| find!(run, Start, |_it| true).phone_columns.clear()), "different columns"),
        (spoiled(|run| find!(run, Job, |it| it.job == EXACT).k += 1), "a job differs"),
        (spoiled(|run| find!(run, Entry, |it| it.index == 2).id = id(99)), "its ledger differs"),
        (spoiled(|run| find!(run, Sealed, |it| it.serial == 1).serial = 0), "its serial was used before"),
        (spoiled(|run| find!(run, Sealed, |it| it.serial == 1).key = 0), "has not defined"),
        (spoiled(|run| drop(run.0.pop())), "cut short"),
        (spoiled(|run| run.0.extend(run.0.clone())), "after `end`"),
    ] {
        let error = judge(shares).unwrap_err().to_string();
        assert!(error.contains(reason), "{reason}: {error}");
    }
    assert!(checker::judge(first.into_iter().map(Ok)).is_err());
}
