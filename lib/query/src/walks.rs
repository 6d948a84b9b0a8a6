//! Made-up phones that go through a job's [steps](question::Step), for plans and trials.
//!
//! Each has a lasting chance of rows in each table. Its tables are independent, and its events of one day come in any order.

use std::collections::BTreeSet;

use protocol::Day;
use question::{CHECK_INS, Progress, Question, Reached};
use rand::{Rng, RngExt, seq::SliceRandom};

use crate::{Crowd, DrawnRow, Fleet, Schema};

/// The phones of a [`Crowd`], as one question with steps sees them.
pub struct Walks<'a> {
    crowd: &'a Crowd,
    question: &'a Question,
    /// Each table that a step names, with the share of phones that have rows in it on any one day.
    tables: Vec<(&'a str, f64)>,
}

impl<'a> Walks<'a> {
    /// The `crowd` must be able to draw a whole [phone](Crowd::phone).
    pub fn new(crowd: &'a Crowd, question: &'a Question, schema: &Schema, fleet: &Fleet) -> Self {
        let names = BTreeSet::from_iter(question.steps.iter().map(|it| it.from.as_str()));
        Self {
            crowd,
            question,
            tables: names.into_iter().map(|it| (it, fleet.rows_of(schema, it).0)).collect(),
        }
    }

    /// Takes a new phone through a release of so many `days`. `upload` gets each day on which it takes a step, counted from 0,
    /// with the job's rows. Returns how many rows were drawn.
    pub fn walk(
        &self,
        days: u32,
        dice: &mut impl Rng,
        mut upload: impl FnMut(u32, &[Reached<&DrawnRow<'a>>]),
    ) -> usize {
        let chances = Vec::from_iter(
            self.tables.iter().map(|(table, share)| (*table, Fleet::lasting_chance(*share, dice))),
        );
        let (mut phone, mut progress, mut drawn) = (None, Progress::default(), 0);
        for day in 0..days {
            let mut rows = Vec::new();
            for &(table, chance) in &chances {
                if dice.random_bool(chance) {
                    let phone = phone.get_or_insert_with(|| self.crowd.description(dice));
                    let new = match table {
                        CHECK_INS => self.crowd.day_of(phone.clone(), dice).rows(CHECK_INS).to_vec(),
                        _ => self.crowd.events(phone, table, dice),
                    };
                    rows.extend(new.into_iter().map(|row| (table, row)));
                }
            }
            rows.shuffle(dice);
            let before = progress;
            rows.iter()
                .for_each(|(table, row)| progress.advance(&self.question.steps, table, Day(day), &row));
            drawn += rows.len();
            phone
                .iter()
                .filter(|_| progress != before)
                .for_each(|phone| upload(day, &progress.since(before, phone)));
            if progress.next(&self.question.steps).is_none() {
                break;
            }
        }
        drawn
    }
}
