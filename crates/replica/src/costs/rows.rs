use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Content, InviteTerms, Refusal, Time};

use super::MIB;
use super::rig::*;

const FULL: Option<Refusal> = Some(Refusal::TooLarge);

fn ban(number: u32) -> Content {
    Content::Ban { user: user(1000 + number) }
}

fn invite(number: u32) -> Content {
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    Content::Invite { key: user(1000 + number), terms }
}

#[test]
fn a_members_bans_and_invites_are_bounded_over_all_their_circles() {
    const HALF: u32 = 1 << 15;
    for row in [ban, invite] {
        let (mut rig, member, other) = (Rig::new(), user(1), user(2));
        rig.admit(1..3);
        let circles = [(); 3].map(|()| rig.circle(member));
        let cost = rig.measure("65,536 rows", |rig| {
            for circle in &circles[..2] {
                rig.write(*circle, (0..HALF).map(|number| (member, row(number))));
            }
            rig.checkpoint();
        });
        assert!(cost.kept < 48 * MIB as i64);
        assert_eq!(rig.refusal(circles[0], member, row(HALF)), FULL);
        assert_eq!(rig.refusal(circles[0], member, row(0)), None, "it adds no row");
        assert_eq!(rig.refusal(circles[0], other, row(HALF)), Some(Refusal::NoAccess));
        let theirs = rig.circle(other);
        rig.write(theirs, (0..100).map(|number| (other, row(number))));

        rig.write(circles[2], (0..64).map(|number| (member, row(number))));
        rig.write(circles[0], [(member, Content::Leave)]);
        assert_eq!(rig.refusal(circles[2], member, row(64)), FULL, "the closed one is still held");
        rig.now += DEADLINE_S_MAX + 1;
        assert_eq!(rig.refusal(circles[2], member, row(64)), None);
    }
}

#[test]
fn a_groups_bans_are_bounded_and_lifting_one_makes_room() {
    const MOST: u32 = 1 << 18;
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    rig.write(stream, (0..MOST).map(|number| (owner(), ban(number))));
    assert_eq!(rig.refusal(stream, owner(), ban(MOST)), FULL);
    let contents = [invite(0), Content::Unban { user: user(1000) }, ban(MOST)];
    rig.write(stream, contents.map(|content| (owner(), content)));
}
