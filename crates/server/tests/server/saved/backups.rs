//! A server restored from one backup holds its groups. One whose three disks were rolled back
//! together stops once it is shown what it has lost.

use futures::future::join_all;
use guildhall_client::{Error, View};
use guildhall_protocol::{Evidence, Frame, Policy, Problem, Request, Signed, Statement, TailMode};
use guildhall_testhost::Image;

use crate::harness::*;

fn witness(scene: &Scene, statement: Option<Signed<Statement>>) -> Request {
    let chain = scene.owner.chain().unwrap();
    Request::Witness { group: chain.group(), chain: chain.part(0, None), statement }
}

/// Shows the first server the chain that `second` has.
async fn show_chain(scene: &Scene, second: &Site) {
    let (wire, group) = (scene.wire(None), scene.owner.id());
    let asked = wire.call((second, 0), &Request::Chain { group, known: 0, last: None }).await;
    let Frame::Chain(chain) = asked else { panic!("{asked:?}") };
    let shown = Request::Witness { group, chain, statement: None };
    assert_eq!(wire.call((&scene.first, 2), &shown).await, Frame::Done);
}

#[test]
fn restored_from_one_backup_it_holds_its_groups_and_answers_nothing_for_them() {
    for (places, is_checkpointed) in (1..8).flat_map(|places| [(places, false), (places, true)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, reader, stream) = (&scene.first, scene.member().await, scene.stream);
            let purged = scene.say("PURGED").await;
            if is_checkpointed {
                scene.owner.retract(stream, scene.say("aside").await).await.unwrap();
                sleep(seconds(30)).await;
            }
            site.settle().await;
            let backup = site.back_up().remove(2);
            scene.owner.retract(stream, purged).await.unwrap();
            scene.owner.ban(stream, reader.id).await.unwrap();

            site.crash_all();
            for replica in site.replicas() {
                let image = if places >> replica & 1 == 1 { &backup } else { &Image::default() };
                site.node(replica).disk().restore(image);
            }
            // From the first moment, and again after a restart.
            for _ in 0..2 {
                join_all(site.replicas().map(|replica| site.start(replica))).await;
                let wire = scene.wire(None);
                let reads =
                    every_read(stream).into_iter().chain([open(vec![], Some(TailMode::Full))]);
                let mut requests: Vec<_> = reads.map(|it| wire.ask(&reader.key, it)).collect();
                requests.push(wire.submit(vec![wire.entry(&reader.key, stream, text("a fork"))]));
                let ask = async |replica, request| loop {
                    match wire.call((site, replica), request).await {
                        Frame::Problem(Problem::Unavailable) => sleep(ms(1)).await,
                        frame => break assert_eq!(frame, Frame::Problem(Problem::Stopped)),
                    }
                };
                join_all(site.replicas().flat_map(|it| requests.iter().map(move |r| ask(it, r))))
                    .await;
                site.settle().await;
                for status in site.statuses() {
                    assert!(status.groups == 0 && status.unsettled[0].phase.starts_with("held"));
                }
                let stopped = Error::Stopped { server: site.key() };
                assert_eq!(reader.group.snapshot().await.err(), Some(stopped));
                site.crash_all();
            }

            // A group that is founded afterwards is served, also through the loss of one disk.
            site.start_all().await;
            let new = scene.owner.client().found(&site.hint(), "New", Policy::Full).await.unwrap();
            site.crash_all();
            site.node(2).disk().wipe();
            site.start_all().await;
            new.send_text(new.id().stream(), "served").await.unwrap();
            assert_eq!(site.status(2).unsettled.len(), 1);
        });
    }
}

#[test]
fn a_tail_at_the_one_surviving_replica_ends_when_the_other_two_return_empty() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire) = (&scene.first, scene.wire(None));
        let request = wire.ask(&key_of("owner"), open(vec![], Some(TailMode::Full)));
        let mut tail = wire.begin((site, 0), &request).await;
        for replica in [1, 2] {
            site.crash(replica);
            site.node(replica).disk().wipe();
        }
        site.start_all().await;
        assert!(drain(&mut tail, seconds(2)).await.1 && site.is_in_phase("held"));
    });
}

#[test]
fn a_held_group_that_was_handed_away_stays_away() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let backup = scene.first.back_up().remove(2);
        let second = scene.hand_off("second").await;
        // It says that it has erased its copy, and is then owed no news.
        sleep(seconds(10)).await;
        scene.first.restore(&[backup.clone(), backup.clone(), backup]).await;
        assert!(scene.first.is_in_phase("held"));
        show_chain(&scene, &second).await;
        scene.first.settle().await;
        let session = scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn shown_a_head_that_it_signed_and_lost_it_stops_for_good() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (backup, wire, site) = (scene.first.back_up(), scene.wire(None), &scene.first);
        scene.say("about to be lost").await;
        let lost = scene.owner.snapshot().await.unwrap().statement().clone();
        let mut forged = lost.clone();
        forged.value.heads[0].position += 10;
        for harmless in [lost.clone(), forged] {
            assert_eq!(wire.call((site, 0), &witness(&scene, Some(harmless))).await, Frame::Done);
        }
        assert!(!site.is_in_phase("stopped"));

        site.restore(&backup).await;
        assert_eq!(wire.call((site, 1), &witness(&scene, Some(lost))).await, Frame::Done);
        site.crash_all();
        site.start_all().await;
        assert!(site.is_in_phase("stopped"));
        let write = wire.submit(vec![wire.entry(&key_of("owner"), scene.stream, text("a fork"))]);
        for replica in site.replicas() {
            assert_eq!(wire.call((site, replica), &write).await, Frame::Problem(Problem::Stopped));
        }
    });
}

#[test]
fn a_home_that_reconnects_shows_it_what_it_lost_before_it_answers_that_home() {
    for is_in_circle in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, site) = (scene.home("home").await, &scene.first);
            let (reader, writer) = (scene.resident(&home).await, scene.resident(&home).await);
            scene.join(&reader).await;
            scene.join(&writer).await;
            let circle = scene.circle(&[&reader]).await;
            let mut session = scene.join(&reader).await;
            reach(&mut session, scene.stream, scene.say("kept").await).await;
            // A restart that loses nothing stops nothing.
            site.restore(&site.back_up()).await;
            writer.group.send_text(scene.stream, "kept too").await.unwrap();

            site.settle().await;
            let (backup, stream) =
                (site.back_up(), if is_in_circle { circle } else { scene.stream });
            reach(&mut session, stream, scene.repeat(stream, "lost", 1).await).await;
            site.crash_all();
            // The writer has seen nothing that was lost, and the reader does nothing.
            let write = writer.group.send_text(scene.stream, "a fork");
            let (written, ()) = tokio::join!(write, site.restore(&backup));
            let Err(Error::OutcomeUnknown { cause, .. }) = written else { panic!("{written:?}") };
            assert_eq!(*cause, Error::Stopped { server: site.key() });
        });
    }
}

#[test]
fn members_of_a_stopped_group_are_told_so_and_a_later_backup_brings_it_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, site) = (scene.home("home").await, &scene.first);
        let members = [scene.user(), scene.resident(&home).await];
        let mut sessions = [scene.join(&members[0]).await, scene.join(&members[1]).await];
        let early = site.back_up();
        let last = scene.say("about to be lost").await;
        let late = site.back_up();
        site.restore(&early).await;
        assert!(matches!(scene.owner.snapshot().await, Err(Error::Lied { .. })));

        let (stopped, began) = (Some(Error::Stopped { server: site.key() }), Instant::now());
        for member in &members {
            assert_eq!(member.group.snapshot().await.err(), stopped);
        }
        assert_eq!(scene.user().group.join(&scene.link, &View::default()).await.err(), stopped);
        assert!(began.elapsed() < seconds(1));
        for session in &mut sessions {
            let end = async {
                loop {
                    session.next().await?;
                }
            };
            let end: Result<(), _> = timeout(seconds(30), end).await.unwrap();
            assert_eq!(end.err(), stopped);
        }

        site.restore(&late).await;
        let back = scene.say("back").await;
        assert!(back > last);
        reach(&mut sessions[1], scene.stream, back).await;
    });
}

#[test]
fn a_stopped_groups_history_can_be_exported_from_the_same_backup_by_a_new_profile() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (kept, backup) = (scene.say("kept").await, scene.first.back_up());
        scene.say("lost").await;
        scene.first.restore(&backup).await;
        assert!(scene.owner.snapshot().await.is_err() && scene.first.is_in_phase("stopped"));
        scene.first.restore(&backup).await;
        let owner = scene.device(&key_of("owner"), <_>::default()).group;
        assert_eq!(owner.audit(scene.stream, 1, |_| {}).await.unwrap().head.position, kept);
    });
}

#[test]
fn shown_a_later_chain_it_stands_down_and_redirects() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let backup = scene.first.back_up();
        let second = scene.hand_off("second").await;
        scene.first.restore(&backup).await;
        show_chain(&scene, &second).await;
        scene.first.settle().await;
        assert!(scene.first.is_in_phase("stood down"));
        let session = scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn a_home_that_knows_of_the_handoff_keeps_its_users_from_the_restored_server() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, backup) = (scene.home("home").await, scene.first.back_up());
        let mut session = scene.join(&scene.resident(&home).await).await;
        let _second = scene.hand_off("second").await;
        reach(&mut session, scene.stream, scene.say("moved").await).await;
        scene.first.restore(&backup).await;
        let session = scene.join(&scene.resident(&home).await).await;
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn two_heads_for_one_position_are_evidence_that_anyone_can_check_offline() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, backup) = (scene.member().await, scene.first.back_up());
        let position = scene.say("one history").await;
        member.group.snapshot().await.unwrap();
        scene.first.restore(&scene.first.as_stopped(&backup)).await;
        let forgetful = scene.device(&key_of("owner"), <_>::default());
        forgetful.group.send_text(scene.stream, "another history").await.unwrap();

        let Err(Error::Forked(evidence)) = member.group.snapshot().await else { panic!("unseen") };
        let file = serde_json::to_string(&evidence).unwrap();
        let loaded: Evidence = serde_json::from_str(&file).unwrap();
        let finding = loaded.check().unwrap();
        assert_eq!((finding.stream, finding.position), (scene.stream, position));
        let Evidence::Fork { chain, statements: [one, _] } = loaded else { panic!("not a fork") };
        assert!(Evidence::Fork { chain, statements: [one.clone(), one] }.check().is_err());
    });
}

#[test]
fn a_target_that_is_restored_to_an_unfinished_copy_does_not_begin_the_tenure_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, member) = (scene.site("second").await, scene.member().await);
        let (late, hint) = ((second.leader() + 1) % 3, second.hint());
        scene.say("COPIED").await;
        let (handed, ()) = tokio::join!(scene.owner.hand_off(&hint), async {
            while second.status(late).unsettled.is_empty() {
                sleep(ms(1)).await;
            }
            assert_eq!(second.status(late).unsettled[0].phase, "receiving a copy");
            second.crash(late);
        });
        handed.unwrap();
        scene.owner.ban(scene.stream, member.id).await.unwrap();

        second.crash_all();
        second.replicas().filter(|it| *it != late).for_each(|it| second.node(it).disk().wipe());
        second.start_all().await;
        sleep(seconds(60)).await;
        assert!(member.group.send_text(scene.stream, "a fork").await.is_err());
        assert!(second.statuses().iter().all(|it| it.groups == 0));
        assert_eq!(second.files_with(b"COPIED"), []);
    });
}

#[test]
fn a_held_group_is_erased_once_it_is_safe_with_a_later_authority_and_no_sooner() {
    for comes_back in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, position) = (&scene.first, scene.say("REGRETTED").await);
            site.settle().await;
            let backup = site.back_up().remove(2);
            let second = scene.hand_off("second").await;
            sleep(seconds(5)).await;
            second.crash((second.leader() + 1) % 3);
            site.restore(&[backup, Image::default(), Image::default()]).await;
            let (chain, group) = (scene.owner.chain().unwrap(), scene.owner.id());
            let card = second.config.key.sign(scene.owner.card().unwrap());
            let shown =
                Request::Witness { group, chain: chain.part(0, Some(card)), statement: None };
            scene.wire(None).call((site, 0), &shown).await;
            sleep(seconds(60)).await;
            assert!(site.is_in_phase("held"));

            match comes_back {
                true => drop(scene.owner.hand_off(&site.hint()).await.unwrap()),
                false => second.start_all().await,
            }
            scene.owner.retract(scene.stream, position).await.unwrap();
            sleep(seconds(45)).await;
            assert_eq!(site.files_with(b"REGRETTED"), []);
        });
    }
}

#[test]
fn a_held_group_is_kept_while_the_last_server_that_is_known_has_only_passed_it_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.say("PRECIOUS").await;
        site.settle().await;
        let backup = site.back_up().remove(2);
        let second = scene.hand_off("second").await;
        let (chain, group) = (scene.owner.chain().unwrap(), scene.owner.id());
        let card = second.config.key.sign(scene.owner.card().unwrap());
        scene.owner.hand_off(&site.hint()).await.unwrap();
        sleep(seconds(45)).await;
        assert_eq!(second.files_with(b"PRECIOUS"), []);

        site.restore(&[backup, Image::default(), Image::default()]).await;
        let shown = Request::Witness { group, chain: chain.part(0, Some(card)), statement: None };
        scene.wire(None).call((site, 0), &shown).await;
        sleep(seconds(90)).await;
        assert_ne!(site.files_with(b"PRECIOUS"), []);
    });
}

#[test]
fn a_held_group_is_called_stopped_although_it_was_renewed_after_the_backup() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home) = (&scene.first, scene.home("home").await);
        let resident = scene.resident(&home).await;
        let backup = site.back_up().remove(2);
        scene.owner.hand_off(&site.hint()).await.unwrap();
        scene.join(&resident).await;
        site.restore(&[Image::default(), Image::default(), backup]).await;
        for group in [&scene.owner, &resident.group] {
            let stopped = Some(Error::Stopped { server: site.key() });
            let cause = match group.send_text(scene.stream, "late").await.unwrap_err() {
                Error::OutcomeUnknown { cause, .. } => *cause,
                error => error,
            };
            assert_eq!(Some(cause), stopped);
            assert_eq!(group.snapshot().await.err(), stopped);
        }
    });
}

#[test]
fn a_server_whose_log_began_on_existing_groups_is_backed_up() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        crate::one_history::promises::plant_old_circles(&scene, &key_of("owner"), 1).await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        for text in ["before the first backup", "before the second"] {
            scene.say(text).await;
            keeper.back_up().await.unwrap();
            assert!(!keeper.find(text.as_bytes()).is_empty());
        }
    });
}
