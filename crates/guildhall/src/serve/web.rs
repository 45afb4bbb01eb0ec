//! The files that the web listener serves. They live in `web/`, and are built into the program.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_net::StaticFile;

/// Path, content type and contents. To add a file, add a row.
const FILES: &[(&str, &str, &[u8])] =
    &[("/", "text/html; charset=utf-8", include_bytes!("../../web/index.html"))];

pub fn files() -> BTreeMap<String, StaticFile> {
    let file = |&(path, content_type, body): &(&str, _, _)| {
        (path.to_owned(), StaticFile { content_type, body: Bytes::from_static(body) })
    };
    FILES.iter().map(file).collect()
}
