//! A binary in memory that no one can change, so that what was hashed is what runs.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create},
    io::Errno,
};
use tlog::Hash;

pub(crate) struct Image {
    memory: File,
    pub measurement: Hash,
}

impl Image {
    pub fn load(binary: &Path) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let mut memory = File::from(match memfd_create("enclave", flags | MemfdFlags::EXEC) {
            // Kernels before 6.3 neither know nor need that flag.
            Err(Errno::INVAL) => memfd_create("enclave", flags),
            created => created,
        }?);
        io::copy(&mut File::open(binary)?, &mut memory)?;
        fcntl_add_seals(&memory, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK | SealFlags::SEAL)?;

        // Hashed only now, and from the sealed copy: until this point the bytes could still change.
        let mut bytes = Vec::new();
        memory.rewind()?;
        memory.read_to_end(&mut bytes)?;
        // A script would be run by an interpreter that nobody measured.
        if !bytes.starts_with(b"\x7fELF") {
            return Err(io::Error::other("it is not an ELF executable"));
        }
        Ok(Self { memory, measurement: Hash::of(&bytes) })
    }

    /// The name under which a child of this process can execute it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.memory.as_raw_fd()).into()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn an_image_cannot_be_changed_between_its_measurement_and_its_launch() {
        let image = Image::load(&std::env::current_exe().unwrap()).unwrap();
        let mut reopened = File::options().write(true).open(image.path()).unwrap();
        assert!(reopened.write_all(b"altered").is_err());
        assert!(reopened.set_len(1).is_err());
        assert!(reopened.set_len(1 << 30).is_err());
    }
}
