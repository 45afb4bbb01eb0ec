//! A home tells its user of a later tenure before it waits on anyone.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
fn a_user_whose_home_knows_the_new_chain_takes_no_receipt_from_the_former_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();

        // The former authority goes on as if it had never handed off, and the new one is down.
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(seconds(600)).await;
        scene.first.restore(&before).await;
        second.crash_all();

        let sent = user.group.send_text(scene.stream, "not saved").await;
        assert_eq!(sent.ok().map(|receipt| receipt.header().tenure), None);
        assert_eq!(user.group.chain().unwrap().current().number, 1);
        second.start_all().await;
        assert_eq!(user.group.send_text(scene.stream, "saved").await.unwrap().header().tenure, 1);
    });
}
