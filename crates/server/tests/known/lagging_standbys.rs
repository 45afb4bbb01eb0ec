//! What still leaves a standby behind.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K1332: the commit is dated too early")]
fn a_group_that_was_rescued_from_a_slow_server_takes_the_true_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, home) = (scene.site("standby").await, scene.home("home").await);
        scene.join(&scene.resident(&home).await).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        [&standby, &home].iter().for_each(|site| site.each(|node| node.set_clock_offset(540)));
        sleep(seconds(30)).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
        sleep(seconds(30)).await;
        let date = scene.owner.send_text(scene.stream, "rescued").await.unwrap().header().time;
        let now = scene.wire(None).now() + 540;
        assert!(date + 60 >= now, "K1332: the commit is dated too early");
    });
}
