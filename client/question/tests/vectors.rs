//! `docs/question-vectors.json` and `docs/step-vectors.json`, whose answers were worked out by hand. The phone in `outside/` is held to them too.

use std::collections::BTreeMap;

use privacy::{Budget, Fraction};
use protocol::{Counter, Day, Dimension, Job, Layout, ReleaseKind, Slot, Slots};
use question::{Expr, Progress, Question, STEP, Step, Value};
use serde::Deserialize;
use serde_json::Value as Json;

#[derive(Deserialize)]
struct Vector {
    about: String,
    question: Question,
    #[serde(default)]
    notes: Json,
    dimensions: Vec<Dimension>,
    counters: Vec<Counter>,
    max_cohorts: u32,
    rows: Vec<BTreeMap<String, Json>>,
    /// Each as a fraction of 2^64.
    #[serde(default)]
    coins: Vec<f64>,
    cells: Vec<(String, Vec<u64>)>,
}

#[derive(Clone)]
struct Row(BTreeMap<String, Value>);

impl question::Row for Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.get(column)
    }
}

fn row(row: &BTreeMap<String, Json>) -> Row {
    let value = |json: &Json| {
        json.as_i64().map_or_else(|| Value::Name(json.as_str().unwrap().into()), Value::Integer)
    };
    Row(row.iter().map(|(name, json)| (name.clone(), value(json))).collect())
}

#[test]
fn each_uploads_rows_take_its_steps() {
    #[derive(Deserialize)]
    struct Upload {
        rows: Vec<(String, u32, BTreeMap<String, Json>)>,
        taken: Vec<i64>,
    }
    #[derive(Deserialize)]
    struct Vector {
        about: String,
        steps: Vec<Step>,
        uploads: Vec<Upload>,
    }
    let vectors: Vec<Vector> = serde_json::from_str(include_str!("../../../docs/step-vectors.json")).unwrap();
    for Vector { about, steps, uploads } in vectors {
        let mut progress = Progress::default();
        for Upload { rows, taken } in uploads {
            let before = progress;
            rows.iter()
                .for_each(|(table, day, columns)| progress.advance(&steps, table, Day(*day), &row(columns)));
            let reached = progress.since(before, Row(BTreeMap::new()));
            let numbers = reached.iter().filter_map(|it| Expr::column(STEP).integer(&it, 0));
            assert_eq!(Vec::from_iter(numbers), taken, "{about}");
        }
    }
}

#[test]
fn each_vectors_rows_give_its_cells() {
    let protocol: Json = serde_json::from_str(include_str!("../../../docs/protocol-vectors.json")).unwrap();
    let trust = serde_json::from_value(protocol["trust"]["value"].clone()).unwrap();
    let vectors: Vec<Vector> =
        serde_json::from_str(include_str!("../../../docs/question-vectors.json")).unwrap();
    for Vector { about, question, notes, dimensions, counters, max_cohorts, rows, coins, cells } in vectors {
        let job = Job {
            name: about,
            question: question.text(),
            notes: notes.to_string(),
            dimensions,
            counters,
            max_cohorts,
            k: 50,
            slots: Slots::starting(Slot(0), 24),
            budget: Some(Budget { epsilon: 1.0, delta: 1e-9 }),
            releases: vec![ReleaseKind::new(24, Fraction::ONE)],
        };
        let question = question.for_counting(&job);
        let layout =
            Layout::new(vec![job.clone().calibrated().unwrap().check(&trust).unwrap().into()]).unwrap();
        let mut coins = coins.into_iter().map(|coin| (coin * 2f64.powi(64)) as u64);
        let (record, mut found) = (
            layout.pack(|job| {
                question.cells(job, rows.iter().map(row), &(), || coins.next().expect("the vector has coins"))
            }),
            Vec::new(),
        );
        layout.read(&record, 0, |cohort, counts| found.push((cohort.to_string(), counts.to_vec())));
        assert_eq!(found, cells, "{}", job.name);
    }
}
