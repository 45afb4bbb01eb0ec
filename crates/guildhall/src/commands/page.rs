//! Writing the web page out, for a host that is not the users' home.

use std::path::PathBuf;

use guildhall_protocol::Hint;
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::serve::web;

#[derive(clap::Args)]
pub struct Page {
    /// Where to write the files. Those of an earlier release are replaced
    directory: PathBuf,
    /// The home that the page's users register at
    #[arg(long, value_name = "SERVER")]
    home: Hint,
    /// That home's address for browsers, such as `https://chat.example.org`
    #[arg(long, value_parser = private_url)]
    url: String,
    /// What the page calls that home [default: the host in --url]
    #[arg(long)]
    name: Option<String>,
}

/// The page calls no other kind.
fn private_url(url: &str) -> Result<String, &'static str> {
    let starts = ["https://", "http://127.0.0.1:", "http://localhost:"];
    let is_private = starts.iter().any(|start| url.len() > start.len() && url.starts_with(start));
    is_private.then(|| url.to_owned()).ok_or("expected https://HOST, or http:// on loopback")
}

impl Page {
    pub fn run(self, output: Output) -> Outcome {
        let name = self.name.as_deref().or(self.url.split('/').nth(2)).unwrap_or_default();
        for (path, file) in web::files_for(&self.home, name, Some(&self.url)) {
            let path = self.directory.join(if path == "/" { "index.html" } else { &path[1..] });
            // A web server must read them, so they are not private as the program's other files are.
            std::fs::create_dir_all(crate::files::directory_of(&path))
                .and_then(|()| std::fs::write(&path, file.body))
                .map_err(|error| Failure::local(format!("{}: {error}", path.display())))?;
        }
        let line = format!("Wrote the page to {}. Serve it over HTTPS.", self.directory.display());
        output.emit(json!({ "directory": self.directory.display().to_string() }), line)
    }
}
