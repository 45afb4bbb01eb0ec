//! All that the simulation knows of what crosses a trunk, and the lies that either end can tell.

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{GroupId, PublicKey, Request, decode_versioned, encode_versioned};
use guildhall_trunk::{Change, Down, End, Grant, Section, Up};

use super::memory::Memory;
use super::{Liar, Move, Role};
use crate::dice::Dice;

fn up(route: Route, body: &Bytes) -> Option<Up> {
    decode_versioned(body).ok().filter(|_| route == Route::Trunk)
}

/// The user's request that a home passes on in `body`, and the tenure that it is for.
pub fn passed(route: Route, body: &Bytes) -> Option<(Request, u32)> {
    match up(route, body)? {
        Up::Pass { tenure, request, .. } => Some((request.request.clone(), tenure)),
        _ => None,
    }
}

/// As an authority: `body` without what the home says it holds. The answer is then a client's
/// frame, which the liar knows how to alter.
pub fn with_nothing_held(route: Route, body: &Bytes) -> Option<Bytes> {
    let mut up = up(route, body)?;
    let Up::Pass { held, .. } = &mut up else { return None };
    held.take().map(|_| encode_versioned(&up))
}

/// The user for whom a home reads in `body`.
pub fn reader(route: Route, body: &Bytes) -> Option<PublicKey> {
    match up(route, body)? {
        Up::Backfill { user, .. } => Some(user),
        _ => Some(passed(route, body)?.0.ask()?.value.user),
    }
}

/// As a home: the calls that open a trunk and ask on it for what is not this home's to have. They
/// mix its own users with strangers, and their streams with others', from any position.
pub fn prying(dice: &Dice, memory: &Memory, (group, tenure): (GroupId, u32)) -> Vec<Bytes> {
    let readers = memory.readers.iter().filter(|((of, ..), _)| *of == group);
    let readers = Vec::from_iter(readers.map(|((_, stream, user), at)| (*stream, *user, *at)));
    let trunk = dice.within(0..u64::MAX);
    let mut ups = vec![Up::Open { trunk, card: None, seen: Vec::new() }];
    for serial in (0..6).filter(|_| !readers.is_empty()) {
        let ((stream, member, at), (_, anyone, _)) = (dice.pick(&readers), dice.pick(&readers));
        let user = dice.pick(&[member, member, anyone]);
        let from = dice.pick(&[0, at, at.saturating_add(dice.within(0..20)), u64::MAX]);
        let is_light = serial % 2 == 1;
        let changes = match dice.index(6) {
            0 => vec![Change::RemoveReader(user), Change::Follow { stream, from, is_light }],
            1 => vec![Change::Follow { stream, from, is_light }],
            _ => vec![Change::AddReader(user), Change::Follow { stream, from, is_light }],
        };
        ups.push(match dice.one_in(4) {
            true => Up::Backfill { group, tenure, stream, user, from, is_light },
            false => Up::Change { trunk, serial, changes: of_tenure((group, tenure), changes) },
        });
    }
    ups.iter().map(encode_versioned).collect()
}

fn of_tenure((group, tenure): (GroupId, u32), changes: Vec<Change>) -> Vec<(GroupId, u32, Change)> {
    changes.into_iter().map(|change| (group, tenure, change)).collect()
}

impl Liar {
    /// As a home: `body` without the changes that would give up a reader or a stream.
    pub(super) fn clinging(&self, route: Route, body: &Bytes) -> Option<Bytes> {
        let Up::Change { trunk, serial, mut changes } = up(route, body)? else { return None };
        let gives_up = |(.., change): &mut (_, _, Change)| {
            matches!(change, Change::RemoveReader(_) | Change::Unfollow(_))
        };
        let is_changed = changes.extract_if(.., gives_up).count() > 0;
        (is_changed && self.tries(Move::KeepFollowing))
            .then(|| encode_versioned(&Up::Change { trunk, serial, changes }))
    }

    /// As an authority, or a former one: what to send in place of `frame`, if it is a flush.
    pub(super) fn false_flush(&self, frame: &[u8]) -> Option<(Move, Role, Bytes)> {
        let Down::Flush(mut sections) = Down::from_prefixed(frame)? else { return None };
        let (dice, first) = (&self.stage().dice, sections.first_mut()?);
        let (group, mut role) = (first.group, self.role(first.group, first.tenure));
        let made = match first.end {
            Some(End::Moved(_)) if self.tries(Move::HideHandoff) => Move::HideHandoff,
            _ => self.draws(&[Move::ForgeGrant, Move::SpeakForOtherTenure])?,
        };
        match made {
            Move::HideHandoff => (first.end, role) = (None, Role::FormerAuthority),
            Move::ForgeGrant => {
                let mut readers = self.memory().readers.clone();
                readers.retain(|(of, ..), _| *of == group);
                let all = readers.keys().map(|&(_, stream, _)| Grant {
                    stream,
                    floor: 0,
                    joined: 0,
                    size: u64::MAX,
                });
                let all = Vec::from_iter(all);
                first.grants.extend(readers.keys().map(|&(.., user)| (user, all.clone())));
            }
            _ => {
                let group =
                    dice.pick(&Vec::from_iter(self.memory().groups.iter().copied().chain([group])));
                let tenure = dice.pick(&[first.tenure + 1, first.tenure.saturating_sub(1)]);
                let end = dice.pick(&[None, Some(End::Renew)]);
                let other = Section { group, tenure, end, ..first.clone() };
                sections.push(other);
            }
        }
        Some((made, role, Down::Flush(sections).to_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{SecretKey, StreamId};

    use super::*;

    /// K340: one liar remembers the heads that another has altered.
    #[test]
    fn a_home_pries_from_the_largest_position() {
        let (mut memory, group) = (Memory::default(), GroupId([1; 32]));
        let user = SecretKey::from_seed([2; 32]).public();
        memory.readers.insert((group, StreamId([1; 32]), user), u64::MAX);
        assert_eq!(prying(&Dice::new(0), &memory, (group, 0)).len(), 7);
    }
}
