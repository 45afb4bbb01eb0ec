//! How far a user has read each stream, and how their devices share that through their home.
//! `vectors/markers.json` holds both clients to it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use aws_lc_rs::aead::Aad;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::cipher;
use crate::{SecretKey, StreamId, Time, decode, encode};

/// How many a home keeps, and how many a device does for one group. The latest stay.
const SHARED_MAX: usize = 200;

const KEPT_MAX: usize = 2048;

const ROW_BYTES: usize = 20;

/// With the cipher's tag. It is the same for any number of markers, so it shows no circle.
pub(crate) const SEALED_BYTES: usize = SHARED_MAX * ROW_BYTES + 16;

/// The first bytes of a stream's id, its first unread position, and the time of the last commit read.
type Row = ([u8; 8], (u64, Time));

/// The furthest that the user has read in each of some streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Row>", into = "Vec<Row>")]
pub struct Markers(BTreeMap<[u8; 8], (u64, Time)>);

/// [`Markers`] as a home has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedMarkers {
    /// How often they have been replaced. A device that only asks gives the [tag](Self::tag) of those it has.
    pub version: u64,
    /// Empty where the other side has them.
    pub bytes: Bytes,
}

impl SealedMarkers {
    /// The end of the cipher's tag. It tells contents apart, where a restored home repeats versions.
    pub fn tag(&self) -> u64 {
        self.bytes.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }
}

fn prefix(stream: StreamId) -> [u8; 8] {
    std::array::from_fn(|index| stream.0[index])
}

impl Markers {
    /// That of a user who has read the commit with this `position` and `time`.
    pub fn after(stream: StreamId, position: u64, time: Time) -> Self {
        vec![(prefix(stream), (position.saturating_add(1), time))].into()
    }

    /// Only that of `stream`.
    pub fn of(&self, stream: StreamId) -> Self {
        Self(
            self.0
                .get_key_value(&prefix(stream))
                .map(|(key, it)| (*key, *it))
                .into_iter()
                .collect(),
        )
    }

    /// It is 0 for a stream with no marker.
    pub fn first_unread(&self, stream: StreamId) -> u64 {
        self.0.get(&prefix(stream)).map_or(0, |(next, _)| *next)
    }

    /// That of the last commit read, or 0.
    pub fn time(&self, stream: StreamId) -> Time {
        self.0.get(&prefix(stream)).map_or(0, |(_, time)| *time)
    }

    /// Takes on those of `other` that are further.
    pub fn merge(&mut self, other: &Self) {
        for (&stream, &theirs) in &other.0 {
            self.0.entry(stream).and_modify(|ours| *ours = theirs.max(*ours)).or_insert(theirs);
        }
        self.keep_latest(KEPT_MAX);
    }

    /// What a home that has these should have, given a device's `own`, if that is anything else.
    pub fn shared_with(&self, own: &Self) -> Option<Self> {
        let mut both = self.clone();
        both.merge(own);
        both.keep_latest(SHARED_MAX);
        (both != *self).then_some(both)
    }

    fn keep_latest(&mut self, most: usize) {
        if self.0.len() > most {
            self.0 = Vec::from(std::mem::take(self)).into_iter().take(most).collect();
        }
    }

    /// The latest, for the devices that have `key`.
    pub fn seal(self, key: &SecretKey) -> Bytes {
        let mut bytes = Vec::from_iter(Vec::from(self).iter().flat_map(encode));
        bytes.resize(SHARED_MAX * ROW_BYTES, 0);
        let (cipher, nonce) = cipher(key);
        cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("they are short");
        bytes.into()
    }

    /// None at all, unless `key` has sealed them.
    pub fn open(sealed: &[u8], key: &SecretKey) -> Self {
        let ((cipher, nonce), mut bytes) = (cipher(key), sealed.to_vec());
        let rows = cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok();
        let rows = rows.filter(|_| sealed.len() == SEALED_BYTES).unwrap_or_default();
        let rows = rows.chunks(ROW_BYTES).filter_map(|row| decode::<Row>(row).ok());
        Self(rows.filter(|(_, (next, _))| *next > 0).collect())
    }
}

impl From<Vec<Row>> for Markers {
    fn from(rows: Vec<Row>) -> Self {
        Self(rows.into_iter().collect())
    }
}

/// Latest first.
impl From<Markers> for Vec<Row> {
    fn from(markers: Markers) -> Self {
        let mut rows = Self::from_iter(markers.0);
        rows.sort_by_key(|(_, (_, time))| Reverse(*time));
        rows
    }
}

#[test]
fn markers_merge_and_seal_as_the_vectors_say() {
    use serde_json::{Value, from_str};

    let vectors: Value = from_str(include_str!("../../../vectors/markers.json")).unwrap();
    let markers = |rows: &Value| {
        let rows = Vec::<(u8, u64, Time)>::deserialize(rows).ok()?;
        Some(Markers(
            rows.into_iter().map(|(byte, next, time)| ([byte; 8], (next, time))).collect(),
        ))
    };
    let [key, other] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
    for case in vectors["cases"].as_array().unwrap() {
        let [held, own] = ["held", "own"].map(|name| markers(&case[name]).unwrap());
        assert_eq!(held.shared_with(&own), markers(&case["shared"]), "{}", case["name"]);
        let sealed = held.clone().seal(&key);
        assert_eq!(hex::encode(&sealed[SEALED_BYTES - 16..]), case["tag"], "{}", case["name"]);
        assert_eq!(
            [&key, &other].map(|key| Markers::open(&sealed, key)),
            [held, Markers::default()]
        );
    }
}
