//! The kinds of value in a config file. Each forgives spaces inside its quotes.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::str::FromStr;

use guildhall_protocol::{Hint, PublicKey};
use serde::de::{self, Deserialize, Deserializer, SeqAccess, Visitor};

/// A value written as a string.
#[derive(Clone, Debug, PartialEq)]
pub struct Text<T>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.trim().parse().map(Self).map_err(de::Error::custom)
    }
}

/// `host:port`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(String);

impl Address {
    /// The socket that it names, if that is on loopback.
    pub fn loopback(&self) -> Option<SocketAddr> {
        let localhost = || self.0.starts_with("localhost:").then(|| self.on([127, 0, 0, 1].into()));
        self.0.parse().ok().or_else(localhost).filter(|socket| socket.ip().is_loopback())
    }

    /// Its port, at another IP address.
    pub fn on(&self, ip: IpAddr) -> SocketAddr {
        let port = self.0.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        SocketAddr::new(ip, port.expect("an address has a port"))
    }

    /// A listener for every interface. A name may lead to either family, and `[::]` takes both.
    pub fn on_any_interface(&self) -> SocketAddr {
        let is_ipv4 = self.0.parse::<SocketAddrV4>().is_ok();
        self.on(if is_ipv4 { [0u8; 4].into() } else { [0u16; 8].into() })
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().to_ascii_lowercase();
        let hint = Hint { server: PublicKey::ZERO, addresses: vec![text.clone()] };
        let is_name = |host: &str| {
            !host.is_empty()
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        let callable = match text.parse::<SocketAddr>() {
            Ok(socket) => !socket.ip().is_unspecified(),
            Err(_) => text.rsplit_once(':').is_some_and(|(host, _)| is_name(host)),
        };
        (callable && hint.within_limits() && !text.ends_with(":0"))
            .then_some(Self(text))
            .ok_or("expected a host and port that others can call, such as a.example.org:7400")
    }
}

impl Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Who may do something.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Who {
    /// The default.
    #[default]
    Nobody,
    /// The holders of these keys.
    Keys(BTreeSet<PublicKey>),
    /// Whoever can reach the server.
    Anyone,
}

const EXPECTED: &str = r#""nobody", "anyone", or public keys of 64 hexadecimal digits"#;

/// A word, or keys separated by commas.
impl FromStr for Who {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().to_ascii_lowercase().as_str() {
            "nobody" => Ok(Self::Nobody),
            "anyone" => Ok(Self::Anyone),
            keys => (keys.split(',').map(str::parse).collect::<Result<_, _>>().map(Self::Keys))
                .map_err(|_| format!("expected {EXPECTED}")),
        }
    }
}

impl Who {
    /// The value as a config file writes it.
    pub fn to_toml(&self) -> toml::Value {
        match self {
            Self::Nobody => "nobody".into(),
            Self::Anyone => "anyone".into(),
            Self::Keys(keys) => keys.iter().map(PublicKey::to_string).collect::<Vec<_>>().into(),
        }
    }
}

impl<'de> Deserialize<'de> for Who {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct WordOrKeys;
        impl<'de> Visitor<'de> for WordOrKeys {
            type Value = Who;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(EXPECTED)
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Who, E> {
                text.parse().map_err(E::custom)
            }

            fn visit_seq<A: SeqAccess<'de>>(self, keys: A) -> Result<Who, A::Error> {
                BTreeSet::deserialize(de::value::SeqAccessDeserializer::new(keys)).map(Who::Keys)
            }
        }
        deserializer.deserialize_any(WordOrKeys)
    }
}
