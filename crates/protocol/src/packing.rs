//! How members and invites are held in memory. These bytes never leave the process.

use std::sync::{LazyLock, OnceLock};

use crate::{
    Cover, Extensions, Gate, Hash, Invite, Keys, MapValue, Member, Naming, Origin, Profile,
    PublicKey, RecoveryId, Role, Time, decode, encode, encode_into, pack_number, unpack_number,
};

fn take<const SIZE: usize>(bytes: &mut &[u8]) -> [u8; SIZE] {
    let (first, rest) = bytes.split_first_chunk().expect("it was packed so");
    *bytes = rest;
    *first
}

/// Millions of rows name a few homes, so a row holds a place in this table. A place is never given up.
/// A home that finds none is written out in each row.
static HOMES: LazyLock<Box<[OnceLock<PublicKey>]>> =
    LazyLock::new(|| (0..HOME_PLACES).map(|_| OnceLock::new()).collect());

const HOME_PLACES: u16 = 1 << 13;

const HOME_TRIES: u16 = 8;

fn place_of(home: PublicKey) -> Option<u16> {
    let first = u16::from_le_bytes([home.0[0], home.0[1]]);
    let mut places = (0..HOME_TRIES).map(|step| first.wrapping_add(step) % HOME_PLACES);
    places.find(|place| *HOMES[usize::from(*place)].get_or_init(|| home) == home)
}

// Which parts a row has. The first seven, which are common, take one byte.
const OWN_FLOOR: u64 = 1;

const HOME_PLACE: u64 = 1 << 1;

const HOME_KEY: u64 = 1 << 2;

const SALT: u64 = 1 << 3;

const RENAMED: u64 = 1 << 4;

const RECOVERY: u64 = 1 << 5;

const KEY_NUMBER: u64 = 1 << 6;

const STRIPPED: u64 = 1 << 7;

const DEMOTED: u64 = 1 << 8;

const EXTENDED: u64 = 1 << 9;

const ROLE_SHIFT: u32 = 10;

impl Member {
    pub(crate) fn pack_into(&self, bytes: &mut Vec<u8>) {
        let Self { role, joined, joined_at, floor, profile, demoted, naming, keys, extensions } =
            self;
        let place = profile.home.and_then(place_of).map(u16::to_le_bytes);
        let (salt, hash) = match naming.as_ref().map(|it| &it.cover) {
            Some(Cover::Salt(salt)) => (Some(&salt[..]), None),
            Some(Cover::Hash(hash)) => (None, Some(&hash.0[..])),
            None => (None, None),
        };
        let extensions = (!extensions.is_empty()).then(|| encode(extensions));
        let numbers = [
            (OWN_FLOOR, Some(*floor).filter(|it| it != joined)),
            (RENAMED, naming.map(|it| it.position).filter(|it| it != joined)),
            (KEY_NUMBER, Some(keys.number.into()).filter(|it| *it > 0)),
            (DEMOTED, *demoted),
            (EXTENDED, extensions.as_ref().map(|it| it.len() as u64)),
        ];
        let fields = [
            (HOME_PLACE, place.as_ref().map(|it| &it[..])),
            (HOME_KEY, profile.home.as_ref().filter(|_| place.is_none()).map(|it| &it.0[..])),
            (SALT, salt),
            (STRIPPED, hash),
            (RECOVERY, keys.recovery.as_ref().map(|it| &it.0[..])),
            (EXTENDED, extensions.as_deref()),
        ];
        let parts = numbers.iter().map(|(part, it)| it.map_or(0, |_| *part));
        let parts = parts.chain(fields.iter().map(|(part, it)| it.map_or(0, |_| *part)));
        pack_number(bytes, parts.fold((*role as u64) << ROLE_SHIFT, |all, part| all | part));
        pack_number(bytes, *joined);
        bytes.extend_from_slice(&joined_at.to_le_bytes());
        numbers.iter().filter_map(|it| it.1).for_each(|number| pack_number(bytes, number));
        fields.iter().filter_map(|it| it.1).for_each(|field| bytes.extend_from_slice(field));
        bytes.extend_from_slice(profile.name.as_bytes());
    }

    pub(crate) fn unpack_from(mut bytes: &[u8]) -> Self {
        let bytes = &mut bytes;
        let (parts, joined) = (unpack_number(bytes), unpack_number(bytes));
        let (has, joined_at) = (|part: u64| parts & part != 0, Time::from_le_bytes(take(bytes)));
        let mut number = |part| has(part).then(|| unpack_number(bytes));
        let (floor, named) = (number(OWN_FLOOR), number(RENAMED).unwrap_or(joined));
        let (key_number, demoted, added) = (number(KEY_NUMBER), number(DEMOTED), number(EXTENDED));
        let place = has(HOME_PLACE).then(|| usize::from(u16::from_le_bytes(take(bytes))));
        let home = has(HOME_KEY).then(|| PublicKey(take(bytes)));
        let cover = has(SALT).then(|| Cover::Salt(take(bytes)));
        let cover = cover.or_else(|| has(STRIPPED).then(|| Cover::Hash(Hash(take(bytes)))));
        let recovery = has(RECOVERY).then(|| RecoveryId(take(bytes)));
        let added = added.and_then(|length| bytes.split_off(..length as usize));
        Self {
            role: [Role::Member, Role::Moderator, Role::Owner][(parts >> ROLE_SHIFT) as usize],
            joined,
            joined_at,
            floor: floor.unwrap_or(joined),
            profile: Profile {
                name: str::from_utf8(bytes).expect("it was packed so").into(),
                home: home.or_else(|| HOMES[place?].get().copied()),
            },
            demoted,
            naming: cover.map(|cover| Naming { position: named, cover }),
            keys: Keys { recovery, number: key_number.unwrap_or(0) as u32 },
            extensions: unpack_extensions(added.unwrap_or_default()),
        }
    }
}

/// A join reads its invite several times.
impl MapValue for Invite {
    fn pack(&self, bytes: &mut Vec<u8>) {
        let Self { expires, uses, origin, gate, ref extensions } = *self;
        encode_into(bytes, &(expires, uses, origin, gate));
        if !extensions.is_empty() {
            encode_into(bytes, extensions);
        }
    }

    fn unpack(mut bytes: &[u8]) -> Self {
        let bytes = &mut bytes;
        let flag = |bytes: &mut &[u8]| take(bytes) == [1];
        let count = |bytes: &mut &[u8]| flag(bytes).then(|| u32::from_le_bytes(take(bytes)));
        Self {
            expires: Time::from_le_bytes(take(bytes)),
            uses: count(bytes),
            origin: flag(bytes).then(|| Origin {
                maker: PublicKey(take(bytes)),
                position: u64::from_le_bytes(take(bytes)),
                is_offer: flag(bytes),
            }),
            gate: Gate {
                is_paused: flag(bytes),
                per_minute: count(bytes),
                is_lasting: flag(bytes),
            },
            extensions: unpack_extensions(bytes),
        }
    }
}

fn unpack_extensions(bytes: &[u8]) -> Extensions {
    if bytes.is_empty() { Extensions::NONE } else { decode(bytes).expect("it was packed so") }
}

/// The order of succession: by role, and in one role the earliest first.
impl MapValue for Member {
    fn rank(&self) -> u64 {
        // No stream gets that far.
        const POSITIONS: u64 = 1 << 62;
        self.role as u64 * POSITIONS + (POSITIONS - 1).saturating_sub(self.joined)
    }

    fn strip(&mut self) {
        self.naming.iter_mut().for_each(|it| it.cover.strip(&mut self.profile.name));
    }

    fn pack(&self, bytes: &mut Vec<u8>) {
        self.pack_into(bytes);
    }

    fn unpack(bytes: &[u8]) -> Self {
        Self::unpack_from(bytes)
    }
}

impl MapValue for Origin {}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = u64> {
        prop_oneof![0..3_u64, any::<u64>(), Just(u64::MAX)]
    }

    fn extensions() -> impl Strategy<Value = Extensions> {
        let value = prop::option::of(prop::collection::vec(any::<u8>(), 1..300));
        value.prop_map(|it| decode(&encode(&Vec::from_iter(it.map(|it| (7_u8, it))))).unwrap())
    }

    proptest! {
        #[test]
        fn every_invite_comes_back_as_it_was(
            (expires, uses, origin) in any::<(Time, Option<u32>, Option<([u8; 32], u64, bool)>)>(),
            (is_paused, per_minute, is_lasting) in any::<(bool, Option<u32>, bool)>(),
            extensions in extensions(),
        ) {
            let origin = origin.map(|it| Origin { maker: PublicKey(it.0), position: it.1, is_offer: it.2 });
            let gate = Gate { is_paused, per_minute, is_lasting };
            let (invite, mut bytes) = (Invite { expires, uses, origin, gate, extensions }, Vec::new());
            invite.pack(&mut bytes);
            prop_assert_eq!(Invite::unpack(&bytes), invite);
        }

        /// The homes crowd a few places, so most of them find none.
        #[test]
        fn every_member_comes_back_as_it_was(
            (role, joined, joined_at, floor) in (0..3_usize, number(), any::<Time>(), number()),
            (name, home, demoted) in (".{0,200}", any::<Option<u8>>(), prop::option::of(number())),
            naming in prop::option::of((number(), any::<bool>(), any::<u8>())),
            (recovery, number) in (any::<Option<[u8; 16]>>(), prop_oneof![Just(0), any::<u32>()]),
            extensions in extensions(),
        ) {
            let cover = |is_stripped, byte| match is_stripped {
                true => Cover::Hash(Hash([byte; 32])),
                false => Cover::Salt([byte; 16]),
            };
            let home = home.map(|last| PublicKey(std::array::from_fn(|at| last * u8::from(at > 1))));
            let member = Member {
                role: [Role::Member, Role::Moderator, Role::Owner][role],
                joined,
                joined_at,
                floor,
                profile: Profile { name, home },
                demoted,
                naming: naming.map(|it| Naming { position: it.0, cover: cover(it.1, it.2) }),
                keys: Keys { recovery: recovery.map(RecoveryId), number },
                extensions,
            };
            let mut bytes = Vec::new();
            member.pack_into(&mut bytes);
            prop_assert_eq!(Member::unpack_from(&bytes), member);
        }
    }
}
