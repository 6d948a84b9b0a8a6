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
    fn from(Row2(id, times, twins, event, mut actions, waiting, sealed, first_upload): Row2) -> Self {
        // It may have been counted with any of its actions so far, so nothing can be added to that.
        if Cursor::SETTLED.iter().any(|cursor| waiting & cursor.bit() == 0) {
            actions.make_final();
        }
        let (told, telling) = Default::default();
        Self { id, times, twins, event, actions, waiting, sealed, first_upload, schema: 0, told, telling }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Columns, Warning};

    #[test]
    fn no_action_sends_a_warning_again_that_format_2_may_have_counted_with_another() {
        let (id, settled) = (WarningId(1), Cursor::Settled.bit());
        for (waiting, sealed) in [(0, 0), (0, settled), (settled, 0)] {
            let event = Event::from(Warning::new(Columns::default())).at(0);
            let (actions, all) = (Actions::of(&event), waiting | Cursor::SettledDay.bit());
            let row = Row2(id, 1, Vec::new(), event, actions, all, sealed, None);
            let mut rows = Rows { rows: vec![row.into()], ..Rows::default() };
            rows.erase_sealed();
            rows.act([(id, vec![Action::Blocked])].into());
            assert_eq!(rows.awaits_action(id), waiting != 0);
            assert_eq!(rows.rows[0].takes_late_actions(), waiting != 0);
        }
    }
}
