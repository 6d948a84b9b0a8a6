//! Every order of events, up to a bound, for releases: drafts, entries and charges, with rollbacks and clones.
//! `tests/segments` does the same for a segment.
//!
//! Both call the real decision functions, and stand in for the I/O around them. Each defence can be taken out,
//! and a test shows that the checker then finds the story which that defence is there for. To see the stories and
//! the numbers of states, run `cargo test -p model-check -- --nocapture`.

#![cfg(test)]

mod release;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state of `model`, and demands all its properties.
fn prove<M>(model: M)
where
    M: Model<State: Hash + Debug + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
    checker.assert_properties();
}

/// A short story in which `model` breaks `property`.
fn refute<M>(model: M, property: &'static str) -> Vec<M::Action>
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let story = checker.discovery(property).expect("the property should have been broken").into_actions();
    println!("{property}: broken by {story:?}");
    story
}
