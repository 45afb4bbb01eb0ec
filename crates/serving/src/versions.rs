//! Which release this is, and the peers that it has met and cannot talk to.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use guildhall_host::{Incoming, Route};
use guildhall_machine::DATA_FORMAT;
use guildhall_protocol::{FORMAT_VERSION, GroupId, Mismatch, PublicKey, Request, WIRE_VERSION};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A release, and the newest version of each format that it knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The release.
    pub version: String,
    /// Of requests and frames. Two builds can talk exactly if this is the same.
    pub wire: u8,
    /// Of a stream's entries. Earlier ones are read too.
    pub stream_format: u8,
    /// Of a data directory. Earlier ones are read too.
    pub data_format: u8,
}

impl Build {
    /// The running one.
    pub fn current() -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            wire: WIRE_VERSION,
            stream_format: FORMAT_VERSION,
            data_format: DATA_FORMAT,
        }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, wire, stream_format, data_format } = self;
        write!(
            formatter,
            "{version} (wire {wire}, stream format {stream_format}, data format {data_format})"
        )
    }
}

/// The calls with one kind of peer that failed because it speaks another wire version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mismatches {
    /// How many, in either direction, since the start.
    pub calls: u64,
    /// The peer's version in the latest.
    pub version: u8,
    /// The peer's key in the latest, if it showed one.
    pub server: Option<PublicKey>,
}

/// Release 0.6.0's. A standby that still runs it rescues a group with nobody's word, so the two servers must be able
/// to [compare](Request::Compare) chains. That call and its answer have not changed.
pub const EARLIER_WIRE: u8 = 5;

/// The body of a call in `version`, if it is a comparison.
pub fn comparison_in(version: u8, body: &[u8]) -> Option<Bytes> {
    let comparison = Request::Compare { group: GroupId::ZERO, chain: None }.to_bytes();
    (body.get(1) == comparison.get(1)).then(|| [&[version], &body[1..]].concat().into())
}

const PEERS: [&str; 3] = ["client", "server", "replica"];

fn counter(peer: &'static str) -> metrics::Counter {
    metrics::counter!("guildhall_version_mismatches_total", "peer" => peer)
}

/// [`Mismatches`] by kind of peer.
pub struct Versions(Mutex<BTreeMap<&'static str, Mismatches>>);

impl Versions {
    /// Shows each counter at zero, so that a monitor sees its first rise.
    pub(crate) fn new() -> Self {
        PEERS.into_iter().for_each(|peer| counter(peer).increment(0));
        Self(Mutex::default())
    }

    /// Checks the version of a call. In one for a log it follows the log's number. A server's comparison in the
    /// [earlier wire](EARLIER_WIRE) is put into this one.
    pub fn check_call(
        &self,
        Incoming { caller, route, body, .. }: &mut Incoming,
    ) -> Result<(), Mismatch> {
        let (route, caller) = (*route, *caller);
        if (route, body.first()) == (Route::Client, Some(&EARLIER_WIRE))
            && caller.is_some()
            && let Some(comparison) = comparison_in(WIRE_VERSION, body)
        {
            *body = comparison;
        }
        let [client, server, replica] = PEERS;
        let (peer, version) = match (route, caller) {
            (Route::Log, _) => (replica, body.get(1)),
            _ if route.is_internal() => (replica, body.first()),
            (_, Some(_)) => (server, body.first()),
            (_, None) => (client, body.first()),
        };
        let checked = version.map_or(Ok(()), |&version| Mismatch::check(version));
        checked.inspect_err(|mismatch| self.note(peer, mismatch.caller, caller.map(PublicKey)))
    }

    /// The version of `server`, if the first `frame` of its answer says that it speaks another.
    pub fn check_answer(&self, server: PublicKey, frame: &[u8]) -> Result<(), u8> {
        let mismatch =
            guildhall_protocol::Frame::problem(frame).as_ref().and_then(Mismatch::reported_by);
        let checked = mismatch.map_or(Ok(()), |mismatch| Err(mismatch.called));
        checked.inspect_err(|&version| self.note(PEERS[1], version, Some(server)))
    }

    pub fn mismatches(&self) -> BTreeMap<String, Mismatches> {
        self.0.lock().iter().map(|(peer, seen)| (peer.to_string(), *seen)).collect()
    }

    fn note(&self, peer: &'static str, version: u8, server: Option<PublicKey>) {
        counter(peer).increment(1);
        let mut all = self.0.lock();
        let calls = all.get(peer).map_or(0, |seen| seen.calls) + 1;
        all.insert(peer, Mismatches { calls, version, server });
        // Anyone can make such calls, so the log's lines thin out.
        if calls.is_power_of_two() {
            tracing::warn!(
                server = server.map(tracing::field::display),
                calls,
                "cannot talk to a {peer} that speaks wire version {version}: this build speaks \
                 version {WIRE_VERSION}, and the older of the two must be upgraded"
            );
        }
    }
}
