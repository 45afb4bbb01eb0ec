//! Small files that belong to one user: keys, configs and saved state.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use guildhall_host::{Disk, Random, SystemDisk, SystemRandom};
use guildhall_protocol::SecretKey;
use tempfile::NamedTempFile;

use crate::failure::{Failure, OrFail, Outcome};

const FILE_BYTES_MAX: u64 = 16 << 20;

/// Reads to the end, unless that is further than any small file goes.
pub fn read_bytes(source: impl Read) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if source.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 > FILE_BYTES_MAX {
        return Err(std::io::Error::other("it is larger than 16 MiB"));
    }
    Ok(bytes)
}

/// Reads text as people save it: UTF-8, or whatever its byte-order mark says.
pub fn read_text(source: impl Read) -> std::io::Result<String> {
    decode_text(&read_bytes(source)?)
}

/// [`read_text_file`] for one that this program has written, which it must read back at any size.
pub fn read_own_file(path: &Path) -> Outcome<String> {
    fs::read(path).and_then(|bytes| decode_text(&bytes)).at("read", path)
}

fn decode_text(bytes: &[u8]) -> std::io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, _, true) => Err(std::io::Error::other("it is not UTF-8 text; save it as UTF-8")),
    }
}

/// [`read_text`] for a file.
pub fn read_text_file(path: &Path) -> Outcome<String> {
    File::open(path).and_then(read_text).at("read", path)
}

/// Durably creates a directory and its parents, private to this user.
pub fn create_directory(path: &Path) -> Outcome {
    SystemDisk.create_dir(path).at("create", path)
}

/// The directory that holds `path`.
pub fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Replaces a private file. A crash leaves either the old contents or the new.
pub fn replace(path: &Path, bytes: &[u8]) -> Outcome {
    staged(path, bytes)?.persist(path).at("write", path)?;
    SystemDisk.sync_dir(directory_of(path)).at("write", path)
}

/// As [`replace`], but fails if the file exists.
pub fn create(path: &Path, bytes: &[u8]) -> Outcome {
    staged(path, bytes)?
        .persist_noclobber(path)
        .map_err(|failed| failed.error)
        .at("create", path)?;
    SystemDisk.sync_dir(directory_of(path)).at("write", path)
}

fn staged(path: &Path, bytes: &[u8]) -> Outcome<NamedTempFile> {
    create_directory(directory_of(path))?;
    let mut file = NamedTempFile::new_in(directory_of(path)).at("write", path)?;
    file.write_all(bytes).and_then(|()| file.as_file().sync_all()).at("write", path)?;
    Ok(file)
}

/// Opens the file whose lock guards `directory`.
pub fn lock_file(directory: &Path) -> Outcome<File> {
    create_directory(directory)?;
    let path = directory.join("lock");
    File::options().create(true).append(true).open(&path).at("open", &path)
}

/// A new random key.
pub fn random_key() -> SecretKey {
    SecretKey::from_seed(<dyn Random>::bytes(&SystemRandom))
}

/// Makes a key and saves it. An existing key is never overwritten.
pub fn create_key(path: &Path) -> Outcome<SecretKey> {
    let key = random_key();
    save_key(path, &key).map(|()| key)
}

/// Saves a key in a new file.
pub fn save_key(path: &Path, key: &SecretKey) -> Outcome {
    create(path, format!("{}\n", key.to_text()).as_bytes())
}

/// Reads a key file, unless other users could have read it too.
pub fn read_key(path: &Path) -> Outcome<SecretKey> {
    check_private(path)?;
    read_text_file(path)?.parse().at("read the key", path)
}

/// Fails if other users could read the keys in a file. Root may let a group read one: that is how
/// Kubernetes gives a secret to a pod.
pub fn check_private(path: &Path) -> Outcome {
    let shown = path.display();
    let file = fs::metadata(path).at("read the key", path)?;
    let (mode, shut) = (file.mode(), if file.uid() == 0 { 0o037 } else { 0o077 });
    if mode & shut != 0 {
        let cause = format!("the key {shown} is open to other users (mode {:o})", mode & 0o777);
        return Err(Failure::local(cause).next(format_args!("chmod 600 {shown}")));
    }
    Ok(())
}
