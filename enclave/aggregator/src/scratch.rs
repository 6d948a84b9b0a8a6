//! Where a large release's cells wait while they are sorted: with the host, sealed under a secret that does not outlive the sort.

use std::{cell::RefCell, collections::BTreeMap, io};

use bytes::Bytes;
use constant_time::classify;
use counting::Scratch;

use crate::{
    Host,
    api::Ask,
    seal::{Purpose, Secret},
};

pub(crate) struct SealedScratch<'a, 'b, 'h> {
    host: &'a RefCell<&'b mut (dyn Host + 'h)>,
    memory_bytes: usize,
    secret: Secret,
    /// The number of the last write to each place. It is sealed with the tile, so the host cannot pass off an older tile,
    /// or another place's.
    last_writes: BTreeMap<usize, u64>,
    writes: u64,
}

impl<'a, 'b, 'h> SealedScratch<'a, 'b, 'h> {
    pub fn new(host: &'a RefCell<&'b mut (dyn Host + 'h)>, memory_bytes: usize) -> Self {
        Self { host, memory_bytes, secret: Secret::generate(), last_writes: BTreeMap::new(), writes: 0 }
    }
}

impl Scratch for SealedScratch<'_, '_, '_> {
    fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    fn write(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        self.writes += 1;
        self.last_writes.insert(place, self.writes);
        let sealed = self.secret.seal(Purpose::Tile(self.writes), tile);
        self.host.borrow_mut().ask(Ask::WriteTile(place, sealed)).map_err(io::Error::other)
    }

    fn read(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        let sealed: Bytes = self.host.borrow_mut().ask(Ask::ReadTile(place)).map_err(io::Error::other)?;
        let opened = self.secret.open(Purpose::Tile(self.last_writes[&place]), &sealed);
        tile.copy_from_slice(&opened.map_err(io::Error::other)?);
        classify(tile);
        Ok(())
    }
}
