//! A move or a loss leaves no member, link or purged name behind.

use futures::{FutureExt, StreamExt};
use guildhall_client::{Options, View};
use guildhall_protocol::{Policy, Setting};

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::*;

/// A group with a whole standby, and a member's home. Those two are then parted from its server.
async fn split() -> (Scene, [Site; 2]) {
    let scene = Scene::new(Policy::Full).await;
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    scene.join(&scene.resident(&home).await).await;
    scene.owner.set_name("REGRETTED").await.unwrap();
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    [&standby, &home].iter().for_each(|site| part(&scene, &scene.first, site));
    (scene, [standby, home])
}

#[test]
fn a_stopped_copy_erases_a_name_that_its_successor_purges() {
    run(async {
        let (scene, sites) = split().await;
        let end = scene.say("only here").await;
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        scene.owner.set_name("better").await.unwrap();
        scene.owner.retract(scene.stream, end - 2).await.unwrap();
        sleep(seconds(120)).await;
        let files = scene.first.files_with(b"REGRETTED");
        assert!(files.is_empty(), "the stopped copy keeps a purged name");
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        sites[0].crash_all();
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["only here"]);
        scene.audit().await;
        let _third = scene.hand_off("third").await;
        scene.audit().await;
    });
}

#[test]
fn a_link_of_a_branch_that_was_settled_away_works_once_its_invite_is_repeated() {
    run(async {
        let (scene, sites) = split().await;
        let device = scene.device(&key_of("owner"), Options::default());
        for site in &sites {
            site.each(|node| scene.world.cut(device.node.address(), node.address()));
        }
        for _ in 0..3 {
            device.group.hand_off(&scene.first.hint()).await.unwrap();
        }
        let link = device.group.invite(&[scene.stream], HOUR, None).await.unwrap();
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(seconds(60)).await;
        scene.owner.settle(&sites[0].hint()).await.unwrap();
        device.group.snapshot().await.unwrap();
        device.group.repeat(&device.group.lost()[0]).await.unwrap().unwrap();
        let joined = scene.user().group.join(&link, &View::default()).await;
        assert!(joined.is_ok(), "the link of the branch that was left is dead");
        scene.resident(&sites[1]).await.group.join(&link, &View::default()).await.unwrap();
    });
}

#[test]
fn a_member_with_no_home_finds_a_group_whose_old_server_was_safe_to_retire() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        let _second = scene.hand_off("second").await;
        sleep(seconds(60)).await;
        if scene.first.server(0).retirement().await.unwrap() == <_>::default() {
            scene.first.crash_all();
        }
        assert!(absent.group.snapshot().await.is_ok(), "the member has lost the way");
    });
}

/// The standby is far from a newcomer, and cut off from the old server, which is near. With no witness that
/// one goes on signing. Returns whether the newcomer has joined at the standby.
async fn joins_at_a_distant_rescuer(has_witness: bool, is_risked: bool, options: Options) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    if has_witness {
        scene.join(&scene.resident(&home).await).await;
    }
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    let link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
    sleep(seconds(5)).await;
    for site in [&scene.first].into_iter().chain(is_risked.then_some(&home)) {
        part(&scene, &standby, site);
        site.each(|node| scene.world.cut("owner:0", node.address()));
    }
    if scene.owner.rescue(None).await.is_err() {
        assert!(is_risked);
        scene.owner.rescue_risking_fork(None).await.unwrap();
    }
    standby.alter(|_, response| response.then(|frame| sleep(ms(200)).map(|()| frame)).boxed());
    let newcomer = scene.device(&key_of("newcomer"), options).group;
    newcomer.join(&link, &View::default()).await.unwrap();
    newcomer.chain().unwrap().current().server == standby.key()
}

#[test]
fn a_newcomer_hears_of_a_rescue_from_a_distant_standby_although_the_old_server_answers_first() {
    assert!(run(joins_at_a_distant_rescuer(true, false, Options::default())));
    for has_witness in [false, true] {
        let strict = Options { vouches: false, ..<_>::default() };
        assert!(run(joins_at_a_distant_rescuer(has_witness, true, strict)), "{has_witness}");
    }
}

#[test]
fn so_does_the_default_client_after_a_rescue_that_risked_a_fork() {
    let joins =
        |has_witness| run(joins_at_a_distant_rescuer(has_witness, true, Options::default()));
    assert!(joins(false) && joins(true), "K61: the newcomer has joined at the old server");
}

#[test]
fn a_restored_home_may_not_retire_while_the_authority_of_a_forgotten_group_is_away() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (member, keeper) =
            (scene.resident(&home).await, Keeper::new(&scene.world, "kept", &home));
        keeper.back_up().await.unwrap();
        drop(scene.join(&member).await);
        scene.first.crash_all();
        keeper.restore(&home, &[0]).await;
        let found = home.server(0).retirement().await.unwrap();
        assert!(found != <_>::default(), "the restored home may retire");
    });
}

#[test]
fn a_topic_in_use_that_a_loss_has_spanned_is_purged_later_and_still_verifies() {
    for filler in [0, 140] {
        run(async {
            let Guarded { scene, standby, .. } = &Guarded::new().await;
            let owner = &scene.owner;
            let before = scene.say("before").await;
            owner.set(scene.stream, Setting::Topic("REGRETTED".into())).await.unwrap();
            scene.chatter(filler).await;
            sleep(seconds(2)).await;
            part(scene, &scene.first, standby);
            scene.say("only here").await;
            owner.rescue(None).await.unwrap();
            scene.world.heal();
            owner.purge(scene.stream, vec![before..before + 2; 1]).await.unwrap();
            sleep(seconds(120)).await;
            standby.crash_all();
            owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
            owner.purge(scene.stream, vec![before + 1..before + 2; 1]).await.unwrap();
            let _third = scene.hand_off("third").await;
            scene.audit().await;
        });
    }
}

#[test]
fn a_loss_takes_no_name_that_only_a_range_has_spanned() {
    run(async {
        let Guarded { scene, standby, member, .. } = &Guarded::new().await;
        let owner = &scene.owner;
        member.group.set_name("INNOCENT").await.unwrap();
        owner.set_name("REGRETTED").await.unwrap();
        let end = scene.say("spam").await + 1;
        sleep(seconds(2)).await;
        part(scene, &scene.first, standby);
        scene.say("only here").await;
        owner.rescue(None).await.unwrap();
        scene.world.heal();
        for range in [end - 3..end, end - 2..end - 1] {
            owner.purge(scene.stream, vec![range]).await.unwrap();
        }
        sleep(seconds(120)).await;
        standby.crash_all();
        owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        sleep(seconds(120)).await;
        assert!(scene.first.files_with(b"REGRETTED").is_empty());
        assert!(!scene.first.files_with(b"INNOCENT").is_empty(), "nobody has purged it");
        scene.audit().await;
    });
}

#[test]
fn a_loss_takes_the_name_in_the_last_common_slot_only_if_it_was_purged_alone() {
    for count in [1, 2] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, owner, member) = (&scene.first, &scene.owner, scene.member().await);
            let name = member.group.set_name("LAST NAME").await.unwrap().position();
            site.settle().await;
            let disks = site.back_up();
            scene.say("spam").await;
            let second = scene.hand_off("second").await;
            part(&scene, site, &second);
            site.restore(&disks).await;
            member.group.send_text(scene.stream, "only here").await.unwrap();
            scene.world.heal();
            owner.purge(scene.stream, vec![name..name + count; 1]).await.unwrap();
            sleep(seconds(120)).await;
            assert_eq!(second.files_with(b"LAST NAME").is_empty(), count == 1);
            second.crash_all();
            owner.reopen(Some(&site.hint())).await.unwrap_err();
            owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
            sleep(seconds(120)).await;
            assert_eq!(
                site.files_with(b"LAST NAME").is_empty(),
                count == 1,
                "K1333: a range of {count}"
            );
            let device = scene.device(&member.key, Options::default()).group;
            device.audit(scene.stream, 1, |_| {}).await.unwrap();
        });
    }
}

#[test]
#[should_panic(expected = "K2181: the join waited for the standby")]
fn a_silent_standby_delays_no_newcomer() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        scene.link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        standby.each(|node| node.pause());
        sleep(seconds(20)).await;
        let began = Instant::now();
        scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        assert!(began.elapsed() < ms(800), "K2181: the join waited for the standby");
    });
}
