//! A rescue races another record of the owner's: one server stops, and she says which goes on.

use guildhall_client::{Error, Event, Group, Options, View};
use guildhall_protocol::*;
use guildhall_server::Reopening;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::saved::standbys::Guarded;
use crate::stage::*;

const MINUTE: Duration = seconds(60);

fn serves(site: &Site) -> bool {
    site.statuses().iter().any(|status| status.groups > 0)
}

fn is_disputed(site: &Site) -> bool {
    site.statuses().iter().any(|status| !status.disputed_groups.is_empty())
}

fn lost_texts(group: &Group) -> Vec<Content> {
    group.lost().into_iter().map(|it| it.addressed.entry.content.clone()).collect()
}

impl Guarded {
    /// Cuts `sites` off from the standby and the home. Returns a device of the owner's on their side.
    fn split(&self, sites: &[&Site]) -> Group {
        let device = self.scene.device(&key_of("owner"), Options::default());
        for other in [&self.standby, &self.home] {
            sites.iter().for_each(|site| part(&self.scene, site, other));
            other.each(|node| self.scene.world.cut(device.node.address(), node.address()));
        }
        sites.iter().for_each(|it| it.each(|node| self.scene.world.cut("owner:0", node.address())));
        device.group
    }

    /// The group is handed on and rescued at once. Returns the target, and a member who has written there.
    async fn race_a_handoff(&self) -> (Site, User) {
        let (scene, target) = (&self.scene, self.scene.site("target").await);
        let local = scene.resident(&scene.first).await;
        scene.join(&local).await;
        sleep(seconds(1)).await;
        for other in [&self.standby, &self.home] {
            other.each(|node| scene.world.cut(local.node.address(), node.address()));
        }
        let device = self.split(&[&scene.first, &target]);
        // Without the operator's word the target would have no lease.
        sleep(seconds(20)).await;
        scene.first.server(0).confirm_silence().await.unwrap();
        device.hand_off(&target.hint()).await.unwrap();
        local.group.send_text(scene.stream, "handed").await.unwrap();
        scene.owner.rescue(None).await.unwrap();
        scene.say("rescued").await;
        sleep(5 * MINUTE).await;
        assert!(serves(&target) && serves(&self.standby));
        scene.world.heal();
        (target, local)
    }

    /// The group is passed to the member, and rescued by its former owner.
    async fn race_a_change_of_owner(&self) {
        let device = self.split(&[&self.scene.first]);
        device.pass_ownership(self.scene.stream, self.member.id).await.unwrap();
        self.scene.owner.rescue(None).await.unwrap();
        self.scene.say("rescued").await;
        sleep(5 * MINUTE).await;
        self.scene.world.heal();
    }
}

#[test]
fn a_handoffs_target_stops_beside_a_rescue_and_the_owner_keeps_either_branch() {
    for keeps_rescue in [true, false] {
        run(async {
            let it = Guarded::new().await;
            let (scene, (target, local)) = (&it.scene, it.race_a_handoff().await);
            within(MINUTE, "the target stops", || !serves(&target)).await;
            within(MINUTE, "both say so", || is_disputed(&target) && is_disputed(&it.standby))
                .await;
            assert!(serves(&it.standby) && local.group.snapshot().await.is_err());

            // Neither a restart nor the operator ends that.
            sleep(MINUTE).await;
            target.crash_all();
            target.start_all().await;
            let outcomes = target.server(0).reopen(true).await.unwrap();
            assert_eq!(outcomes, [(scene.owner.id(), Reopening::Disputed)]);

            let branches = scene.owner.branches().await;
            let stopped = Vec::from_iter(branches.iter().filter(|it| it.is_stopped));
            assert_eq!((branches.len(), &stopped[0].server), (2, &Some(target.hint())));
            let mut sides =
                [(&it.standby, &scene.owner, "rescued"), (&target, &local.group, "handed")];
            sides.rotate_left(usize::from(!keeps_rescue));
            let [(kept, winner, saved), (left, loser, lost)] = sides;
            let tenure = scene.owner.settle(&kept.hint()).await.unwrap();
            assert_eq!(scene.owner.settle(&kept.hint()).await, Ok(tenure));

            for group in [winner, loser, &it.member.group, &scene.member().await.group] {
                group.snapshot().await.unwrap();
                assert_eq!(group.chain(), scene.owner.chain());
                assert_eq!(texts(&history(group, scene.stream).await)[200..], [saved]);
            }
            assert_eq!([lost_texts(winner), lost_texts(loser)], [vec![], vec![text(lost)]]);
            sleep(seconds(5)).await;
            assert!(!is_disputed(kept) && !is_disputed(left) && !serves(left));
            assert_eq!(left.status(0).superseded_groups, [scene.owner.id()]);
            left.server(0).drop_stopped(scene.owner.id()).await.unwrap();
            scene.owner.hand_off(&left.hint()).await.unwrap();
            scene.audit().await;
        });
    }
}

#[test]
fn a_session_on_the_branch_that_is_kept_goes_on_through_the_settlement() {
    run(async {
        let it = Guarded::new().await;
        let (target, _) = it.race_a_handoff().await;
        within(MINUTE, "the target stops", || !serves(&target)).await;
        let mut session = it.member.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let read = async {
            while !matches!(session.next().await.unwrap(), Some(Event::Handoff(_))) {}
            session
        };
        let hint = it.standby.hint();
        let (mut session, settled) = tokio::join!(read, it.scene.owner.settle(&hint));
        settled.unwrap();
        reach(&mut session, it.scene.stream, it.scene.say("after").await).await;
    });
}

#[test]
fn a_former_owners_rescue_stops_by_way_of_a_witness_and_only_the_new_owner_settles() {
    for keeps_rescue in [true, false] {
        run(async {
            let it = Guarded::new().await;
            let (scene, heir) = (&it.scene, &it.member.group);
            it.race_a_change_of_owner().await;
            part(scene, &scene.first, &it.standby);
            within(MINUTE, "the standby stops", || !serves(&it.standby)).await;
            assert!(serves(&scene.first));

            let kept = if keeps_rescue { it.standby.hint() } else { scene.first.hint() };
            assert_eq!(scene.owner.settle(&kept).await, Err(Error::Refused(Refusal::NotAllowed)));
            assert!(scene.owner.reopen(Some(&it.standby.hint())).await.is_err());
            assert_eq!(heir.settle(&kept).await.unwrap().owner, it.member.id);
            scene.say("after").await;
            scene.owner.snapshot().await.unwrap();
            assert_eq!(scene.owner.chain(), heir.chain());
            assert_eq!(lost_texts(&scene.owner).is_empty(), keeps_rescue);
            assert_eq!([serves(&it.standby), serves(&scene.first)], [keeps_rescue, !keeps_rescue]);
            heir.set_standing_order(false).await.unwrap();
            scene.audit().await;
        });
    }
}

#[test]
fn rivals_with_no_witness_meet_and_a_server_that_was_tenures_ahead_can_have_the_group_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, target) = (scene.site("standby").await, scene.site("target").await);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(2)).await;
        let device = scene.device(&key_of("owner"), Options::default());
        standby.each(|node| scene.world.cut(device.node.address(), node.address()));
        [&scene.first, &target].iter().for_each(|site| part(&scene, site, &standby));
        device.group.set_standby(None).await.unwrap();
        for _ in 0..5 {
            device.group.hand_off(&target.hint()).await.unwrap();
        }
        assert!(matches!(scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
        scene.owner.rescue_risking_fork(None).await.unwrap();
        sleep(5 * MINUTE).await;
        target.crash_all();
        target.start_all().await;
        scene.world.heal();
        within(MINUTE, "the target stops", || !serves(&target)).await;

        device.group.settle(&standby.hint()).await.unwrap();
        sleep(seconds(5)).await;
        target.server(0).drop_stopped(scene.owner.id()).await.unwrap();
        device.group.hand_off(&target.hint()).await.unwrap();
    });
}

#[test]
fn a_source_whose_release_nobody_heard_sends_its_users_to_the_rescue() {
    for is_target_lost in [false, true] {
        run(async {
            let it = Guarded::new().await;
            let (scene, local) = (&it.scene, it.scene.resident(&it.scene.first).await);
            scene.join(&local).await;
            sleep(seconds(1)).await;
            let owner = scene.owner.client().restore(scene.owner.state());
            let (target, wait) = strand(scene).await;
            wait.abort();
            scene.first.crash_all();
            is_target_lost.then(|| target.crash_all());
            owner.rescue(None).await.unwrap();
            within(MINUTE, "the target drops its copy", || !target.is_in_phase("")).await;
            scene.world.heal();
            scene.first.start_all().await;
            if is_target_lost {
                within(MINUTE, "the source says so", || is_disputed(&scene.first)).await;
                owner.settle(&it.standby.hint()).await.unwrap();
            }
            within(MINUTE, "the source stands down", || scene.first.is_in_phase("stood down"))
                .await;
            sleep(seconds(1)).await;
            local.group.send_text(scene.stream, "hello").await.unwrap();
            assert_eq!(scene.member().await.group.chain(), owner.chain());
            within(MINUTE, "the dispute is over", || !is_disputed(&it.standby)).await;
            scene.first.server(0).drop_stopped(owner.id()).await.unwrap();
        });
    }
}

#[test]
fn a_source_says_that_a_released_group_is_stranded() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_target, wait) = strand(&scene).await;
        wait.abort();
        assert_eq!(scene.first.status(0).stranded_groups, []);
        sleep(MINUTE + seconds(2)).await;
        assert_eq!(scene.first.status(0).stranded_groups, [scene.owner.id()]);
    });
}

#[test]
fn the_owners_client_tells_the_standby_of_a_record_that_the_authority_cannot() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        [&it.standby, &it.home].iter().for_each(|site| part(scene, &scene.first, site));
        scene.owner.set_standing_order(false).await.unwrap();
        // Only a caller who has a record gets an answer that a quorum has confirmed.
        let request = Request::Chain { group: scene.owner.id(), known: 1, last: None };
        let Frame::Chain(filed) = scene.wire(None).call((&it.standby, 0), &request).await else {
            panic!()
        };
        assert_eq!(filed.records, scene.owner.chain().unwrap().records()[1..]);
        scene.owner.pass_ownership(scene.stream, it.member.id).await.unwrap();
        scene.first.crash_all();
        assert_eq!(scene.owner.rescue(None).await, Err(Error::Refused(Refusal::NotAllowed)));
        it.member.group.rescue(Some(&it.standby.hint())).await.unwrap();
    });
}

#[test]
fn a_copy_that_was_reopened_after_the_group_had_left_can_be_dropped() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.settle().await;
        let backup = vec![scene.first.back_up().remove(2); 3];
        let second = scene.hand_off("second").await;
        sleep(MINUTE).await;
        part(&scene, &scene.first, &second);
        scene.first.restore(&backup).await;
        scene.first.server(0).reopen(true).await.unwrap();
        scene.world.heal();
        within(MINUTE, "it says so", || !scene.first.status(0).superseded_groups.is_empty()).await;
        scene.first.server(0).drop_stopped(scene.owner.id()).await.unwrap();
    });
}

#[test]
fn copies_of_the_branch_that_was_left_neither_follow_it_nor_hide_a_standbys_new_copy() {
    run(async {
        let it = Guarded::new().await;
        let (scene, other) = (&it.scene, it.scene.site("other").await);
        let device = it.split(&[&scene.first, &other]);
        device.set_standby(Some(&other.hint())).await.unwrap();
        for _ in 0..5 {
            device.hand_off(&scene.first.hint()).await.unwrap();
        }
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(MINUTE).await;
        assert!(other.is_in_phase("standby: following"));
        device.settle(&it.standby.hint()).await.unwrap();

        device.set_standby(Some(&scene.first.hint())).await.unwrap();
        sleep(seconds(5)).await;
        it.standby.crash_all();
        assert_eq!(device.rescue(None).await.unwrap().number, 3);
        assert!(!other.is_in_phase(""), "the other branch's standby keeps its copy");
    });
}

#[test]
fn a_settlement_at_a_server_that_has_not_met_the_rival_sets_no_position_back() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner) = (&it.scene, &it.scene.owner);
        it.split(&[&scene.first]).set_standby(None).await.unwrap();
        owner.rescue(None).await.unwrap();
        // A first loss draws a number below this.
        while owner.chain().unwrap().current().loss < 1000 {
            it.standby.settle().await;
            it.standby.restore(&vec![it.standby.back_up().remove(2); 3]).await;
            owner.reopen(None).await.unwrap();
        }
        let rescued = scene.say("rescued").await;
        scene.world.heal();
        [&it.standby, &it.home].iter().for_each(|site| part(scene, &scene.first, site));
        assert!(owner.settle(&scene.first.hint()).await.unwrap().first_position() > rescued);
    });
}

#[test]
fn a_beaten_copy_of_the_next_tenure_keeps_its_server_from_no_standby_and_no_handoff() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner, beaten) = (&it.scene, &it.scene.owner, &it.standby);
        it.split(&[&scene.first]).set_standby(None).await.unwrap();
        owner.rescue(None).await.unwrap();
        it.member.group.send_text(scene.stream, "ON THE LEFT BRANCH").await.unwrap();
        owner.hand_off(&beaten.hint()).await.unwrap();
        scene.world.heal();
        sleep(MINUTE).await;
        let named = owner.set_standby(Some(&scene.first.hint())).await;
        assert!(matches!(named, Err(Error::Declined { .. })), "it could never follow");
        owner.settle(&scene.first.hint()).await.unwrap();
        owner.set_standby(Some(&beaten.hint())).await.unwrap();
        within(MINUTE, "a whole copy", || beaten.is_in_phase("standby: following")).await;
        owner.hand_off(&beaten.hint()).await.unwrap();
        beaten.settle().await;
        beaten.crash_all();
        beaten.start_all().await;
        assert_ne!(beaten.files_with(b"ON THE LEFT BRANCH"), []);
        beaten.server(0).drop_stopped(owner.id()).await.unwrap();
        within(MINUTE, "erasure", || beaten.files_with(b"ON THE LEFT BRANCH").is_empty()).await;
        scene.audit().await;
    });
}

#[test]
fn a_member_who_alone_knows_a_record_of_the_lost_server_is_brought_over_by_a_settlement() {
    run(async {
        let it = Guarded::new().await;
        let (scene, stray) = (&it.scene, it.scene.member().await);
        sleep(seconds(1)).await;
        for other in [&it.standby, &it.home] {
            other.each(|node| scene.world.cut(stray.node.address(), node.address()));
        }
        it.split(&[&scene.first]).hand_off(&scene.first.hint()).await.unwrap();
        stray.group.send_text(scene.stream, "renewed").await.unwrap();
        it.rescue().await;
        scene.world.heal();
        stray.group.add_hint(it.standby.hint());
        assert!(stray.group.snapshot().await.is_err());
        assert!(is_disputed(&it.standby));
        scene.owner.settle(&it.standby.hint()).await.unwrap();
        sleep(seconds(25)).await;
        stray.group.send_text(scene.stream, "rescued").await.unwrap();
    });
}

#[test]
fn a_promise_on_a_branch_that_was_settled_away_is_dropped_and_blocks_no_standby() {
    run(async {
        let it = Guarded::new().await;
        let (scene, standby) = (&it.scene, it.standby.hint());
        let far = scene.device(&key_of("owner"), Options::default()).group;
        far.locate().await.unwrap();
        for other in [&it.standby, &it.home] {
            part(scene, &scene.first, other);
            other.each(|node| scene.world.cut("owner:0", node.address()));
        }
        scene.owner.set_standing_order(false).await.unwrap();
        let (third, wait, _) = promise_and_part(scene).await;
        wait.abort();
        scene.first.crash_all();
        far.rescue(Some(&standby)).await.unwrap();
        scene.world.heal();
        part(scene, &scene.first, &third);
        scene.first.start_all().await;
        within(MINUTE, "a dispute", || is_disputed(&it.standby)).await;
        far.settle(&standby).await.unwrap();

        far.set_standby(Some(&third.hint())).await.unwrap();
        sleep(MINUTE).await;
        assert!(!third.is_in_phase("promised"));
        assert!(far.standby().await.unwrap().unwrap().lag.is_some());
    });
}
