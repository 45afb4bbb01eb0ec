//! One replica that is out of reach must cost users no more than the time to go around it.

use guildhall_protocol::Policy;

use crate::harness::*;

/// Release 0.1.0 noticed within 10 s.
#[test]
#[should_panic(expected = "K56: the tail stayed at a frozen replica for 20 s")]
fn an_idle_tail_soon_leaves_a_replica_that_freezes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, user) = (&scene.first, scene.user());
        let mut session = scene.join(&user).await;
        read_for(&mut session, seconds(5)).await;
        let followed = site.replicas().find(|&it| site.status(it).open_tails == 1).unwrap();
        site.node(followed).pause();
        let last = scene.say("news").await;
        let has_come = timeout(seconds(20), reach(&mut session, scene.stream, last)).await.is_ok();
        assert!(has_come, "K56: the tail stayed at a frozen replica for 20 s");
    });
}
