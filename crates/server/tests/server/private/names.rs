//! A purge or a retraction takes a name or a topic from its slot and its row, on every disk.

use guildhall_client::{Options, View};
use guildhall_protocol::{
    Content, Cover, Policy, Positions, Refusal, Request, Setting, Slot, TailMode,
};

use crate::harness::*;

/// The documented time from a purge's commit until no file holds its text.
const ERASURE: Duration = seconds(35);

/// A member of that name, the position of their join, and its name's salt.
async fn named(scene: &Scene, name: &str) -> (User, u64, [u8; 16]) {
    let user = scene.device(&key_of(name), Options { name: name.into(), ..Options::default() });
    scene.join(&user).await;
    let row = user.group.snapshot().await.unwrap().streams()[0].member().clone();
    assert_eq!(row.profile.name, name);
    let Some(Cover::Salt(salt)) = row.naming.map(|it| it.cover) else { panic!("{row:?}") };
    (user, row.joined, salt)
}

async fn purge(scene: &Scene, range: Positions) -> u64 {
    scene.owner.purge(scene.stream, Vec::from_iter(Some(range))).await.unwrap().position()
}

/// Gets the roster and all that was said so far into the store.
async fn store(scene: &Scene) {
    scene.chatter(130).await;
    let decoy = scene.say("DECOY").await;
    purge(scene, decoy..decoy + 1).await;
    within(ERASURE, "the decoy", || scene.first.files_with(b"DECOY").is_empty()).await;
}

/// Whether anything that `reader` is sent of the stream has `text`.
async fn is_shown(scene: &Scene, reader: &User, text: &str) -> bool {
    let commits = history(&reader.group, scene.stream).await;
    let roster = reader.group.roster(scene.stream).await.unwrap();
    let snapshot = reader.group.snapshot().await.unwrap();
    format!("{commits:?} {roster:?} {snapshot:?}").contains(text)
}

#[test]
fn a_purged_name_or_topic_leaves_every_answer_and_every_disk() {
    for is_stored in [false, true] {
        run(async {
            let (scene, mut texts) = (Scene::new(Policy::Full).await, Vec::new());
            let (id, home) = (scene.stream, scene.home("home").await);
            let reader = scene.resident(&home).await;
            let mut session = scene.join(&reader).await;
            let mut members = Vec::new();
            for name in ["BANNED", "PRESENT", "RETRACTED", "RENAMED"] {
                members.push(named(&scene, name).await);
                texts.extend([name.as_bytes().to_vec(), members.last().unwrap().2.to_vec()]);
            }
            let topic =
                scene.owner.set(id, Setting::Topic("TOPIC".into())).await.unwrap().position();
            texts.push(b"TOPIC".to_vec());
            named(&scene, "INNOCENT").await;
            if is_stored {
                store(&scene).await;
            }
            assert!(is_shown(&scene, &reader, "BANNED").await);

            scene.owner.ban(id, members[0].0.id).await.unwrap();
            members[3].0.group.write(id, Content::SetName("other".into())).await.unwrap();
            if is_stored {
                store(&scene).await;
            }
            members[2].0.group.retract(id, members[2].1).await.unwrap();
            purge(&scene, members[1].1..members[1].1 + 1).await;
            let end = purge(&scene, topic..topic + 1).await;
            let last = purge(&scene, 0..end).await;
            for text in ["BANNED", "PRESENT", "RETRACTED", "RENAMED", "TOPIC"] {
                assert!(!is_shown(&scene, &reader, text).await, "{text}");
            }
            assert!(is_shown(&scene, &reader, "INNOCENT").await);
            assert_eq!(reconnects(&reach(&mut session, id, last).await), 0);
            let is_gone = |site: &Site| texts.iter().all(|text| site.files_with(text).is_empty());
            within(ERASURE, "the names", || is_gone(&scene.first)).await;
            assert!(is_gone(&home));

            scene.first.crash_all();
            scene.first.node(2).disk().wipe();
            scene.first.start_all().await;
            let second = scene.hand_off("second").await;
            assert!(is_gone(&second));
            assert!(is_shown(&scene, &reader, "INNOCENT").await);
            let audit = scene.owner.audit(id, 3, |_| {}).await.unwrap();
            assert!(!audit.state.settings.name.is_empty(), "a range took the group's name");
            assert_eq!(audit.state.roster.get(&members[1].0.id).unwrap().profile.name, "");
            assert!(!format!("{:?}", reader.group.take_incidents()).contains("Lie"));
        });
    }
}

#[test]
fn a_name_that_a_range_has_spared_goes_with_the_next_purge_once_it_is_out_of_use() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (reader, (troll, ..)) = (scene.member().await, named(&scene, "TROLL").await);
        let end = scene.chatter(130).await;
        purge(&scene, 0..end).await;
        scene.owner.ban(scene.stream, troll.id).await.unwrap();
        store(&scene).await;
        scene.first.crash_all();
        scene.first.start_all().await;
        assert!(is_shown(&scene, &reader, "TROLL").await);
        purge(&scene, 0..end).await;
        assert!(!is_shown(&scene, &reader, "TROLL").await);
        within(ERASURE, "the name", || scene.first.files_with(b"TROLL").is_empty()).await;
    });
}

/// The position of a name among so many rows that a checkpoint stores only those that change.
async fn stored_in_a_large_roster(scene: &Scene, name: &str) -> u64 {
    for _ in 0..40 {
        scene.member().await;
    }
    let joined = named(scene, name).await.1;
    store(scene).await;
    joined
}

/// Purges a name, amid so much text that a copier stores the blocks before the checkpoint does.
async fn purge_in_a_long_run(scene: &Scene, position: u64) {
    purge(scene, position..position + 1).await;
    scene.repeat(scene.stream, &"long ".repeat(400), 200).await;
    store(scene).await;
}

#[test]
fn a_name_that_is_purged_while_a_replica_is_down_leaves_it_with_its_refill() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, joined) = (&scene.first, stored_in_a_large_roster(&scene, "TROLL").await);
        site.crash(2);
        purge_in_a_long_run(&scene, joined).await;
        site.start(2).await;
        within(seconds(60), "the refill", || site.status(2).serving).await;
        sleep(ERASURE).await;
        assert_eq!(site.files_with(b"TROLL"), []);
    });
}

#[test]
fn a_name_that_is_purged_between_two_backups_leaves_the_backup() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        let joined = stored_in_a_large_roster(&scene, "TROLL").await;
        keeper.back_up().await.unwrap();
        assert_ne!(keeper.find(b"TROLL"), []);
        purge_in_a_long_run(&scene, joined).await;
        keeper.back_up().await.unwrap();
        assert_eq!(keeper.find(b"TROLL"), []);
    });
}

#[test]
fn only_its_author_retracts_a_name_and_only_while_there_is_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ((member, joined, _), id) = (named(&scene, "name").await, scene.stream);
        let salt_hash =
            history(&scene.owner, id).await[joined as usize].entry().unwrap().salt_hash();
        let theirs = scene.owner.write(id, Content::Retract { position: joined, salt_hash }).await;
        assert_eq!(theirs, Err(Refusal::NoSuchTarget.into()));
        let purge = member.group.retract(id, joined).await.unwrap().position();
        let slot = history(&scene.owner, id).await[joined as usize].slot().clone();
        assert!(matches!(slot, Slot::Stripped { purge: named, .. } if named == purge));
        let again = member.group.write(id, Content::Retract { position: joined, salt_hash }).await;
        assert_eq!(again, Err(Refusal::NoSuchTarget.into()));
    });
}

#[test]
fn a_relay_that_strips_an_entry_does_not_get_the_true_one_refused() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, topic) = (scene.wire(None), Content::Set(Setting::Topic("new".into())));
        let whole = wire.entry(&key_of("owner"), scene.stream, topic);
        let mut stripped = whole.clone();
        stripped.entry = whole.entry.stripped().unwrap();
        let request: Request = wire.submit(vec![stripped]);
        assert!(is_bad_request(&wire.call((&scene.first, 0), &request).await));
        scene.owner.commit(whole).await.unwrap();
    });
}

#[test]
fn a_tail_that_is_behind_follows_a_topic_that_is_purged_meanwhile() {
    for tail in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (member, id, wire) = (scene.member().await, scene.stream, scene.wire(None));
            let view = View { tail: Some(tail), ..View::default() };
            let mut session = member.group.resume(&view).await.unwrap();
            catch_up(&mut session).await;
            // One command, so that the first slot is stripped before any batch is made of it.
            let at = scene.say("before").await + 1;
            let topic = |text: &str| Content::Set(Setting::Topic(text.into()));
            let purge = Content::Purge { ranges: Vec::from_iter(Some(at..at + 2)) };
            let contents = [topic("OLD"), topic("new"), purge];
            let entries = contents.map(|content| wire.entry(&key_of("owner"), id, content));
            scene.owner.submit(entries.to_vec()).await.unwrap();
            let events = reach(&mut session, id, at + 2).await;
            assert_eq!(reconnects(&events), 0, "{tail:?}");
            assert!(!format!("{events:?}").contains("OLD"));
        });
    }
}

#[test]
fn a_circle_has_at_most_32_owners_in_a_line() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, mut owner) = (scene.circle(&[]).await, scene.owner.clone());
        for count in 2..=33 {
            let next = scene.member().await;
            scene.admit(circle, &next).await;
            let passed = owner.pass_ownership(circle, next.id).await;
            match count {
                33 => assert_eq!(passed.map(drop), Err(Refusal::TooLarge.into())),
                _ => owner = passed.map(|_| next.group).unwrap(),
            }
        }
        owner.pass_ownership(circle, key_of("owner").public()).await.unwrap();
        scene.hand_off("second").await;
    });
}
