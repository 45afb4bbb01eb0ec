//! A group that is restored from a backup goes on by a declared loss, and no position is used twice.

use guildhall_client::{Error, Event, Group, Options, Session, Status, View};
use guildhall_protocol::{
    Charter, Content, Frame, Policy, Positions, RECORD_VERSION, Refusal, Request, StreamId, Window,
    decode, encode,
};
use guildhall_server::Reopening;
use guildhall_testhost::Image;

use crate::harness::*;

/// The least position after a loss.
const ONE: u64 = 1 << 40;

/// A group with a member whose home is its witness.
pub async fn witnessed() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let member = scene.resident(&home).await;
    scene.join(&member).await;
    (scene, home, member)
}

pub async fn back_up(site: &Site) -> Vec<Image> {
    site.settle().await;
    vec![site.back_up().remove(2); 3]
}

/// No jump follows its restore, so positions can be counted from the loss.
pub async fn back_up_stopped(site: &Site) -> Vec<Image> {
    site.as_stopped(&back_up(site).await)
}

async fn reopen(site: &Site, anyway: bool) -> Reopening {
    let outcomes = site.server(1).reopen(anyway).await.unwrap();
    assert_eq!(outcomes.len(), 1);
    outcomes[0].1
}

/// Returns the position of index 0 after the loss.
pub async fn reopened(site: &Site) -> u64 {
    let outcome = reopen(site, false).await;
    let Reopening::Reopened { loss, .. } = outcome else { panic!("{outcome:?}") };
    u64::from(loss) * ONE
}

/// What `session` delivers of `stream` up to `last`, and what it says is lost on the way.
async fn read_to(session: &mut Session, stream: StreamId, last: u64) -> (Vec<u64>, Vec<Positions>) {
    let (mut delivered, mut lost) = (Vec::new(), Vec::new());
    let read = async {
        while delivered.last() != Some(&last) {
            match session.next().await {
                Ok(Some(Event::Commits { stream: of, mut commits, notices, .. }))
                    if of == stream =>
                {
                    assert!(texts(&notices).is_empty(), "a message is no notice");
                    let mut entries = notices.iter().filter_map(|notice| notice.entry());
                    assert!(entries.all(|it| it.content.named().is_empty()), "nor is a purge");
                    for notice in notices {
                        commits.insert(
                            commits.partition_point(|it| it.position() < notice.position()),
                            notice,
                        );
                    }
                    delivered.extend(commits.iter().map(|commit| commit.position()));
                }
                Ok(Some(Event::Lost { stream: of, positions })) if of == stream => {
                    lost.push(positions)
                }
                Ok(Some(_)) => {}
                other => panic!("{other:?}"),
            }
        }
    };
    tokio::time::timeout(seconds(300), read).await.expect("it is delivered");
    (delivered, lost)
}

fn lost_positions(group: &Group) -> Vec<u64> {
    group.lost().iter().map(|lost| lost.position).collect()
}

#[test]
fn one_backup_restored_twice_uses_no_position_twice_and_each_client_repeats_what_it_lost() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (site, stream, owner) = (&scene.first, scene.stream, &scene.owner);
        let (rude, secret) = (scene.member().await, scene.say("to be purged").await);
        let backup = back_up_stopped(site).await;
        let mut tail = member.group.resume(&View::default()).await.unwrap();
        let unsaved = member.group.state();
        // A device that has lost a ban writes nothing.
        let phone = &owner.client().restore(owner.state());
        let said = scene.say("after the backup").await;
        let ban = phone.ban(stream, rude.id).await.unwrap().position();
        let purge =
            phone.purge(stream, Vec::from([secret..secret + 1; 1])).await.unwrap().position();
        read_to(&mut tail, stream, purge).await;

        site.restore(&backup).await;
        let base = reopened(site).await;
        let first = scene.say("after the first loss").await;
        assert_eq!(first, base + said + 1);
        let (delivered, lost) = read_to(&mut tail, stream, first).await;
        assert_eq!((delivered, &lost[..]), (vec![first - 1, first], &[said..first - 1; 1][..]));
        // A reader of messages skips the loss slot, and this one crashed before it saved.
        let light = View { tail: Some(guildhall_protocol::TailMode::Messages), ..View::default() };
        let mut crashed = member.group.client().restore(unsaved).resume(&light).await.unwrap();
        assert_eq!(read_to(&mut crashed, stream, first).await.1, lost);
        tokio::try_join!(phone.snapshot(), owner.snapshot()).unwrap();
        assert_eq!([phone, owner].map(lost_positions).concat(), [ban, said]);
        // The purge is repeated unasked.
        read_to(&mut tail, stream, first + 1).await;

        site.restore(&backup).await;
        let second = reopened(site).await;
        assert!(second > base);
        tokio::try_join!(phone.snapshot(), owner.snapshot()).unwrap();
        assert_eq!([phone, owner].map(lost_positions).concat(), [ban, said, first]);
        rude.group.snapshot().await.unwrap();
        let mut last = 0;
        for device in [phone, owner] {
            for lost in device.lost() {
                last = device.repeat(&lost).await.unwrap().unwrap().position();
                assert_eq!(device.repeat(&lost).await, Ok(None));
            }
        }
        assert_eq!((last, owner.lost()), (second + said + 4, vec![]));
        assert_eq!(rude.group.snapshot().await.err(), Some(Error::NotMember));
        let (delivered, lost) = read_to(&mut tail, stream, last).await;
        assert_eq!(delivered, Vec::from_iter(second + said..=last));
        assert_eq!(lost, [said..second + said; 1]);
        assert_eq!(scene.audit().await, 1);
        let withheld = owner.read(stream, Window::From { start: secret, count: 1 }).await.unwrap();
        assert_eq!(withheld.page[0].purged_by(), Some(second + said + 1));
        assert_eq!(
            (owner.take_incidents().iter().chain(&member.group.take_incidents()))
                .filter(|it| matches!(
                    it.fault,
                    guildhall_client::Fault::Lied(_) | guildhall_client::Fault::Forked(_)
                ))
                .count(),
            0
        );
    });
}

#[test]
fn a_saved_state_from_before_the_loss_resumes_at_the_loss_slot() {
    for mode in [guildhall_protocol::TailMode::Full, guildhall_protocol::TailMode::Messages] {
        run(async {
            let (scene, _home, _) = witnessed().await;
            let (site, stream, view) =
                (&scene.first, scene.stream, View { tail: Some(mode), ..View::default() });
            let (early, late) = (scene.member().await, scene.member().await);
            let kept = scene.chatter(70).await;
            let backup = back_up_stopped(site).await;
            let own = late.group.send_text(stream, "mine").await.unwrap().position();
            let last = scene.chatter(200).await;
            read_to(&mut late.group.resume(&view).await.unwrap(), stream, last).await;
            site.restore(&backup).await;
            let base = reopened(site).await;
            let end = scene.chatter(300).await;

            let resume = async |user: &User| {
                let state = decode(&encode(&user.group.state())).unwrap();
                let group = user.group.client().restore(state);
                let mut session = group.resume(&view).await.unwrap();
                let (delivered, lost) = read_to(&mut session, stream, end).await;
                (
                    Vec::from_iter(delivered.into_iter().filter(|it| *it >= kept)),
                    lost,
                    lost_positions(&group),
                )
            };
            let since = base + kept + 1..=end;
            let whole = Vec::from_iter([kept].into_iter().chain(since.clone()));
            let hole = Vec::from([own..base + own; 1]);
            assert_eq!(resume(&early).await, (whole, hole.clone(), vec![]));
            assert_eq!(resume(&late).await, (Vec::from_iter(since), hole, vec![own]));
        });
    }
}

#[test]
fn a_lost_entry_that_has_landed_again_is_not_repeated_and_an_old_one_is_signed_anew() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (site, stream, owner) = (&scene.first, scene.stream, &scene.owner);
        let backup = back_up_stopped(site).await;
        let replayed = owner.sign(stream, text("replayed")).await.unwrap();
        owner.commit(replayed.clone()).await.unwrap();
        let retracted = scene.say("retracted").await;
        owner.retract(stream, retracted).await.unwrap();
        scene.say("signed anew").await;
        site.restore(&backup).await;
        reopened(site).await;
        scene.user().group.submit(vec![replayed]).await.unwrap().results()[0].unwrap();
        sleep(seconds(400)).await;

        owner.snapshot().await.unwrap();
        let mut landed = Vec::new();
        for lost in owner.lost() {
            landed.push(owner.repeat(&lost).await.unwrap().is_some());
        }
        assert_eq!(landed, [true]);
        let page =
            owner.read(stream, Window::From { start: retracted, count: 9 }).await.unwrap().page;
        let contents = page[1..].iter().map(|it| it.entry().unwrap().content.clone());
        assert!(contents.eq([text("replayed"), text("signed anew")]));
    });
}

#[test]
fn an_outbox_repeats_what_each_loss_takes_once_and_nothing_that_was_retracted() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let options = Options { asks_before_repeating: false, ..Options::default() };
        let owner = scene.device(&key_of("owner"), options).group;
        let (site, stream, outbox) = (&scene.first, scene.stream, owner.outbox());
        let say = async |id| {
            outbox.add_text(id, stream, id).await.unwrap();
            let Status::Sent { position, .. } = outbox.landed(id).await.unwrap().status else {
                panic!()
            };
            position
        };
        let start = say("kept").await;
        let early = back_up(site).await;
        say("a").await;
        let late = back_up(site).await;
        owner.retract(stream, say("retracted").await).await.unwrap();
        say("b").await;
        // The later backup brings back the first "a", after the outbox has signed another.
        for (backup, wait_s) in [(early, 400), (late, 0)] {
            sleep(seconds(wait_s)).await;
            site.restore(&backup).await;
            reopened(site).await;
            owner.snapshot().await.unwrap();
            sleep(seconds(5)).await;
            let page = owner.read(stream, Window::From { start, count: 99 }).await.unwrap().page;
            assert_eq!(texts(&page), ["kept", "a", "b"]);
            assert_eq!(outbox.get("retracted").unwrap().status, Status::Lost);
            assert_eq!(owner.lost(), []);
        }
    });
}

#[test]
fn a_purge_covers_only_the_surviving_commits_in_its_range() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (site, stream, owner) = (&scene.first, scene.stream, &scene.owner);
        let kept = scene.say("survives").await;
        let backup = back_up_stopped(site).await;
        let lost = scene.chatter(2).await;
        site.restore(&backup).await;
        let base = reopened(site).await;
        let [new, newer] = [scene.say("new").await, scene.say("newer").await];
        assert_eq!(new, base + lost);
        assert_eq!(
            owner.purge(stream, Vec::from([lost..lost + 1; 1])).await.err(),
            Some(Refusal::NoSuchTarget.into())
        );
        let reason = guildhall_client::Unretractable::Lost;
        assert_eq!(
            owner.retract(stream, lost).await,
            Err(Error::NotRetracted { position: lost, reason })
        );
        assert_eq!(scene.audit().await, 0);
        owner.purge(stream, Vec::from([kept..newer; 1])).await.unwrap();
        owner.retract(stream, newer).await.unwrap();
        assert_eq!(scene.audit().await, 3);
        // The history, with its loss, can be handed on and stored.
        let second = scene.hand_off("second").await;
        second.crash_all();
        second.start_all().await;
        assert_eq!(scene.audit().await, 3);
        assert_eq!(
            scene.owner.send_text(stream, "there").await.unwrap().header().position,
            newer - base + 5
        );
    });
}

#[test]
fn a_lost_entry_that_another_has_landed_again_is_told_of_when_it_is_lost_again() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let backup = back_up(&scene.first).await;
        let entry = scene.owner.sign(scene.stream, text("twice lost")).await.unwrap();
        scene.owner.commit(entry.clone()).await.unwrap();
        let lose = async || {
            scene.first.restore(&backup).await;
            reopened(&scene.first).await;
            scene.owner.snapshot().await.unwrap();
            scene.owner.lost().pop().expect("it is listed")
        };
        let lost = lose().await;
        let position = member.group.commit(entry).await.unwrap().position();
        sleep(seconds(150)).await;
        assert!(
            scene.owner.repeat(&lost).await.unwrap().is_none() && scene.owner.lost().is_empty()
        );
        assert_eq!(lose().await.position, position);
    });
}

#[test]
fn a_lost_join_and_a_lost_circle_are_told_and_repeated() {
    run(async {
        let (scene, home, member) = witnessed().await;
        let backup = back_up_stopped(&scene.first).await;
        let newcomer = scene.resident(&home).await;
        scene.join(&newcomer).await;
        let circle = member.group.create_circle("late", Policy::Full).await.unwrap();
        member.group.send_text(circle, "inside").await.unwrap();
        scene.first.restore(&backup).await;
        reopened(&scene.first).await;

        assert_eq!(newcomer.group.snapshot().await.err(), Some(Error::NotMember));
        assert!(member.group.snapshot().await.unwrap().stream(circle).is_none());
        for group in [&newcomer.group, &member.group] {
            assert!(!group.lost().is_empty() && group.lost().iter().all(|it| !it.is_certain));
            for lost in group.lost() {
                assert!(group.repeat(&lost).await.unwrap().unwrap().position() >= ONE);
            }
        }
        newcomer.group.snapshot().await.unwrap();
        let base = member.group.chain().unwrap().current().first_position();
        assert_eq!(
            member.group.snapshot().await.unwrap().stream(circle).unwrap().readable(),
            base..base + 2
        );
    });
}

#[test]
fn a_join_and_a_circle_that_survive_out_of_their_authors_sight_do_not_land_twice() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let kicked = scene.member().await;
        scene.owner.write(scene.stream, Content::Kick { user: kicked.id }).await.unwrap();
        let circle = member.group.create_circle("left", Policy::Full).await.unwrap();
        member.group.write(circle, Content::Leave).await.unwrap();
        let backup = back_up(&scene.first).await;
        let newcomer = scene.member().await;
        sleep(seconds(150)).await;
        scene.first.restore(&backup).await;
        reopened(&scene.first).await;

        for (user, landings) in [(&kicked, 0), (&member, 0), (&newcomer, 1)] {
            drop(user.group.snapshot().await);
            let (listed, mut landed) = (user.group.lost(), 0);
            assert!(!listed.is_empty());
            for lost in listed {
                landed += u32::from(matches!(user.group.repeat(&lost).await, Ok(Some(_))));
            }
            assert_eq!(landed, landings);
        }
        assert_eq!(kicked.group.snapshot().await.err(), Some(Error::NotMember));
    });
}

#[test]
fn with_no_answer_a_group_stays_held_until_the_operator_goes_on_anyway() {
    run(async {
        let (scene, home, _) = witnessed().await;
        let backup = back_up(&scene.first).await;
        scene.first.restore(&backup).await;
        home.crash_all();
        assert_eq!(reopen(&scene.first, false).await, Reopening::NoAnswer);
        assert_eq!(
            scene.owner.snapshot().await.err(),
            Some(Error::Stopped { server: scene.first.key() })
        );
        assert!(matches!(reopen(&scene.first, true).await, Reopening::Reopened { .. }));
        assert!(scene.say("served").await > ONE);
        assert_eq!(scene.first.server(0).reopen(true).await, Ok(vec![]));
    });
}

#[test]
fn a_group_with_no_standing_order_waits_for_its_owner_and_not_for_a_former_one() {
    for is_withdrawn in [false, true] {
        run(async {
            let (mut scene, home, heir) = witnessed().await;
            let heir = match is_withdrawn {
                true => scene.owner.set_standing_order(false).await.map(|()| heir).unwrap(),
                false => {
                    // As release 0.4.0 founded it.
                    let (client, server) = (scene.owner.client().clone(), scene.first.hint());
                    let charter =
                        Charter { version: RECORD_VERSION, ..client.charter(server.server).value };
                    scene.owner =
                        client.chartered(&server, key_of("owner").sign(charter)).await.unwrap();
                    scene.owner.create("Old", Policy::Full).await.unwrap();
                    scene.stream = scene.owner.id().stream();
                    scene.link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
                    let heir = scene.resident(&home).await;
                    scene.join(&heir).await;
                    heir
                }
            };
            let (site, former) = (&scene.first, scene.device(&key_of("owner"), Options::default()));
            former.group.snapshot().await.unwrap();
            let backup = back_up(site).await;
            scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
            sleep(seconds(10)).await;
            site.restore(&backup).await;

            assert_eq!(former.group.reopen(None).await.err(), Some(Refusal::NotAllowed.into()));
            let outcomes = site.server(0).reopen(true).await.unwrap();
            assert!(
                outcomes.contains(&(scene.owner.id(), Reopening::NeedsOwner { owner: heir.id }))
            );
            home.crash_all();
            assert_eq!(
                heir.group.reopen(None).await.err(),
                Some(Error::Stopped { server: site.key() })
            );
            site.crash_all();
            site.start_all().await;
            assert!(matches!(reopen(site, true).await, Reopening::Reopened { .. }));
            assert_eq!(heir.group.reopen(None).await.unwrap().number, 1);
            heir.group.kick(scene.stream, former.id).await.unwrap();
            heir.group.audit(scene.stream, 1, |_| {}).await.unwrap();
        });
    }
}

#[test]
fn an_owner_reopens_at_a_former_server_and_the_last_stands_down() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let backup = back_up(&scene.first).await;
        let second = scene.hand_off("second").await;
        let lost = scene.say("at the second").await;
        sleep(seconds(10)).await;
        second.crash_all();
        scene.first.restore(&backup).await;
        assert_eq!(reopen(&scene.first, true).await, Reopening::Elsewhere { server: second.key() });
        let tenure = scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(
            (tenure.number, tenure.copied.is_some(), tenure.server),
            (2, true, scene.first.key())
        );
        member.group.send_text(scene.stream, "back").await.unwrap();
        scene.owner.snapshot().await.unwrap();
        assert_eq!(lost_positions(&scene.owner), [lost]);
        second.start_all().await;
        within(seconds(30), "it stands down", || second.is_in_phase("stood down")).await;
    });
}

/// Shows each of `sites` the chain that `home` has, as any client may.
async fn show_chain(scene: &Scene, home: &Site, sites: &[&Site]) {
    let (wire, group) = (scene.wire(None), scene.owner.id());
    let asked = wire.call((home, 0), &Request::Chain { group, known: 0, last: None }).await;
    let Frame::Chain(chain) = asked else { panic!("{asked:?}") };
    for site in sites {
        wire.call((site, 0), &Request::Witness { group, chain: chain.clone(), statement: None })
            .await;
        site.settle().await;
    }
}

/// The first server's key and backup, on other machines.
async fn twin(scene: &Scene, name: &str, backup: &[Image]) -> Site {
    let twin = scene
        .site_with(guildhall_server::Config {
            key: scene.first.config.key.clone(),
            ..config(name, 3)
        })
        .await;
    twin.restore(backup).await;
    twin
}

/// K341: the old machines' last tick looked like one that the reopened copy had lost.
#[test]
fn old_machines_that_come_back_from_a_cut_do_not_stop_the_copy_that_has_replaced_them() {
    run(async {
        let (scene, home, member) = witnessed().await;
        sleep(seconds(30)).await;
        let (site, backup) = (&scene.first, back_up(&scene.first).await);
        site.each(|node| scene.world.cut(node.address(), home.node(0).address()));
        let twin = twin(&scene, "twin", &backup).await;
        let base = reopened(&twin).await;
        sleep(seconds(60)).await;
        scene.world.heal();
        sleep(seconds(120)).await;
        assert_eq!((site.status(0).groups, twin.status(0).groups), (0, 1));
        let receipt = member.group.send_text(scene.stream, "served").await.unwrap();
        assert!((base..base + ONE).contains(&receipt.position()));
    });
}

/// K341: their first tick came after their successor's, so they passed for the later ones.
#[test]
fn nor_do_old_machines_that_had_only_just_been_reopened_themselves() {
    run(async {
        let (scene, home, _member) = witnessed().await;
        sleep(seconds(30)).await;
        let (site, backup) = (&scene.first, back_up(&scene.first).await);
        site.restore(&backup).await;
        reopened(site).await;
        site.crash_all();
        sleep(seconds(5)).await;
        let twin = twin(&scene, "twin", &backup).await;
        reopened(&twin).await;
        sleep(seconds(60)).await;
        site.each(|node| scene.world.cut(node.address(), home.node(0).address()));
        site.start_all().await;
        sleep(seconds(30)).await;
        scene.world.heal();
        sleep(seconds(120)).await;
        assert_eq!((site.status(0).groups, twin.status(0).groups), (0, 1));
    });
}

#[test]
fn two_copies_that_are_reopened_at_once_take_different_numbers_and_only_one_goes_on() {
    for seed in 0..12 {
        run(async {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let home = scene.home("home").await;
            let member = scene.resident(&home).await;
            scene.join(&member).await;
            let backup = back_up(&scene.first).await;
            let twins = [twin(&scene, "one", &backup).await, twin(&scene, "two", &backup).await];
            let late = async {
                sleep(ms(seed)).await;
                reopen(&twins[1], false).await
            };
            let outcomes = tokio::join!(reopen(&twins[0], false), late);
            if let (Reopening::Reopened { loss, .. }, Reopening::Reopened { loss: other, .. }) =
                outcomes
            {
                assert_ne!(loss, other);
            }
            // The first has kept running all along.
            let sites = [&scene.first, &twins[0], &twins[1]];
            show_chain(&scene, &home, &sites).await;
            let serving = sites.map(|site| site.status(0).groups);
            assert_eq!((serving[0], serving[1] + serving[2]), (0, 1), "{seed}: {outcomes:?}");
        });
    }
}

#[test]
fn an_owners_record_beats_a_weak_reopening_and_its_readers_get_back_what_they_passed_over() {
    run(async {
        let (scene, home, member) = witnessed().await;
        let (site, stream) = (&scene.first, scene.stream);
        let backup = back_up(site).await;
        let twin = twin(&scene, "twin", &backup).await;
        site.each(|node| scene.world.cut(node.address(), home.node(0).address()));
        let missed = scene.say("only at the first").await;
        let base = reopened(&twin).await;
        let mut tail = member.group.resume(&View::default()).await.unwrap();
        let weak = member.group.send_text(stream, "on the weak branch").await.unwrap().position();
        read_to(&mut tail, stream, weak).await;
        let asleep = member.group.state();

        for is_given in [false, true] {
            scene.owner.set_standing_order(is_given).await.unwrap();
        }
        scene.world.heal();
        let last = scene.say("on the strong branch").await;
        let (delivered, lost) = read_to(&mut tail, stream, last).await;
        assert_eq!(
            (delivered, &lost[..]),
            (Vec::from_iter(missed..=last), &[missed..base + ONE - 1; 1][..])
        );
        assert_eq!(lost_positions(&member.group), [weak]);
        // This one changes branch with no session, and is saved.
        let asleep = member.group.client().restore(asleep);
        asleep.snapshot().await.unwrap();
        let mut woken =
            asleep.client().restore(asleep.state()).resume(&View::default()).await.unwrap();
        assert!(read_to(&mut woken, stream, last).await.1.iter().any(|it| it.contains(&weak)));
        show_chain(&scene, &home, &[&twin]).await;
        assert!(twin.is_in_phase("stood down"));

        // The number of the branch that lost is not used again.
        site.restore(&back_up(site).await).await;
        assert!(reopened(site).await > base);
        assert_eq!(reopen(&twin, true).await, Reopening::OtherBranch);
    });
}

#[test]
fn a_loss_slot_is_no_entry_that_a_member_can_submit() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let slot = Content::Loss { tenure: 1, first_lost: 2, owner: None };
        assert_eq!(
            scene.owner.write(scene.stream, slot).await.err(),
            Some(Refusal::NoAccess.into())
        );
    });
}
