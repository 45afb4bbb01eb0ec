//! A home that has its trunk again should soon have its users' tails again.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K526: the tail is still direct")]
fn a_tail_that_is_opened_as_a_split_ends_is_soon_at_its_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (bystander, member) = (scene.resident(&home).await, scene.resident(&home).await);
        let _keeps_the_trunk = scene.join(&bystander).await;
        scene.join(&member).await;
        part(&scene, &scene.first, &home);
        sleep(seconds(15)).await;
        let mut session = member.group.resume(&View::default()).await.unwrap();
        scene.world.heal();

        read_for(&mut session, seconds(15)).await;
        let tails = || scene.first.statuses().iter().map(|it| it.open_tails).sum::<usize>();
        let soon = tails();
        read_for(&mut session, seconds(75)).await;
        assert_eq!(tails(), 0);
        assert!(soon == 0, "K526: the tail is still direct");
    });
}

#[test]
#[should_panic(expected = "K1430: the write waited at a dead home's front")]
fn a_dead_homes_front_is_left_once_the_authority_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let fronts = Fronts::new(&scene, &home, 1).await;
        let member = fronts.resident(&scene).await;
        scene.join(&member).await;
        // A front's resident begins with no way to the authority, so the first probe fails.
        home.crash_all();
        assert!(member.group.snapshot().await.is_err());
        scene.world.heal();
        let sent = member.group.send_text(scene.stream, "back").await;
        assert!(sent.is_ok(), "K1430: the write waited at a dead home's front");
    });
}
