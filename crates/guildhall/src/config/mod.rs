//! A server's config file, which is the same on every replica.

mod draft;
pub(crate) mod push;
mod quotas;
mod replicas;
#[cfg(test)]
mod tests;
mod values;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use guildhall_protocol::limits::{ADDRESS_BYTES_MAX, ADDRESSES_MAX, LABEL_BYTES_MAX};
use guildhall_protocol::{Hint, PublicKey};
use serde::Deserialize;

pub use self::draft::{Draft, DraftReplica};
pub use self::values::{Address, Text, Who};
use crate::failure::{Failure, Outcome};
use crate::files;

/// The name that `server init` gives the file.
pub const FILE_NAME: &str = "guildhall.toml";

/// The file's contents. `template.toml` describes each key.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it was read from.
    #[serde(skip)]
    pub path: PathBuf,
    /// Where relative paths start.
    #[serde(skip)]
    base: PathBuf,
    key_file: Text<PathBuf>,
    pub name: Text<String>,
    data_directory: Option<Text<PathBuf>>,
    sealed_directory: Option<Text<PathBuf>>,
    pub logs: Option<u8>,
    public_addresses: Option<Vec<Text<Address>>>,
    pub allow_private_addresses: Option<bool>,
    pub witness: Option<Text<Hint>>,
    #[serde(default)]
    pub allow: Allowed,
    #[serde(default)]
    pub quotas: quotas::Quotas,
    pub(crate) push: Option<push::Push>,
    #[serde(default)]
    web: Web,
    #[serde(rename = "replica")]
    pub replicas: Vec<Process>,
    #[serde(default, rename = "front")]
    pub fronts: Vec<Process>,
}

/// The `[allow]` table.
#[allow(missing_docs)]
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Allowed {
    pub registrations: Who,
    pub groups: Who,
    pub handoffs: Who,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Web {
    url: Option<Text<String>>,
    certificate_file: Option<Text<PathBuf>>,
    key_file: Option<Text<PathBuf>>,
}

/// One `[[replica]]` or `[[front]]` table.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    pub address: Text<Address>,
    listen: Option<Text<SocketAddr>>,
    pub operator: Option<Text<SocketAddr>>,
    pub web: Option<Text<SocketAddr>>,
    pub source_ip: Option<Text<IpAddr>>,
    number: Option<usize>,
    zone: Option<Text<String>>,
    learner: Option<bool>,
}

impl Process {
    fn stated_listener(&self) -> Option<SocketAddr> {
        self.listen.as_ref().map(|listen| listen.0).or_else(|| self.address.0.loopback())
    }

    /// What it binds.
    pub fn listener(&self) -> SocketAddr {
        self.stated_listener().expect("a loaded config has a listener for each process")
    }
}

/// Text copied from a web page often has spaces that TOML refuses and that nobody can see.
fn explain(error: &toml::de::Error, text: &str) -> String {
    let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
    let line = text.lines().nth(before.matches('\n').count()).unwrap_or_default();
    match line.chars().find(|space| space.is_whitespace() && !space.is_ascii()) {
        Some(space) => format!("{error}that line has the special space {space:?}: retype it"),
        None => error.to_string(),
    }
}

impl Config {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Outcome<Self> {
        let text = files::read_text_file(path).map_err(|failure| match path.exists() {
            true => failure,
            false => {
                failure.next("name the file with --config, or make one: guildhall server init")
            }
        })?;
        let config = Self::parse(&text, files::directory_of(path));
        config.map(|config| Self { path: path.into(), ..config }).map_err(|cause| {
            Failure::local(format_args!("{}: {}", path.display(), cause.trim_end()))
                .next("mend the file; `guildhall server init` writes one with every key explained")
        })
    }

    fn parse(text: &str, base: &Path) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| explain(&error, text))?;
        config.check_replicas()?;
        config.check_card()?;
        let logs_max = guildhall_server::Config::LOGS_MAX;
        if config.logs.is_some_and(|logs| !(1..=logs_max).contains(&logs)) {
            return Err(format!("`logs` is at least 1 and at most {logs_max}"));
        }
        if config.web.certificate_file.is_some() != config.web.key_file.is_some() {
            return Err("[web] needs both `certificate_file` and `key_file`, or neither".into());
        }
        Ok(Self { base: base.into(), ..config })
    }

    fn check_replicas(&self) -> Result<(), String> {
        let count = self.check_placement()?;
        if count == 1 && (self.allow.groups != Who::Nobody || self.allow.handoffs != Who::Nobody) {
            return Err("a server of one replica is a home only: set `groups` and `handoffs` \
                to \"nobody\", or add two more; see \"Placing replicas\" in the manual"
                .into());
        }
        let mut seen = BTreeSet::new();
        let replicas = self.numbered().map(|it| ("replica", it));
        for (kind, (index, replica)) in
            replicas.chain(self.fronts.iter().enumerate().map(|it| ("front", it)))
        {
            let address = &replica.address.0;
            if !seen.insert(address) {
                let both =
                    if kind == "front" { "a front and another process" } else { "two replicas" };
                return Err(format!("{both} have the address {address}"));
            }
            if replica.stated_listener().is_none() {
                let any = address.on_any_interface();
                return Err(format!(
                    "{kind} {index} is at {address}, but a server stays on loopback until told \
                    otherwise: add listen = \"{any}\" to its table"
                ));
            }
            let exposed = replica.web.as_ref().is_some_and(|web| !web.0.ip().is_loopback());
            if exposed && self.web.certificate_file.is_none() {
                return Err(format!(
                    "{kind} {index} serves the web off loopback, so [web] needs \
                    `certificate_file` and `key_file`"
                ));
            }
        }
        Ok(())
    }

    /// Nobody would accept a card that breaks the protocol's limits.
    fn check_card(&self) -> Result<(), String> {
        if !(1..=LABEL_BYTES_MAX).contains(&self.name.0.len()) {
            return Err(format!("`name` has 1 to {LABEL_BYTES_MAX} bytes"));
        }
        if !(1..=ADDRESSES_MAX).contains(&self.public().len()) {
            return Err(format!("`public_addresses` holds 1 to {ADDRESSES_MAX} addresses"));
        }
        let fits = |url: &str| {
            url.len() <= ADDRESS_BYTES_MAX
                && (url.starts_with("https://") || url.starts_with("http://"))
        };
        match self.web_url().is_none_or(|url| fits(&url)) {
            true => Ok(()),
            false => Err(format!(
                "[web] `url` starts with https:// and has at most {ADDRESS_BYTES_MAX} bytes"
            )),
        }
    }

    /// What a process that started on `self` can take of `later`. The rest needs a restart.
    /// Other replicas' tables count only for the public addresses, since the logs know their members.
    pub fn reloaded(&self, later: &Self) -> Self {
        let Self {
            key_file,
            name,
            data_directory,
            sealed_directory,
            logs,
            allow_private_addresses,
            push,
            web,
            ..
        } = self.clone();
        Self {
            key_file,
            name,
            data_directory,
            sealed_directory,
            logs,
            allow_private_addresses,
            push,
            web,
            ..later.clone()
        }
    }

    /// The front that `--front` means.
    pub fn choose_front(&self, number: usize) -> Outcome<&Process> {
        self.fronts.get(number).ok_or_else(|| {
            Failure::usage(format_args!("the config has no front {number}"))
                .next("add a [[front]] table with its `address`; fronts are numbered from 0")
        })
    }

    /// The key file.
    pub fn key_file(&self) -> PathBuf {
        self.base.join(&self.key_file.0)
    }

    /// Says that the server has never started, for as long as it exists.
    pub fn first_start_file(&self) -> PathBuf {
        self.base.join("server.new")
    }

    /// Where a replica keeps its files.
    pub fn directory(&self, replica: usize) -> PathBuf {
        self.own_part(self.data_directory.as_ref(), replica)
    }

    /// Where a replica keeps finished history.
    pub fn sealed_directory(&self, replica: usize) -> PathBuf {
        self.own_part(self.sealed_directory.as_ref().or(self.data_directory.as_ref()), replica)
    }

    fn own_part(&self, parent: Option<&Text<PathBuf>>, replica: usize) -> PathBuf {
        let parent = parent.map_or(Path::new("data"), |path| &path.0);
        self.base.join(parent).join(format!("replica-{replica}"))
    }

    /// The web listener's certificate chain and key.
    pub fn certificate_files(&self) -> Option<(PathBuf, PathBuf)> {
        let Web { certificate_file, key_file, .. } = &self.web;
        Some((self.base.join(&certificate_file.as_ref()?.0), self.base.join(&key_file.as_ref()?.0)))
    }

    /// The address for browsers.
    pub fn web_url(&self) -> Option<String> {
        self.web.url.as_ref().map(|url| url.0.clone())
    }

    fn public(&self) -> Vec<&Address> {
        match &self.public_addresses {
            Some(addresses) => addresses.iter().map(|address| &address.0).collect(),
            None => self.replicas.iter().map(|replica| &replica.address.0).collect(),
        }
    }

    /// What members give to `register`, `group create` and `handoff`. One address for all replicas
    /// is a balancer's, and is listed for each, so that callers try another connection if one fails.
    pub fn hint(&self, server: PublicKey) -> Hint {
        let addresses = match self.public()[..] {
            [only] => vec![only; self.replicas.len().max(self.fronts.len().min(3))],
            _ => self.public(),
        };
        Hint { server, addresses: addresses.iter().map(ToString::to_string).collect() }
    }

    /// Whether only this machine can reach the server. A public address on a loopback listener
    /// means a proxy in front of it, so that does not count.
    pub fn is_on_loopback(&self) -> bool {
        let listeners = self.replicas.iter().chain(&self.fronts).flat_map(|replica| {
            [Some(replica.listener()), replica.web.as_ref().map(|web| web.0)].into_iter().flatten()
        });
        let local_url = |url: String| {
            let host = url.split('/').nth(2).and_then(|host| host.parse::<Address>().ok());
            host.is_some_and(|host| host.loopback().is_some())
        };
        { listeners }.all(|listener| listener.ip().is_loopback())
            && self.public().iter().all(|address| address.loopback().is_some())
            && self.web_url().is_none_or(local_url)
    }
}
