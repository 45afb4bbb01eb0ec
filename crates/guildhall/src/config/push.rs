//! The `[push]` table.

use std::str::FromStr;

use serde::Deserialize;
use ureq::http::Uri;
use ureq::http::uri::{Authority, Scheme};

use super::Text;

pub(crate) const HTTPS_PORT: u16 = 443;

/// `template.toml` describes each key.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Push {
    pub hosts: Vec<Text<Host>>,
    pub contact: Text<Contact>,
}

/// A push service's host and port. After `*.`, every name under that one.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    name: String,
    port: u16,
    has_subdomains: bool,
}

/// The name and the port, if `authority` has nothing else.
fn plain(authority: &Authority) -> Option<(String, u16)> {
    let (name, port) = (authority.host(), authority.port_u16());
    let written = port.map_or(name.to_owned(), |port| format!("{name}:{port}"));
    let is_name = name.split('.').all(|label| {
        !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
    });
    (is_name && written == authority.as_str())
        .then(|| (name.to_lowercase(), port.unwrap_or(HTTPS_PORT)))
}

impl FromStr for Host {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let under = text.strip_prefix("*.");
        let parsed = under.unwrap_or(text).parse().ok().as_ref().and_then(plain);
        let (name, port) = parsed.ok_or("a push host is NAME, NAME:PORT or *.NAME")?;
        Ok(Self { name, port, has_subdomains: under.is_some() })
    }
}

impl Host {
    /// Whether `endpoint` is an HTTPS URL there.
    pub fn serves(&self, endpoint: &Uri) -> bool {
        let Some((name, port)) = endpoint.authority().and_then(plain) else { return false };
        let before = name.strip_suffix(&self.name);
        let is_here = before
            .is_some_and(|it| if self.has_subdomains { it.ends_with('.') } else { it.is_empty() });
        is_here && port == self.port && endpoint.scheme() == Some(&Scheme::HTTPS)
    }
}

/// Where a push service can reach the operator.
#[derive(Clone, Debug, PartialEq)]
pub struct Contact(pub String);

impl FromStr for Contact {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_url = text.starts_with("mailto:") || text.starts_with("https://");
        is_url.then(|| Self(text.into())).ok_or("a push contact starts with mailto: or https://")
    }
}

#[test]
fn only_https_to_a_listed_name_and_port_is_served() {
    let hosts = ["push.example", "*.notify.example:8443"].map(|it| it.parse::<Host>().unwrap());
    let is_served = |url: &str| url.parse().is_ok_and(|url| hosts.iter().any(|it| it.serves(&url)));
    for url in [
        "https://push.example/a",
        "https://PUSH.example:443/a?b",
        "https://a.b.notify.example:8443/",
    ] {
        assert!(is_served(url), "{url}");
    }
    for url in [
        "http://push.example/a",
        "push.example",
        "https://push.example:8443/a",
        "https://push.example:99999/a",
        "https://a.push.example/a",
        "https://push.example.other.example/a",
        "https://push.example@other.example/a",
        "https://other.example@push.example/a",
        "https://other.example/push.example",
        "https://notify.example:8443/",
        "https://anotify.example:8443/",
        "https://a.notify.example/",
    ] {
        assert!(!is_served(url), "{url}");
    }
    assert!(
        ["", "*", "*.", "https://push.example", "a/b", "a:b"]
            .iter()
            .all(|it| it.parse::<Host>().is_err())
    );
}
