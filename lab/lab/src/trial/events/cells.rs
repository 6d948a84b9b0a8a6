//! From the text of a cell to what the SDK would have recorded, or else to why it would have refused.

use std::{
    borrow::Cow,
    hash::{DefaultHasher, Hasher},
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;
use phone::{Action, Column, Values};
use question::{Value, domain_name};
use rayon::prelude::*;
use unicode_normalization::UnicodeNormalization;

use super::{
    file::bare,
    numbers::{self, Notation},
};

/// How databases, data frames and spreadsheets write NULL. A name that the schema lists, such as Namibia's `NA`, is not.
const NULLS: &[&str] = &[
    "",
    "NULL",
    "null",
    "Null",
    "(null)",
    "\\N",
    "NA",
    "N/A",
    "n/a",
    "#N/A",
    "<NA>",
    "NaN",
    "nan",
    "None",
    "__HIVE_DEFAULT_PARTITION__",
];
/// A file repeats a few texts many times, so this many are remembered for each column.
const MAX_REMEMBERED: usize = 1 << 16;

/// One column that the job reads, in four bytes for each event.
pub struct Cells<'a> {
    pub column: &'a Column,
    /// If it is worked out from the column `action`, the action for which it is 1.
    pub is_action: Option<Action>,
    /// How many cells of a column of domains held something else, which phones record as NULL.
    pub not_domains: u64,
    /// The whole name of each domain that phones abbreviate, by its abbreviation.
    pub long_domains: HashMap<String, String>,
    /// The schema's names, by what each is with its case and its accents' form set aside.
    names: HashMap<String, Vec<&'a String>>,
    notation: Notation,
    /// For each text, its place in `values`, and whether it counts in `not_domains`.
    remembered: HashMap<Box<[u8]>, (u32, bool)>,
    values: IndexSet<Option<Value>, RandomState>,
    /// For each event, a place in `values`.
    places: Vec<u32>,
}

impl<'a> Cells<'a> {
    /// For the column `action`, if `is_action` is given, and otherwise for the column itself.
    pub fn new(column: &'a Column, is_action: Option<Action>) -> Self {
        let mut names = HashMap::<_, Vec<_>>::default();
        if let Values::Names(listed) = &column.values {
            listed.iter().for_each(|name| names.entry(folded(name)).or_default().push(name));
        }
        let (long_domains, notation, remembered, values, places) = Default::default();
        Self { column, is_action, not_domains: 0, long_domains, names, notation, remembered, values, places }
    }

    /// Reads the next cells in this `notation`.
    pub fn expect(&mut self, notation: Notation) {
        if std::mem::replace(&mut self.notation, notation) != notation {
            self.remembered.clear();
        }
    }

    pub fn get(&self, event: u32) -> Option<&Value> {
        self.values[self.places[event as usize] as usize].as_ref()
    }

    /// Puts the events in this `order` of their numbers.
    pub fn reorder(&mut self, order: impl IndexedParallelIterator<Item = u32>) {
        self.places = order.map(|event| self.places[event as usize]).collect();
    }

    /// For an event of a table that does not have the column.
    pub fn push_null(&mut self) {
        self.places.push(self.values.insert_full(None).0 as u32);
    }

    pub fn push(&mut self, cell: &[u8]) -> Result<()> {
        let (place, is_not_domain) = match self.remembered.get(cell) {
            Some(known) => *known,
            None => {
                let text = text(cell, &self.column.name)?;
                let value = self.value(text)?;
                let is_not_domain = value.is_none() && !NULLS.contains(&text);
                if let (Values::Domains, Some(Value::Name(kept))) = (&self.column.values, &value)
                    && domain_name::is_abbreviation(kept)
                {
                    self.long_domains
                        .extend(domain_name::in_full(text).map(|whole| (kept.clone(), whole.to_string())));
                }
                let known = (self.values.insert_full(value).0 as u32, is_not_domain);
                if self.remembered.len() < MAX_REMEMBERED {
                    self.remembered.insert(cell.into(), known);
                }
                known
            }
        };
        self.not_domains += u64::from(is_not_domain);
        self.places.push(place);
        Ok(())
    }

    fn value(&self, text: &str) -> Result<Option<Value>> {
        let Column { name, values, optional, .. } = self.column;
        let alike = self.names.get(&folded(text)).map_or(&[][..], |it| it);
        let listed = match alike {
            // `None` could be the name `none`, or NULL.
            [only] if !(*optional && NULLS.contains(&text)) => Some(only),
            _ => alike.iter().find(|it| **it == text),
        };
        if let Some(listed) = listed {
            let ever = self.is_action.map(|it| Value::Integer((it.name() == *listed).into()));
            return Ok(ever.or_else(|| Some(Value::Name(listed.to_string()))));
        }
        ensure!(
            alike.is_empty(),
            "{name} is {text:?}; spell it as the schema does, or leave it empty for NULL"
        );
        if NULLS.contains(&text) {
            let text = if text.is_empty() { "empty" } else { text };
            ensure!(*optional, "{name} is {text}, and the schema does not make it optional");
            return Ok(None);
        }
        match *values {
            Values::Domains => Ok(domain_name::registrable(text).map(Value::Name)),
            Values::Names(_) => bail!("{name} is {text:.80?}, which the schema does not list"),
            Values::Range { from, to } => {
                let cell = || format!("{name} is {text:.80?}");
                let integer =
                    self.notation.integer(text, |it| (from..=to).contains(&it)).with_context(cell)?;
                let integer = integer
                    .with_context(|| format!("{}, and must be an integer from {from} to {to}; a trial takes none beyond the range, though phones keep them", cell()))?;
                Ok(Some(Value::Integer(integer)))
            }
        }
    }
}

/// Stands for the phone that `cell` names. Among 36 million phones, the chance that any two share a hash is 1 in 28,000.
pub fn phone(cell: &[u8]) -> Result<u64> {
    let mut hasher = DefaultHasher::new();
    let Ok(name) = str::from_utf8(cell).map(bare) else {
        hasher.write(cell.trim_ascii());
        return Ok(hasher.finish());
    };
    ensure!(
        !NULLS.contains(&name),
        "phone is {}; say whose each row is, or leave the column out",
        if name.is_empty() { "empty" } else { name }
    );
    ensure!(
        !(name.as_bytes().contains(&b'+')
            && name.to_uppercase().contains("E+")
            && name.replace(',', ".").parse::<f64>().is_ok()),
        "phone is {name}, which a spreadsheet has rounded; save that column as text"
    );
    let name: Cow<'_, str> = if name.is_ascii() { name.into() } else { name.nfc().collect() };
    hasher.write(name.as_bytes());
    Ok(hasher.finish())
}

pub fn text<'a>(cell: &'a [u8], column: &str) -> Result<&'a str> {
    let text = str::from_utf8(cell).ok().map(bare);
    text.with_context(|| format!("{column} is not UTF-8, as the start of the file is; give --encoding"))
}

fn folded(name: &str) -> String {
    name.nfc().collect::<String>().to_lowercase()
}

/// Whether some column of integers would take `cell`.
pub fn may_be_an_integer(cell: &[u8]) -> bool {
    str::from_utf8(cell).map(bare).is_ok_and(|text| NULLS.contains(&text) || numbers::may_be_an_integer(text))
}
