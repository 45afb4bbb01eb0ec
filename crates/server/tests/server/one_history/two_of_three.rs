//! The authority, its standby and its named witness decide who may sign, and no member's home does.

use futures::future::join_all;
use guildhall_client::Error;
use guildhall_host::Route;
use guildhall_protocol::{Frame, Policy, Request};
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest};
use guildhall_server::{Config, Reopening};

use super::leases::confirms;
use super::starts::add_witness;
use crate::harness::*;
use crate::stage::*;

struct Three {
    scene: Scene,
    standby: Site,
    witness: Site,
    /// A member's.
    home: Site,
}

fn name_witness(site: &Site, witness: &Site) {
    let config = Config { witness: Some(witness.hint()), ..site.config.clone() };
    site.replicas()
        .for_each(|replica| site.server(replica).reload(Config { replica, ..config.clone() }));
}

impl Three {
    async fn new() -> Self {
        let scene = Scene::new(Policy::Full).await;
        let (standby, witness) = (scene.site("standby").await, scene.home("witness").await);
        let home = add_witness(&scene, "home").await;
        name_witness(&scene.first, &witness);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(2)).await;
        let it = Self { scene, standby, witness, home };
        it.assert_witness_is(&it.witness).await;
        it
    }

    async fn assert_witness_is(&self, site: &Site) {
        assert_eq!(self.scene.owner.standby().await.unwrap().unwrap().witness, Some(site.key()));
    }

    /// Cuts `site` off from the standby and the owner, either of whom would tell it of a rescue.
    fn estrange(&self, site: &Site) {
        part(&self.scene, site, &self.standby);
        site.each(|node| self.scene.world.cut("owner:0", node.address()));
    }

    async fn assert_first_confirms_nothing(&self, wire: &Wire) {
        let asks = self.scene.first.replicas().map(|replica| confirms(&self.scene, wire, replica));
        assert_eq!(join_all(asks).await, [false; 3]);
    }

    async fn assert_rescue_fails(&self) {
        assert!(matches!(self.scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
        assert_eq!(self.standby.status(0).groups, 0);
    }
}

#[test]
fn a_home_on_the_old_servers_side_renews_no_lease() {
    run(async {
        let it = Three::new().await;
        let wire = it.scene.wire(None);
        [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
        it.scene.owner.rescue(None).await.unwrap();
        for _ in 0..10 {
            it.assert_first_confirms_nothing(&wire).await;
            sleep(seconds(10)).await;
        }
    });
}

#[test]
fn a_rescue_that_has_failed_never_takes_effect_and_the_witness_renews_again() {
    run(async {
        let it = Three::new().await;
        part(&it.scene, &it.scene.first, &it.standby);
        // The witness gives its word, which never arrives.
        it.standby
            .each(|node| it.scene.world.cut_one_way(it.witness.node(0).address(), node.address()));
        it.assert_rescue_fails().await;
        it.scene.world.heal();
        sleep(seconds(180)).await;
        assert_eq!(it.standby.status(0).groups, 0);
        it.standby.crash_all();
        sleep(seconds(30)).await;
        assert_eq!(
            it.scene.owner.send_text(it.scene.stream, "x").await.unwrap().header().tenure,
            0
        );
    });
}

#[test]
fn a_rescue_whose_call_has_died_is_cancelled() {
    run(async {
        let it = Three::new().await;
        part(&it.scene, &it.scene.first, &it.standby);
        let _ = tokio::time::timeout(seconds(2), it.scene.owner.rescue(None)).await;
        it.standby.crash_all();
        it.standby.start_all().await;
        sleep(seconds(12)).await;
        it.assert_first_confirms_nothing(&it.scene.wire(None)).await;
        sleep(seconds(25)).await;
        assert_eq!(
            it.scene.owner.send_text(it.scene.stream, "x").await.unwrap().header().tenure,
            0
        );
    });
}

#[test]
fn without_the_witness_a_rescue_takes_the_old_servers_word_or_the_owners_risk() {
    for is_reached in [true, false] {
        run(async {
            let it = Three::new().await;
            it.witness.crash_all();
            if is_reached {
                it.scene.owner.rescue(None).await.unwrap();
                return it.assert_first_confirms_nothing(&it.scene.wire(None)).await;
            }
            it.scene.first.crash_all();
            it.assert_rescue_fails().await;
            it.scene.owner.rescue_risking_fork(None).await.unwrap();
            it.scene.say("rescued").await;
        });
    }
}

/// K723
#[test]
fn a_server_with_no_third_is_not_rescued_from_while_it_may_sign() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        part(&scene, &scene.first, &standby);
        assert!(matches!(scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
        standby.server(0).reopen(true).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(standby.status(0).groups, 0);
        scene.say("it goes on without its standby").await;
    });
}

/// K61
#[test]
fn a_source_that_goes_back_to_just_before_its_handoff_is_told_so_by_its_witness() {
    run(async {
        let (scene, _witness) = Scene::witnessed().await;
        let second = scene.site("second").await;
        let absent = scene.member().await;
        // Just after a tick, so that the next comes too late.
        sleep(seconds(21)).await;
        let disks = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(ms(100)).await;
        part(&scene, &scene.first, &second);
        scene.first.restore(&disks).await;
        assert!(absent.group.send_text(scene.stream, "late").await.is_err());
    });
}

#[test]
fn a_dead_standby_and_a_strangers_dead_home_stop_nothing() {
    run(async {
        let it = Three::new().await;
        [&it.standby, &it.home].into_iter().for_each(Site::crash_all);
        sleep(seconds(60)).await;
        it.scene.say("served").await;
        it.scene.owner.set_standby(None).await.unwrap();
        sleep(seconds(1)).await;
        it.witness.crash_all();
        sleep(seconds(60)).await;
        it.scene.say("the witness has stored the dismissal").await;
    });
}

#[test]
fn a_dismissal_that_nobody_has_stored_frees_nothing() {
    run(async {
        let it = Three::new().await;
        let (wire, device) =
            (it.scene.wire(None), it.scene.device(&key_of("owner"), <_>::default()));
        device.group.snapshot().await.unwrap();
        for site in [&it.standby, &it.witness, &it.home] {
            part(&it.scene, &it.scene.first, site);
            site.each(|node| it.scene.world.cut(device.node.address(), node.address()));
        }
        it.estrange(&it.scene.first);
        device.group.set_standby(None).await.unwrap();
        it.scene.owner.rescue(None).await.unwrap();
        it.assert_first_confirms_nothing(&wire).await;
    });
}

#[test]
fn a_change_of_witness_counts_once_the_standby_has_stored_it() {
    for is_stored in [true, false] {
        run(async {
            let it = Three::new().await;
            let (wire, new) = (it.scene.wire(None), it.scene.home("new").await);
            if !is_stored {
                part(&it.scene, &it.scene.first, &it.standby);
            }
            name_witness(&it.scene.first, &new);
            sleep(seconds(20)).await;
            it.assert_witness_is(if is_stored { &new } else { &it.witness }).await;
            part(&it.scene, &it.standby, if is_stored { &it.witness } else { &new });
            [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
            it.scene.owner.rescue(None).await.unwrap();
            it.assert_first_confirms_nothing(&wire).await;
        });
    }
}

#[test]
fn a_handoffs_target_keeps_the_witness_until_the_standby_has_stored_its_own() {
    run(async {
        let it = Three::new().await;
        let (target, new) = (it.scene.site("target").await, it.scene.home("new").await);
        name_witness(&target, &new);
        part(&it.scene, &target, &it.standby);
        it.scene.owner.hand_off(&target.hint()).await.unwrap();
        it.scene.say("under the old witness").await;
        part(&it.scene, &target, &it.witness);
        sleep(seconds(20)).await;
        assert!(it.scene.owner.snapshot().await.is_err());
        it.scene.world.heal();
        sleep(seconds(20)).await;
        it.assert_witness_is(&new).await;
        it.scene.say("under the new one").await;
    });
}

#[test]
fn a_witness_that_has_lost_its_word_with_its_disk_renews_nothing() {
    run(async {
        let it = Three::new().await;
        let (wire, keeper) =
            (it.scene.wire(None), Keeper::new(&it.scene.world, "keeper", &it.witness));
        keeper.back_up().await.unwrap();
        [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
        it.scene.owner.rescue(None).await.unwrap();
        keeper.restore(&it.witness, &[0]).await;
        sleep(seconds(30)).await;
        it.assert_first_confirms_nothing(&wire).await;
    });
}

#[test]
fn the_standbys_operator_rescues_the_groups_that_were_signed_ahead_and_no_others() {
    run(async {
        let it = Three::new().await;
        let (scene, mut groups) = (&it.scene, Vec::new());
        for _ in 0..3 {
            let group = scene
                .owner
                .client()
                .found(&scene.first.hint(), "Club", Policy::Full)
                .await
                .unwrap();
            group.set_standby(Some(&it.standby.hint())).await.unwrap();
            sleep(seconds(2)).await;
            group.sign_rescue_ahead().await.unwrap();
            assert!(group.standby().await.unwrap().unwrap().is_signed_ahead);
            groups.push(group);
        }
        // Only a dismissal takes it back.
        groups[0].set_standby(None).await.unwrap();
        groups[0].set_standby(Some(&it.standby.hint())).await.unwrap();
        groups[1].set_standing_order(false).await.unwrap();
        sleep(seconds(2)).await;
        scene.first.crash_all();
        let outcomes = it.standby.server(1).rescue(scene.first.key(), false).await.unwrap();
        assert_eq!(outcomes.len(), 4);
        for (group, outcome) in outcomes {
            match groups[1..].iter().find(|it| it.id() == group) {
                Some(group) => assert_eq!(
                    group.send_text(group.id().stream(), "x").await.unwrap().header().tenure,
                    1
                ),
                None => assert!(matches!(outcome, Reopening::NeedsOwner { .. })),
            }
        }
    });
}

/// K1591
#[test]
fn the_operators_rescue_leaves_out_a_group_that_the_standby_blocks() {
    for blocks_owner in [false, true] {
        run(async {
            let Three { scene, standby, .. } = &Three::new().await;
            scene.owner.sign_rescue_ahead().await.unwrap();
            sleep(seconds(2)).await;
            let (server, reason) = (standby.server(0), Some(String::new()));
            let admin = server.admin().await.unwrap();
            match blocks_owner {
                true => drop(
                    admin
                        .block_users(&[key_of("owner").public().to_string()], reason)
                        .await
                        .unwrap(),
                ),
                false => {
                    _ = admin.block_group(&scene.owner.id().to_string(), reason).await.unwrap()
                }
            }
            scene.first.crash_all();
            let outcomes = server.rescue(scene.first.key(), false).await.unwrap();
            assert!(
                !matches!(outcomes[..], [] | [(_, Reopening::Reopened { .. })]),
                "{outcomes:?}"
            );
            scene.first.start_all().await;
            sleep(seconds(15)).await;
            scene.say("it goes on where it was").await;
        });
    }
}

#[test]
fn a_source_that_is_restored_from_before_its_handoff_gives_no_word_for_a_rescue() {
    for is_backup in [true, false] {
        run(async {
            let mut it = Three::new().await;
            it.scene.first.config.witness = Some(it.witness.hint());
            let (scene, first) = (&it.scene, &it.scene.first);
            let (target, keeper) =
                (scene.site("target").await, Keeper::new(&scene.world, "keeper", first));
            scene.owner.sign_rescue_ahead().await.unwrap();
            sleep(seconds(2)).await;
            keeper.back_up().await.unwrap();
            let disks = first.back_up();
            it.standby.crash_all();
            scene.owner.hand_off(&target.hint()).await.unwrap();
            for other in [&target, &it.witness, &it.home] {
                [first, &it.standby].into_iter().for_each(|site| part(scene, site, other));
            }
            match is_backup {
                true => {
                    keeper.restore(first, &[0]).await;
                    first.server(0).confirm_silence().await.unwrap();
                }
                false => first.restore(&disks).await,
            }
            it.standby.start_all().await;
            sleep(seconds(10)).await;
            let outcomes = it.standby.server(0).rescue(first.key(), false).await.unwrap();
            assert!(matches!(outcomes[..], [(_, Reopening::Unfenced { .. })]), "{outcomes:?}");
            scene.say("the target goes on alone").await;
        });
    }
}

/// K1591
#[test]
fn a_restored_source_with_no_witness_gives_no_word_for_a_rescue() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, target) = (scene.site("standby").await, scene.site("target").await);
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(2)).await;
        scene.owner.sign_rescue_ahead().await.unwrap();
        sleep(seconds(2)).await;
        keeper.back_up().await.unwrap();
        standby.crash_all();
        scene.owner.hand_off(&target.hint()).await.unwrap();
        [&scene.first, &standby].into_iter().for_each(|site| part(&scene, site, &target));
        keeper.restore(&scene.first, &[0]).await;
        standby.start_all().await;
        sleep(seconds(10)).await;
        standby.server(0).rescue(scene.first.key(), false).await.unwrap();
        assert_eq!(target.status(0).groups, 1);
        assert_eq!(standby.status(0).groups, 0, "K1591: the rescue serves beside the target");
    });
}

/// K1592
#[test]
fn the_operators_word_on_silence_frees_no_group_whose_witness_refuses() {
    run(async {
        let it = Three::new().await;
        let (wire, first) = (it.scene.wire(None), &it.scene.first);
        [first, &it.home, &it.witness].into_iter().for_each(|site| {
            site.each(|node| it.scene.world.cut("owner:0", node.address()));
        });
        [first, &it.home].into_iter().for_each(|site| it.estrange(site));
        it.scene.owner.rescue(None).await.unwrap();
        sleep(seconds(10)).await;
        assert_eq!(first.status(0).groups, 1);
        first.server(0).confirm_silence().await.unwrap();
        it.assert_first_confirms_nothing(&wire).await;
    });
}

/// K1593
#[test]
fn a_witness_that_goes_back_to_before_its_word_renews_nothing_until_its_start_is_recorded() {
    run(async {
        let mut it = Three::new().await;
        let (wire, its_own) = (it.scene.wire(None), it.scene.home("its-own").await);
        it.witness.config.witness = Some(its_own.hint());
        name_witness(&it.witness, &its_own);
        sleep(seconds(30)).await;
        let disks = it.witness.back_up();
        [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
        it.scene.owner.rescue(None).await.unwrap();
        it.assert_first_confirms_nothing(&wire).await;
        its_own.crash_all();
        it.witness.restore(&disks).await;
        for _ in 0..5 {
            sleep(seconds(3)).await;
            assert!(!confirms(&it.scene, &wire, 0).await, "K1593: the old server gave a receipt");
        }
    });
}

/// K1774
#[test]
fn a_server_that_names_the_standby_as_its_witness_takes_a_home() {
    run(async {
        let it = Three::new().await;
        name_witness(&it.scene.first, &it.standby);
        sleep(seconds(20)).await;
        it.assert_witness_is(&it.home).await;
        it.scene.first.crash_all();
        it.scene.owner.rescue(None).await.unwrap();
    });
}

/// K1770: a standby of another release rescues without asking for anybody's word.
#[test]
fn in_each_order_of_upgrades_a_group_goes_on_and_its_server_stops_once_it_is_cut_off() {
    use crate::reachable::versions::{Later, upgrade};
    for (is_standby_foreign, is_witness_foreign) in [(false, false), (true, false), (true, true)] {
        for dead in [0, 1] {
            run(async {
                let scene = Scene::new(Policy::Full).await;
                let sites = [scene.site("standby").await, scene.home("witness").await];
                scene.owner.set_standby(Some(&sites[0].hint())).await.unwrap();
                sleep(seconds(5)).await;
                for (site, is_foreign) in sites.iter().zip([is_standby_foreign, is_witness_foreign])
                {
                    is_foreign.then(|| upgrade(site, Later::Incompatible));
                }
                name_witness(&scene.first, &sites[1]);
                let (wire, case) =
                    (scene.wire(None), (is_standby_foreign, is_witness_foreign, dead));
                sleep(seconds(15)).await;
                assert!(confirms(&scene, &wire, 0).await, "{case:?}");
                for (cut, signs) in [(dead, !is_standby_foreign || dead == 1), (1 - dead, false)] {
                    part(&scene, &scene.first, &sites[cut]);
                    for wait_s in [11, 60] {
                        sleep(seconds(wait_s)).await;
                        assert_eq!(confirms(&scene, &wire, 0).await, signs, "K1770: {case:?}");
                    }
                }
                scene.first.server(0).confirm_silence().await.unwrap();
                sleep(seconds(30)).await;
                scene.say("on the operator's word").await;
            });
        }
    }
}

#[test]
fn a_standby_rescues_from_no_server_of_another_release_and_is_fenced_once_both_speak_one() {
    use crate::reachable::versions::{Later, upgrade};
    for is_server_foreign in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (standby, witness) = (scene.site("standby").await, scene.home("witness").await);
            scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
            sleep(seconds(5)).await;
            if is_server_foreign {
                upgrade(&scene.first, Later::Incompatible);
                assert!(matches!(scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
                return assert_eq!(standby.status(0).groups, 0);
            }
            upgrade(&standby, Later::Incompatible);
            name_witness(&scene.first, &witness);
            sleep(seconds(30)).await;
            standby.crash_all();
            standby.start_all().await;
            sleep(seconds(15)).await;
            part(&scene, &scene.first, &standby);
            let wire = scene.wire(None);
            scene.first.each(|node| scene.world.cut("owner:0", node.address()));
            scene.owner.rescue(None).await.unwrap();
            assert!(!confirms(&scene, &wire, 0).await);
        });
    }
}

#[test]
fn a_rescue_that_is_signed_ahead_outlasts_a_handoff_and_ends_with_its_owner() {
    for is_passed_on in [false, true] {
        run(async {
            let it = Three::new().await;
            let (scene, heir) = (&it.scene, it.scene.member().await);
            scene.owner.sign_rescue_ahead().await.unwrap();
            let target = scene.site("target").await;
            scene.owner.hand_off(&target.hint()).await.unwrap();
            scene.say("moved").await;
            if is_passed_on {
                scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
            }
            sleep(seconds(10)).await;
            target.crash_all();
            let outcomes = it.standby.server(0).rescue(target.key(), false).await.unwrap();
            if is_passed_on {
                return assert!(matches!(outcomes[..], [(_, Reopening::NeedsOwner { .. })]));
            }
            assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
            assert_eq!(scene.owner.send_text(scene.stream, "x").await.unwrap().header().tenure, 2);
            scene.member().await;
            scene.audit().await;
        });
    }
}

/// K1332
#[test]
fn a_group_that_is_rescued_from_a_slow_server_takes_the_time_that_its_owner_or_witness_confirms() {
    for (is_owners, is_witnesses) in [(true, false), (false, true), (false, false)] {
        run(async {
            let it = Three::new().await;
            let scene = &it.scene;
            let sites = [&it.standby].into_iter().chain(is_witnesses.then_some(&it.witness));
            sites.for_each(|site| site.each(|node| node.set_clock_offset(540)));
            let device = scene.device(&key_of("owner"), <_>::default());
            device.node.set_clock_offset(if is_owners { 540 } else { 0 });
            device.group.standby().await.unwrap();
            sleep(seconds(30)).await;
            scene.first.crash_all();
            device.group.rescue(None).await.unwrap();
            let date = device.group.send_text(scene.stream, "rescued").await.unwrap().header().time;
            let is_caught_up = date + 10 >= scene.wire(None).now() + 540;
            assert_eq!(is_caught_up, is_owners || is_witnesses, "{is_owners}, {is_witnesses}");
        });
    }
}

/// K1775
#[test]
fn a_dismissal_during_a_rescue_leaves_the_group_served_while_its_standby_is_cut_off() {
    run(async {
        let it = Three::new().await;
        let device = it.scene.device(&key_of("owner"), <_>::default());
        // It thus knows where to tell the standby.
        device.group.standby().await.unwrap();
        part(&it.scene, &it.scene.first, &it.standby);
        let dismiss = async {
            sleep(seconds(2)).await;
            device.group.set_standby(None).await.unwrap();
        };
        tokio::join!(it.scene.owner.rescue(None), dismiss).0.unwrap_err();
        sleep(seconds(15)).await;
        assert!(confirms(&it.scene, &it.scene.wire(None), 0).await, "K1775: nobody serves");
        it.witness.crash_all();
        sleep(seconds(30)).await;
        it.scene.say("it needs no lease any more").await;
    });
}

/// K1593
#[test]
fn a_witness_or_a_standby_that_goes_back_is_told_so_by_its_own_witness_and_renews_nothing() {
    for is_witness in [true, false] {
        run(async {
            let mut it = Three::new().await;
            let (wire, its_own) = (it.scene.wire(None), it.scene.home("its-own").await);
            let site = if is_witness { &mut it.witness } else { &mut it.standby };
            site.config.witness = Some(its_own.hint());
            name_witness(site, &its_own);
            sleep(seconds(30)).await;
            let disks = site.back_up();
            [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
            it.scene.owner.rescue(None).await.unwrap();
            if is_witness {
                it.witness.restore(&disks).await;
            } else {
                its_own.each(|node| node.pause());
                it.standby.restore(&disks).await;
                it.scene.world.heal();
                [&it.scene.first, &it.standby]
                    .into_iter()
                    .for_each(|site| part(&it.scene, site, &it.home));
            }
            for round in 0..10 {
                sleep(seconds(3)).await;
                assert!(!confirms(&it.scene, &wire, 0).await, "{is_witness}, {round}");
                if round == 4 && !is_witness {
                    its_own.each(|node| node.resume());
                }
            }
        });
    }
}

/// K1821
#[test]
fn a_standby_can_rescue_as_soon_as_it_says_that_its_copy_is_whole() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_home, standby) = (add_witness(&scene, "home").await, scene.site("standby").await);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        while scene.owner.standby().await.unwrap().unwrap().lag.is_none() {
            sleep(ms(1)).await;
        }
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
    });
}

/// K1944
#[test]
fn a_rescue_of_one_servers_groups_leaves_those_that_it_has_handed_on() {
    run(async {
        let it = Three::new().await;
        let (scene, target) = (&it.scene, it.scene.site("target").await);
        name_witness(&target, &it.witness);
        scene.owner.sign_rescue_ahead().await.unwrap();
        sleep(seconds(2)).await;
        [&scene.first, &target].into_iter().for_each(|site| part(scene, site, &it.standby));
        it.standby.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.hand_off(&target.hint()).await.unwrap();
        scene.first.crash_all();
        scene.say("saved at the target").await;
        sleep(seconds(3)).await;
        it.standby.server(0).rescue(scene.first.key(), false).await.unwrap();
        assert_eq!(it.standby.status(0).groups, 0, "K1944: a healthy successor has lost the group");
        scene.say("the target goes on").await;
    });
}

/// K1820
#[test]
fn the_owner_goes_back_to_an_earlier_copy_only_if_she_takes_the_risk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        scene.join(&scene.resident(&home).await).await;
        // The source keeps its copy until all three have the group.
        second.crash(2);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let local = scene.member().await;
        for site in [&scene.first, &home] {
            part(&scene, &second, site);
            site.each(|node| scene.world.cut(local.node.address(), node.address()));
        }
        second.each(|node| scene.world.cut("owner:0", node.address()));
        let refused = scene.owner.reopen(Some(&scene.first.hint())).await;
        assert_eq!(refused.err(), Some(Error::Stopped { server: scene.first.key() }));
        local.group.send_text(scene.stream, "saved").await.unwrap();
        assert_eq!(scene.owner.chain().unwrap().current().server, second.key());
        second.crash_all();
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
    });
}

/// K1593
#[test]
fn a_witness_or_a_standby_that_goes_back_with_no_witness_of_its_own_renews_nothing() {
    for is_witness in [true, false] {
        run(async {
            let it = Three::new().await;
            let (wire, site) =
                (it.scene.wire(None), [&it.standby, &it.witness][usize::from(is_witness)]);
            sleep(seconds(30)).await;
            let disks = site.back_up();
            [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
            it.scene.owner.rescue(None).await.unwrap();
            site.crash_all();
            if !is_witness {
                it.scene.world.heal();
                [&it.scene.first, site]
                    .into_iter()
                    .for_each(|site| part(&it.scene, site, &it.home));
            }
            site.restore(&disks).await;
            for round in 0..10 {
                sleep(seconds(3)).await;
                assert!(!confirms(&it.scene, &wire, 0).await, "{is_witness}, {round}");
            }
        });
    }
}

#[test]
fn a_witness_that_restarts_renews_beside_a_dead_standby_only_if_it_names_a_witness() {
    for has_own in [true, false] {
        run(async {
            let mut it = Three::new().await;
            it.witness.config.witness = has_own.then(|| it.home.hint());
            it.witness.server(0).reload(it.witness.config.clone());
            sleep(seconds(15)).await;
            it.standby.crash_all();
            it.witness.stop_all().await;
            it.witness.start_all().await;
            sleep(seconds(30)).await;
            assert_eq!(confirms(&it.scene, &it.scene.wire(None), 0).await, has_own);
            it.scene.first.server(0).confirm_silence().await.unwrap();
            it.scene.say("served").await;
        });
    }
}

/// As one of 0.6.0 does, the standby goes on with nobody's word. The old server still reaches its witness.
async fn rescued_by_an_earlier_release() -> (Three, Wire) {
    let it = Three::new().await;
    let wire = it.scene.wire(None);
    [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
    part(&it.scene, &it.standby, &it.witness);
    it.scene.owner.rescue_risking_fork(None).await.unwrap();
    crate::reachable::versions::set_back(&it.standby, &it.scene.first);
    (it, wire)
}

/// K1770: release 0.6.0 makes this call again and again for 12 s before its rescue serves.
#[test]
fn a_server_stands_down_when_a_standby_of_the_earlier_release_shows_it_a_rescue() {
    run(async {
        let (it, wire) = rescued_by_an_earlier_release().await;
        let (chain, standby) = (it.scene.owner.chain().unwrap(), Some(it.standby.key()));
        let shown = Request::Compare { group: chain.group(), chain: Some(chain.part(0, None)) };
        let answer = it.scene.wire(standby).call((&it.scene.first, 0), &shown).await;
        assert!(matches!(answer, Frame::Branches { .. }), "{answer:?}");
        it.assert_first_confirms_nothing(&wire).await;
    });
}

/// K1770
#[test]
fn it_asks_such_a_standby_itself_once_a_cut_has_ended() {
    run(async {
        let (it, wire) = rescued_by_an_earlier_release().await;
        sleep(seconds(60)).await;
        it.scene.world.heal();
        it.scene.first.each(|node| it.scene.world.cut("owner:0", node.address()));
        [&it.home, &it.witness].into_iter().for_each(|site| it.estrange(site));
        sleep(seconds(60)).await;
        it.assert_first_confirms_nothing(&wire).await;
    });
}

/// A stated limit: behind the cut, a standby that has rescued and a dead one are alike.
#[test]
#[should_panic(expected = "K1770: both servers give receipts")]
fn a_server_stops_once_a_standby_of_the_earlier_release_has_rescued_behind_a_cut() {
    run(async {
        let (it, wire) = rescued_by_an_earlier_release().await;
        sleep(seconds(30)).await;
        assert!(!confirms(&it.scene, &wire, 0).await, "K1770: both servers give receipts");
    });
}

/// The witness names no witness of its own, and forgets its word, or else a dismissal.
async fn forks_when_the_witness_goes_back(forgets_word: bool) -> bool {
    let it = Three::new().await;
    let (wire, device) = (it.scene.wire(None), it.scene.device(&key_of("owner"), <_>::default()));
    device.group.snapshot().await.unwrap();
    [&it.scene.first, &it.home].into_iter().for_each(|site| it.estrange(site));
    it.standby.each(|node| it.scene.world.cut(device.node.address(), node.address()));
    if forgets_word {
        it.witness.stop_all().await;
        let disks = it.witness.back_up();
        it.witness.start_all().await;
        it.scene.owner.rescue(None).await.unwrap();
        part(&it.scene, &it.standby, &it.witness);
        it.witness.restore(&disks).await;
    } else {
        let disks = it.witness.back_up();
        device.group.set_standby(None).await.unwrap();
        sleep(seconds(10)).await;
        part(&it.scene, &it.scene.first, &it.witness);
        it.witness.restore(&disks).await;
        if it.scene.owner.rescue(None).await.is_err() {
            return false;
        }
    }
    sleep(seconds(15)).await;
    confirms(&it.scene, &wire, 0).await
}

#[test]
fn a_witness_with_nobody_to_ask_that_goes_back_to_a_clean_stop_renews_nothing() {
    assert!(!run(forks_when_the_witness_goes_back(true)), "K1593: a word was forgotten");
}

#[test]
#[should_panic(expected = "K1593: a dismissal was forgotten")]
fn nor_does_one_that_goes_back_to_before_a_dismissal_give_its_word() {
    assert!(!run(forks_when_the_witness_goes_back(false)), "K1593: a dismissal was forgotten");
}

/// The old witness keeps its row, since it was away when it was replaced.
#[test]
#[should_panic(expected = "K1593: a change of witness was forgotten")]
fn a_standby_that_goes_back_to_before_a_change_of_witness_does_not_rescue_by_the_old_one() {
    run(async {
        let it = Three::new().await;
        let (wire, new) = (it.scene.wire(None), it.scene.home("new").await);
        let disks = it.standby.back_up();
        it.witness.stop_all().await;
        name_witness(&it.scene.first, &new);
        sleep(seconds(30)).await;
        it.assert_witness_is(&new).await;
        [&it.scene.first, &it.home, &new].into_iter().for_each(|site| it.estrange(site));
        it.standby.restore(&disks).await;
        it.witness.start_all().await;
        sleep(seconds(10)).await;
        let has_forked =
            it.scene.owner.rescue(None).await.is_ok() && confirms(&it.scene, &wire, 0).await;
        assert!(!has_forked, "K1593: a change of witness was forgotten");
    });
}

/// K2142. The first home keeps its row, since it was away when it was passed over.
#[test]
fn a_backup_from_before_a_change_of_home_is_not_reopened_while_the_standby_is_cut_off() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, old) = (scene.site("standby").await, add_witness(&scene, "old").await);
        let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        keeper.back_up().await.unwrap();
        let new = add_witness(&scene, "new").await;
        old.stop_all().await;
        sleep(seconds(120)).await;
        assert_eq!(scene.owner.standby().await.unwrap().unwrap().witness, Some(new.key()));
        for other in [&standby, &new] {
            [site, &old].into_iter().for_each(|site| part(&scene, site, other));
        }
        old.start_all().await;
        keeper.restore(site, &[0]).await;
        let refused = scene.owner.reopen(Some(&site.hint())).await;
        assert_eq!(refused.err(), Some(Error::Stopped { server: site.key() }));
        scene.world.heal();
        scene.owner.reopen(Some(&site.hint())).await.unwrap();
    });
}

/// K2143
#[test]
fn a_witness_that_is_no_home_gives_no_word_against_a_server_that_has_handed_the_group_on() {
    for is_risked in [false, true] {
        run(async {
            let it = Three::new().await;
            let (scene, target) = (&it.scene, it.scene.site("target").await);
            name_witness(&target, &it.witness);
            scene.owner.sign_rescue_ahead().await.unwrap();
            sleep(seconds(2)).await;
            [&scene.first, &target, &it.home]
                .into_iter()
                .for_each(|site| part(scene, site, &it.standby));
            it.standby.each(|node| scene.world.cut("owner:0", node.address()));
            scene.owner.hand_off(&target.hint()).await.unwrap();
            scene.first.crash_all();
            sleep(seconds(3)).await;
            let outcomes = it.standby.server(0).rescue(scene.first.key(), is_risked).await.unwrap();
            assert_eq!(outcomes, [(scene.owner.id(), Reopening::HandedOn)]);
            scene.say("the target goes on").await;
        });
    }
}

/// K2142
#[test]
fn a_backup_from_before_the_standbys_lease_is_not_reopened_while_that_is_cut_off() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, witness) = (scene.site("standby").await, scene.home("witness").await);
        let (_home, site) = (add_witness(&scene, "home").await, &scene.first);
        let keeper = Keeper::new(&scene.world, "keeper", site);
        keeper.back_up().await.unwrap();
        name_witness(site, &witness);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        part(&scene, site, &standby);
        keeper.restore(site, &[0]).await;
        let refused = scene.owner.reopen(Some(&site.hint())).await;
        assert_eq!(refused.err(), Some(Error::Stopped { server: site.key() }));
        scene.owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
    });
}

/// K2147
#[test]
fn nor_is_it_on_the_word_of_a_home_that_has_not_heard_of_the_standby() {
    for is_rescued in [true, false] {
        run(async {
            let mut scene = Scene::new(Policy::Full).await;
            let (standby, witness) = (scene.site("standby").await, scene.home("witness").await);
            let home = add_witness(&scene, "home").await;
            scene.first.config.witness = Some(witness.hint());
            let site = &scene.first;
            name_witness(site, &witness);
            let keeper = Keeper::new(&scene.world, "keeper", site);
            keeper.back_up().await.unwrap();
            home.crash_all();
            scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
            sleep(seconds(5)).await;
            site.crash_all();
            if is_rescued {
                scene.owner.rescue(None).await.unwrap();
            }
            [site, &home].into_iter().for_each(|site| part(&scene, site, &standby));
            home.start_all().await;
            keeper.restore(site, &[0]).await;
            let held = [(scene.owner.id(), Reopening::ForgottenStandby)];
            assert_eq!(site.server(0).reopen(false).await.unwrap(), held);
        });
    }
}

/// K2143
#[test]
fn a_word_that_comes_before_the_successors_first_question_takes_no_group_from_it() {
    run(async {
        let it = Three::new().await;
        let (scene, target) = (&it.scene, it.scene.site("target").await);
        scene.owner.sign_rescue_ahead().await.unwrap();
        sleep(seconds(2)).await;
        let cut_off_standby = || {
            let others = [&scene.first, &target, &it.home];
            others.into_iter().for_each(|site| part(scene, site, &it.standby));
            it.standby.each(|node| scene.world.cut("owner:0", node.address()));
        };
        cut_off_standby();
        part(scene, &target, &it.witness);
        _ = timeout(seconds(10), scene.owner.hand_off(&target.hint())).await;
        assert_eq!(target.status(0).groups, 1);
        scene.first.crash_all();
        let mend = async {
            sleep(seconds(2)).await;
            scene.world.heal();
            cut_off_standby();
        };
        let standby = it.standby.server(0);
        let (outcomes, ()) = tokio::join!(standby.rescue(scene.first.key(), false), mend);
        assert_eq!(outcomes.unwrap(), [(scene.owner.id(), Reopening::HandedOn)]);
        scene.say("the target goes on").await;
    });
}

/// K2147
#[test]
fn a_lease_that_another_server_has_made_up_holds_no_restore() {
    use guildhall_server::peers::{Role, Round, lease_names};
    use guildhall_tenure::lease::{Answer, LeaseId, Question, Standing};
    run(async {
        let (scene, witness) = Scene::witnessed().await;
        let _home = add_witness(&scene, "home").await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        let id = LeaseId { name: *lease_names(scene.owner.id(), 9).start(), secret: [7; 16] };
        let (wire, mut echo) = (scene.wire(Some(key_of("stranger").public())), None);
        for _ in 0..2 {
            let questions =
                vec![(id, Question::Renew { standing: Standing::Serving, echo, seat: 0 })];
            let (subjects, ended) = Default::default();
            let round = Round { role: Role::Witness, since: None, questions, subjects, ended };
            let answer =
                wire.raw((&witness, 0), Route::Server, PeerRequest::Leases(round).to_bytes()).await;
            let Some(Heard::Peer(PeerFrame::Leases(reply))) = Heard::from_prefixed(&answer) else {
                panic!()
            };
            echo = if let (Answer::Who(nonce), _) = reply.answers[0] { Some(nonce) } else { None };
        }
        assert_eq!(echo, None, "the witness has no such row");
        keeper.restore(&scene.first, &[0]).await;
        let outcomes = scene.first.server(0).reopen(false).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
    });
}
