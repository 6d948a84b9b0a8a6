//! Typed calls in Python. A column of names is a `Literal`, so a type checker refuses a misspelt value, and a program
//! that was never checked has it counted as a recording error.

use phone::Schema;

use super::{
    api::{Api, Choice, Field, Kind, Naming, Role, Table},
    syntax::{Case, lines, list, string_literal},
};

const NAMING: Naming = Naming {
    members: Case::Snake,
    values: Case::Snake,
    reserved: "and as assert async await break class continue def del elif else except finally for from global if import \
        in int is lambda nonlocal not or pass raise return self str tally try while with yield",
};

pub fn generate(schema: &Schema, text: &str) -> String {
    let Api { choices, tables } = Api::of(schema, &NAMING);
    let members = lines(2, tables.iter().map(|it| format!("self.{} = {}(self.tally)", it.member, it.class)));
    let classes: String = tables.iter().map(table).collect();
    let choices: String = choices.iter().map(choice).collect();
    let schema = list(["[", "]"], 0, text.lines().map(literal));
    format!(
        r#""""Made by `tally sdk generate python`. Do not edit it: change the schema, and generate it again."""

from __future__ import annotations

from dataclasses import dataclass
from os import PathLike, fspath
from typing import Any, Literal

import tally_sdk
from tally_sdk import Action, Deployment, Https, Tally, Value


class Events:
    """The schema's tables. Make one in a process, on a folder that is private and left out of backups.

    Its calls that record return at once and never raise. `tally` has every other call.
    """

    def __init__(
        self,
        folder: str | PathLike[str],
        deployment: Deployment,
        https: Https | None = None,
        encapsulate: bool = False,
        vault: tally_sdk.Vault | None = None,
    ):
        https = https or tally_sdk.https(deployment)
        self.tally = Tally(fspath(folder), deployment, "\n".join(_SCHEMA_LINES), https, encapsulate, vault)
{members}{classes}
{choices}

def _columns(columns: dict[str, object]) -> dict[str, Value]:
    return {{column: _value(value) for column, value in columns.items() if value is not None}}


def _value(value: object) -> Any:
    """Anything that the bindings would raise for becomes a name, which the schema then refuses."""
    if isinstance(value, int) and -(2**63) <= value < 2**63:
        return Value.INTEGER(value)
    return Value.NAME(value.encode(errors="replace").decode() if isinstance(value, str) else "\0")


def _plain(columns: dict[str, Any]) -> dict[str, Any]:
    return {{column: value.name if value.is_name() else value.integer for column, value in columns.items()}}


_SCHEMA_LINES = {schema}
"#
    )
}

fn table(Table { name, about, role, class, row_class, fields, .. }: &Table) -> String {
    let documented = |field: &Field| format!("# {}.\n{}", field.about, parameter(field));
    let keyword_only = (!fields.is_empty()).then(|| "*".to_owned());
    let parameters = list(
        ["(", ")"],
        1,
        ["self".to_owned()].into_iter().chain(keyword_only).chain(fields.iter().map(documented)),
    );
    let columns = list(
        ["_columns({", "})"],
        2,
        fields.iter().map(|it| format!("\"{}\": {}", it.column, it.identifier)),
    );
    let mut properties: Vec<_> = fields.iter().map(parameter).collect();
    let mut values: Vec<_> = fields.iter().map(read).collect();
    if *role == Role::Warnings {
        properties.push("action: Action | None = None".into());
        values.push("action=action".into());
    }
    let row = row_class.clone() + &list(["(", ")"], 2, values);
    let test_rows = format!(
        r#"def test_rows(self) -> list[{row_class}]:
        """For tests: the rows that wait for the next upload. It raises if anything could not be recorded."""
        rows = [(_plain(row.columns), row.action) for row in self._tally.test_rows("{name}")]
        return [{row} for columns, action in rows]"#
    );
    let calls = match role {
        Role::Phone => format!(
            r#"def describe{parameters} -> None:
        """Call this before recording, and whenever a value changes."""
        self._tally.describe({columns})

    def test_row(self) -> {row_class}:
        """For tests: the description. It raises if there is none, or if anything could not be recorded."""
        columns = _plain(self._tally.test_description())
        return {row}"#
        ),
        Role::Warnings => format!(
            r#"def record{parameters} -> int:
        """Returns a number for `record_action`, which never leaves the phone."""
        return self._tally.record_warning({columns})

    def record_action(self, warning: int, action: Action) -> None:
        """Sets what the user did about a warning."""
        self._tally.record_action(warning, action)

    {test_rows}"#
        ),
        Role::Events => format!(
            r#"def record{parameters} -> None:
        self._tally.record_event("{name}", {columns})

    {test_rows}"#
        ),
    };
    let properties = lines(1, properties);
    format!(
        r#"

class {class}:
    """{about}."""

    def __init__(self, tally: Tally):
        self._tally = tally

    {calls}


@dataclass(frozen=True, kw_only=True)
class {row_class}:
    """What tests get back from `{class}`."""
{properties}"#
    )
}

fn choice(Choice { type_name, about, values }: &Choice) -> String {
    format!(
        "\n# {about}.\n{type_name} = Literal{}\n",
        list(["[", "]"], 0, values.iter().map(|(_, text)| literal(text)))
    )
}

fn parameter(Field { identifier, kind, is_optional, .. }: &Field) -> String {
    let type_name = match kind {
        Kind::Choice(type_name) => type_name,
        Kind::Text => "str",
        Kind::Integer { .. } => "int",
    };
    format!("{identifier}: {type_name}{}", if *is_optional { " | None = None" } else { "" })
}

/// The argument that takes a field from a row's `columns`.
fn read(Field { column, identifier, is_optional, .. }: &Field) -> String {
    if *is_optional {
        format!("{identifier}=columns.get(\"{column}\")")
    } else {
        format!("{identifier}=columns[\"{column}\"]")
    }
}

fn literal(text: &str) -> String {
    string_literal(text, |code| format!("\\u{code:04x}"))
}
