//! Two reopenings that hear from nobody differ only by chance.

use guildhall_protocol::Policy;
use guildhall_testhost::World;

use crate::harness::*;

#[test]
#[should_panic(expected = "K721: two reopenings that drew one number share a position")]
fn one_backup_that_is_reopened_twice_shares_no_position_whatever_is_drawn() {
    run(async {
        let world = World::new(1);
        let predictable = Site::new(&world, config("first", 3), true).await;
        let scene = Scene::on(world, predictable, Policy::Full).await;
        scene.first.settle().await;
        let (backup, mut positions) = (vec![scene.first.back_up().remove(2); 3], Vec::new());
        for text in ["one", "other"] {
            scene.first.restore(&backup).await;
            assert_eq!(scene.first.server(0).reopen(true).await.unwrap().len(), 1);
            let device = scene.owner.client().restore(scene.owner.state());
            positions.push(device.send_text(scene.stream, text).await.unwrap().position());
        }
        let is_apart = positions[0] != positions[1];
        assert!(is_apart, "K721: two reopenings that drew one number share a position");
    });
}
