//! A link of a branch that has lost works once its invite is repeated on the one that has won.

use guildhall_client::{Group, Options, View};
use guildhall_protocol::{InviteLink, Policy};

use crate::harness::*;
use crate::stage::*;

/// A group whose standby and a member's home are parted from its server.
struct Split {
    scene: Scene,
    standby: Site,
    _home: Site,
    /// It has the server's backup from before the standby was named.
    keeper: Keeper,
    /// The home's user, who is on the standby's side.
    member: User,
    /// A device of the owner's on the server's side. Her first is on the standby's.
    device: Group,
}

impl Split {
    async fn new() -> Self {
        let scene = Scene::new(Policy::Full).await;
        let (standby, home) = (scene.site("standby").await, scene.home("home").await);
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        let device = scene.device(&key_of("owner"), Options::default());
        for site in [&standby, &home] {
            part(&scene, &scene.first, site);
            site.each(|node| scene.world.cut(device.node.address(), node.address()));
        }
        for user in ["owner:0", member.node.address()] {
            scene.first.each(|node| scene.world.cut(user, node.address()));
        }
        Self { scene, standby, _home: home, keeper, member, device: device.group }
    }

    /// A link of the server's branch, once that has so many more records.
    async fn link_after(&self, renewals: usize) -> InviteLink {
        // Without the operator's word the lease would run out meanwhile.
        sleep(seconds(20)).await;
        self.scene.first.server(0).confirm_silence().await.unwrap();
        for _ in 0..renewals {
            self.device.hand_off(&self.scene.first.hint()).await.unwrap();
        }
        self.device.invite(&[self.scene.stream], HOUR, None).await.unwrap()
    }

    async fn heal(&self) {
        self.scene.world.heal();
        sleep(seconds(60)).await;
        // The beaten branch must outlast a restart.
        self.scene.first.crash_all();
        self.scene.first.start_all().await;
    }

    /// Whether `link` admits a newcomer. Its invite must, in a link of the branch that has won.
    async fn works_once_repeated(&self, link: &InviteLink) -> bool {
        let (Self { scene, device, .. }, view) = (self, View::default());
        device.snapshot().await.unwrap();
        device.repeat(&device.lost()[0]).await.unwrap().unwrap();
        let new = device.invite(&[scene.stream], HOUR, None).await.unwrap();
        let renewed = InviteLink { invites: link.invites.clone(), ..new };
        scene.user().group.join(&renewed, &view).await.unwrap();
        scene.user().group.join(link, &view).await.is_ok()
    }
}

#[test]
fn a_link_works_whose_branch_is_too_long_for_the_settlement_to_carry() {
    run(async {
        let it = Split::new().await;
        let link = it.link_after(20).await;
        it.scene.owner.rescue(None).await.unwrap();
        it.heal().await;
        it.scene.owner.settle(&it.standby.hint()).await.unwrap();
        assert!(it.works_once_repeated(&link).await, "K1032: the link of a long branch is dead");
    });
}

#[test]
fn a_link_works_whose_branch_a_later_owner_has_settled_away() {
    run(async {
        let it = Split::new().await;
        let link = it.link_after(3).await;
        it.scene.owner.rescue(None).await.unwrap();
        it.scene.owner.pass_ownership(it.scene.stream, it.member.id).await.unwrap();
        it.member.group.snapshot().await.unwrap();
        it.heal().await;
        it.member.group.settle(&it.standby.hint()).await.unwrap();
        let works = it.works_once_repeated(&link).await;
        assert!(works, "K1032: the link of another owner's branch is dead");
    });
}

#[test]
fn a_link_works_whose_branch_has_lost_with_no_settlement() {
    run(async {
        let it = Split::new().await;
        it.keeper.restore(&it.scene.first, &[0]).await;
        it.scene.first.server(0).reopen(true).await.unwrap();
        it.scene.first.server(0).confirm_silence().await.unwrap();
        let link = it.link_after(0).await;
        it.scene.owner.rescue(None).await.unwrap();
        it.heal().await;
        let works = it.works_once_repeated(&link).await;
        assert!(works, "K1032: the link of an operator's branch is dead");
    });
}
