//! A standby that takes calls and answers none.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K733: the join waited for the standby")]
fn a_silent_standby_delays_no_newcomer() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        scene.link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        standby.each(|node| node.pause());
        sleep(seconds(20)).await;
        let began = Instant::now();
        scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        assert!(began.elapsed() < ms(800), "K733: the join waited for the standby");
    });
}
