//! Typed calls in TypeScript. Its types can hold any string, so tables, columns and values keep the schema's spelling.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use phone::Schema;

use super::{
    api::{Api, Choice, Field, Kind, Naming, Table},
    syntax::{Case, lines, list, string_literal},
};

const NAMING: Naming = Naming { members: Case::Snake, values: Case::Snake, reserved: "" };

pub fn generate(schema: &Schema, text: &str) -> String {
    let Api { choices, tables } = Api::of(schema, &NAMING);
    let choices = lines(0, choices.iter().map(choice));
    let (phone, events) = (lines(1, tables[..1].iter().map(table)), lines(2, tables[1..].iter().map(table)));
    let schema = list(["[", "]"], 0, text.lines().map(literal));
    // No column's type can have a name that begins with a small letter or an underscore.
    format!(
        r#"// Made by `tally sdk generate typescript`. Do not edit it: change the schema, and generate it again.
import * as sdk from "tally-sdk";
{choices}
export interface _Schema {{
{phone}    tables: {{
{events}    }};
}}

/** Opens Tally for this schema. Call it once in a page. */
export function openEvents(options: sdk.Options) {{
    return sdk.Tally.open<_Schema>(schemaLines.join("\n"), options);
}}

const schemaLines = {schema};
"#
    )
}

/// The public files beside `schema` that the SDK reads. A page has no assets, so they go in its code.
pub fn deployment(schema: &Path) -> Result<String> {
    let entry = |name| {
        let path = schema.with_file_name(name);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(format!("{}: {}", literal(name), literal(&String::from_utf8_lossy(&bytes))))
    };
    let names = ["trust.toml", "endorsers.toml", "ca.pem", "fronts.txt", "relays.txt", "issuer.txt"];
    let files = list(["{", "}"], 0, names.into_iter().map(entry).collect::<Result<Vec<_>>>()?);
    Ok(format!(
        "\n/** Whom the page trusts, and where the servers are. */\nexport const deployment = {files};\n"
    ))
}

fn table(Table { name, about, fields, .. }: &Table) -> String {
    let fields = if fields.is_empty() {
        "    [column: string]: never;\n".into()
    } else {
        lines(1, fields.iter().map(field))
    };
    format!("/** {about}. */\n{}: {{\n{fields}}};", literal(name))
}

fn field(Field { column, about, kind, is_optional, .. }: &Field) -> String {
    let type_name = match kind {
        Kind::Choice(type_name) => type_name,
        Kind::Text => "string",
        Kind::Integer { .. } => "number",
    };
    format!("/** {about}. */\n{}{}: {type_name};", literal(column), if *is_optional { "?" } else { "" })
}

fn choice(Choice { type_name, about, values }: &Choice) -> String {
    let values = lines(1, values.iter().map(|(_, text)| format!("| {}", literal(text))));
    format!("\n/** {about}. */\nexport type {type_name} =\n{};", values.trim_end())
}

fn literal(text: &str) -> String {
    string_literal(text, |code| format!("\\u{{{code:x}}}"))
}
