//! A link whose invites land out of order, as after `lost --repeat --only`.

use guildhall_client::View;
use guildhall_protocol::{Content, InviteTerms, Policy};

use crate::harness::*;

#[test]
#[should_panic(expected = "K1119: one use has admitted two")]
fn a_link_whose_first_invite_lands_last_has_one_count() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, member) = (scene.circle(&[]).await, scene.member().await);
        let [first, second] = [(scene.stream, key_of("first")), (circle, key_of("second"))];
        let terms = InviteTerms { expires: scene.wire(None).now() + 3600, uses: Some(1) };
        let invite = Content::Invite { key: second.1.public(), terms };
        let mut tied = scene.owner.sign(circle, invite).await.unwrap();
        let entry = tied.entry.tied_to(&first.1.public());
        tied.entry = entry.signed(&key_of("owner"), scene.owner.id(), circle);
        scene.owner.commit(tied).await.unwrap();
        scene.owner.write(first.0, Content::Invite { key: first.1.public(), terms }).await.unwrap();

        let join = async |user: User, invite| {
            let link = scene.owner.link(vec![invite]).await.unwrap();
            user.group.join(&link, &View::default()).await.is_ok()
        };
        assert!(join(member, second).await);
        assert!(!join(scene.user(), first).await, "K1119: one use has admitted two");
    });
}
