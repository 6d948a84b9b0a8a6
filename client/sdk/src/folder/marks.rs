//! The user's choices, each kept as the name of an empty file. To change a name needs no room, and no damage to a file can forge one.

use std::{fs, io};

use bytes::Bytes;

use super::Folder;

/// What the phone writes once the user has agreed. It writes nothing for a refusal.
const AGREED: &[u8] = b"no";

/// Formats 1 and 2 kept those bytes in a file of the phone's own name for it.
pub(super) struct Mark {
    refused: &'static str,
    agreed: &'static str,
    earlier: &'static str,
}

impl Mark {
    pub fn of(file: phone::File) -> Option<Self> {
        let (refused, agreed) = match file {
            phone::File::OptOut => ("opted-out", "opted-in"),
            phone::File::NoDomains => ("domains-off", "domains-on"),
            _ => return None,
        };
        Some(Self { refused, agreed, earlier: file.name() })
    }

    pub fn read(&self, folder: &Folder) -> io::Result<Option<Bytes>> {
        for (name, bytes) in [(self.refused, &[][..]), (self.agreed, AGREED)] {
            if fs::exists(folder.path.join(name))? {
                return Ok(Some(bytes.into()));
            }
        }
        let earlier = folder.read(self.earlier)?;
        if earlier.as_deref() == Some(AGREED) {
            // If this fails, the next reading tries again.
            self.write(folder, AGREED).ok();
        }
        Ok(earlier.map(Bytes::from))
    }

    pub fn write(&self, folder: &Folder, bytes: &[u8]) -> io::Result<()> {
        let (new, old) =
            if bytes.is_empty() { (self.refused, self.agreed) } else { (self.agreed, self.refused) };
        for name in folder.names(|name| [old, self.earlier].contains(&name))? {
            fs::rename(folder.path.join(name), folder.path.join(new))?;
        }
        if fs::exists(folder.path.join(new))? {
            folder.sync().map_err(io::Error::other)
        } else {
            folder.replace(new, &[])
        }
    }
}

#[cfg(test)]
mod tests {
    use phone::Phone;

    use super::*;
    use crate::world::{World, warning};

    /// A phone that names domains, and holds a warning.
    fn consenting() -> (tempfile::TempDir, Folder, impl Fn(&Folder) -> Phone<Folder>) {
        let (parent, config) = (tempfile::tempdir().unwrap(), World::new([]).config());
        let folder = Folder::claim(parent.path().join("tally")).unwrap();
        let open = move |folder: &Folder| Phone::open(config.clone(), folder.clone()).unwrap();
        let mut phone = open(&folder);
        phone
            .opt_in()
            .and_then(|()| phone.name_domains(true))
            .and_then(|()| phone.record(warning(1)))
            .map(drop)
            .unwrap();
        (parent, folder, open)
    }

    #[test]
    fn a_refusal_lasts_on_a_disk_that_can_make_no_file() {
        let (_parent, folder, open) = consenting();
        let full = Folder { create: |_| Err(io::ErrorKind::StorageFull.into()), ..folder.clone() };
        open(&full).name_domains(false).unwrap_err();
        assert!(!open(&full).names_domains());
        open(&full).opt_out().unwrap();
        assert!(folder.read("state").unwrap().is_none() && open(&folder).is_opted_out());
    }

    #[test]
    fn no_file_that_is_cut_to_nothing_withdraws_the_users_consent() {
        let (_parent, folder, open) = consenting();
        for name in folder.names(|name| !name.starts_with("sta")).unwrap() {
            fs::write(folder.path.join(name), []).unwrap();
        }
        let phone = open(&folder);
        assert_eq!((phone.is_opted_out(), phone.names_domains(), phone.events().count()), (false, true, 1));
    }
}
