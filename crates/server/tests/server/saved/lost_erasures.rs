//! Purges and retractions are repeated unasked, and nothing else is.

use guildhall_client::{Error, Group, Status, View};
use guildhall_protocol::{Content, Policy, Role, Window};

use super::losses::{back_up, witnessed};
use super::repeats::{Memory, lose, repeat_all};
use crate::harness::*;

/// As a device reads it that has written nothing.
async fn said(scene: &Scene) -> Vec<String> {
    let reader = scene.owner.client().restore(scene.owner.state().without_heads());
    texts(&history(&reader, scene.stream).await)
}

async fn purge(by: &Group, position: u64) {
    by.purge(by.id().stream(), Vec::from([position..position + 1; 1])).await.unwrap();
}

#[test]
fn a_snapshot_a_session_and_an_inbox_each_repeat_a_lost_retraction() {
    for way in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let group = scene.member().await.group;
            let position = group.send_text(scene.stream, "regretted").await.unwrap().position();
            let inbox = (way == 2).then(|| group.client().inbox(std::slice::from_ref(&group)));
            let retracted = async {
                group.retract(scene.stream, position).await.unwrap();
                group.send_text(scene.stream, "lost").await.unwrap();
            };
            scene.losing(retracted).await;
            let mut _session = None;
            match &inbox {
                Some(inbox) => while inbox.next().await.loss == 0 {},
                None if way == 0 => drop(group.snapshot().await.unwrap()),
                None => _session = Some(group.resume(&View::default()).await.unwrap()),
            }
            sleep(seconds(5)).await;
            assert_eq!((said(&scene).await.len(), group.lost().len()), (0, 1), "way {way}");
        });
    }
}

#[test]
fn a_lost_kick_is_not_repeated_unasked_and_holds_writes_up_until_it_is_dismissed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, owner, outbox) = (scene.member().await, &scene.owner, scene.owner.outbox());
        let returned = async {
            outbox.add("kick", scene.stream, Content::Kick { user: member.id }).await.unwrap();
            outbox.landed("kick").await.unwrap();
            scene.join(&member).await;
        };
        scene.losing(returned).await;
        assert_eq!(owner.send_text(scene.stream, "plain").await.err(), Some(Error::LostRemovals));
        outbox.add_text("item", scene.stream, "waits").await.unwrap();
        sleep(seconds(200)).await;
        assert_eq!(*outbox.problem().borrow(), Some(Error::LostRemovals));
        assert_eq!(said(&scene).await.len(), 0);
        owner.dismiss(&owner.lost()[0]);
        outbox.landed("item").await.unwrap();
        assert_eq!(texts(&history(&member.group, scene.stream).await), ["waits"]);
    });
}

#[test]
fn a_message_that_had_no_receipt_waits_for_its_authors_choice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let bot = scene.member().await.group;
        let purged = async {
            bot.outbox().add_text("item", scene.stream, "abuse").await.unwrap();
            // The last state before the receipt, which a crash would leave.
            let mut state = bot.state();
            while bot.outbox().items()[0].content().is_some() {
                state = bot.state();
                sleep(ms(1)).await;
            }
            purge(&scene.owner, scene.say("stop that").await - 1).await;
            state
        };
        let bot = bot.client().restore(scene.losing(purged).await);
        assert_eq!(bot.outbox().landed("item").await.err(), Some(Error::NotSent(Status::Unknown)));
        sleep(seconds(200)).await;
        assert_eq!((said(&scene).await.len(), bot.lost()[0].is_certain), (0, false));
        repeat_all(&bot).await.unwrap();
        assert_eq!((said(&scene).await, bot.lost()), (vec!["abuse".into()], vec![]));
    });
}

#[test]
fn a_text_that_its_author_repeats_is_erased_again_whoever_is_first() {
    for (is_retracted, is_live) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let author = scene.member().await.group;
            let eraser = if is_retracted {
                author.client().restore(author.state())
            } else {
                scene.owner.clone()
            };
            let store = Memory::of(&eraser);
            let erased = async {
                let position = author.send_text(scene.stream, "erased").await.unwrap().position();
                author.send_text(scene.stream, "kept").await.unwrap();
                match (store.start(&eraser).await, is_retracted) {
                    (group, true) => drop(group.retract(scene.stream, position).await.unwrap()),
                    (group, false) => purge(&group, position).await,
                }
            };
            scene.losing(erased).await;
            let first = store.start(&eraser).await;
            repeat_all(&first).await.unwrap();
            first.persist().unwrap();
            let mut session = first.resume(&View::default()).await.unwrap();
            repeat_all(&author).await.unwrap();
            if is_live {
                while tokio::time::timeout(seconds(30), session.next()).await.is_ok() {}
            } else {
                store.start(&eraser).await.snapshot().await.unwrap();
            }
            assert_eq!(said(&scene).await, ["kept"], "{is_retracted} {is_live}");
        });
    }
}

#[test]
fn the_purge_of_a_repeat_takes_the_original_that_a_later_backup_brings_back() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let older = back_up(&scene.first).await;
        member.group.send_text(scene.stream, "abuse").await.unwrap();
        let newer = back_up(&scene.first).await;
        lose(&scene, &older).await;
        member.group.snapshot().await.unwrap();
        let repeat = member.group.repeat(&member.group.lost()[0]).await.unwrap().unwrap();
        purge(&scene.owner, repeat.position()).await;
        lose(&scene, &newer).await;
        assert_eq!(said(&scene).await, ["abuse"]);
        scene.owner.snapshot().await.unwrap();
        assert_eq!(said(&scene).await.len(), 0);
    });
}

#[test]
fn a_retraction_that_found_nothing_takes_the_text_that_a_later_backup_brings_back() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (group, older) = (&member.group, back_up(&scene.first).await);
        let position = group.send_text(scene.stream, "regretted").await.unwrap().position();
        let page = group
            .read(scene.stream, Window::From { start: position, count: 1 })
            .await
            .unwrap()
            .page;
        let retraction =
            Content::Retract { position, salt_hash: page[0].entry().unwrap().salt_hash() };
        let newer = back_up(&scene.first).await;
        lose(&scene, &older).await;
        group.outbox().add("retraction", scene.stream, retraction).await.unwrap();
        assert_eq!(
            group.outbox().landed("retraction").await.err(),
            Some(Error::NotSent(Status::Lost))
        );
        lose(&scene, &newer).await;
        group.snapshot().await.unwrap();
        assert_eq!(said(&scene).await.len(), 0);
    });
}

#[test]
fn a_purge_that_was_refused_stays_listed_and_lands_once_its_authors_role_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, rude) = (scene.member().await, scene.member().await);
        let position = rude.group.send_text(scene.stream, "abuse").await.unwrap().position();
        let purged = async {
            scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
            purge(&moderator.group, position).await;
        };
        scene.losing(purged).await;
        moderator.group.snapshot().await.unwrap();
        assert_eq!((said(&scene).await.len(), moderator.group.lost().len()), (1, 1));
        repeat_all(&scene.owner).await.unwrap();
        moderator.group.snapshot().await.unwrap();
        assert_eq!((said(&scene).await.len(), moderator.group.lost().len()), (0, 0));
    });
}

#[test]
fn a_lost_unban_stays_listed_until_the_ban_before_it_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, user, owner) = (scene.member().await, scene.member().await, &scene.owner);
        owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
        owner.kick(scene.stream, user.id).await.unwrap();
        let both = async {
            moderator.group.ban(scene.stream, user.id).await.unwrap();
            owner.unban(scene.stream, user.id).await.unwrap();
        };
        scene.losing(both).await;
        repeat_all(owner).await.unwrap_err();
        repeat_all(&moderator.group).await.unwrap();
        repeat_all(owner).await.unwrap();
        scene.join(&user).await;
    });
}

#[test]
fn a_channel_that_is_not_followed_has_its_erasures_repeated_and_its_losses_listed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (owner, author) = (&scene.owner, scene.member().await.group);
        let channel = owner.create_channel("news", Policy::Full).await.unwrap();
        let say = async |text| author.send_text(channel, text).await.unwrap().position();
        let start = say("early spam").await;
        let purged = async {
            let end = say("late spam").await + 1;
            say("kept").await;
            owner.purge(channel, Vec::from([start..end; 1])).await.unwrap();
        };
        scene.losing(purged).await;
        owner.snapshot().await.unwrap();
        author.snapshot().await.unwrap();
        assert_eq!(texts(&history(&author, channel).await).len(), 0);
        assert_eq!(Vec::from_iter(author.lost().iter().map(|it| it.is_certain)), [true; 2]);
        repeat_all(&author).await.unwrap();
        owner.snapshot().await.unwrap();
        assert_eq!(texts(&history(&author, channel).await), ["kept"]);
    });
}

#[test]
fn a_message_in_a_lost_channel_can_be_repeated_once_that_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let author = scene.member().await.group;
        let written = async {
            let channel = scene.owner.create_channel("news", Policy::Full).await.unwrap();
            author.send_text(channel, "lost").await.unwrap();
            channel
        };
        let channel = scene.losing(written).await;
        repeat_all(&author).await.unwrap_err();
        repeat_all(&scene.owner).await.unwrap();
        sleep(seconds(200)).await;
        repeat_all(&author).await.unwrap();
        assert_eq!(texts(&history(&author, channel).await), ["lost"]);
    });
}

#[test]
fn an_outboxs_first_message_after_a_loss_that_it_has_not_heard_of_lands() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.losing(async {}).await;
        let outbox = member.group.outbox();
        outbox.add_text("first", scene.stream, "after").await.unwrap();
        outbox.landed("first").await.expect("K2144");
        assert_eq!(member.group.lost(), []);
    });
}

#[test]
fn a_batch_of_purges_is_read_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let owner = scene.device(&key_of("owner"), <_>::default());
        let start = owner.group.send_text(scene.stream, "spam").await.unwrap().position();
        let (purge, mut purges) =
            (Content::Purge { ranges: std::iter::once(start..start + 1).collect() }, Vec::new());
        for _ in 0..64 {
            purges.push(owner.group.sign(scene.stream, purge.clone()).await.unwrap());
        }
        let before = owner.tap.requests().len();
        assert!(owner.group.submit(purges).await.unwrap().results().iter().all(Result::is_ok));
        assert!(owner.tap.requests().len() - before < 8, "K2140");
    });
}
