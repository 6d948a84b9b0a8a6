//! Gives each distinct node and message a number, so that the real code runs once for each distinct input.

use std::{hash::Hash, rc::Rc};

use rustc_hash::FxHashMap;

use super::node::{Lie, Node};
use crate::{Answer, Call, Name, Request};

pub type Id = u32;

pub struct Numbered<T> {
    ids: FxHashMap<Rc<T>, Id>,
    values: Vec<Rc<T>>,
}

#[derive(Default)]
pub struct Table {
    pub nodes: Numbered<Node>,
    pub calls: Numbered<Call>,
    pub requests: Numbered<Request>,
    pub answers: Numbered<Answer>,
    pending: FxHashMap<Id, Rc<[Pending]>>,
    handled: FxHashMap<(Id, Id), (Id, Id)>,
    received: FxHashMap<(Id, Id, Option<Id>), Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pending {
    pub seat: usize,
    pub call: Id,
    pub request: Id,
}

impl<T: Eq + Hash> Numbered<T> {
    pub fn id(&mut self, value: T) -> Id {
        *self.ids.entry(Rc::new(value)).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as Id - 1
        })
    }
}

impl<T> std::ops::Index<Id> for Numbered<T> {
    type Output = T;

    fn index(&self, id: Id) -> &T {
        &self.values[id as usize]
    }
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self { ids: FxHashMap::default(), values: Vec::new() }
    }
}

impl Table {
    pub fn pending(&mut self, node: Id) -> Rc<[Pending]> {
        let number = |call: &Call| Pending {
            seat: call.seat,
            call: self.calls.id(call.clone()),
            request: self.requests.id(call.request.clone()),
        };
        self.pending
            .entry(node)
            .or_insert_with(|| self.nodes[node].calls.iter().map(number).collect())
            .clone()
    }

    /// The keeper afterwards, and its answer.
    pub fn handle(&mut self, keeper: Id, request: Id) -> (Id, Id) {
        *self.handled.entry((keeper, request)).or_insert_with(|| {
            let (keeper, answer) = self.nodes[keeper].clone().handle(self.requests[request].clone());
            (self.nodes.id(keeper), self.answers.id(answer))
        })
    }

    pub fn lie(&mut self, lie: Lie, name: Name, request: Id, truth: Id) -> Id {
        self.answers.id(lie.answer(name, &self.requests[request], self.answers[truth].stamp))
    }

    pub fn receive(&mut self, node: Id, call: Id, answer: Option<Id>) -> Id {
        *self.received.entry((node, call, answer)).or_insert_with(|| {
            let answer = answer.map(|answer| self.answers[answer].clone());
            self.nodes.id(self.nodes[node].clone().receive(&self.calls[call], answer))
        })
    }
}
