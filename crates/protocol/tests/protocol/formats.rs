//! What each format changes, and the move to it.

use guildhall_protocol::*;

use crate::authority::*;
use crate::story::*;

impl Authority {
    pub fn upgrade(&mut self, stream: StreamId) -> Header {
        self.format = self.streams[&stream].state().settings.format + 1;
        self.write(&format!("tenure {}", self.tenure()), stream, Content::Upgrade)
    }

    fn attempt(&mut self, author: &str, stream: StreamId, content: Content) -> Result<(), Refusal> {
        self.commit(stream, self.entry(&key(author), stream, content)).map(drop)
    }

    fn join_by(&mut self, invite: &str, user: &str, stream: StreamId) -> Result<(), Refusal> {
        let join = Content::join(self.group(), stream, &key(invite), id(user), Profile::default());
        self.attempt(user, stream, join)
    }
}

pub fn role(user: &str, role: Role) -> Content {
    Content::SetRole { user: id(user), role }
}

pub fn invite(name: &str) -> Content {
    Content::Invite { key: id(name), terms: InviteTerms { expires: Time::MAX, uses: None } }
}

/// A group and its circle in format 1. Ada is in both. Ben's invite has lost its maker's backing,
/// and Cy's has not.
pub fn old() -> Authority {
    let mut group = founded_in(FORMAT_1, Policy::Full);
    for user in ["ada", "ben", "cy"] {
        group.join(user);
    }
    for user in ["ben", "cy"] {
        group.post("olga", role(user, Role::Moderator));
        group.post(user, invite(&format!("by {user}")));
    }
    group.post("olga", role("ben", Role::Member));
    let circle = group.create_circle("cy", Policy::Full);
    group.write("cy", circle, Content::Add { user: id("ada") });
    group
}

/// [`old`], moved to format 2 and carried on, with an offer that still stands.
pub fn upgraded() -> Authority {
    let mut group = old();
    let (main, circle) = (group.main(), group.circle());
    group.upgrade(main);
    group.post("olga", role("cy", Role::Member));
    group.join("dee");
    group.post("dee", message("in format 2"));
    group.upgrade(circle);
    for (user, answer) in [("ben", Content::Decline), ("dee", Content::Accept)] {
        group.write("cy", circle, Content::Offer { user: id(user) });
        group.write(user, circle, answer);
    }
    group.write("cy", circle, Content::Offer { user: id("olga") });
    group
}

/// [`upgraded`], moved on to format 3, with a circle that has closed.
pub fn upgraded_and_closed() -> Authority {
    let mut group = upgraded();
    group.upgrade(group.circle());
    group.upgrade(group.main());
    let circle = group.create_circle("dee", Policy::SinceJoin);
    group.write("dee", circle, Content::Leave);
    group.write("tenure 0", circle, Content::Close(Closing { user: id("dee"), time: group.time }));
    group
}

#[test]
fn an_invite_dies_with_its_makers_right_whenever_the_stream_is_upgraded() {
    let (ben, promote) = (id("ben"), role("ben", Role::Moderator));
    let losses = [
        vec![("olga", Content::Ban { user: ben }), ("olga", Content::Unban { user: ben })],
        vec![("olga", Content::Kick { user: ben })],
        vec![("ben", Content::Leave)],
        vec![("olga", role("ben", Role::Member))],
        vec![("tenure 0", Content::Removal { user: ben })],
    ];
    // The upgrade comes before the invite, the loss, the maker's return, or the join.
    for (loss, upgrade_at) in losses.iter().flat_map(|loss| (0..4).map(move |at| (loss, at))) {
        let mut group = founded_in(FORMAT_1, Policy::Full);
        let circle = group.create_circle("olga", Policy::Full);
        let stage = |group: &mut Authority, stage| {
            if stage == upgrade_at {
                group.upgrade(circle);
            }
        };
        group.write("olga", circle, invite("door"));
        group.join_by("door", "ben", circle).unwrap();
        group.write("olga", circle, promote.clone());
        stage(&mut group, 0);
        group.write("ben", circle, invite("earlier"));
        // Being made what one is already loses nothing.
        group.write("olga", circle, promote.clone());
        stage(&mut group, 1);
        assert_eq!(group.join_by("earlier", "ada", circle), Ok(()));
        for (author, content) in loss {
            group.write(author, circle, content.clone());
        }
        stage(&mut group, 2);
        if upgrade_at < 3 {
            assert_eq!(group.join_by("earlier", "cy", circle), Err(Refusal::InviteInvalid));
        }
        let _ = group.join_by("door", "ben", circle);
        group.write("olga", circle, promote.clone());
        group.write("ben", circle, invite("later"));
        stage(&mut group, 3);
        let outcomes = ["earlier", "later"].map(|invite| group.join_by(invite, "cy", circle));
        assert_eq!(outcomes, [Err(Refusal::InviteInvalid), Ok(())], "{loss:?}, {upgrade_at}");
    }
}

#[test]
fn an_owner_who_passes_ownership_on_keeps_their_invites() {
    let mut group = early();
    let record = Some(key("olga").sign(group.chain.owner_change(id("ben"))));
    group.post("olga", Content::PassOwnership { user: id("ben"), record });
    assert_eq!(group.join_by("invite", "dee", group.main()), Ok(()));
}

#[test]
fn an_upgrade_leaves_the_roster_and_the_bans_as_they_are() {
    let mut group = old();
    group.upgrade(group.main());
    let Some(Slot::Full { changes, .. }) = group.wide().slots.last() else { unreachable!() };
    assert!(matches!(changes[..], [RootChange::Settings(_), RootChange::Invites(_)]));
    let mut makers =
        Vec::from_iter(group.wide().state().invites.iter().map(|(key, invite)| {
            (key, invite.origin.map(|origin| (origin.maker, origin.position)))
        }));
    makers.sort_by_key(|(_, origin)| origin.map(|(_, position)| position));
    assert_eq!(makers, [(id("invite"), Some((id("olga"), 1))), (id("by cy"), Some((id("cy"), 8)))]);
}

#[test]
fn after_an_upgrade_no_replay_takes_the_rules_of_format_1() {
    let circle = upgraded().circle();
    let join = |group: &Authority| {
        Content::join(group.group(), group.main(), &key("by cy"), id("eve"), Profile::default())
    };
    let add = Content::Add { user: id("ben") };
    let (group, main) = (upgraded(), upgraded().main());
    for (format, author, stream, content, refusal) in [
        (1, "cy", circle, add.clone(), Refusal::Misplaced),
        (2, "cy", circle, add, Refusal::Misplaced),
        (1, "eve", main, join(&group), Refusal::InviteInvalid),
        (1, "olga", main, invite("with no maker"), Refusal::Misplaced),
        (1, "olga", main, role("ada", Role::Member), Refusal::Misplaced),
        (2, "tenure 0", main, Content::Upgrade, Refusal::Misplaced),
    ] {
        let mut group = Authority { format, ..group.clone() };
        group.force(stream, group.entry(&key(author), stream, content), |_| {});
        assert_eq!(crate::fold::audit(&group, &group.streams[&stream]), Err(refusal.into()));
    }
}

#[test]
fn an_offer_admits_only_the_user_that_it_names_and_only_once() {
    let mut group = upgraded();
    let (circle, invalid) = (group.circle(), Err(Refusal::InviteInvalid));
    assert_eq!(group.attempt("olga", circle, message("not yet")), Err(Refusal::NoAccess));
    assert_eq!(group.attempt("ben", circle, Content::Accept), invalid);
    assert_eq!(group.join_by("olga", "ben", circle), invalid);
    // Coming in by a link uses the offer up, so it is no way back after a kick.
    group.write("cy", circle, invite("link"));
    group.join_by("link", "olga", circle).unwrap();
    group.write("cy", circle, Content::Kick { user: id("olga") });
    assert_eq!(group.attempt("olga", circle, Content::Accept), invalid);
    group.write("cy", circle, Content::Offer { user: id("olga") });
    group.time += limits::OFFER_S;
    assert_eq!(group.attempt("olga", circle, Content::Accept), invalid);
}

#[test]
fn each_format_has_its_own_largest_message_and_it_fits_a_slot() {
    for (format, most) in [(1, 32 << 10), (2, 60 << 10), (3, 60 << 10)] {
        let mut group = founded_in(format, Policy::Full);
        let sized =
            |bytes| Content::Message { content_type: "t".repeat(64), body: vec![7; bytes].into() };
        assert_eq!(group.attempt("olga", group.main(), sized(most + 1)), Err(Refusal::TooLarge));
        assert_eq!(group.attempt("olga", group.main(), sized(most)), Ok(()));
        let slots = &group.wide().slots;
        assert_eq!(
            Slots::from_iter(slots).iter().collect::<Result<Vec<_>, _>>().as_ref(),
            Ok(slots)
        );
    }
}

#[test]
fn hashes_that_are_laid_out_by_hand_are_those_of_the_encodings() {
    let group = twice_handed_off();
    for stream in group.streams.values() {
        for ((header, slot), tip) in stream.headers.iter().zip(&stream.slots).zip(&stream.tips) {
            assert_eq!(header.digest(), hash(Tag::Commit, header));
            assert_eq!(tip.roots().digest(), hash(Tag::State, tip.roots()));
            let entry = slot.entry().unwrap();
            let hashes = entry.hashes(group.group(), header.stream);
            assert_eq!(hashes.entry, hash(Tag::SignedEntry, &(hashes.digest, entry.signature)));
            let salt = hash(Tag::Salt, &entry.salt);
            assert_eq!(hashes.author, hash(Tag::Author, &(entry.author, salt)));
        }
    }
}
