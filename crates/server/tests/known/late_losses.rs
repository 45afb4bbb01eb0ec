//! A write that meets a leap of time.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K925: the write failed at the leap")]
fn a_write_just_after_the_time_has_caught_up_with_an_outage_lands() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.crash_all();
        sleep(HOUR).await;
        scene.first.start_all().await;
        for _ in 0..20 {
            let sent = scene.owner.send_text(scene.stream, "steadily").await;
            assert!(sent.is_ok(), "K925: the write failed at the leap");
            sleep(seconds(10)).await;
        }
    });
}
