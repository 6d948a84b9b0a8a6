//! Made-up phones, drawn one at a time from the guesses in a schema. Simulations and benchmarks answer real jobs with
//! their rows.

use phone::Action;
use question::{CHECK_INS, Value};
use rand::{
    Rng, RngExt,
    distr::{Distribution, weighted::WeightedIndex},
};

use crate::{Column, Fleet, Schema, Subject, Values};

/// In a column's [tail](Crowd::with_tails), a run has one value for every so many before it.
const PART_IN_A_RUN: u64 = 50;

/// The phones of a [`Fleet`] that records what a [`Schema`] describes.
pub struct Crowd {
    of_phone: Vec<Source>,
    of_upload: Vec<Source>,
    tables: Vec<Events>,
}

/// What one phone recorded between two uploads.
pub struct PhoneDay<'a>(Vec<(&'a str, Vec<DrawnRow<'a>>)>);

/// One row of a table.
#[derive(Clone, Default)]
pub struct DrawnRow<'a>(Vec<(&'a str, &'a Value)>);

/// A column, its values, and how likely each is.
struct Source {
    name: String,
    values: Vec<Value>,
    /// The place of the likeliest value.
    commonest: usize,
    chances: WeightedIndex<f64>,
}

/// A table of events.
struct Events {
    name: String,
    /// The columns that describe an event, and not its phone.
    columns: Vec<Source>,
    /// The column of `check_ins` that counts these events.
    seen: Source,
    /// The chance that a phone has any, and the chance of another after each.
    chances: (f64, f64),
}

impl Crowd {
    /// Trials and plans draw only so many of a column's values, from the first on.
    pub const MOST_VALUES: u64 = 1_000_000;

    /// It lists every value of every column, so make one and share it.
    pub fn new(schema: &Schema, fleet: &Fleet) -> Self {
        Self::with_commonest(u64::MAX, schema, fleet)
    }

    /// With only the first `most` values of each column, or as many as the schema expects to occur. To draw a whole
    /// [`phone`](Self::phone), `most` must be above [`phone::MAX_WARNINGS`].
    pub fn with_commonest(most: u64, schema: &Schema, fleet: &Fleet) -> Self {
        Self::of([most; 2], schema, fleet)
    }

    /// The same, but a few larger integers of each column stand for the rest of its [`MOST_VALUES`](Self::MOST_VALUES). So its
    /// sums are like a trial's, and it is quick to make.
    pub(crate) fn with_tails(most: u64, schema: &Schema, fleet: &Fleet) -> Self {
        Self::of([most, Self::MOST_VALUES], schema, fleet)
    }

    fn of(most: [u64; 2], schema: &Schema, fleet: &Fleet) -> Self {
        let sources = |table: &str, wanted: &dyn Fn(&Subject) -> bool| -> Vec<_> {
            schema
                .columns(table)
                .filter(|it| wanted(&it.of) && !(it.is_built_in() && ever(&it.name).is_some()))
                .map(|it| Source::of(it, fleet.skew, most))
                .collect()
        };
        let events = |table: &str| Events {
            name: table.into(),
            columns: sources(table, &|of| *of != Subject::Phone),
            seen: sources(CHECK_INS, &|of| *of == Subject::CheckIn(table.into())).remove(0),
            chances: fleet.rows_of(schema, table),
        };
        Self {
            of_phone: sources(CHECK_INS, &|of| *of == Subject::Phone),
            of_upload: sources(CHECK_INS, &|of| *of == Subject::Upload),
            tables: schema.table_names().filter(|table| *table != CHECK_INS).map(events).collect(),
        }
    }

    /// A new phone and its events.
    pub fn phone(&self, dice: &mut impl Rng) -> PhoneDay<'_> {
        self.day_of(self.description(dice), dice)
    }

    /// A day of the phone that has these columns.
    pub fn day_of<'a>(&'a self, phone: DrawnRow<'a>, dice: &mut impl Rng) -> PhoneDay<'a> {
        let (mut tables, mut check_in) = (Vec::new(), phone.clone());
        for Events { name, seen, chances: (any, _), .. } in &self.tables {
            let rows = if dice.random_bool(*any) { self.events(&phone, name, dice) } else { Vec::new() };
            check_in.0.push((&seen.name, &seen.values[rows.len()]));
            tables.push((name.as_str(), rows));
        }
        check_in.0.extend(self.of_upload.iter().map(|it| (it.name.as_str(), &it.values[it.commonest])));
        tables.push((CHECK_INS, vec![check_in]));
        PhoneDay(tables)
    }

    /// The columns that describe a new phone.
    pub fn description(&self, dice: &mut impl Rng) -> DrawnRow<'_> {
        DrawnRow::default().with(&self.of_phone, dice)
    }

    /// That phone's rows of `table`, on a day when it has some. There are none if `table` is not one of events.
    pub fn events<'a>(&'a self, phone: &DrawnRow<'a>, table: &str, dice: &mut impl Rng) -> Vec<DrawnRow<'a>> {
        let Some(Events { columns, chances: (_, again), .. }) =
            self.tables.iter().find(|it| it.name == table)
        else {
            return Vec::new();
        };
        let count = 1 + (1..phone::MAX_WARNINGS).take_while(|_| dice.random_bool(*again)).count();
        (0..count).map(|_| phone.clone().with(columns, dice)).collect()
    }
}

impl<'a> PhoneDay<'a> {
    /// The rows of `table`, oldest first.
    pub fn rows(&self, table: &str) -> &[DrawnRow<'a>] {
        self.0.iter().find(|(name, _)| *name == table).map_or(&[], |(_, rows)| rows)
    }
}

impl Source {
    /// It has each of so many `listed` values, and then runs of integers until so many are `reached`.
    fn of(column: &Column, skew: f64, [listed, reached]: [u64; 2]) -> Self {
        let (size, (first, last)) = (column.values.size(), column.values.ends());
        let zipf = |rank: u64| (rank as f64).powf(-skew);
        let mut weights = if column.expect.is_empty() {
            (1..=size.min(listed)).map(zipf).collect()
        } else {
            column.expect.clone()
        };
        let mut numbers = Vec::from_iter((first..=last).take(weights.len()));
        if column.expect.is_empty() && matches!(column.values, Values::Range { .. }) {
            let (mut passed, end) = (size.min(listed), size.min(reached));
            while passed < end {
                let run = passed.div_ceil(PART_IN_A_RUN).min(end - passed);
                numbers.push(first.saturating_add_unsigned(passed + run / 2));
                weights.push(run as f64 * zipf(1 + passed + run / 2));
                passed += run;
            }
        }
        Self {
            name: column.name.clone(),
            values: numbers.into_iter().map(|number| column.values.value(number)).collect(),
            commonest: (0..weights.len()).max_by(|a, b| weights[*a].total_cmp(&weights[*b])).unwrap_or(0),
            chances: WeightedIndex::new(weights).expect("a schema's weights are sound"),
        }
    }
}

impl<'a> DrawnRow<'a> {
    fn with(mut self, sources: &'a [Source], dice: &mut impl Rng) -> Self {
        let mut place = |it: &Source| if it.values.len() > 1 { it.chances.sample(dice) } else { 0 };
        self.0.extend(sources.iter().map(|it| (it.name.as_str(), &it.values[place(it)])));
        self
    }
}

impl question::Row for &DrawnRow<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        static FLAGS: [Value; 2] = [Value::Integer(0), Value::Integer(1)];
        let drawn = |column| self.0.iter().find(|(name, _)| *name == column).map(|(_, value)| *value);
        // A made-up user takes one action at most.
        drawn(column).or_else(|| {
            let (wanted, taken) = (ever(column)?, drawn(Action::COLUMN)?);
            Some(&FLAGS[usize::from(matches!(taken, Value::Name(name) if name == wanted.name()))])
        })
    }
}

/// The action whose taking a built-in column of this name would show.
fn ever(column: &str) -> Option<Action> {
    Action::EVER.into_iter().find_map(|(name, action)| (name == column).then_some(action))
}
