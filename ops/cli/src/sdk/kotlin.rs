//! Typed calls in Kotlin.

use phone::Schema;

use super::{
    api::{Api, Choice, Field, Kind, Naming, Role, Table},
    syntax::{Case, lines, list, string_literal},
};

const NAMING: Naming = Naming {
    members: Case::Camel,
    values: Case::UpperSnake,
    reserved: "as break class continue do else false for fun if in interface is null object package return super this \
        throw true try typealias typeof val var when while tally",
};

pub fn generate(schema: &Schema, text: &str, package: &str) -> String {
    let Api { choices, tables } = Api::of(schema, &NAMING);
    let member = |it: &Table| format!("\n/** {}. */\nval {} = {}(tally)", it.about, it.member, it.class);
    let members = lines(1, tables.iter().map(member));
    let classes: String = tables.iter().map(table).chain(choices.iter().map(choice)).collect();
    let schema = list(["(", ")"], 0, text.lines().map(literal));
    format!(
        r#"// Made by `tally sdk generate kotlin`. Do not edit it: change the schema, and generate it again.
package {package}

import java.io.File
import tally.sdk.Action
import tally.sdk.Deployment
import tally.sdk.Https
import tally.sdk.Tally
import tally.sdk.Value
import tally.sdk.https

/**
 * The schema's tables. Make one in a process, off the main thread, on a folder that is private and left out of backups.
 * Its calls that record return at once and never throw. [tally] has every other call.
 */
class Events(
    folder: File,
    deployment: Deployment,
    https: Https = deployment.https(),
    encapsulate: Boolean = false,
    vault: tally.sdk.Vault? = null,
) {{
    val tally = Tally(folder.path, deployment, SCHEMA_LINES.joinToString("\n"), https, encapsulate, vault)
{members}}}
{classes}
private fun columnsOf(vararg columns: Pair<String, Value?>): Map<String, Value> =
    columns.mapNotNull {{ (column, value) -> value?.let {{ column to it }} }}.toMap()

/** Encoding the text replaces any unpaired surrogate, for which the bindings would throw. */
private fun nameOf(text: String?): Value? = text?.let {{ Value.Name(it.encodeToByteArray().decodeToString()) }}

private fun integerOf(integer: Long?): Value? = integer?.let {{ Value.Integer(it) }}

private fun Map<String, Value>.name(column: String) = (this[column] as? Value.Name)?.name

private fun Map<String, Value>.integer(column: String) = (this[column] as? Value.Integer)?.integer

private val SCHEMA_LINES = listOf{schema}
"#
    )
}

fn table(Table { name, about, role, class, row_class, fields, .. }: &Table) -> String {
    let documented = |field: &Field| format!("/** {}. */\n{}", field.about, parameter(field));
    let parameters = list(["(", ")"], 1, fields.iter().map(documented));
    let columns = list(["columnsOf(", ")"], 1, fields.iter().map(write));
    let mut properties: Vec<_> = fields.iter().map(|field| format!("val {}", parameter(field))).collect();
    let mut values: Vec<_> = fields.iter().map(read).collect();
    if *role == Role::Warnings {
        properties.push("val action: Action? = null".into());
        values.push("action".into());
    }
    let (row_type, row) = if properties.is_empty() {
        (format!("data object {row_class}"), row_class.clone())
    } else {
        (
            format!("data class {row_class}{}", list(["(", ")"], 0, properties)),
            row_class.clone() + &list(["(", ")"], 2, values),
        )
    };
    let test_rows = format!(
        "/** For tests: the rows that wait for the next upload. It throws if anything could not be recorded. */
    fun testRows(): List<{row_class}> = tally.testRows(\"{name}\").map {{ row -> with(row) {{
        {row}
    }} }}"
    );
    let calls = match role {
        Role::Phone => format!(
            "/** Call this before recording, and whenever a value changes. */
    fun describe{parameters}: Unit = tally.describe({columns})

    /** For tests: the description. It throws if there is none, or if anything could not be recorded. */
    fun testRow(): {row_class} = tally.testDescription().let {{ columns ->
        {row}
    }}"
        ),
        Role::Warnings => format!(
            "/** Returns a number for [recordAction], which never leaves the phone. */
    fun record{parameters}: ULong = tally.recordWarning({columns})

    /** Sets what the user did about a warning. */
    fun recordAction(warning: ULong, action: Action): Unit = tally.recordAction(warning, action)

    {test_rows}"
        ),
        Role::Events => format!(
            "fun record{parameters}: Unit = tally.recordEvent(\"{name}\", {columns})\n\n    {test_rows}"
        ),
    };
    format!(
        "\n/** {about}. */\nclass {class} internal constructor(private val tally: Tally) {{\n    {calls}\n}}\n\n{row_type}\n"
    )
}

fn choice(Choice { type_name, about, values }: &Choice) -> String {
    let entries =
        lines(1, values.iter().map(|(identifier, text)| format!("{identifier}({}),", literal(text))));
    format!(
        "
/** {about}. */
enum class {type_name}(val text: String) {{
{entries}    ;

    companion object {{
        /** The value that the schema spells like this, if it has one. */
        fun of(text: String): {type_name}? = entries.find {{ it.text == text }}
    }}
}}
"
    )
}

fn parameter(Field { identifier, kind, is_optional, .. }: &Field) -> String {
    let type_name = match kind {
        Kind::Choice(type_name) => type_name,
        Kind::Text => "String",
        Kind::Integer { fits_32_bits: true } => "Int",
        Kind::Integer { fits_32_bits: false } => "Long",
    };
    format!("{identifier}: {type_name}{}", if *is_optional { "? = null" } else { "" })
}

/// The pair that gives the SDK a parameter.
fn write(Field { column, identifier, kind, is_optional, .. }: &Field) -> String {
    let dot = if *is_optional { "?." } else { "." };
    let value = match kind {
        Kind::Choice(_) => format!("nameOf({identifier}{dot}text)"),
        Kind::Text => format!("nameOf({identifier})"),
        Kind::Integer { fits_32_bits: true } => format!("integerOf({identifier}{dot}toLong())"),
        Kind::Integer { fits_32_bits: false } => format!("integerOf({identifier})"),
    };
    format!("\"{column}\" to {value}")
}

/// The expression that takes a field from a row's `columns`.
fn read(Field { column, kind, is_optional, .. }: &Field) -> String {
    let value = match kind {
        Kind::Choice(type_name) => format!("columns.name(\"{column}\")?.let({type_name}::of)"),
        Kind::Text => format!("columns.name(\"{column}\")"),
        Kind::Integer { fits_32_bits: true } => format!("columns.integer(\"{column}\")?.toInt()"),
        Kind::Integer { fits_32_bits: false } => format!("columns.integer(\"{column}\")"),
    };
    if *is_optional { value } else { format!("checkNotNull({value}) {{ \"{column} was not recorded\" }}") }
}

fn literal(text: &str) -> String {
    string_literal(text, |code| format!("\\u{code:04x}")).replace('$', "\\$")
}
