//! Nothing erases or passes over a copy that has a text or a circle's commit which the other lacks. A
//! group that has gone back to a stopped copy keeps its names, and can be refilled and backed up.

use guildhall_client::Error;
use guildhall_host::Route;
use guildhall_protocol::{Policy, Problem, Setting};
use guildhall_server::peers::PeerRequest;

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

fn holds(site: &Site, text: &str) -> bool {
    !site.files_with(text.as_bytes()).is_empty()
}

async fn assert_reopening_is_refused(scene: &Scene) {
    let refusal = Error::Declined { server: scene.first.key(), problem: Problem::OlderCopy };
    assert_eq!(scene.owner.reopen(None).await, Err(refusal));
}

/// The group's server is restored from a backup that has all commits, but not the text `DAMAGED`.
/// Returns that one's position too.
async fn restored_with_damage() -> (Guarded, u64) {
    let it = Guarded::new().await;
    let (scene, site) = (&it.scene, &it.scene.first);
    let position = scene.say("DAMAGED").await;
    scene.chatter(150).await;
    sleep(seconds(2)).await;
    let keeper = Keeper::new(&scene.world, "keeper", site);
    keeper.back_up().await.unwrap();
    keeper.rot(b"DAMAGED");
    site.crash_all();
    site.each(|node| node.disk().wipe());
    keeper.lay_out((site, 0), true).await.unwrap();
    site.start_all().await;
    (it, position)
}

/// The standby rescues the group, and its first server keeps a stopped copy.
async fn rescue_leaving_a_copy(Guarded { scene, standby, .. }: &Guarded) {
    sleep(seconds(2)).await;
    part(scene, &scene.first, standby);
    scene.say("only here").await;
    scene.owner.rescue(None).await.unwrap();
    scene.world.heal();
}

#[test]
fn no_reopening_passes_over_a_standby_that_has_texts_which_the_copy_has_lost() {
    run(async {
        let (Guarded { scene, .. }, _) = &restored_with_damage().await;
        assert_reopening_is_refused(scene).await;
        scene.owner.rescue(None).await.unwrap();
        assert!(texts(&history(&scene.owner, scene.stream).await).contains(&"DAMAGED".into()));
    });
}

#[test]
fn a_standby_keeps_the_texts_that_a_reopening_has_lost_until_they_are_purged() {
    run(async {
        let (Guarded { scene, standby, .. }, position) = &restored_with_damage().await;
        scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
        sleep(seconds(120)).await;
        assert!(holds(standby, "DAMAGED"), "the last copy of the text is erased");
        assert_eq!(standby.status(0).superseded_groups, [scene.owner.id()]);
        let block = position / 64 * 64;
        scene.owner.purge(scene.stream, vec![block..block + 64; 1]).await.unwrap();
        sleep(seconds(120)).await;
        assert!(!holds(standby, "DAMAGED") && !holds(standby, "chatter"));
    });
}

#[test]
fn no_reopening_passes_over_a_standby_that_has_more_in_a_circle_of_the_owners() {
    for change in ["a message", "its creation", "her leave"] {
        run(async {
            let Guarded { scene, member, .. } = &Guarded::new().await;
            let circle = scene.circle(&[member]).await;
            let keeper = Keeper::new(&scene.world, "kept", &scene.first);
            keeper.back_up().await.unwrap();
            match change {
                "a message" => drop(member.group.send_text(circle, "later").await.unwrap()),
                "its creation" => drop(scene.circle(&[]).await),
                _ => drop(scene.owner.leave(circle).await.unwrap()),
            }
            sleep(seconds(5)).await;
            keeper.restore(&scene.first, &[0]).await;
            assert_reopening_is_refused(scene).await;
        });
    }
}

#[test]
fn a_replica_and_a_backup_catch_up_once_the_group_has_gone_back_to_a_copy_that_owed_purges() {
    for filler in [0, 140] {
        run(async {
            let it = Guarded::new().await;
            let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
            let name = owner.set_name("REGRETTED name").await.unwrap().position();
            let message = scene.say("REGRETTED message").await;
            scene.chatter(filler).await;
            rescue_leaving_a_copy(&it).await;
            for position in [name, message] {
                owner.retract(scene.stream, position).await.unwrap();
            }
            sleep(seconds(120)).await;
            assert!(!holds(site, "REGRETTED"));
            let keeper = Keeper::new(&scene.world, "kept", site);
            keeper.back_up().await.unwrap();
            site.crash(1);
            it.standby.crash_all();
            owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
            scene.trim_log().await;

            keeper.back_up().await.unwrap();
            site.start_all().await;
            scene.through(site, 1).audit(scene.stream, 1, |_| {}).await.unwrap();
            keeper.check().await.unwrap();
            keeper.restore(site, &[0]).await;
            owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
            scene.audit().await;
        });
    }
}

#[test]
fn going_back_to_a_copy_whose_messages_have_expired_takes_no_former_name_or_topic() {
    run(async {
        let it = Guarded::new().await;
        let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
        for word in ["FORMER", "present"] {
            it.member.group.set_name(&format!("{word} name")).await.unwrap();
            scene.say("EXPIRED").await;
            owner.set(scene.stream, Setting::Topic(format!("{word} topic"))).await.unwrap();
        }
        rescue_leaving_a_copy(&it).await;
        owner.set(scene.stream, Setting::RetentionS(Some(5))).await.unwrap();
        sleep(seconds(120)).await;
        assert!(!holds(site, "EXPIRED"));
        it.standby.crash_all();
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        sleep(seconds(120)).await;
        assert!(holds(site, "FORMER name") && holds(site, "FORMER topic"), "nobody purged them");
        scene.audit().await;
    });
}

#[test]
fn a_restored_target_drops_its_promised_copy_once_the_group_has_gone_to_a_third_server() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let regretted = scene.say("REGRETTED").await;
        let (target, wait, _) = promise_and_part(&scene).await;
        wait.abort();
        let keeper = Keeper::new(&scene.world, "kept", &target);
        keeper.back_up().await.unwrap();
        target.crash_all();
        within(seconds(300), "the abort", || !scene.first.is_in_phase("")).await;
        let _second = scene.hand_off("second").await;
        scene.owner.retract(scene.stream, regretted).await.unwrap();
        keeper.restore(&target, &[0]).await;
        scene.world.heal();
        sleep(seconds(400)).await;
        assert!(!holds(&target, "REGRETTED") && target.status(0).is_well());
    });
}

#[test]
fn a_promised_copy_that_a_loss_passes_over_stays_only_if_it_has_more() {
    for has_more in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let regretted = scene.say("REGRETTED").await;
            scene.say("IN BOTH").await;
            let keeper = Keeper::new(&scene.world, "kept", &scene.first);
            keeper.back_up().await.unwrap();
            if has_more {
                scene.say("AFTER THE BACKUP").await;
            }
            let (target, wait, _) = promise_and_part(&scene).await;
            wait.abort();
            keeper.restore(&scene.first, &[0]).await;
            scene.first.server(0).reopen(true).await.unwrap();
            scene.owner.retract(scene.stream, regretted).await.unwrap();
            scene.world.heal();
            sleep(seconds(120)).await;
            assert!(!holds(&target, "REGRETTED"));
            assert_eq!(holds(&target, "IN BOTH"), has_more);
            assert_eq!(holds(&target, "AFTER THE BACKUP"), has_more);
            assert_eq!(target.status(0).superseded_groups.len(), usize::from(has_more));
            scene.owner.hand_off(&target.hint()).await.unwrap();
            scene.audit().await;
        });
    }
}

#[test]
fn nor_does_it_take_any_of_more_former_names_than_a_loss_has_ranges() {
    lift_quotas();
    run(async {
        let it = Guarded::new().await;
        let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
        for count in 0..2100 {
            owner.set_name(&format!("name {count};")).await.unwrap();
            scene.say("EXPIRED").await;
        }
        rescue_leaving_a_copy(&it).await;
        owner.set(scene.stream, Setting::RetentionS(Some(5))).await.unwrap();
        sleep(seconds(120)).await;
        it.standby.crash_all();
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        sleep(seconds(120)).await;
        assert!(!holds(site, "EXPIRED") && holds(site, "name 2098;"));
    });
}

#[test]
fn a_stopped_copy_erases_its_present_topic_once_its_successor_purges_that_and_can_still_go_on() {
    run(async {
        let it = Guarded::new().await;
        let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
        let topic = |text: &str| owner.set(scene.stream, Setting::Topic(text.into()));
        let regretted = topic("REGRETTED").await.unwrap().position();
        rescue_leaving_a_copy(&it).await;
        topic("better").await.unwrap();
        owner.retract(scene.stream, regretted).await.unwrap();
        sleep(seconds(120)).await;
        assert!(!holds(site, "REGRETTED"), "the stopped copy keeps its own topic");
        let keeper = Keeper::new(&scene.world, "kept", site);
        keeper.back_up().await.unwrap();
        it.standby.crash_all();
        keeper.restore(site, &[0]).await;
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        assert_eq!(texts(&history(owner, scene.stream).await).last().unwrap(), "only here");
        scene.member().await;
        let _third = scene.hand_off("third").await;
        scene.audit().await;
    });
}

#[test]
fn no_reopening_passes_over_a_standby_that_has_more_in_a_channel() {
    run(async {
        let Guarded { scene, member, .. } = &Guarded::new().await;
        let channel = scene.owner.create_channel("news", Policy::Full).await.unwrap();
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        member.group.send_text(channel, "later").await.unwrap();
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        assert_reopening_is_refused(scene).await;
    });
}

#[test]
fn a_group_goes_back_to_the_copy_of_a_target_that_a_reopening_passed_over() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        scene.say("AFTER THE BACKUP").await;
        let target = scene.site("third").await;
        let wait = order(&scene, &target);
        // The freeze is shorter than the steps that `within` has by then.
        let freeze = async {
            while !scene.first.is_in_phase("frozen") {
                sleep(ms(1)).await;
            }
        };
        timeout(seconds(10), freeze).await.expect("the freeze");
        part(&scene, &scene.first, &target);
        wait.abort();
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        scene.world.heal();
        sleep(seconds(120)).await;
        assert_eq!(target.status(0).superseded_groups, [scene.owner.id()]);
        scene.first.crash_all();
        scene.owner.reopen_risking_fork(Some(&target.hint())).await.unwrap();
        let texts = texts(&history(&scene.owner, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "AFTER THE BACKUP");
        scene.audit().await;
    });
}

#[test]
fn a_stopped_copy_erases_a_channels_present_name_once_its_successor_purges_that_and_can_still_go_on()
 {
    run(async {
        let it = Guarded::new().await;
        let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
        let regretted = scene.say("before").await + 1;
        let channel = owner.create_channel("REGRETTED", Policy::Full).await.unwrap();
        owner.send_text(channel, "news").await.unwrap();
        scene.trim_log().await;
        rescue_leaving_a_copy(&it).await;
        owner.retract(scene.stream, regretted).await.unwrap();
        sleep(seconds(120)).await;
        assert!(!holds(site, "REGRETTED"), "the stopped copy keeps the channel's name");
        let keeper = Keeper::new(&scene.world, "kept", site);
        keeper.back_up().await.unwrap();
        it.standby.crash_all();
        keeper.restore(site, &[0]).await;
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        assert_eq!(texts(&history(owner, channel).await), ["news"]);
        let _third = scene.hand_off("third").await;
        scene.audit().await;
    });
}

#[test]
fn a_handoff_to_a_standby_that_has_not_heard_of_a_loss_leaves_it_its_newer_copy() {
    run(async {
        let Guarded { scene, standby, home, .. } = &Guarded::new().await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        scene.say("AFTER THE BACKUP").await;
        sleep(seconds(5)).await;
        [&scene.first, home].iter().for_each(|site| part(scene, site, standby));
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        let chain = scene.owner.chain().unwrap();
        scene.mandate(&chain, standby, 1).await;
        let (records, source) = (chain.records().to_vec(), scene.first.hint());
        let order = key_of("owner").sign(chain.order(standby.key()));
        let offer = PeerRequest::Offer { attempt: 1, records, order, source }.to_bytes();
        scene.wire(Some(scene.first.key())).raw((standby, 0), Route::Server, offer).await;
        assert!(standby.is_in_phase("receiving"));
        scene.world.heal();
        sleep(seconds(120)).await;
        assert!(holds(standby, "AFTER THE BACKUP"), "the last copy of a commit is erased");
    });
}

#[test]
fn a_stopped_copy_erases_more_purged_ranges_than_one_commit_can_list_and_can_still_go_on() {
    lift_quotas();
    run(async {
        let it = Guarded::new().await;
        let (scene, site, owner) = (&it.scene, &it.scene.first, &it.scene.owner);
        let mut regretted = Vec::new();
        for _ in 0..17 {
            let mut entries = Vec::new();
            for body in ["REGRETTED", "kept"].repeat(128) {
                entries.push(owner.sign(scene.stream, text(body)).await.unwrap());
            }
            let verdicts = owner.submit(entries).await.unwrap();
            let positions = verdicts.results().iter().step_by(2).map(|it| it.unwrap().position());
            regretted.push(Vec::from_iter(positions.map(|at| at..at + 1)));
        }
        rescue_leaving_a_copy(&it).await;
        for ranges in regretted {
            owner.purge(scene.stream, ranges).await.unwrap();
        }
        sleep(seconds(120)).await;
        assert!(!holds(site, "REGRETTED"), "the stopped copy keeps purged texts");
        it.standby.crash_all();
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        let texts = texts(&history(&it.member.group, scene.stream).await);
        assert_eq!(texts.iter().filter(|it| *it == "kept").count(), 17 * 128);
        let _third = scene.hand_off("third").await;
        scene.audit().await;
    });
}
