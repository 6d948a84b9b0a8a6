//! Typed calls in Swift.

use phone::Schema;

use super::{
    api::{Api, Choice, Field, Kind, Naming, Role, Table},
    syntax::{Case, lines, list, string_literal},
};

/// A case named `none` or `some` would be taken for `Optional`'s, so that an optional column silently went missing.
const NAMING: Naming = Naming {
    members: Case::Camel,
    values: Case::Camel,
    reserved: "allCases as associatedtype async await borrowing break case catch class consuming continue default defer \
        deinit do else enum extension fallthrough false fileprivate for func guard hashValue if import in init inout \
        internal is isolated let nil none operator precedencegroup private protocol public rawValue repeat rethrows return \
        self some static struct subscript super switch tally throw throws true try typealias var where while",
};

pub fn generate(schema: &Schema, text: &str) -> String {
    let Api { choices, tables } = Api::of(schema, &NAMING);
    let member = |it: &Table| {
        format!("\n/// {}.\npublic var {}: {} {{ .init(tally: tally) }}", it.about, it.member, it.class)
    };
    let members = lines(1, tables.iter().map(member));
    let types = lines(1, tables.iter().map(table).chain(choices.iter().map(choice)));
    let schema = list(["[", "]"], 0, text.lines().map(literal));
    format!(
        r#"// Made by `tally sdk generate swift`. Do not edit it: change the schema, and generate it again.
#if canImport(TallySdk)
import TallySdk
#endif

/// The schema's tables. Make one in a process, off the main thread, on a folder that is private and left out of backups.
/// Its calls that record return at once and never throw. `tally` has every other call.
public struct Events: Sendable {{
    public let tally: Tally

    public init(folder: String, deployment: Deployment, https: Https? = nil, encapsulate: Bool = false, vault: TallySdk.Vault? = TallySdk.systemVault()) throws {{
        let schema = _schemaLines.joined(separator: "\n")
        tally = try Tally(folder: folder, deployment: deployment, schema: schema, https: https ?? deployment.https(), encapsulate: encapsulate, vault: vault)
    }}
{members}{types}}}

private func _columns(_ columns: [String: Value?] = [:]) -> [String: Value] {{ columns.compactMapValues {{ $0 }} }}

private func _value(_ name: String?) -> Value? {{ name.map {{ .name(name: $0) }} }}

private func _value(_ integer: Int?) -> Value? {{ integer.map {{ .integer(integer: Int64($0)) }} }}

private func _name(_ value: Value?) -> String? {{
    if case let .name(name)? = value {{ return name }} else {{ return nil }}
}}

private func _integer(_ value: Value?) -> Int? {{
    if case let .integer(integer)? = value {{ return Int(integer) }} else {{ return nil }}
}}

private func _required<T>(_ value: T?, _ column: String) throws -> T {{
    guard let value else {{ throw TallyError.Recording(message: "\(column) was not recorded") }}
    return value
}}

private let _schemaLines: [String] = {schema}
"#
    )
}

fn table(Table { name, about, role, class, row_class, fields, .. }: &Table) -> String {
    let comments =
        lines(1, fields.iter().map(|it| format!("/// - Parameter {}: {}.", it.identifier, it.about)));
    let parameters = list(["(", ")"], 1, fields.iter().map(parameter));
    let columns = if fields.is_empty() {
        "_columns()".into()
    } else {
        list(["_columns([", "])"], 2, fields.iter().map(write))
    };
    let mut properties: Vec<_> =
        fields.iter().map(|field| format!("public var {}", parameter(field))).collect();
    let mut values: Vec<_> = fields.iter().map(read).collect();
    if *role == Role::Warnings {
        properties.push("public var action: Action? = nil".into());
        values.push("action: row.action".into());
    }
    let row = row_class.clone() + &list(["(", ")"], 3, values);
    let test_rows = format!(
        "/// For tests: the rows that wait for the next upload. It throws if anything could not be recorded.
    public func testRows() throws -> [{row_class}] {{
        try tally.testRows(table: \"{name}\").map {{ row in
            {row}
        }}
    }}"
    );
    let calls = match role {
        Role::Phone => format!(
            "    /// Call this before recording, and whenever a value changes.
{comments}    public func describe{parameters} {{
        tally.describe(columns: {columns})
    }}

    /// For tests: the description. It throws if there is none, or if anything could not be recorded.
    public func testRow() throws -> {row_class} {{
        let row = Row(columns: try tally.testDescription(), action: nil)
        return {}
    }}",
            row.replace("\n    ", "\n")
        ),
        Role::Warnings => format!(
            "    /// Returns a number for `recordAction`, which never leaves the phone.
{comments}    @discardableResult
    public func record{parameters} -> UInt64 {{
        tally.recordWarning(columns: {columns})
    }}

    /// Sets what the user did about a warning.
    public func recordAction(_ warning: UInt64, _ action: Action) {{
        tally.recordAction(warning: warning, action: action)
    }}

    {test_rows}"
        ),
        Role::Events => format!(
            "{comments}    public func record{parameters} {{
        tally.recordEvent(table: \"{name}\", columns: {columns})
    }}

    {test_rows}"
        ),
    };
    let properties = lines(1, properties);
    format!(
        "
/// {about}.
public struct {class}: Sendable {{
    fileprivate let tally: Tally

{calls}
}}

public struct {row_class}: Equatable, Sendable {{
{properties}}}"
    )
}

fn choice(Choice { type_name, about, values }: &Choice) -> String {
    let cases =
        lines(1, values.iter().map(|(identifier, text)| format!("case {identifier} = {}", literal(text))));
    format!("\n/// {about}.\npublic enum {type_name}: String, CaseIterable, Sendable {{\n{cases}}}")
}

fn parameter(Field { identifier, kind, is_optional, .. }: &Field) -> String {
    let type_name = match kind {
        Kind::Choice(type_name) => type_name,
        Kind::Text => "String",
        Kind::Integer { .. } => "Int",
    };
    format!("{identifier}: {type_name}{}", if *is_optional { "? = nil" } else { "" })
}

/// The entry that gives the SDK a parameter.
fn write(Field { column, identifier, kind, is_optional, .. }: &Field) -> String {
    let raw = match kind {
        Kind::Choice(_) if *is_optional => "?.rawValue",
        Kind::Choice(_) => ".rawValue",
        _ => "",
    };
    format!("\"{column}\": _value({identifier}{raw})")
}

/// The argument that takes a field from a `row`.
fn read(Field { column, identifier, kind, is_optional, .. }: &Field) -> String {
    let held = format!("row.columns[\"{column}\"]");
    let value = match kind {
        Kind::Choice(type_name) => format!("_name({held}).flatMap({type_name}.init)"),
        Kind::Text => format!("_name({held})"),
        Kind::Integer { .. } => format!("_integer({held})"),
    };
    if *is_optional {
        format!("{identifier}: {value}")
    } else {
        format!("{identifier}: try _required({value}, \"{column}\")")
    }
}

fn literal(text: &str) -> String {
    string_literal(text, |code| format!("\\u{{{code:x}}}"))
}
