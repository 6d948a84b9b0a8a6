//! Which compilers made a binary. An endorser needs the same ones to build the same bytes.

use elf::{ElfBytes, endian::AnyEndian};

/// The compilers and the linker that signed `binary`'s `.comment` section, such as `rustc version 1.95.0 (…)`.
/// There are none if it is not an ELF file.
pub fn compilers_of(binary: &[u8]) -> Vec<String> {
    let comment = || {
        let file = ElfBytes::<AnyEndian>::minimal_parse(binary).ok()?;
        Some(file.section_data(&file.section_header_by_name(".comment").ok()??).ok()?.0)
    };
    let names = comment().unwrap_or_default().split(|byte| *byte == 0).filter(|name| !name.is_empty());
    let mut names: Vec<_> = names.map(|name| String::from_utf8_lossy(name).into_owned()).collect();
    names.sort();
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_program_was_made_by_rustc_and_a_text_by_nobody() {
        let program = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        assert!(compilers_of(&program).iter().any(|name| name.starts_with("rustc version 1.")));
        assert_eq!(compilers_of(b"#!/bin/sh"), Vec::<String>::new());
    }
}
