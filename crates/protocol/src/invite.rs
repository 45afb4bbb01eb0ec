//! Invite links.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::codec::decode_prefix;
use crate::limits::{ADDRESS_BYTES_MAX, ADDRESSES_MAX, ENTRIES_MAX, HINTS_MAX};
use crate::refusal::require;
use crate::{
    Admission, DecodeError, GroupId, Hash, Pass, PassProof, PublicKey, Refusal, SecretKey,
    StreamId, Tag, Time, bounded, encode, hash,
};

/// The versions of invite links, which outlive releases: the second and third each add one field at the
/// end, and the fourth is a pass.
const LINK_VERSIONS: [u8; 4] = [1, 2, 3, 4];

const SCHEME: &str = "guildhall:";

const CHECK_BYTES: usize = 4;

const LINK_BYTES_MAX: usize = 64 << 10;

/// Where a server was once said to be. In text: `KEY@host:port,host:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hint {
    /// The key that TLS is pinned to.
    pub server: PublicKey,
    /// `host:port` of each replica.
    #[serde(deserialize_with = "bounded::list::<ADDRESSES_MAX, _, _>")]
    pub addresses: Vec<String>,
}

impl Hint {
    /// Whether it has a sane number of sane addresses.
    pub fn within_limits(&self) -> bool {
        let sane = |address: &String| {
            address.len() <= ADDRESS_BYTES_MAX
                && address.bytes().all(|byte| byte.is_ascii_graphic() && byte != b',')
                && address.rsplit_once(':').is_some_and(|(host, port)| {
                    !host.is_empty() && !port.starts_with('+') && port.parse::<u16>().is_ok()
                })
        };
        (1..=ADDRESSES_MAX).contains(&self.addresses.len()) && self.addresses.iter().all(sane)
    }

    /// The addresses as a caller uses them. A balancer's is listed once for each replica behind it,
    /// and each repeat gets `#` and its index, so that it has connections of its own.
    pub fn ways(&self) -> Vec<String> {
        let way =
            |(index, address): (usize, &String)| match self.addresses[..index].contains(address) {
                true => format!("{address}#{index}"),
                false => address.clone(),
            };
        self.addresses.iter().take(ADDRESSES_MAX).enumerate().map(way).collect()
    }
}

impl fmt::Display for Hint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.server, self.addresses.join(","))
    }
}

impl FromStr for Hint {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let (key, addresses) = text.split_once('@').ok_or(LinkError::Hint)?;
        let addresses = addresses.split(',').map(|address| address.trim().to_owned()).collect();
        let hint = Self { server: key.parse().map_err(|_| LinkError::Hint)?, addresses };
        hint.within_limits().then_some(hint).ok_or(LinkError::Hint)
    }
}

/// What a joiner is given. Only `group` is trusted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InviteLink {
    /// The group.
    pub group: GroupId,
    /// The tenure when the link was made. An older chain is not good enough.
    pub tenure: u32,
    /// Servers that may know the chain.
    pub hints: Vec<Hint>,
    /// The secret half of an invite for each stream, the group-wide one first if it is there.
    pub invites: Vec<(StreamId, SecretKey)>,
    /// The hash of the chain's last record when the link was made. A chain that lacks it is not
    /// good enough either. Links of release 0.2.0 and before have none.
    #[serde(default)]
    pub last: Option<Hash>,
    /// Where a browser, which can call no hint, may ask for the chain. Nobody has signed it, so it
    /// is asked for nothing else. Only a link with `last` has one.
    #[serde(default)]
    pub web: Option<String>,
    /// In place of `invites`. See [`Self::pass_for`].
    #[serde(default)]
    pub pass: Option<Pass>,
}

/// Text that is not an invite link or a server's address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The scheme is missing.
    #[error("an invite link starts with \"{SCHEME}\"")]
    Scheme,
    /// The checksum fails.
    #[error("the invite link is cut short or mistyped; ask for it again")]
    Damaged,
    /// A limit is broken.
    #[error("an invite link holds at most {HINTS_MAX} hints and {ENTRIES_MAX} invites")]
    TooLarge,
    /// The contents do not parse.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A [`Hint`] does not parse.
    #[error("expected KEY@host:port, with a 64-digit key and up to {ADDRESSES_MAX} addresses")]
    Hint,
}

fn check(bytes: &[u8]) -> [u8; CHECK_BYTES] {
    std::array::from_fn({
        let digest = hash(Tag::Link, bytes);
        move |index| digest.0[index]
    })
}

/// The version of a link that is whole but in another release's format.
fn other_version(digits: &str) -> Option<u8> {
    let bytes = BASE64URL_NOPAD.decode(digits.as_bytes()).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    body.first()
        .copied()
        .filter(|&version| !LINK_VERSIONS.contains(&version) && check(body) == *sum)
}

impl InviteLink {
    fn digits(&self) -> String {
        let Self { group, tenure, hints, invites, last, web, pass } = self;
        let start = (group, tenure, hints, invites);
        let mut bytes = match (last, web, pass) {
            (.., Some(pass)) => encode(&(4_u8, (group, tenure, hints), last, web, pass)),
            (None, ..) => encode(&(1_u8, start)),
            (Some(last), None, _) => encode(&(2_u8, start, last)),
            (Some(last), Some(web), _) => encode(&(3_u8, start, last, web)),
        };
        bytes.extend(check(&bytes));
        BASE64URL_NOPAD.encode(&bytes)
    }

    /// The link that `bytes` start with, if its checksum turns out to be right.
    fn at_start(bytes: &[u8]) -> Option<Self> {
        let room = &mut { usize::MAX };
        let (&version, body) = bytes.split_first()?;
        if version == 4 {
            let ((group, tenure, hints, last, web, pass), _) = decode_prefix(body, room).ok()?;
            return Some(Self {
                group,
                tenure,
                hints,
                invites: Vec::new(),
                last,
                web,
                pass: Some(pass),
            });
        }
        let ((group, tenure, hints, invites), last, web) = match version {
            1 => decode_prefix(body, room).map(|(start, _)| (start, None, None)),
            2 => decode_prefix(body, room).map(|((start, last), _)| (start, Some(last), None)),
            _ => decode_prefix(body, room)
                .map(|((start, last, web), _)| (start, Some(last), Some(web))),
        }
        .ok()?;
        Some(Self { group, tenure, hints, invites, last, web, pass: None })
    }
}

impl fmt::Display for InviteLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}", self.digits())
    }
}

/// Accepts a link as people paste it: amid other text or after a web address, wrapped over lines,
/// quoted in a reply, or inside brackets.
impl FromStr for InviteLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        if text.len() > LINK_BYTES_MAX {
            return Err(LinkError::TooLarge);
        }
        let (mut end, mut failure) = (text.len(), LinkError::Scheme);
        for (start, _) in text.to_ascii_lowercase().rmatch_indices(SCHEME) {
            match Self::after_scheme(&text[start + SCHEME.len()..end]) {
                // The scheme is also the product's name. Only a checksum shows that a link is meant.
                Err(LinkError::Damaged) => (end, failure) = (start, LinkError::Damaged),
                found => return found,
            }
        }
        Err(failure)
    }
}

impl InviteLink {
    fn after_scheme(text: &str) -> Result<Self, LinkError> {
        let mut digits = text.to_owned();
        digits.retain(|digit| digit.is_ascii_alphanumeric() || matches!(digit, '-' | '_'));
        if let Some(version) = other_version(&digits) {
            return Err(DecodeError::Version(version).into());
        }
        // Words may follow with nothing to mark them off, so the body itself says where it ends.
        let whole = &digits.as_bytes()[..digits.len() / 4 * 4];
        let bytes = BASE64URL_NOPAD.decode(whole).map_err(|_| LinkError::Damaged)?;
        let link = Self::at_start(&bytes).ok_or(LinkError::Damaged)?;
        if !digits.starts_with(&link.digits()) {
            return Err(LinkError::Damaged);
        }
        let fits = link.hints.len() <= HINTS_MAX
            && link.hints.iter().all(Hint::within_limits)
            && link.web.as_ref().is_none_or(|web| web.len() <= ADDRESS_BYTES_MAX)
            && link.invites.len() <= ENTRIES_MAX;
        fits.then_some(link).ok_or(LinkError::TooLarge)
    }

    /// A link that admits only `user`, once and `until` that time, and shows no secret. It asks
    /// nobody, and ends with the invites that it is made from. `None` if this link is itself a pass.
    pub fn pass_for(&self, user: PublicKey, until: Time) -> Option<Self> {
        let prove = |(stream, invite): &(StreamId, SecretKey)| {
            let it = Admission::sign(invite, (self.group, *stream, user), Some(until));
            PassProof { stream: *stream, invite: it.invite, proof: it.proof }
        };
        let pass = Pass { user, until, proofs: self.invites.iter().map(prove).collect() };
        self.pass.is_none().then(|| Self { invites: Vec::new(), pass: Some(pass), ..self.clone() })
    }

    /// Each of its streams, with the public half of the invite there.
    pub fn doors(&self) -> Vec<(StreamId, PublicKey)> {
        match &self.pass {
            Some(pass) => pass.proofs.iter().map(|it| (it.stream, it.invite)).collect(),
            None => self.invites.iter().map(|(stream, key)| (*stream, key.public())).collect(),
        }
    }

    /// What lets `user` into each of its streams.
    pub fn admissions(&self, user: PublicKey) -> Result<Vec<(StreamId, Admission)>, Refusal> {
        let Some(Pass { user: named, until, proofs }) = &self.pass else {
            let sign = |(stream, invite): &(StreamId, SecretKey)| {
                (*stream, Admission::sign(invite, (self.group, *stream, user), None))
            };
            return Ok(self.invites.iter().map(sign).collect());
        };
        require(*named == user, Refusal::PassInvalid)?;
        let given = |&PassProof { stream, invite, proof }| {
            (stream, Admission { invite, proof, pass: Some(*until) })
        };
        Ok(proofs.iter().map(given).collect())
    }
}
