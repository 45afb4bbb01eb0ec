//! Whose history a store's directories hold. Every call blocks.
//!
//! Opening a store removes the packs that its manifest does not list, so it must never be opened on
//! a directory of another's. A stamp is the name of an empty file, which cannot be torn and needs no room.

use std::io::{self, ErrorKind};
use std::path::Path;

use guildhall_host::{Disk, is_device_error};
use guildhall_log::History;
use guildhall_protocol::PublicKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub server: PublicKey,
    pub history: History,
}

/// What one of a store's directories holds.
pub struct Contents {
    /// Several only if one directory was copied over another.
    pub stamps: Vec<Stamp>,
    /// In use or set aside.
    pub has_packs: bool,
    /// A release since 0.4.0 has stamped it, or has written a sealed pack there.
    pub is_marked: bool,
}

impl Stamp {
    fn name(self) -> String {
        format!("server-{}-history-{}", self.server, self.history)
    }

    fn from_name(name: &str) -> Option<Self> {
        let (server, history) = name.strip_prefix("server-")?.split_once("-history-")?;
        Some(Self { server: server.parse().ok()?, history: history.parse().ok()? })
    }

    /// Fails if the file system of `directory` has gone read-only, or is gone. It writes nothing.
    pub fn try_disk(self, disk: &dyn Disk, directory: &Path) -> io::Result<()> {
        let kinds = [ErrorKind::ReadOnlyFilesystem, ErrorKind::StaleNetworkFileHandle];
        match disk.open(&directory.join(self.name())) {
            Err(error) if kinds.contains(&error.kind()) || is_device_error(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// Durably makes this the only stamp in `directory`.
    pub fn put(self, disk: &dyn Disk, directory: &Path) -> io::Result<()> {
        let (stamps, path) = (Contents::of(disk, directory)?.stamps, directory.join(self.name()));
        if stamps.is_empty() {
            disk.create(&path)?;
        }
        for other in stamps.into_iter().filter(|stamp| *stamp != self) {
            disk.rename(&directory.join(other.name()), &path)?;
        }
        disk.sync_dir(directory)
    }
}

impl Contents {
    pub fn of(disk: &dyn Disk, directory: &Path) -> io::Result<Self> {
        let names = match disk.list(directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listed => listed?,
        };
        let stamps = Vec::from_iter(names.iter().filter_map(|name| Stamp::from_name(name)));
        Ok(Self {
            is_marked: !stamps.is_empty() || names.iter().any(|it| guildhall_store::is_note(it)),
            stamps,
            has_packs: names.iter().any(|name| name.contains(".pack")),
        })
    }
}
