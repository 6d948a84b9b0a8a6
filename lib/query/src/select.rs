//! What a job selects and groups by: the name and the role of each item.

use phone::UPLOADS;
use question::Expr;
use sqlparser::{
    ast::{Expr as Sql, Ident, Spanned},
    tokenizer::Span,
};

use crate::{
    Values,
    aggregate::{Aggregate, default_name, has_settings, is_aggregate},
    error::{Result, SqlError},
    expression::{Table, Typed, is_named},
    parse::{Item, number, unsupported},
    syntax::{applied, bare, nodes},
    terms::in_terms_of,
};

/// Something that is grouped by.
pub(crate) struct Key {
    pub name: String,
    pub value: Typed,
    pub at: Span,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    Key,
    /// An aggregate, or arithmetic on some.
    Number,
    /// `COUNT(*) AS uploads`. Every release has that column, so it needs no counter.
    Uploads,
}

pub(crate) struct Selection<'a> {
    pub items: &'a [Item],
    /// One for each item.
    pub names: Vec<String>,
    pub roles: Vec<Role>,
    pub keys: Vec<Key>,
    /// If so, the keys are in the order of the `ROLLUP`.
    pub rollup: bool,
}

impl<'a> Selection<'a> {
    pub fn of(items: &'a [Item], groups: &[Sql], table: Table<'_>) -> Result<Self> {
        let table = Table { makes_labels: true, ..table };
        let mut selection =
            Self { items, names: Vec::new(), roles: roles(items, table), keys: Vec::new(), rollup: false };
        (0..items.len()).try_for_each(|at| selection.add(at, table))?;
        selection.group(groups, table)?;
        if let Some(excess) = selection.keys.get(admission::MAX_DIMENSIONS) {
            let message = format!("the job would be refused: {}", admission::TooLarge::Dimensions);
            return Err(SqlError::new(excess.at, message, "ask several smaller questions"));
        }
        Ok(selection)
    }

    /// The names that no counter or measure may take.
    pub fn taken(&self) -> Vec<String> {
        self.names.iter().chain(self.keys.iter().map(|key| &key.name)).cloned().collect()
    }

    pub fn is_uploads(sql: &Sql) -> bool {
        is_called(sql, UPLOADS)
    }

    /// The place of the item, other than a key, that `sql` is the name of.
    pub fn aggregate_named_by(&self, sql: &Sql) -> Option<usize> {
        (0..self.items.len()).find(|at| self.roles[*at] != Role::Key && is_called(sql, &self.names[*at]))
    }

    /// Whether it has an aggregate, or the name of one.
    pub fn is_of_aggregates(&self, sql: &Sql) -> bool {
        nodes(sql)
            .into_iter()
            .any(|it| is_aggregate(it) || Self::is_uploads(it) || self.aggregate_named_by(it).is_some())
    }

    /// The name of the column that `sql` gives the place, the name or the text of.
    pub fn column_meant_by(&self, sql: &Sql) -> Result<Option<&str>> {
        let mut names = self
            .names
            .iter()
            .chain(self.keys.iter().map(|key| &key.name))
            .map(String::as_str)
            .chain([UPLOADS]);
        let by_text =
            || self.items.iter().position(|item| item.expression == *sql).map(|at| &*self.names[at]);
        Ok(self
            .place(sql)?
            .map(|at| &*self.names[at])
            .or_else(|| names.find(|name| is_called(sql, name)))
            .or_else(by_text))
    }

    /// `sql`, which has no aggregate, as an expression whose columns are the keys, with its values.
    pub fn label(&self, sql: &Sql, table: Table<'_>) -> Result<(Expr, Values)> {
        let keys = (0..self.items.len()).filter(|at| self.roles[*at] == Role::Key);
        let aliases: Vec<_> = keys.map(|at| (self.names[at].as_str(), &self.items[at].expression)).collect();
        let Typed { expr, values, .. } =
            Table { aliases: &aliases, makes_labels: true, ..table }.value(sql)?;
        let name =
            |part: &Expr| self.keys.iter().find(|key| key.value.expr == *part).map(|key| key.name.clone());
        let ungrouped = || {
            let hint = "use what the job groups by, or an aggregate; WHERE tests single rows";
            SqlError::new(sql.span(), format!("{sql} is neither grouped by nor aggregated"), hint)
        };
        Ok((in_terms_of(&expr, &name).ok_or_else(ungrouped)?, values))
    }

    /// The item that a number stands for.
    fn place(&self, sql: &Sql) -> Result<Option<usize>> {
        let Some(digits) = number(sql) else { return Ok(None) };
        let place = digits.parse().ok().filter(|place| (1..=self.items.len()).contains(place));
        let hint = format!("what is selected is numbered from 1 to {}", self.items.len());
        place
            .map(|it| Some(it - 1))
            .ok_or_else(|| SqlError::new(sql.span(), format!("there is no column {sql}"), hint))
    }

    fn add(&mut self, place: usize, table: Table<'_>) -> Result<()> {
        let item @ Item { expression, alias, is_bare } = &self.items[place];
        let refuse = |message: &str, hint: &str| Err(SqlError::new(item.at(), message, hint));
        let value = (self.roles[place] == Role::Key).then(|| table.value(expression)).transpose()?;
        let name = match (alias, value.as_ref().map(|it| &it.expr)) {
            (Some(alias), _) => alias.value.to_lowercase(),
            (None, Some(Expr::Column(column))) => column.clone(),
            (None, _) => self.new_name(default_name(expression).filter(|_| is_aggregate(expression))),
        };
        if self.names.contains(&name) {
            return refuse(
                &format!("{name} is selected twice"),
                "each column of a release needs its own name",
            );
        }
        if name == UPLOADS {
            let counts_rows = match bare(expression) {
                Sql::Function(function) if value.is_none() => {
                    matches!(&table.aggregate(function)?[..], [(Aggregate::Count(it), 1)] if it.is_plain())
                }
                _ => false,
            };
            if !counts_rows || self.roles.iter().filter(|it| **it != Role::Key).count() > 1 {
                return refuse("every release already has a column named uploads", "choose another name");
            }
            if has_settings(expression) {
                let hint =
                    "it counts each phone once; set its noise with the option noise, or choose another name";
                return refuse("uploads takes no bounds or noise", hint);
            }
            self.roles[place] = Role::Uploads;
        }
        if let Some(value) = value {
            let is_column = |alias: &Ident| {
                table.column(alias).is_ok_and(|it| !value.expr.columns().any(|read| read == it.name))
            };
            if *is_bare && alias.as_ref().is_some_and(is_column) {
                return refuse(
                    "this column follows another with no comma",
                    "add a comma, or AS if it is an alias",
                );
            }
            self.keys.push(Key { name: name.clone(), value, at: item.at() });
        }
        self.names.push(name);
        Ok(())
    }

    /// `wanted` if it is free, and otherwise `f0_` and so on, as in BigQuery.
    fn new_name(&self, wanted: Option<String>) -> String {
        let (taken, aliases) = (self.taken(), self.items.iter().flat_map(|it| &it.alias));
        let is_free = |name: &String| {
            !taken.contains(name) && !aliases.clone().any(|it| it.value.eq_ignore_ascii_case(name))
        };
        wanted
            .into_iter()
            .chain((0..).map(|at| format!("f{at}_")))
            .find(is_free)
            .expect("there is no end of names")
    }

    /// Checks that every key is grouped by. What is grouped by and not selected becomes a key too, since rows that had no
    /// labels could not be told apart.
    fn group(&mut self, groups: &[Sql], table: Table<'_>) -> Result<()> {
        let groups = match groups {
            [Sql::Identifier(all)] if all.to_string().eq_ignore_ascii_case("ALL") => return Ok(()),
            [rollup @ Sql::Function(function)] if is_named(function, &["ROLLUP"]) => {
                self.rollup = true;
                applied(rollup).ok_or_else(|| unsupported(rollup, "write ROLLUP (column, column)"))?.1
            }
            [Sql::Tuple(groups)] => groups.iter().collect(),
            _ => groups.iter().collect(),
        };
        let grouped = groups.into_iter().map(|it| self.key_for(it, table)).collect::<Result<Vec<_>>>()?;
        let name = |part: &Expr| {
            self.keys
                .iter()
                .find(|it| it.value.expr == *part && grouped.contains(&it.name))
                .map(|it| it.name.clone())
        };
        // A key that follows from the others splits no cohort.
        let follows = |key: &Key| !self.rollup && in_terms_of(&key.value.expr, &name).is_some();
        if let Some(Key { name, at, .. }) =
            self.keys.iter().find(|key| !grouped.contains(&key.name) && !follows(key))
        {
            return Err(SqlError::new(
                *at,
                format!("{name} is selected but not grouped by"),
                format!("add GROUP BY {name}"),
            ));
        }
        if self.rollup {
            self.keys.sort_by_key(|key| grouped.iter().position(|name| *name == key.name));
        }
        Ok(())
    }

    fn key_for(&mut self, group: &Sql, table: Table<'_>) -> Result<String> {
        let by_place = self.place(group)?;
        let is_meant =
            |key: &&Key| by_place.map_or(is_called(group, &key.name), |at| self.names[at] == key.name);
        if let Some(key) = self.keys.iter().find(is_meant) {
            return Ok(key.name.clone());
        }
        if by_place.is_some() || table.value(group).is_err() && self.is_of_aggregates(group) {
            let message = format!("{group} is an aggregate, and cannot be grouped by");
            return Err(SqlError::new(
                group.span(),
                message,
                "group by the other columns, or write GROUP BY ALL",
            ));
        }
        let value = table.value(group)?;
        if let Some(key) = self.keys.iter().find(|key| key.value.expr == value.expr) {
            return Ok(key.name.clone());
        }
        let name =
            self.new_name(if let Expr::Column(column) = &value.expr { Some(column.clone()) } else { None });
        self.keys.push(Key { name: name.clone(), value, at: group.span() });
        Ok(name)
    }
}

/// An item is a number if it has an aggregate, or the alias of a number. A column hides such an alias, except in a plain
/// quotient of two.
pub(crate) fn roles(items: &[Item], table: Table<'_>) -> Vec<Role> {
    let parts: Vec<_> = items.iter().map(|item| nodes(&item.expression)).collect();
    let mut roles = vec![Role::Key; items.len()];
    let mut aliases = vec![UPLOADS];
    loop {
        let is_alias = |sql: &Sql| aliases.iter().any(|name| is_called(bare(sql), name));
        let is_number = |at: &usize| {
            let is_quotient = applied(bare(&items[*at].expression)).is_some_and(|(name, sides)| {
                ["/", "SAFE_DIVIDE"].contains(&&*name) && sides.into_iter().all(is_alias)
            });
            is_quotient
                || parts[*at]
                    .iter()
                    .any(|it| is_aggregate(it) || is_alias(it) && table.column_named_by(it).is_err())
        };
        let found: Vec<_> = (0..items.len()).filter(|at| roles[*at] == Role::Key).filter(is_number).collect();
        if found.is_empty() {
            return roles;
        }
        for at in found {
            roles[at] = Role::Number;
            aliases.extend(items[at].alias.as_ref().map(|alias| alias.value.as_str()));
        }
    }
}

fn is_called(sql: &Sql, name: &str) -> bool {
    matches!(sql, Sql::Identifier(it) if it.value.eq_ignore_ascii_case(name))
}
