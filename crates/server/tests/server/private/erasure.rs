//! Purged text, released copies and spent keys leave every disk, and stay gone.

use guildhall_client::Error;
use guildhall_protocol::{HandoffOutcome, Operation, Policy, Salt, Setting, Slot};

use crate::harness::*;

/// The documented time from a purge's commit until no file holds its text.
const ERASURE: Duration = seconds(35);

struct Marked {
    position: u64,
    text: String,
    salt: Salt,
}

async fn mark(scene: &Scene, name: &str) -> Marked {
    let body = format!("MARKER {name}");
    let entry = scene.owner.sign(scene.stream, text(&body)).await.unwrap();
    let salt = entry.entry.salt;
    Marked { position: scene.owner.commit(entry).await.unwrap().position(), text: body, salt }
}

impl Marked {
    fn is_on(&self, site: &Site) -> bool {
        !site.files_with(self.text.as_bytes()).is_empty() || !site.files_with(&self.salt).is_empty()
    }

    async fn retract(&self, scene: &Scene) {
        scene.owner.retract(scene.stream, self.position).await.unwrap();
    }

    async fn leaves(&self, site: &Site) -> Duration {
        within(ERASURE, &self.text, || !self.is_on(site)).await
    }

    async fn assert_withheld(&self, scene: &Scene, site: &Site) {
        for replica in site.replicas() {
            let commits = history(&scene.through(site, replica), scene.stream).await;
            assert!(matches!(commits[self.position as usize].slot(), Slot::Withheld { .. }));
        }
    }
}

/// Gets all that was said so far into the store, by the checkpoint that a purge brings on.
async fn store_history(scene: &Scene) {
    scene.chatter(130).await;
    let decoy = mark(scene, "decoy").await;
    decoy.retract(scene).await;
    decoy.leaves(&scene.first).await;
}

#[test]
fn purged_text_leaves_the_log_the_checkpoint_and_sealed_history_in_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let reader = scene.resident(&home).await;
        let _session = scene.join(&reader).await;
        let mut sealed = Vec::new();
        for number in 0..6 {
            sealed.push(mark(&scene, &format!("sealed {number}")).await);
        }
        scene.chatter(64).await;
        store_history(&scene).await;
        let checkpointed = mark(&scene, "in the open block").await;
        sealed[0].retract(&scene).await;
        sealed[0].leaves(&scene.first).await;
        let logged = mark(&scene, "in the log").await;

        // The pauses put each purge at another point of the checkpoints' and rewrites' rhythm.
        let all = [&logged, &checkpointed].into_iter().chain(&sealed[1..]);
        for (marked, pause_s) in all.zip([0, 0, 0, 3, 9, 15, 60]) {
            sleep(seconds(pause_s)).await;
            assert!(texts(&history(&reader.group, scene.stream).await).contains(&marked.text));
            assert!(marked.is_on(&scene.first));
            marked.retract(&scene).await;
            assert!(!texts(&history(&reader.group, scene.stream).await).contains(&marked.text));
            println!("{}: {:?}", marked.text, marked.leaves(&scene.first).await);
            assert!(!marked.is_on(&home));
        }
    });
}

#[test]
fn a_large_block_that_is_stored_before_it_is_full_is_erased_repaired_and_refilled() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, large) = (&scene.first, "x".repeat(30_000));
        let (first, second) = (mark(&scene, "first").await, mark(&scene, "second").await);
        scene.repeat(scene.stream, &large, 10).await;
        let decoy = mark(&scene, "decoy").await;
        decoy.retract(&scene).await;
        decoy.leaves(site).await;
        first.retract(&scene).await;
        first.assert_withheld(&scene, site).await;
        first.leaves(site).await;

        let files = site.node(1).disk().image().files;
        let (path, bytes) = files.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
        site.node(1).disk().flip_bit(path, bytes.len() as u64 * 4);
        site.crash(2);
        site.node(2).disk().wipe();
        site.start_all().await;
        second.retract(&scene).await;
        second.leaves(site).await;
        scene.chatter(64).await;
        store_history(&scene).await;
        site.crash_all();
        site.start_all().await;
        for replica in site.replicas() {
            let texts = texts(&history(&scene.through(site, replica), scene.stream).await);
            assert_eq!(texts.iter().filter(|text| **text == large).count(), 10);
        }
        assert_eq!(scene.audit().await, 4);
    });
}

#[test]
fn a_crash_at_any_moment_after_a_purge_brings_nothing_back() {
    for delay_ms in [0, 5, 4000, 9990, 10_100, 14_000, 19_000] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let old = mark(&scene, "old").await;
            store_history(&scene).await;
            let new = mark(&scene, "new").await;
            let ranges = [&old, &new].map(|marked| marked.position..marked.position + 1);
            scene.owner.purge(scene.stream, ranges.to_vec()).await.unwrap();
            sleep(ms(delay_ms)).await;
            scene.first.crash_all();
            scene.first.start_all().await;
            tokio::join!(old.leaves(&scene.first), new.leaves(&scene.first));
            old.assert_withheld(&scene, &scene.first).await;
        });
    }
}

#[test]
fn a_replica_that_missed_a_purge_serves_none_of_its_text_and_erases_it() {
    for (absence_s, loses_disk) in [(1, false), (60, false), (60, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let old = mark(&scene, "old").await;
            store_history(&scene).await;
            let new = mark(&scene, "new").await;
            scene.first.settle().await;
            scene.first.crash(2);
            tokio::join!(old.retract(&scene), new.retract(&scene));
            scene.chatter(100).await;
            sleep(seconds(absence_s)).await;
            if loses_disk {
                scene.first.node(2).disk().wipe();
            }
            scene.first.start_all().await;
            old.assert_withheld(&scene, &scene.first).await;
            tokio::join!(old.leaves(&scene.first), new.leaves(&scene.first));
        });
    }
}

#[test]
fn a_purge_that_lands_during_a_copy_is_obeyed_by_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (before, copied) = (mark(&scene, "before").await, mark(&scene, "copied").await);
        scene.repeat(scene.stream, &"x".repeat(20_000), 400).await;
        let uncopied = mark(&scene, "not yet copied").await;
        before.retract(&scene).await;
        let (second, target) = (scene.site("second").await, config("second", 3).hint());
        second.each(|node| node.set_disk_delay(ms(20), ms(20)));
        let (handed, ()) = tokio::join!(scene.owner.hand_off(&target), async {
            let arrived = || second.status(0).unsettled.iter().any(|copy| copy.commits > 5);
            within(seconds(5), "the copy's start", arrived).await;
            assert!(copied.is_on(&second) && !before.is_on(&second));
            let ranges = [&copied, &uncopied].map(|marked| marked.position..marked.position + 1);
            let purge = scene.owner.purge(scene.stream, ranges.to_vec()).await.unwrap();
            assert_eq!(purge.header().tenure, 0);
        });
        handed.unwrap();
        sleep(ERASURE).await;
        for marked in [before, copied, uncopied] {
            assert!(!marked.is_on(&scene.first) && !marked.is_on(&second), "{}", marked.text);
        }
        assert_eq!(scene.audit().await, 3);
    });
}

#[test]
fn retention_withholds_heads_and_floors_and_frees_the_disk() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(100))).await.unwrap();
        scene.repeat(scene.stream, &"x".repeat(2000), 100).await;
        let member = scene.member().await;
        scene.repeat(scene.stream, &"x".repeat(2000), 100).await;
        let head = mark(&scene, "the head").await;
        let (used, state) = (scene.first.disk_bytes(), member.group.snapshot().await.unwrap());
        sleep(seconds(95)).await;
        assert_eq!(scene.audit().await, 0);

        // Joins and pages go on while the messages expire, and the leader crashes.
        for round in 0..10 {
            sleep(seconds(2)).await;
            history(&member.group, scene.stream).await;
            scene.member().await.group.leave(scene.stream).await.unwrap();
            if round == 6 {
                scene.first.crash(scene.first.leader());
                scene.first.start_all().await;
            }
        }
        assert_eq!(scene.audit().await, 201);
        head.leaves(&scene.first).await;
        assert!(scene.first.disk_bytes() < used / 5);

        let second = scene.hand_off("second").await;
        head.assert_withheld(&scene, &second).await;
        assert!(texts(&history(&member.group, scene.stream).await).is_empty());
        let roster = |it: &guildhall_protocol::verify::VerifiedSnapshot| {
            it.streams()[0].tip().roots().roster
        };
        assert_eq!(roster(&member.group.snapshot().await.unwrap()), roster(&state));
        let later = mark(&scene, "in the next tenure").await;
        sleep(seconds(115)).await;
        later.leaves(&second).await;
    });
}

#[test]
fn a_retry_of_a_purged_message_does_not_put_it_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let entry = scene.owner.sign(scene.stream, text("MARKER")).await.unwrap();
        let position = scene.owner.commit(entry.clone()).await.unwrap().position();
        let marked = Marked { position, text: "MARKER".into(), salt: entry.entry.salt };
        marked.retract(&scene).await;
        marked.leaves(&scene.first).await;
        for pause_s in [0, 200] {
            sleep(seconds(pause_s)).await;
            scene.owner.submit(vec![entry.clone()]).await.unwrap();
            assert!(!marked.is_on(&scene.first));
        }
        let wire = scene.wire(None);
        let read = wire.ask(&key_of("owner"), Operation::Read(whole(scene.stream)));
        assert!(!contains(&wire.call((&scene.first, 0), &read).await.to_bytes(), b"MARKER"));
    });
}

fn holds_a_secret(site: &Site) -> bool {
    site.secrets().iter().any(|secret| !site.files_with(secret.seed()).is_empty())
}

#[test]
fn a_released_copy_and_its_key_are_kept_until_all_three_have_it_and_then_erased() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let sealed = mark(&scene, "sealed").await;
        store_history(&scene).await;
        let (logged, second) = (mark(&scene, "logged").await, scene.site("second").await);
        second.crash(2);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(ERASURE).await;
        assert!(sealed.is_on(&scene.first) && holds_a_secret(&scene.first));

        second.start_all().await;
        tokio::join!(sealed.leaves(&scene.first), logged.leaves(&scene.first));
        within(ERASURE, "the key", || !holds_a_secret(&scene.first)).await;
        scene.member().await;
    });
}

#[test]
fn an_aborted_copy_and_its_key_are_erased() {
    for phase in ["receiving", "promised", "ready"] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let marked = mark(&scene, "copied in vain").await;
            scene.repeat(scene.stream, &"x".repeat(20_000), 100).await;
            let (second, target) = (scene.site("second").await, config("second", 3).hint());
            // No promise covers so many streams, so the source waits until the target is ready.
            for _ in (0..4).filter(|_| phase == "ready") {
                crate::private::many_circles::make(&scene, &scene.member().await, 256, &[]).await;
            }
            // Slow enough that the cut falls between the target's step and its answer.
            scene.world.set_delay(ms(20), ms(20));
            let (handed, ()) = tokio::join!(scene.owner.hand_off(&target), async {
                let has_some = || second.status(0).unsettled.iter().any(|copy| copy.commits > 2);
                // `within` looks ever more rarely, and would miss the answer's 20 ms.
                let watch = async {
                    while !(second.is_in_phase(phase) && has_some()) {
                        sleep(ms(1)).await;
                    }
                };
                timeout(seconds(5), watch).await.expect(phase);
                let cut = |from: &str| second.each(|to| scene.world.cut(from, to.address()));
                scene.first.each(|from| cut(from.address()));
            });
            assert_eq!(handed, Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
            assert!(marked.is_on(&second) && holds_a_secret(&second));
            scene.world.heal();
            within(seconds(10), "it hears", || !second.is_in_phase("")).await;
            marked.leaves(&second).await;
            within(ERASURE, "the key", || !holds_a_secret(&second)).await;
        });
    }
}
