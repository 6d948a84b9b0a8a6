//! Refusals that point at the SQL.

use serde::{Deserialize, Serialize};
use sqlparser::tokenizer::Span;

/// Why some SQL is not a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("line {line}, column {column}: {message}; {hint}")]
pub struct SqlError {
    /// What is wrong.
    pub message: String,
    /// What to do about it.
    pub hint: String,
    /// Counted from 1.
    pub line: u64,
    /// In characters, counted from 1.
    pub column: u64,
    /// How many characters of that line to underline; at least 1.
    pub length: u64,
}

pub(crate) type Result<T> = std::result::Result<T, SqlError>;

impl SqlError {
    pub(crate) fn new(
        Span { start, end }: Span,
        message: impl Into<String>,
        hint: impl Into<String>,
    ) -> Self {
        let length = if end.line == start.line { end.column.saturating_sub(start.column) } else { 0 };
        Self {
            message: message.into(),
            hint: hint.into(),
            line: start.line.max(1),
            column: start.column.max(1),
            length: length.max(1),
        }
    }

    pub(crate) fn too_large(at: Span) -> Self {
        let hint =
            "shorten its lists, put only a column between CASE and WHEN, or ask several smaller questions";
        Self::new(at, "the job is too large once it is written out", hint)
    }

    /// For a terminal: the message, the line of `sql` with the place marked, and the hint.
    pub fn render(&self, file: &str, sql: &str) -> String {
        let Self { message, hint, line, column, length } = self;
        let sql = crate::parse::plain_lines(sql);
        let text = sql.lines().nth(line.saturating_sub(1) as usize).unwrap_or_default();
        // A file that is no job at all may be one huge line.
        let text: String = text.chars().take((*column as usize).saturating_add(200)).collect();
        let before = text.chars().take(column.saturating_sub(1) as usize);
        let indent: String = before.map(|character| if character == '\t' { '\t' } else { ' ' }).collect();
        let marks = "^".repeat(text.len().clamp(1, (*length).max(1) as usize));
        format!("{message}\n  --> {file}:{line}:{column}\n   | {text}\n   | {indent}{marks}\nhint: {hint}")
    }
}

/// A hint for a name that is none of `known`: the one that was probably meant, or else the first few.
pub(crate) fn suggest<'a>(written: &str, known: impl Iterator<Item = &'a str> + Clone) -> String {
    const LISTED: usize = 16;
    /// Comparing two names takes the product of their lengths.
    const LONGEST_COMPARED: usize = 100;
    let written = written.to_lowercase();
    let near = known
        .clone()
        .filter(|name| name.len() <= LONGEST_COMPARED && name.len().abs_diff(written.len()) <= 2);
    match near.map(|name| (strsim::osa_distance(&written, &name.to_lowercase()), name)).min() {
        Some((distance, name)) if distance <= 2 && distance * 3 <= name.len() => {
            format!("did you mean {name}?")
        }
        _ => {
            let more = if known.clone().nth(LISTED).is_some() { ", ..." } else { "" };
            format!("choose from {}{more}", known.take(LISTED).collect::<Vec<_>>().join(", "))
        }
    }
}
