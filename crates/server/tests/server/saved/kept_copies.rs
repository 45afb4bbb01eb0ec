//! A copy with commits that no other has is neither passed over nor erased, and keeps no purged text.

use guildhall_client::{Error, Options};
use guildhall_host::Route;
use guildhall_protocol::*;
use guildhall_server::peers::{PeerFrame, PeerRequest, TenureId};

use crate::harness::*;
use crate::one_history::rival_branches::show;
use crate::saved::standbys::Guarded;
use crate::stage::*;

fn holds(site: &Site, text: &str) -> bool {
    !site.files_with(text.as_bytes()).is_empty()
}

/// Restores the group's server from a backup that lacks a message in `stream`.
async fn restore_without(it: &Guarded, stream: StreamId) {
    let keeper = Keeper::new(&it.scene.world, "kept", &it.scene.first);
    keeper.back_up().await.unwrap();
    it.scene.owner.send_text(stream, "AFTER THE BACKUP").await.unwrap();
    sleep(seconds(5)).await;
    keeper.restore(&it.scene.first, &[0]).await;
}

#[test]
fn no_reopening_passes_over_a_standby_that_has_more_or_is_silent_unless_its_server_is_named() {
    run(async {
        let it = Guarded::new().await;
        let (scene, problem) = (&it.scene, Problem::OlderCopy);
        restore_without(&it, scene.stream).await;
        let refusal = Err(Error::Declined { server: scene.first.key(), problem });
        assert_eq!(scene.owner.reopen(None).await, refusal);
        it.standby.each(|node| node.pause());
        assert_eq!(scene.owner.reopen(None).await, refusal);
        assert_eq!(scene.first.status(0).kept_orders, []);
        it.standby.each(|node| node.resume());
        scene.owner.rescue(None).await.unwrap();
        let texts = texts(&history(&it.member.group, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "AFTER THE BACKUP");
    });
}

#[test]
fn a_reopening_from_a_backup_leaves_the_standby_its_newer_copy_until_that_is_dropped() {
    for is_in_circle in [false, true] {
        run(async {
            let it = Guarded::new().await;
            let (scene, standby) = (&it.scene, &it.standby);
            let stream = if is_in_circle { scene.circle(&[]).await } else { scene.stream };
            let regretted = scene.owner.send_text(stream, "REGRETTED").await.unwrap().position();
            restore_without(&it, stream).await;
            scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
            scene.owner.retract(stream, regretted).await.unwrap();
            scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
            sleep(seconds(30)).await;
            standby.crash_all();
            standby.start_all().await;
            sleep(seconds(90)).await;
            assert!(holds(standby, "AFTER THE BACKUP") && !holds(standby, "REGRETTED"));
            assert_eq!(standby.status(0).superseded_groups, [scene.owner.id()]);
            standby.server(0).drop_stopped(scene.owner.id()).await.unwrap();
            sleep(seconds(60)).await;
            assert!(!holds(standby, "AFTER THE BACKUP"));
            it.rescue().await;
        });
    }
}

#[test]
fn a_standby_that_has_no_more_than_the_backup_erases_its_copy_circles_and_all() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        scene.owner.send_text(scene.circle(&[]).await, "IN BOTH").await.unwrap();
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen(None).await.unwrap();
        sleep(seconds(90)).await;
        assert!(!holds(standby, "IN BOTH"));
    });
}

#[test]
fn a_stopped_copy_erases_what_its_successor_purges_and_can_still_go_on() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner) = (&it.scene, &it.scene.owner);
        let (circle, left) = (scene.circle(&[]).await, scene.circle(&[]).await);
        let mut regrets = Vec::new();
        for stream in [scene.stream, circle] {
            regrets.push((stream, owner.send_text(stream, "REGRETTED").await.unwrap().position()));
            owner.send_text(stream, "kept").await.unwrap();
        }
        owner.send_text(left, "IN A SPENT CIRCLE").await.unwrap();
        scene.chatter(100).await;
        sleep(seconds(2)).await;
        part(scene, &scene.first, &it.standby);
        scene.say("only here").await;
        owner.rescue(None).await.unwrap();
        scene.world.heal();
        // This one's index is that of a commit which only the stopped copy has, or beyond.
        regrets.push((scene.stream, scene.say("later").await));
        for (stream, position) in regrets {
            owner.retract(stream, position).await.unwrap();
        }
        sleep(seconds(70)).await;
        assert!(!holds(&scene.first, "REGRETTED") && holds(&scene.first, "IN A SPENT CIRCLE"));
        owner.leave(left).await.unwrap();
        sleep(seconds(400)).await;
        assert!(!holds(&scene.first, "IN A SPENT CIRCLE"));

        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        it.standby.crash_all();
        keeper.restore(&scene.first, &[0]).await;
        owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(texts(&history(owner, scene.stream).await).last().unwrap(), "only here");
        assert_eq!(texts(&history(owner, circle).await), ["kept"]);
        scene.audit().await;
    });
}

#[test]
fn a_rescue_that_has_lost_nothing_leaves_the_old_server_no_copy() {
    run(async {
        let it = Guarded::new().await;
        it.scene.owner.send_text(it.scene.circle(&[]).await, "IN BOTH").await.unwrap();
        sleep(seconds(12)).await;
        it.rescue().await;
        it.scene.first.start_all().await;
        sleep(seconds(90)).await;
        assert!(!holds(&it.scene.first, "IN BOTH"));
    });
}

/// The server goes on from a backup that lacks the standby's naming and a message, outgrows the
/// standby's copy, and is stopped. Returns the standby, a home, and a position that both copies have.
async fn fork_before_the_naming(scene: &Scene) -> (Site, Site, u64) {
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    let (member, regretted) = (scene.member().await, scene.say("REGRETTED").await);
    scene.join(&scene.resident(&home).await).await;
    let keeper = Keeper::new(&scene.world, "kept", &scene.first);
    keeper.back_up().await.unwrap();
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    scene.say("AFTER THE BACKUP").await;
    sleep(seconds(5)).await;
    standby.crash_all();
    home.crash_all();
    keeper.restore(&scene.first, &[0]).await;
    scene.first.server(0).reopen(true).await.unwrap();
    for _ in 0..3 {
        member.group.send_text(scene.stream, "new").await.unwrap();
    }
    standby.start_all().await;
    home.start_all().await;
    show(scene, &scene.first, scene.owner.chain().unwrap().part(0, None)).await;
    (standby, home, regretted)
}

#[test]
fn no_reopening_passes_over_a_standby_on_another_branch_although_its_copy_is_shorter() {
    run(async {
        let (scene, problem) = (Scene::new(Policy::Full).await, Problem::OlderCopy);
        let _sites = fork_before_the_naming(&scene).await;
        let refusal = Err(Error::Declined { server: scene.first.key(), problem });
        assert_eq!(scene.owner.reopen(None).await, refusal);
        scene.owner.rescue(None).await.unwrap();
        let texts = texts(&history(&scene.owner, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "AFTER THE BACKUP");
    });
}

#[test]
fn a_standby_whose_branch_is_overruled_keeps_its_copy_follows_purges_and_can_be_named_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, _home, regretted) = fork_before_the_naming(&scene).await;
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        scene.owner.retract(scene.stream, regretted).await.unwrap();
        show(&scene, &standby, scene.owner.chain().unwrap().part(0, None)).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(120)).await;
        assert!(holds(&standby, "AFTER THE BACKUP"));
        assert!(!holds(&standby, "REGRETTED"));
        scene.first.crash_all();
        standby.crash_all();
        standby.start_all().await;
        scene.owner.rescue(None).await.unwrap();
        assert_eq!(texts(&history(&scene.owner, scene.stream).await).last().unwrap(), "new");
    });
}

#[test]
fn a_replaced_key_that_only_the_standby_has_is_neither_passed_over_nor_erased() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        let member = scene.member().await.group;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        let keys = member.client().keyring().with_recovery([1; 16]).unwrap();
        let client = member.client().with_keys(keys.replacement(0).unwrap());
        client.restore(member.state()).announce_keys().await.unwrap();
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        let refusal = Error::Declined { server: scene.first.key(), problem: Problem::OlderCopy };
        assert_eq!(scene.owner.reopen(None).await, Err(refusal));
        scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
        sleep(seconds(90)).await;
        assert_eq!(standby.status(0).superseded_groups, [scene.owner.id()]);
    });
}

#[test]
fn no_refused_order_shows_whether_a_former_standby_keeps_a_copy() {
    for is_kept in [false, true] {
        run(async {
            let Guarded { scene, standby, member, .. } = &Guarded::new().await;
            let keeper = Keeper::new(&scene.world, "kept", &scene.first);
            keeper.back_up().await.unwrap();
            if is_kept {
                member.group.create_circle("hidden", Policy::Full).await.unwrap();
            }
            sleep(seconds(5)).await;
            keeper.restore(&scene.first, &[0]).await;
            let stale = scene.owner.chain().unwrap().loss_order(standby.key());
            scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
            sleep(seconds(90)).await;
            assert_eq!(standby.status(0).superseded_groups.len(), usize::from(is_kept));
            let chain = scene.owner.chain().unwrap();
            let ask = async |order, choice| {
                let chain = chain.part(0, None);
                let request = reopening(chain, order, choice);
                scene.wire(None).call((standby, 0), &request).await
            };
            // The owner's order that names this copy is not refused.
            let choices = [CopyChoice::Named, CopyChoice::Newest(None), CopyChoice::Rescue];
            for (signer, choice) in ["stranger", "owner", "owner"].map(key_of).iter().zip(choices) {
                let answer =
                    ask(signer.sign(chain.loss_order(standby.key())), choice.clone()).await;
                assert_eq!(answer, Frame::Problem(Problem::NotAllowed));
                let answer = ask(signer.sign(stale.clone()), choice).await;
                assert!(matches!(answer, Frame::Chain(it) if it.records == chain.records()));
            }
        });
    }
}

#[test]
fn no_refusal_shows_a_former_server_how_a_circle_has_grown() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner, mut heads) = (&it.scene, &it.scene.owner, Vec::new());
        let circles = [scene.circle(&[]).await, scene.circle(&[]).await];
        for circle in circles {
            heads.push(owner.send_text(circle, "early").await.unwrap().header().head());
        }
        sleep(seconds(2)).await;
        let tenure = TenureId { group: owner.id(), number: it.rescue().await.number };
        for (head, count) in heads.into_iter().zip([1, 700]) {
            let last = scene.repeat(head.stream, "later", count).await;
            owner.retract(head.stream, last).await.unwrap();
            let request = PeerRequest::PurgedIn {
                tenure,
                heads: vec![head; 256],
                period: 0..=Time::MAX,
                branch: None,
                order: None,
            };
            let wire = scene.wire(Some(scene.first.key()));
            let answer = wire.raw((&it.standby, 0), Route::Server, request.to_bytes()).await;
            assert_ne!(answer, PeerFrame::No.to_bytes());
        }
    });
}

#[test]
fn a_group_goes_back_to_the_copy_of_a_standby_that_a_reopening_passed_over() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        restore_without(&it, scene.stream).await;
        scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
        let lost = scene.say("from the backup on").await;
        sleep(seconds(30)).await;
        scene.first.crash_all();
        scene.owner.reopen_risking_fork(Some(&it.standby.hint())).await.unwrap();
        let texts = texts(&history(&it.member.group, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "AFTER THE BACKUP");
        assert!(scene.say("back").await > lost);
        scene.audit().await;
    });
}

#[test]
fn a_standby_of_a_branch_that_is_settled_away_keeps_its_copy_follows_purges_and_can_go_on() {
    run(async {
        let Guarded { scene, standby, home, .. } = &Guarded::new().await;
        let (other, regretted) = (scene.site("other").await, scene.say("REGRETTED").await);
        let device = scene.device(&key_of("owner"), Options::default());
        sleep(seconds(2)).await;
        for site in [standby, home] {
            [&scene.first, &other].iter().for_each(|it| part(scene, it, site));
            site.each(|node| scene.world.cut(device.node.address(), node.address()));
        }
        device.group.set_standby(Some(&other.hint())).await.unwrap();
        for _ in 0..3 {
            device.group.hand_off(&scene.first.hint()).await.unwrap();
        }
        device.group.send_text(scene.stream, "ON THE LEFT BRANCH").await.unwrap();
        sleep(seconds(5)).await;
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(seconds(60)).await;
        scene.first.crash_all();
        scene.owner.settle(&standby.hint()).await.unwrap();
        let request = Request::Compare { group: scene.owner.id(), chain: None };
        let answer = scene.wire(None).call((standby, 0), &request).await;
        let Frame::Branches { chain, .. } = answer else { panic!("{answer:?}") };
        show(scene, &other, chain).await;
        scene.owner.retract(scene.stream, regretted).await.unwrap();
        sleep(seconds(120)).await;
        assert!(holds(&other, "ON THE LEFT BRANCH"));
        assert!(!holds(&other, "REGRETTED"));
        standby.crash_all();
        scene.owner.reopen_risking_fork(Some(&other.hint())).await.unwrap();
        let texts = texts(&history(&scene.owner, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "ON THE LEFT BRANCH");
    });
}

#[test]
fn a_rescue_takes_the_standbys_copy_although_a_beaten_and_a_passed_over_one_lie_beside_it() {
    run(async {
        let it = Guarded::new().await;
        let Guarded { scene, standby, home, .. } = &it;
        let device = scene.device(&key_of("owner"), Options::default());
        for site in [standby, home] {
            part(scene, &scene.first, site);
            site.each(|node| scene.world.cut(device.node.address(), node.address()));
        }
        device.group.set_standby(None).await.unwrap();
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        scene.say("on the left branch").await;
        scene.world.heal();
        sleep(seconds(60)).await;
        scene.owner.settle(&scene.first.hint()).await.unwrap();
        sleep(seconds(30)).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        restore_without(&it, scene.stream).await;
        scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        scene.say("newest").await;
        sleep(seconds(30)).await;
        assert!(holds(standby, "on the left branch") && holds(standby, "AFTER THE BACKUP"));
        it.rescue().await;
        let texts = texts(&history(&scene.owner, scene.stream).await);
        assert_eq!(texts[texts.len() - 2..], ["newest", "rescued"]);
    });
}

#[test]
fn going_back_to_a_copy_keeps_the_name_that_lies_just_before_a_jump() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner) = (&it.scene, &it.scene.owner);
        scene.first.crash_all();
        scene.first.start_all().await;
        let circle = scene.circle(&[]).await;
        owner.send_text(circle, "EXPIRED").await.unwrap();
        let settings =
            async || owner.read(circle, Window::NONE).await.unwrap().stream.settings().clone();
        let before = settings().await;
        assert!(!before.name.is_empty() && before.jumps[0].index == 1);
        sleep(seconds(30)).await;
        part(scene, &scene.first, &it.standby);
        scene.say("only here").await;
        owner.rescue(None).await.unwrap();
        scene.world.heal();
        owner.set(circle, Setting::RetentionS(Some(5))).await.unwrap();
        sleep(seconds(150)).await;
        assert!(!holds(&scene.first, "EXPIRED"));

        it.standby.crash_all();
        owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(settings().await.name, before.name);
        scene.audit().await;
    });
}

#[test]
fn a_replica_that_was_down_and_a_backup_erase_what_a_stopped_copy_has_lost_meanwhile() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner, site) = (&it.scene, &it.scene.owner, &it.scene.first);
        let topic =
            owner.set(scene.stream, Setting::Topic("REGRETTED TOPIC".into())).await.unwrap();
        let mut regrets = vec![topic.position(), scene.say("REGRETTED IN A BLOCK").await];
        scene.chatter(100).await;
        regrets.push(scene.say("REGRETTED LAST").await);
        sleep(seconds(2)).await;
        part(scene, site, &it.standby);
        scene.say("only here").await;
        owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(seconds(70)).await;
        let keeper = Keeper::new(&scene.world, "kept", site);
        keeper.back_up().await.unwrap();
        site.crash(2);
        owner.purge(scene.stream, regrets.iter().map(|it| *it..it + 1).collect()).await.unwrap();
        sleep(seconds(90)).await;
        site.start_all().await;
        sleep(seconds(90)).await;
        keeper.back_up().await.unwrap();
        assert_eq!((site.files_with(b"REGRETTED"), keeper.find(b"REGRETTED")), (vec![], vec![]));

        keeper.check().await.unwrap();
        it.standby.crash_all();
        keeper.restore(site, &[0]).await;
        owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
        assert_eq!(texts(&history(owner, scene.stream).await).last().unwrap(), "only here");
        scene.audit().await;
    });
}
