//! A founding whose answer is lost, and which nobody repeats.

use futures::StreamExt;
use guildhall_protocol::{Policy, Request};

use crate::harness::*;

#[test]
#[should_panic(expected = "K32: the server keeps a group whose id nobody has")]
fn a_founding_that_is_given_up_leaves_no_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.alter(|called, response| match called.request() {
            Some(Request::Found(_)) => response.skip(usize::MAX).boxed(),
            _ => response,
        });
        let (founder, hint) = (scene.user(), scene.first.hint());
        assert!(founder.group.client().found(&hint, "Lost", Policy::Full).await.is_err());
        assert_eq!(scene.first.status(0).groups, 2);
        sleep(HOUR).await;
        let groups = scene.first.status(0).groups;
        assert!(groups == 1, "K32: the server keeps a group whose id nobody has");
    });
}
