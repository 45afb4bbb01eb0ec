//! A home that has its trunk again should soon have its users' tails again.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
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
