//! `GROUPING SETS`, `CUBE` and `ROLLUP`, as the sets of groups that they stand for.

use sqlparser::ast::{Expr as Sql, Spanned};

use crate::{
    error::{Result, SqlError},
    expression::is_named,
    parse::unsupported,
    syntax::applied,
};

/// Several terms of a `GROUP BY` give every combination of one set from each.
pub(crate) fn sets(groups: &[Sql]) -> Result<Vec<Vec<&Sql>>> {
    groups.iter().try_fold(vec![Vec::new()], |before, group| {
        let own = sets_of(group)?;
        // Phones count a lone `ROLLUP` themselves, however long it is.
        if before.len() * own.len() > question::MAX_SETS && !is_one_rollup(groups) {
            return Err(too_many(group));
        }
        Ok(before.iter().flat_map(|set| own.iter().map(move |more| [&set[..], more].concat())).collect())
    })
}

fn is_one_rollup(groups: &[Sql]) -> bool {
    matches!(groups, [Sql::Function(function)] if is_named(function, &["ROLLUP"]))
}

fn sets_of(group: &Sql) -> Result<Vec<Vec<&Sql>>> {
    let parts = || {
        let hint = "write ROLLUP (column, column), or CUBE likewise";
        applied(group).map(|(_, parts)| parts).ok_or_else(|| unsupported(group, hint))
    };
    Ok(match group {
        Sql::GroupingSets(sets) => sets.iter().map(|set| set.iter().collect()).collect(),
        Sql::Function(function) if is_named(function, &["ROLLUP"]) => {
            let parts = parts()?;
            (0..=parts.len()).rev().map(|kept| parts[..kept].to_vec()).collect()
        }
        Sql::Function(function) if is_named(function, &["CUBE"]) => {
            let parts = parts()?;
            if parts.len() > question::MAX_SETS.ilog2() as usize {
                return Err(too_many(group));
            }
            let subset =
                |bits: usize| (0..parts.len()).filter(|at| bits >> at & 1 == 1).map(|at| parts[at]).collect();
            (0..1 << parts.len()).rev().map(subset).collect()
        }
        Sql::Tuple(parts) => vec![parts.iter().collect()],
        _ => vec![vec![group]],
    })
}

fn too_many(group: &Sql) -> SqlError {
    let message = format!("a job can have at most {} grouping sets", question::MAX_SETS);
    SqlError::new(group.span(), message, "list those that you need with GROUPING SETS, or make several jobs")
}
