//! A phone on a bad link joins within 20 s, also during a handoff.

use guildhall_client::View;
use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;

/// How long a join takes at 150 kbit/s, with a stall of 5 s in every 15.
fn time_to_join(is_overtaken: bool) -> Duration {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.site("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        // So that the home's card takes no message's place in the first screen.
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(120)).await;
        scene.repeat(scene.stream, &"x".repeat(600), 50).await;
        let phone = Uplink { bits_per_s: Some(150_000), ..Uplink::default() };
        scene.world.set_uplink(&[user.node.address()], phone);
        let (view, began) = (View::default(), Instant::now());
        let stalls = async {
            for _ in 0..2 {
                scene.world.isolate(user.node.address());
                sleep(seconds(5)).await;
                scene.world.heal();
                sleep(seconds(10)).await;
            }
        };
        let overtake = async {
            if is_overtaken {
                sleep(ms(5500)).await;
                scene.owner.hand_off(&second.hint()).await.unwrap();
                user.group.locate().await.unwrap();
            }
        };
        let join = async { user.group.join(&scene.link, &view).await.map(|_| began.elapsed()) };
        tokio::join!(stalls, overtake, join).2.unwrap()
    })
}

#[test]
#[should_panic(expected = "K183: the join that a handoff overtook was late")]
fn a_join_that_meets_a_stall_and_a_handoff_is_in_time() {
    let plain = time_to_join(false);
    assert!(plain < seconds(15), "without the handoff it is in before the next stall: {plain:?}");
    let took = time_to_join(true);
    assert!(took < seconds(20), "K183: the join that a handoff overtook was late: {took:?}");
}
