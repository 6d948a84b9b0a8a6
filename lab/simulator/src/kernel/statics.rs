//! Gives each simulated process its own static variables.
//!
//! Real processes do not share statics, and code relies on that: a front keeps its random id in one. So the simulator
//! finds our crates' statics in its own symbol table, and swaps their bytes whenever it turns to another process.
//! Libraries' statics stay shared, apart from those that deliver signals.

use std::{ffi::CStr, fs::File, mem::size_of, os::unix::fs::FileExt, slice};

use anyhow::{Context, Result, ensure};
use libc::{Elf64_Ehdr, Elf64_Shdr, Elf64_Sym};

const SHT_SYMTAB: u32 = 2;
const STT_OBJECT: u8 = 1;

const SIGNAL_LIBRARIES: [&str; 2] = ["tokio::signal::", "signal_hook_registry::"];

unsafe extern "C" {
    /// The linker puts this at the program's first byte.
    static __ehdr_start: u8;
}

/// The variables that are swapped.
pub(super) struct Statics {
    /// The address and length of each.
    places: Vec<(usize, usize)>,
    initial: Values,
}

/// One process's values of them.
#[derive(Clone, Default)]
pub(super) struct Values(Vec<u8>);

impl Statics {
    /// To be called before any of them has been used.
    pub fn find() -> Result<Self> {
        let program = File::open("/proc/self/exe")?;
        let header = read::<Elf64_Ehdr>(&program, 0, 1)?[0];
        let sections = read::<Elf64_Shdr>(&program, header.e_shoff, header.e_shnum.into())?;
        let text_of =
            |section: &Elf64_Shdr| read::<u8>(&program, section.sh_offset, section.sh_size as usize);
        let section_names = text_of(&sections[usize::from(header.e_shstrndx)])?;
        let is_writable: Vec<_> = sections
            .iter()
            .map(|it| matches!(name_at(&section_names, it.sh_name), ".data" | ".bss"))
            .collect();

        let table = sections.iter().find(|section| section.sh_type == SHT_SYMTAB);
        let table = table.context("the simulator needs its own symbols, so it must not be stripped")?;
        let names = text_of(&sections[table.sh_link as usize])?;
        let symbols =
            read::<Elf64_Sym>(&program, table.sh_offset, table.sh_size as usize / size_of::<Elf64_Sym>())?;

        let prefixes = prefixes_of_private_statics();
        let is_private = |symbol: &Elf64_Sym| {
            let name = format!("{:#}", rustc_demangle::demangle(name_at(&names, symbol.st_name)));
            // `tracing` keeps all its call sites in one list, which is shared.
            prefixes.iter().any(|prefix| name.trim_start_matches('<').starts_with(prefix))
                && !name.contains("__CALLSITE")
        };
        let places: Vec<_> = (symbols.iter())
            .filter(|symbol| symbol.st_info & 0xf == STT_OBJECT)
            .filter(|symbol| {
                is_writable.get(usize::from(symbol.st_shndx)) == Some(&true) && is_private(symbol)
            })
            .map(|symbol| {
                (&raw const __ehdr_start as usize + symbol.st_value as usize, symbol.st_size as usize)
            })
            .collect();
        ensure!(!places.is_empty(), "no static variables were found in the simulator's symbols");

        let (mut statics, mut initial) = (Self { places, initial: Values::default() }, Values::default());
        statics.save(&mut initial);
        statics.initial = initial;
        Ok(statics)
    }

    /// The values with which a process starts.
    pub fn initial(&self) -> Values {
        self.initial.clone()
    }

    pub fn save(&self, values: &mut Values) {
        values.0.clear();
        for &(address, length) in &self.places {
            // SAFETY: the symbol table says that a variable is there, and no simulated thread is running.
            values.0.extend(unsafe { slice::from_raw_parts(address as *const u8, length) });
        }
    }

    pub fn load(&self, values: &Values) {
        let mut rest = &values.0[..];
        for &(address, length) in &self.places {
            let value;
            (value, rest) = rest.split_at(length);
            // SAFETY: as in `save`, from where these bytes came.
            unsafe { (address as *mut u8).copy_from(value.as_ptr(), length) };
        }
    }
}

/// The workspace's own crates are those that the lock file gives no source for.
fn prefixes_of_private_statics() -> Vec<String> {
    let packages = include_str!("../../../../Cargo.lock").split("[[package]]\nname = \"").skip(1);
    let ours = packages.filter(|package| !package.contains("\nsource = "));
    let names =
        ours.filter_map(|package| package.split('"').next()).filter(|name| *name != env!("CARGO_PKG_NAME"));
    names.map(|name| name.replace('-', "_") + "::").chain(SIGNAL_LIBRARIES.map(str::to_owned)).collect()
}

fn name_at(names: &[u8], offset: u32) -> &str {
    CStr::from_bytes_until_nul(&names[offset as usize..])
        .ok()
        .and_then(|name| name.to_str().ok())
        .unwrap_or("")
}

/// Reads `count` of ELF's structures.
fn read<T: Copy>(file: &File, offset: u64, count: usize) -> Result<Vec<T>> {
    let mut items = vec![super::arguments::zeroed::<T>(); count];
    // SAFETY: they consist of integers, so any bytes will do.
    let bytes = unsafe { slice::from_raw_parts_mut(items.as_mut_ptr().cast(), count * size_of::<T>()) };
    file.read_exact_at(bytes, offset)?;
    Ok(items)
}
