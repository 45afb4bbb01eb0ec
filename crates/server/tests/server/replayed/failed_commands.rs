//! A bug in applying one group's command stops at most that group.

use futures::future::{join, join_all};
use guildhall_machine::planted::{self, Fault};
use guildhall_protocol::{Content, Policy};

use crate::harness::*;

#[test]
fn a_command_that_panics_is_undone_and_holds_only_its_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, member) = (&scene.first, scene.member().await);
        scene.circle(&[&member]).await;
        let other = scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
        let before = ids(&history(&scene.owner, scene.stream).await);

        planted::set(Some(Fault::PanicInRemoval));
        // So each replica applies the other group's writes in one batch with the kick.
        site.each(|node| node.set_disk_delay(ms(20), ms(20)));
        let post = async |number| {
            sleep(ms(number)).await;
            other.send_text(other.id().stream(), "beside it").await.unwrap();
        };
        let kick = async {
            sleep(ms(50)).await;
            scene.owner.write(scene.stream, Content::Kick { user: member.id }).await.unwrap_err();
        };
        join(join_all((0..100).map(post)), kick).await;
        let keeper = Keeper::new(&scene.world, "keeper", site);
        for _ in 0..2 {
            site.settle().await;
            keeper.back_up().await.expect("an undoing is no rollback");
            assert!(site.statuses().iter().all(|it| (it.groups, it.held_groups) == (1, 1)));
            assert!(site.is_in_phase("held: one of its commands met a bug"));
            assert!((1..3).all(|replica| site.server(replica).fields() == site.server(0).fields()));
            assert_eq!(texts(&history(&other, other.id().stream()).await).len(), 100);
            site.crash_all();
            site.start_all().await;
        }

        planted::set(None);
        site.server(site.leader()).reopen(true).await.unwrap();
        assert_eq!(ids(&history(&member.group, scene.stream).await)[..before.len()], before);
        scene.owner.write(scene.stream, Content::Kick { user: member.id }).await.unwrap();
        scene.audit().await;
    });
}
