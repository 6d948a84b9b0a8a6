//! The work that compiling one job may take.
//!
//! A short text can stand for a huge job: `CASE x WHEN` compiles `x` again for each `WHEN`, and a quotient compiles again
//! each count that it names. A front compiles what any reader sends, on a thread that cannot be stopped. So every step
//! pays before it is taken.

use std::cell::Cell;

use question::Expr;
use sqlparser::ast::{Expr as Sql, Spanned};

use crate::error::{Result, SqlError};

/// Many times what the largest job that fits in an entry needs.
const TOTAL: usize = 4 << 20;
/// For each node that is made, beside a unit for each byte of its text.
pub(crate) const NODE: usize = 128;
const COPIED_NODE: usize = 32;

/// What is left.
pub(crate) struct Budget(Cell<usize>);

impl Budget {
    pub fn new() -> Self {
        Self(Cell::new(TOTAL))
    }

    /// Pays for making a node of `sql`, and for going once through all that is inside it.
    pub fn visit(&self, sql: &Sql) -> Result<()> {
        self.spend(NODE + sql.to_string().len(), sql)
    }

    /// Pays for a copy of `expr`, which was made of `sql`.
    pub fn copy(&self, expr: &Expr, sql: &Sql) -> Result<()> {
        self.spend(COPIED_NODE * size(expr), sql)
    }

    /// Whether work that is not essential may take so many `units`.
    pub fn can_spare(&self, units: usize) -> bool {
        units <= self.0.get() / 2
    }

    /// A failure takes all that is left, so that trying another way fails at once too.
    pub fn spend(&self, units: usize, on: &Sql) -> Result<()> {
        let left = self.0.take().checked_sub(units).ok_or_else(|| SqlError::too_large(on.span()))?;
        self.0.set(left);
        Ok(())
    }
}

/// The nodes of `expr`, with a node for every few values that it lists.
pub(crate) fn size(expr: &Expr) -> usize {
    let of = |node: &Expr| if let Expr::In(_, values) = node { 1 + values.len() / 8 } else { 1 };
    expr.nodes().into_iter().map(of).sum()
}
