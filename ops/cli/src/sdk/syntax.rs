//! Writing the schema's names and texts so that a compiler accepts them, whatever they hold.

use std::collections::HashMap;

use protocol::Hash;

/// How a language joins the words of a name.
#[derive(Clone, Copy)]
pub enum Case {
    /// `LinkCategory`
    Pascal,
    /// `linkCategory`
    Camel,
    /// `link_category`
    Snake,
    /// `LINK_CATEGORY`
    UpperSnake,
}

/// A different identifier for each of `names`. One that is among the `reserved` words gets an underscore.
///
/// Names that would come out alike, such as `pt-BR` and `pt_br`, all get a hash of their spelling. If only the later one did,
/// then adding a value to the schema could change what an app's existing code records, and it would still compile.
pub fn identifiers(names: &[String], case: Case, reserved: &str) -> Vec<String> {
    let plain: Vec<_> = names.iter().map(|name| identifier(name, case)).collect();
    let mut uses = HashMap::<&str, usize>::new();
    plain.iter().for_each(|identifier| *uses.entry(identifier).or_default() += 1);
    let distinct = |(identifier, name): (&String, &String)| {
        if uses[identifier.as_str()] > 1 {
            format!("{identifier}_{}", &Hash::of(name.as_bytes()).to_string()[..8])
        } else if reserved.split_whitespace().any(|word| word == identifier) {
            format!("{identifier}_")
        } else {
            identifier.clone()
        }
    };
    plain.iter().zip(names).map(distinct).collect()
}

fn identifier(name: &str, case: Case) -> String {
    let words = name.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    let mut words: Vec<_> = words.map(str::to_ascii_lowercase).collect();
    if words.first().is_none_or(|word| word.starts_with(|first: char| first.is_ascii_digit())) {
        words.insert(0, "value".into());
    }
    let capitalised = |word: &String| word[..1].to_ascii_uppercase() + &word[1..];
    match case {
        Case::Pascal => words.iter().map(capitalised).collect(),
        Case::Camel => words[0].clone() + &words[1..].iter().map(capitalised).collect::<String>(),
        Case::Snake => words.join("_"),
        Case::UpperSnake => words.join("_").to_ascii_uppercase(),
    }
}

/// `text` between double quotes. `escape` writes a character that cannot be shown, given its code point.
pub fn string_literal(text: &str, escape: fn(u32) -> String) -> String {
    let written = |character: char| match character {
        '"' | '\\' => format!("\\{character}"),
        _ if character.is_control() => escape(character.into()),
        _ => character.into(),
    };
    format!("\"{}\"", text.chars().map(written).collect::<String>())
}

/// `text` on one line, without anything that would begin or end a comment in any of the languages.
pub fn comment(text: &str) -> String {
    let words = text.split(|it: char| it.is_whitespace() || it.is_control()).filter(|word| !word.is_empty());
    words
        .collect::<Vec<_>>()
        .join(" ")
        .replace("*/", "* /")
        .replace("/*", "/ *")
        .replace('"', "'")
        .replace('\\', "/")
}

/// One line for each item, or several if it has several, indented by `depth` levels.
pub fn lines(depth: usize, items: impl IntoIterator<Item = String>) -> String {
    let indent = "    ".repeat(depth);
    let indented = |line: &str| if line.is_empty() { "\n".into() } else { format!("{indent}{line}\n") };
    items.into_iter().map(|item| item.lines().map(indented).collect::<String>()).collect()
}

/// `items` between brackets and separated by commas, for a place that is indented by `depth` levels.
pub fn list(brackets: [&str; 2], depth: usize, items: impl IntoIterator<Item = String>) -> String {
    let ([open, close], items) = (brackets, Vec::from_iter(items));
    if items.is_empty() {
        return format!("{open}{close}");
    }
    format!("{open}\n{}{}{close}", lines(depth + 1, [items.join(",\n")]), "    ".repeat(depth))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spell(names: &[&str], case: Case) -> Vec<String> {
        identifiers(&names.iter().map(|name| name.to_string()).collect::<Vec<_>>(), case, "in class")
    }

    #[test]
    fn any_name_becomes_an_identifier() {
        assert_eq!(
            spell(&["new_domain", "IN", "3g", "pt-BR", "ü"], Case::Camel),
            ["newDomain", "in_", "value3g", "ptBr", "value"]
        );
        assert_eq!(spell(&["new_domain", "IN", "3g"], Case::UpperSnake), ["NEW_DOMAIN", "IN", "VALUE_3G"]);
    }

    #[test]
    fn adding_a_value_never_gives_an_identifier_another_meaning() {
        let (before, after) = (spell(&["pt-BR"], Case::Camel), spell(&["pt_br", "pt-BR"], Case::Camel));
        assert!(after[0] != after[1] && !after.contains(&before[0]), "{after:?}");
        assert_eq!(spell(&["pt-BR", "pt_br"], Case::Camel)[0], after[1]);
    }
}
