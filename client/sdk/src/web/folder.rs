//! What a browser has for a folder. [`web`](crate::web) says why its writes count as durable.

use std::io;

use bytes::Bytes;
use phone::{File, Storage};

use crate::web::host;

pub(crate) struct Folder;

impl Folder {
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(host::read(&format!("file/{name}")))
    }

    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        host::write(&format!("file/{name}"), bytes);
        Ok(())
    }

    pub fn wipe(&self, name: &str) -> io::Result<()> {
        self.replace(name, &[])
    }
}

/// It never [holds a copy](Storage::holds_a_copy) that it knows of: a page has nothing that a backup of the browser's profile lacks.
impl Storage for Folder {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        Ok(Self::read(self, file.name())?.map(Bytes::from))
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        self.replace(file.name(), &bytes)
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
