//! The rows as format 2 kept them.

use protocol::Slot;
use serde::{Deserialize, Serialize};

use super::{Cursor, Cursors, Row, Rows};
use crate::{Event, WarningId, coverage::Coverage2, event::Actions};

#[derive(Serialize, Deserialize)]
pub(crate) struct Rows2(Vec<Row2>, Vec<Slot>, Coverage2);

#[derive(Serialize, Deserialize)]
struct Row2(WarningId, u32, Vec<WarningId>, Event, Actions, Cursors, Cursors, Option<Slot>);

impl From<Rows2> for Rows {
    fn from(Rows2(rows, uploads, coverage): Rows2) -> Self {
        Self {
            rows: rows.into_iter().map(Row::from).collect(),
            uploads,
            coverage: coverage.into(),
            ..Self::default()
        }
    }
}

impl From<Row2> for Row {
    fn from(Row2(id, times, twins, event, actions, waiting, sealed, first_upload): Row2) -> Self {
        let telling = Some(actions.reaction(&event));
        // It may have been counted with any of its actions so far.
        let told = Cursor::SETTLED.map(|cursor| match (waiting | sealed) & cursor.bit() {
            0 => actions.possible_reactions(&event),
            _ => Vec::new(),
        });
        Self { id, times, twins, event, actions, waiting, sealed, first_upload, schema: 0, told, telling }
    }
}
