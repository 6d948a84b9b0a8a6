//! What a browser has for a folder. [`web`](crate::web) says why its writes count as durable.

use std::io;

use bytes::Bytes;
use phone::{File, Storage};

use crate::web::host;

/// How the name of each file's buffer begins.
const FILE: &str = "file/";

#[derive(Clone)]
pub(crate) struct Folder;

impl Folder {
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(host::read(&format!("{FILE}{name}")))
    }

    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        host::write(&format!("{FILE}{name}"), bytes);
        Ok(())
    }

    pub fn names(&self, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        let all = String::from_utf8(host::read("names").unwrap_or_default()).map_err(io::Error::other)?;
        Ok(all
            .lines()
            .filter_map(|it| it.strip_prefix(FILE))
            .filter(|it| wanted(it))
            .map(String::from)
            .collect())
    }

    pub fn remove(&self, unwanted: impl Fn(&str) -> bool) -> io::Result<()> {
        self.names(unwanted)?.iter().for_each(|name| host::remove(&format!("{FILE}{name}")));
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// It never [holds a copy](Storage::holds_a_copy) that it knows of: a page has nothing that a backup of the browser's profile lacks.
/// Nor has it anything that outlasts an eviction, so the vault is a file like the others.
impl Storage for Folder {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        Ok(Self::read(self, file.name())?.map(Bytes::from))
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        self.replace(file.name(), &bytes)
    }

    /// No write is ever left unfinished.
    fn finish_writing_state(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        let mut whole = Self::read(self, file.name())?.ok_or(io::ErrorKind::NotFound)?;
        whole
            .get_mut(offset..offset + bytes.len())
            .ok_or(io::ErrorKind::UnexpectedEof)?
            .copy_from_slice(&bytes);
        self.replace(file.name(), &whole)
    }
}
