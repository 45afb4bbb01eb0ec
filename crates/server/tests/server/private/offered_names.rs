//! An offer shows its circle's name only while the circle has it.

use guildhall_client::{Event, View};
use guildhall_protocol::{Content, Policy};

use crate::harness::*;

#[test]
fn an_open_session_hears_that_the_name_in_its_offer_is_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, circle) = (scene.member().await, scene.circle(&[]).await);
        let mut session = member.group.resume(&View::default()).await.unwrap();
        let mut is_told = async || {
            read_for(&mut session, seconds(40)).await.iter().any(|it| matches!(it, Event::Offers))
        };
        scene.owner.write(circle, Content::Offer { user: member.id }).await.unwrap();
        assert!(is_told().await);
        assert!(!is_told().await, "nothing has changed");
        scene.owner.purge(circle, Vec::from_iter(Some(0..1))).await.unwrap();
        assert!(is_told().await, "K1259: nothing tells the reader that the offer has changed");
    });
}
