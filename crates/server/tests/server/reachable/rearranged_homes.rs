//! While a home's replicas are being changed, they run with different lists of each other.

use guildhall_protocol::Policy;
use tokio::time::timeout;

use crate::harness::*;

#[test]
fn tails_go_on_at_every_replica_while_one_lists_more_fellows_than_the_others() {
    for (restarted, count) in (0..3).flat_map(|replica| [(replica, 4), (replica, 5)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let mut home = scene.site("home").await;
            let mut users = Vec::new();
            for replica in home.replicas() {
                let user = scene.resident(&home).await;
                for other in home.replicas().filter(|other| *other != replica) {
                    scene.world.cut(user.node.address(), home.node(other).address());
                }
                users.push(user);
            }
            home.crash(restarted);
            home.config.replicas = config("home", count).replicas;
            home.start(restarted).await;
            home.settle().await;
            let mut sessions = Vec::new();
            for user in &users {
                sessions.push(scene.join(user).await);
            }
            sleep(seconds(5)).await;
            let position = scene.say("news").await;
            for session in &mut sessions {
                let heard = timeout(seconds(2), reach(session, scene.stream, position)).await;
                assert!(heard.is_ok(), "K2020: replica {restarted} lists {count}");
            }
            assert!(users.iter().all(|it| !it.tap.has_called(scene.first.key())));
        });
    }
}
