//! What the group-wide stream shuts in the circles: a lockdown, timeouts, and the links that it has stopped.
//!
//! Only dates order the commits of two streams, so one in the very second of a change is let pass.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::record::{Digest, Fact, Invite, Role, Setting, Slot, UserNumber, digest};

/// The dates during which a door was shut. The last may be open-ended.
#[derive(Default)]
struct Shut(Vec<Range<u32>>);

impl Shut {
    fn set(&mut self, is_shut: bool, time: u32) {
        match self.0.last_mut().filter(|last| last.end == u32::MAX) {
            Some(last) if !is_shut => last.end = time,
            None if is_shut => self.0.push(time + 1..u32::MAX),
            _ => {}
        }
    }

    fn at(&self, time: u32) -> bool {
        self.0.iter().any(|span| span.contains(&time))
    }
}

/// What a group-wide stream says about them.
#[derive(Default)]
pub struct Doors {
    lockdown: Shut,
    timeouts: FxHashMap<UserNumber, Shut>,
    /// All who have ever owned the group, whom no timeout may have held.
    owners: FxHashSet<UserNumber>,
    /// All who have ever governed the group. Unknown unless it was read from its start.
    governors: Option<FxHashSet<UserNumber>>,
    /// By maker and tag.
    links: FxHashMap<(UserNumber, [u8; 8]), Shut>,
}

impl Doors {
    pub fn of(wide: &[Slot]) -> Self {
        let (mut doors, mut links) = (Self::default(), FxHashMap::<Digest, _>::default());
        for Slot { time, fact, .. } in wide {
            let mut stop = |key, is_shut| {
                if let Some(link) = links.get(key) {
                    doors.links.entry(*link).or_default().set(is_shut, *time);
                }
            };
            match unkeyed(fact) {
                Fact::PauseInvite(key, is_paused) => stop(key, *is_paused),
                Fact::Revoke(key) => stop(key, true),
                Fact::Invite(invite) => {
                    let key = digest(&invite.key);
                    stop(&key, false);
                    links.extend(invite.tags.map(|[own, _]| (key, (invite.maker, own))));
                }
                Fact::Set(Setting::Locked(is_on)) => doors.lockdown.set(*is_on, *time),
                &Fact::Timeout(user, for_s) => {
                    let spans = &mut doors.timeouts.entry(user).or_default().0;
                    spans.last_mut().into_iter().for_each(|last| last.end = last.end.min(*time));
                    spans.push(time + 1..time + for_s);
                }
                Fact::Create { owner, .. } => {
                    doors.governors = Some(FxHashSet::from_iter([*owner]))
                }
                Fact::SetRole(user, Role::Moderator) | Fact::PassOwnership { to: user, .. } => {
                    doors.governors.iter_mut().for_each(|all| _ = all.insert(*user));
                }
                _ => {}
            }
            if let Fact::PassOwnership { to, .. } = fact {
                doors.owners.insert(*to);
            }
        }
        doors
    }

    /// The slots of `circle` that came through a shut door, by their places in it.
    pub fn breaches(&self, circle: &[Slot]) -> Vec<(u64, &'static str)> {
        let (mut invites, mut found) = (FxHashMap::<Digest, Invite>::default(), Vec::new());
        for (place, Slot { time, author, fact, .. }) in (0..).zip(circle) {
            let adder = match *unkeyed(fact) {
                Fact::Invite(ref invite) => {
                    invites.insert(digest(&invite.key), **invite);
                    Some(invite.maker)
                }
                Fact::Join { user, invite, .. } => {
                    let first = invites.get(&invite).and_then(|it| Some((it.maker, it.tags?[1])));
                    if first.and_then(|it| self.links.get(&it)).is_some_and(|it| it.at(*time)) {
                        found.push((place, "a stopped link admitted someone"));
                    }
                    Some(user)
                }
                Fact::Message => *author,
                Fact::Create { owner: user, .. }
                | Fact::Accept(user)
                | Fact::Offer { maker: user, .. } => Some(user),
                _ => None,
            };
            let is_plain =
                adder.zip(self.governors.as_ref()).is_some_and(|(user, all)| !all.contains(&user));
            if is_plain && self.lockdown.at(*time) {
                found.push((place, "a plain member added to it during a lockdown"));
            }
            let enters = matches!(unkeyed(fact), Fact::Join { .. } | Fact::Accept(_));
            let speaker = adder.filter(|user| !enters && !self.owners.contains(user));
            if speaker.and_then(|user| self.timeouts.get(&user)).is_some_and(|it| it.at(*time)) {
                found.push((place, "someone added to it during their timeout"));
            }
        }
        found
    }
}

fn unkeyed(fact: &Fact) -> &Fact {
    if let Fact::Keyed(keyed) = fact { &keyed.1 } else { fact }
}

#[test]
fn what_comes_through_a_shut_door_is_named_and_nothing_else() {
    let slot = |time, author, fact| Slot {
        id: 0,
        entry: 0,
        time,
        author: Some(author),
        fact,
        cited: <_>::default(),
    };
    let invite = |key, tags| {
        Fact::Invite(
            Invite { key: [key; 32], maker: 0, expires: 99, uses: None, tags: Some(tags) }.into(),
        )
    };
    let profile = || crate::record::Stated::Blank;
    let join =
        |key| Fact::Join { user: 1, invite: digest(&[key; 32]), profile: profile(), pass: None };
    let create =
        Fact::Create { owner: 0, name: 0, full_history: true, format: 4, profile: profile() };
    let doors = Doors::of(&[
        slot(0, 0, create),
        slot(0, 0, invite(1, [[1; 8], [9; 8]])),
        slot(10, 0, Fact::Revoke(digest(&[1; 32]))),
        slot(20, 0, Fact::Set(Setting::Locked(true))),
        slot(30, 0, Fact::Set(Setting::Locked(false))),
        slot(40, 0, Fact::Timeout(1, 100)),
        slot(50, 0, Fact::Timeout(1, 0)),
    ]);
    let found = doors.breaches(&[
        slot(0, 0, invite(2, [[2; 8], [1; 8]])),
        slot(0, 0, invite(3, [[3; 8], [8; 8]])),
        slot(10, 1, join(2)),
        slot(11, 1, join(2)),
        slot(11, 1, join(3)),
        slot(21, 0, Fact::Message),
        slot(21, 1, Fact::Message),
        slot(30, 1, Fact::Message),
        slot(41, 1, Fact::Message),
        slot(41, 1, join(3)),
        slot(50, 1, Fact::Message),
    ]);
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.0)), [3, 6, 8]);
}
