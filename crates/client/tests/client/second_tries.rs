//! What is kept of a call that got no answer must not change what a later call means.

use guildhall_client::View;
use guildhall_protocol::{Policy, Request};
use guildhall_testhost::run;

use crate::federation::*;

#[test]
fn a_leave_does_not_finish_a_join_that_never_arrived() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, hour) = (world.homeless(), std::time::Duration::from_secs(3600));
        let circle = async |name| {
            let circle = world.owner.create_circle(name, Policy::Full).await.unwrap();
            (circle, world.owner.invite(&[world.stream, circle], hour, None).await.unwrap())
        };
        let ((left, first_link), (other, second_link)) = (circle("one").await, circle("two").await);
        let group = user.client.join(&first_link, &View::default()).await.unwrap().group().clone();
        user.net.hold(&world.first, Default::default(), Vec::new());
        assert!(group.join(&second_link, &View::default()).await.is_err());
        user.net.release(&world.first);
        let is_in = async || world.owner.member(other, user.client.user()).await.unwrap().is_some();
        assert!(!is_in().await);

        group.leave(left).await.unwrap();
        assert!(!is_in().await, "leaving one circle has put the user into another");
    });
}

#[test]
fn a_founding_with_another_policy_does_not_finish_an_unanswered_one() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, hour) = (world.homeless(), std::time::Duration::from_secs(3600));
        user.net.rewrite(&world.first, |request, frame| match request {
            Request::Submit(_) => Vec::new(),
            _ => vec![frame],
        });
        assert!(user.client.found(&world.first, "Mine", Policy::Full).await.is_err());
        user.net.mend();
        let Ok(group) = user.client.found(&world.first, "Mine", Policy::SinceJoin).await else {
            return;
        };
        let stream = group.id().stream();
        let secret = group.send_text(stream, "before anyone came").await.unwrap().position();
        let link = group.invite(&[stream], hour, None).await.unwrap();
        let newcomer = world.homeless().client;
        newcomer.join(&link, &View::default()).await.unwrap();
        let floor = group.member(stream, newcomer.user()).await.unwrap().unwrap().floor;
        assert!(
            floor > secret,
            "a newcomer to a group founded with since-join reads from position {floor}"
        );
    });
}
