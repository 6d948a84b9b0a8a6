//! Lists of servers, such as `relays.txt`.

use std::{fs, path::Path};

use anyhow::{Context, Result};

/// Each `host:port` in a file. Like a phone, it passes over comments and byte order marks.
pub fn read_addresses(path: &Path) -> Result<Vec<String>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = text.replace('\u{feff}', "");
    let lines = text.split(['\n', '\r']).filter_map(|line| line.split('#').next());
    Ok(lines.flat_map(str::split_whitespace).map(String::from).collect())
}
