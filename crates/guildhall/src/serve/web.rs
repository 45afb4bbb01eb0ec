//! The files that the web listener serves. `npm run build` makes them from the repository's `web/`.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_net::StaticFile;
use guildhall_protocol::Hint;
use serde_json::json;

/// Path, content type and contents. To add a file, add a row.
const FILES: &[(&str, &str, &[u8])] = &[
    ("/", "text/html; charset=utf-8", include_bytes!("../../web/index.html")),
    ("/app.js", "text/javascript; charset=utf-8", include_bytes!("../../web/app.js")),
    ("/app.css", "text/css; charset=utf-8", include_bytes!("../../web/app.css")),
    ("/icon.svg", "image/svg+xml", include_bytes!("../../web/icon.svg")),
];

/// The page, and `/v1/server`: a browser has no pinned key from which to learn who its home is.
pub fn files(own: &Hint, name: &str) -> BTreeMap<String, StaticFile> {
    files_for(own, name, None)
}

/// The same for a home that is at `web`, or else wherever the page came from.
pub fn files_for(
    Hint { server, addresses }: &Hint,
    name: &str,
    web: Option<&str>,
) -> BTreeMap<String, StaticFile> {
    let file = |&(path, content_type, body): &(&str, _, _)| {
        (path.to_owned(), StaticFile { content_type, body: Bytes::from_static(body) })
    };
    let body =
        json!({ "server": server.to_string(), "addresses": addresses, "name": name, "web": web })
            .to_string()
            .into();
    let about = ("/v1/server".to_owned(), StaticFile { content_type: "application/json", body });
    FILES.iter().map(file).chain([about]).collect()
}
