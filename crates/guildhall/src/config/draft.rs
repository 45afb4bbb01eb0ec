//! Writes a new server's key and config.

use std::net::SocketAddr;
use std::path::Path;

use guildhall_protocol::{Hint, PublicKey};

use super::{Address, Allowed, Config, FILE_NAME};
use crate::failure::{Failure, Outcome};
use crate::files;

/// The choices that go into a new file.
#[allow(missing_docs)]
pub struct Draft {
    pub name: String,
    pub witness: Option<Hint>,
    pub allow: Allowed,
    pub web_url: Option<String>,
    pub replicas: Vec<DraftReplica>,
}

/// See [`Draft`].
#[allow(missing_docs)]
pub struct DraftReplica {
    pub address: Address,
    pub operator: SocketAddr,
    pub web: Option<SocketAddr>,
}

impl Draft {
    pub(super) fn render(&self) -> String {
        let witness = match &self.witness {
            Some(hint) => format!("witness = {}", toml::Value::from(hint.to_string())),
            None => format!("# witness = \"{}@witness.example.org:7400\"", PublicKey::ZERO),
        };
        // The name goes in last, because it may itself look like a placeholder.
        let mut text = include_str!("template.toml")
            .replace("{registrations}", &self.allow.registrations.to_toml().to_string())
            .replace("{groups}", &self.allow.groups.to_toml().to_string())
            .replace("{handoffs}", &self.allow.handoffs.to_toml().to_string())
            .replace("{witness}", &witness)
            .replace("{name}", &toml::Value::from(self.name.as_str()).to_string());
        for DraftReplica { address, operator, web } in &self.replicas {
            text += &format!("\n[[replica]]\naddress = \"{address}\"\n");
            if address.loopback().is_none() {
                text += &format!("listen = \"{}\"\n", address.on_any_interface());
            }
            text += &format!("operator = \"{operator}\"\n");
            text.extend(web.map(|web| format!("web = \"{web}\"\n")));
        }
        if let Some(url) = &self.web_url {
            text += &format!("\n[web]\nurl = {}\n", toml::Value::from(url.as_str()));
        }
        text
    }

    /// Writes the config and a new key into `directory`, which must hold neither yet.
    pub fn write(&self, directory: &Path) -> Outcome<(Config, Hint)> {
        let text = self.render();
        let config = Config::parse(&text, directory).map_err(Failure::usage)?;
        let path = directory.join(FILE_NAME);
        if let Some(taken) = [&path, &config.key_file()].into_iter().find(|path| path.exists()) {
            return Err(Failure::local(format_args!("{} already exists", taken.display()))
                .next("choose another directory; a server's key is never overwritten"));
        }
        let hint = config.hint(files::create_key(&config.key_file())?.public());
        let note = "While this file is here, empty disks begin a new server. The first start removes it.\n";
        files::replace(&config.first_start_file(), note.as_bytes())?;
        files::create(&path, text.as_bytes())?;
        Ok((config, hint))
    }
}
