//! A repeat lands once and keeps its order.

use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_client::{Error, Event, Group, GroupState, Options, Status, Store, Text, View};
use guildhall_protocol::{
    Content, Policy, PublicKey, Role, Setting, StreamId, Window, decode, encode,
};
use guildhall_server::Reopening;
use guildhall_testhost::Image;
use parking_lot::Mutex;

use super::losses::{back_up, witnessed};
use crate::harness::*;

/// One device's file, which its processes share.
#[derive(Clone)]
pub struct Memory(Arc<Mutex<Vec<u8>>>);

impl Memory {
    pub fn of(group: &Group) -> Self {
        Self(Mutex::new(encode(&group.state())).into())
    }

    pub async fn start(&self, like: &Group) -> Group {
        like.client().open(self.clone(), async { panic!("it is stored") }).await.unwrap()
    }
}

impl Store for Memory {
    fn read(&self) -> io::Result<Option<GroupState>> {
        Ok(Some(decode(&self.0.lock()).unwrap()))
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        *self.0.lock() = encode(&change(self.read()?));
        Ok(())
    }

    fn blocks(&self) -> bool {
        false
    }
}

pub async fn lose(scene: &Scene, backup: &[Image]) {
    scene.first.restore(backup).await;
    let outcomes = scene.first.server(1).reopen(false).await.unwrap();
    assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
}

pub async fn repeat_all(group: &Group) -> Result<(), Error> {
    drop(group.snapshot().await);
    for lost in group.lost() {
        group.repeat(&lost).await?;
    }
    Ok(())
}

async fn said(scene: &Scene, stream: StreamId) -> Vec<String> {
    texts(&history(&scene.owner, stream).await)
}

async fn contents(scene: &Scene) -> Vec<Content> {
    let all = history(&scene.owner, scene.stream).await;
    all.iter().filter_map(|it| Some(it.entry()?.content.clone())).collect()
}

#[test]
fn lost_removals_hold_up_writes_that_were_signed_with_no_word_of_the_loss() {
    for wait_s in [0, 150] {
        run(async {
            let (scene, _home, rude) = witnessed().await;
            let (stream, owner) = (scene.stream, &scene.owner);
            let secret = scene.say("secret").await;
            let backup = back_up(&scene.first).await;
            owner.ban(stream, rude.id).await.unwrap();
            owner.retract(stream, secret).await.unwrap();
            sleep(seconds(wait_s)).await;
            owner.snapshot().await.unwrap();
            lose(&scene, &backup).await;
            let send = || try_join_all(["a", "b"].map(|it| owner.send_text(stream, it)));
            assert_eq!(send().await.err(), Some(Error::LostRemovals));
            assert_eq!(said(&scene, stream).await.len(), 0);
            repeat_all(owner).await.unwrap();
            send().await.unwrap();
            let all = contents(&scene).await;
            assert!(
                matches!(&all[..], [.., Content::Retract { .. }, Content::Ban { .. }, _, _]),
                "{all:?}"
            );
            assert_eq!(said(&scene, stream).await, ["a", "b"]);
        });
    }
}

#[test]
fn no_later_decision_is_undone_unasked_whoever_made_it() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (stream, owner) = (scene.stream, &scene.owner);
        let phone = owner.client().restore(owner.state());
        let backup = back_up(&scene.first).await;
        owner.ban(stream, member.id).await.unwrap();
        owner.set_name("old").await.unwrap();
        owner.set(stream, Setting::Topic("first".into())).await.unwrap();
        sleep(seconds(5)).await;
        phone.set(stream, Setting::Topic("second".into())).await.unwrap();
        sleep(seconds(150)).await;
        lose(&scene, &backup).await;
        repeat_all(&phone).await.unwrap();
        phone.ban(stream, member.id).await.unwrap();
        phone.unban(stream, member.id).await.unwrap();
        phone.set_name("new").await.unwrap();
        scene.join(&member).await;
        owner.resume(&View::default()).await.unwrap();
        owner.outbox().add_text("waits", stream, "waits").await.unwrap();
        sleep(seconds(200)).await;
        assert_eq!(owner.lost().len(), 3);
        let shown = member.group.read(stream, Window::NONE).await.unwrap().stream;
        assert_eq!(shown.settings().topic, "second");
        assert_eq!(owner.snapshot().await.unwrap().streams()[0].member().profile.name, "new");
    });
}

#[test]
fn a_lost_message_that_is_then_retracted_or_purged_stays_away() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (stream, owner) = (scene.stream, &scene.owner);
        let backup = back_up(&scene.first).await;
        member.group.send_text(stream, "all").await.unwrap();
        let [one, purged, moved] =
            [scene.say("one").await, scene.say("purged").await, scene.say("moved").await];
        lose(&scene, &backup).await;
        member.group.retract_all(stream).await.unwrap();
        owner.retract(stream, one).await.unwrap_err();
        owner.purge(stream, Vec::from([purged..purged + 1; 1])).await.unwrap_err();
        tokio::try_join!(repeat_all(owner), repeat_all(&member.group)).unwrap();
        assert_eq!(said(&scene, stream).await, ["moved"]);
        owner.retract(stream, moved).await.unwrap();
        assert_eq!(said(&scene, stream).await.len(), 0);
    });
}

#[test]
fn a_lost_retraction_finds_the_message_that_another_device_has_repeated() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (stream, owner) = (scene.stream, &scene.owner);
        let (phone, backup) = (owner.client().restore(owner.state()), back_up(&scene.first).await);
        phone.retract(stream, scene.say("regretted").await).await.unwrap();
        lose(&scene, &backup).await;
        repeat_all(owner).await.unwrap();
        repeat_all(&phone).await.unwrap();
        assert_eq!(said(&scene, stream).await.len(), 0);
    });
}

#[test]
fn bans_crowd_no_message_out_and_a_leave_keeps_its_place_behind_it() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (stream, owner) = (scene.stream, &scene.owner);
        try_join_all((0..=255).map(|it| owner.ban(stream, PublicKey([it; 32])))).await.unwrap();
        let backup = back_up(&scene.first).await;
        scene.say("busy").await;
        member.group.send_text(stream, "farewell").await.unwrap();
        member.group.leave(stream).await.unwrap();
        lose(&scene, &backup).await;
        repeat_all(owner).await.unwrap();
        assert_eq!(said(&scene, stream).await, ["busy"]);
        repeat_all(&member.group).await.unwrap();
        assert_eq!(said(&scene, stream).await, ["busy", "farewell"]);
        assert_eq!(member.group.snapshot().await.err(), Some(Error::NotMember));
    });
}

#[test]
fn repeats_that_are_cut_short_or_overlap_double_nothing_nor_does_a_later_backup() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (early, all) = (back_up(&scene.first).await, ["a", "b", "c", "d", "e", "f"]);
        try_join_all(all.map(|it| scene.owner.send_text(scene.stream, it))).await.unwrap();
        let (late, store) = (back_up(&scene.first).await, Memory::of(&scene.owner));
        for (number, backup) in [(1, early), (2, late)] {
            sleep(seconds(150)).await;
            lose(&scene, &backup).await;
            let process = async || repeat_all(&store.start(&scene.owner).await).await.unwrap();
            for life_ms in 1..30 {
                drop(tokio::time::timeout(ms(life_ms), process()).await);
            }
            tokio::join!(process(), process());
            assert_eq!(said(&scene, scene.stream).await, all, "loss {number}");
        }
    });
}

#[test]
fn an_item_in_a_circle_whose_place_is_lost_does_not_stay_sent() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (circle, outbox) = (scene.circle(&[]).await, member.group.outbox());
        let backup = back_up(&scene.first).await;
        scene.admit(circle, &member).await;
        outbox.add_text("item", circle, "result").await.unwrap();
        outbox.landed("item").await.unwrap();
        for _ in 0..6 {
            member.group.send_text(scene.stream, &"x".repeat(50_000)).await.unwrap();
        }
        lose(&scene, &backup).await;
        member.group.snapshot().await.unwrap();
        sleep(seconds(5)).await;
        assert_eq!(outbox.get("item").unwrap().status, Status::Unknown);
    });
}

#[test]
fn a_purge_that_a_loss_cuts_short_is_repeated_and_takes_no_topic_in_use() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (stream, owner, outbox) = (scene.stream, &scene.owner, scene.owner.outbox());
        let spam = scene.say("spam").await;
        let topic = owner.set(stream, Setting::Topic("finals".into())).await.unwrap().position();
        let backup = back_up(&scene.first).await;
        let ranges = vec![spam..topic, topic..scene.say("more").await + 1];
        outbox.add("purge", stream, Content::Purge { ranges }).await.unwrap();
        outbox.landed("purge").await.unwrap();
        lose(&scene, &backup).await;
        let end = scene.say("again").await + 1;
        owner.purge(stream, Vec::from([topic..end; 1])).await.unwrap();
        assert_eq!(owner.snapshot().await.unwrap().streams()[0].settings().topic, "finals");
        sleep(seconds(5)).await;
        assert_eq!(said(&scene, stream).await.len(), 0);
    });
}

#[test]
fn a_repeated_message_keeps_its_id_and_a_lost_circles_items_go_to_the_new_one() {
    for wait_s in [0, 150] {
        run(async {
            let (scene, _home, _) = witnessed().await;
            let (backup, outbox) = (back_up(&scene.first).await, scene.owner.outbox());
            scene.say("!match").await;
            let answer = async || {
                let command = history(&scene.owner, scene.stream).await.iter().find_map(Text::of);
                let id = command.unwrap().id.to_string();
                let circle = outbox.create_circle(&id, "Match", Policy::Full).await.unwrap();
                outbox.add_text(&format!("{id} rules"), circle, "rules").await.unwrap();
                sleep(seconds(5)).await;
            };
            answer().await;
            for _ in 0..2 {
                sleep(seconds(wait_s)).await;
                lose(&scene, &backup).await;
                repeat_all(&scene.owner).await.unwrap();
                answer().await;
                let snapshot = scene.owner.snapshot().await.unwrap();
                assert_eq!(snapshot.streams().len(), 2);
                assert_eq!(said(&scene, snapshot.streams()[1].id()).await, ["rules"]);
            }
        });
    }
}

#[test]
fn an_outbox_that_asks_names_a_lost_message_and_sends_it_only_when_told() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let options = Options { asks_before_repeating: true, ..Options::default() };
        let group = scene.device(&member.key, options).group;
        group.resume(&View::default()).await.unwrap();
        let (backup, outbox) = (back_up(&scene.first).await, group.outbox());
        outbox.add_text("item", scene.stream, "doubtful").await.unwrap();
        outbox.landed("item").await.unwrap();
        lose(&scene, &backup).await;
        group.snapshot().await.unwrap();
        sleep(seconds(200)).await;
        let item = outbox.get("item").unwrap();
        assert_eq!((item.status, item.content()), (Status::Lost, Some(&text("doubtful"))));
        assert_eq!(said(&scene, scene.stream).await.len(), 0);
        outbox.retry("item").await.unwrap();
        outbox.landed("item").await.unwrap();
        assert_eq!(said(&scene, scene.stream).await, ["doubtful"]);
    });
}

#[test]
fn ownership_that_a_reopening_keeps_is_not_listed_as_lost() {
    run(async {
        let (scene, _home, heir) = witnessed().await;
        let backup = back_up(&scene.first).await;
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        sleep(seconds(10)).await;
        lose(&scene, &backup).await;
        scene.owner.snapshot().await.unwrap();
        assert_eq!((scene.owner.chain().unwrap().owner(), scene.owner.lost()), (heir.id, vec![]));
    });
}

#[test]
fn a_lifted_ban_and_a_kick_that_is_repeated_too_early_both_still_put_their_users_out() {
    run(async {
        let (scene, _home, lifted) = witnessed().await;
        let (stream, owner, backup) = (scene.stream, &scene.owner, back_up(&scene.first).await);
        let kicked = scene.member().await;
        sleep(seconds(5)).await;
        owner.ban(stream, lifted.id).await.unwrap();
        owner.unban(stream, lifted.id).await.unwrap();
        owner.kick(stream, kicked.id).await.unwrap();
        lose(&scene, &backup).await;
        repeat_all(owner).await.unwrap_err();
        repeat_all(&kicked.group).await.unwrap();
        repeat_all(owner).await.unwrap();
        for user in [&lifted, &kicked] {
            assert_eq!(user.group.snapshot().await.err(), Some(Error::NotMember));
        }
        scene.join(&lifted).await;
    });
}

#[test]
fn an_outbox_lists_a_lost_setting_and_leaves_the_later_one() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (stream, outbox) = (scene.stream, scene.owner.outbox());
        let (phone, backup) =
            (scene.owner.client().restore(scene.owner.state()), back_up(&scene.first).await);
        outbox.add("topic", stream, Content::Set(Setting::Topic("old".into()))).await.unwrap();
        sleep(seconds(5)).await;
        phone.set(stream, Setting::Topic("new".into())).await.unwrap();
        lose(&scene, &backup).await;
        repeat_all(&phone).await.unwrap();
        scene.owner.snapshot().await.unwrap();
        sleep(seconds(5)).await;
        assert_eq!(
            (outbox.get("topic").unwrap().status, scene.owner.lost().len()),
            (Status::Lost, 1)
        );
        assert_eq!(phone.snapshot().await.unwrap().streams()[0].settings().topic, "new");
    });
}

#[test]
fn a_bot_can_answer_again_once_a_newcomer_with_a_retracted_name_has_repeated_their_join() {
    run(async {
        let (scene, _home, _) = witnessed().await;
        let (circle, outbox) = (scene.circle(&[]).await, scene.owner.outbox());
        let backup = back_up(&scene.first).await;
        let newcomer =
            scene.device(&key_of("newcomer"), Options { name: "Yan".into(), ..Options::default() });
        scene.join(&newcomer).await;
        assert_eq!(newcomer.group.retract_all(scene.stream).await, Ok(1));
        let answer = async || {
            outbox.add("offer", circle, Content::Offer { user: newcomer.id }).await.unwrap();
            outbox.landed("offer").await.unwrap();
            outbox.create_circle("match", "Match", Policy::Full).await.unwrap()
        };
        let left = answer().await;
        scene.owner.leave(left).await.unwrap();
        lose(&scene, &backup).await;
        scene.owner.snapshot().await.unwrap();
        sleep(seconds(5)).await;
        newcomer.group.snapshot().await.unwrap_err();
        newcomer.group.repeat(&newcomer.group.lost()[0]).await.unwrap();
        assert_eq!(newcomer.group.snapshot().await.unwrap().streams()[0].member().profile.name, "");
        assert_eq!(answer().await, left);
    });
}

async fn news(group: &Group) -> Vec<String> {
    let (mut session, mut all) = (group.resume(&View::default()).await.unwrap(), Vec::new());
    loop {
        match session.next().await.unwrap() {
            Some(Event::Commits { commits, .. }) => all.extend(texts(&commits)),
            Some(Event::CaughtUp) | None => return all,
            _ => {}
        }
    }
}

#[test]
fn a_stored_cursor_goes_back_for_a_later_copy_whichever_process_hears_of_it() {
    for reader_saves_last in [false, true] {
        run(async {
            let (scene, _home, member) = witnessed().await;
            let store = Memory::of(&member.group);
            let reader = store.start(&member.group).await;
            let older = back_up(&scene.first).await;
            scene.say("kept").await;
            let newer = back_up(&scene.first).await;
            lose(&scene, &older).await;
            scene.say("lost").await;
            assert_eq!(news(&reader).await, ["lost"]);
            reader.persist().unwrap();
            let script = store.start(&member.group).await;
            scene.say("lost too").await;
            assert_eq!(news(&reader).await, ["lost too"]);
            lose(&scene, &newer).await;
            script.snapshot().await.unwrap();
            let order = if reader_saves_last { [&script, &reader] } else { [&reader, &script] };
            order.into_iter().try_for_each(Group::persist).unwrap();
            let next = store.start(&member.group).await;
            assert_eq!(news(&next).await, ["kept"]);
            [&next, &script, &reader].into_iter().try_for_each(Group::persist).unwrap();
            assert_eq!(news(&store.start(&member.group).await).await, [""; 0]);
        });
    }
}

#[test]
fn an_outbox_lists_a_lost_message_whose_purge_it_may_have_missed_and_leaves_the_choice() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (bot, backup) = (&member.group, back_up(&scene.first).await);
        let position = scene.say("lost").await + 1;
        for text in ["purged", "repeated", "said again"] {
            bot.outbox().add_text(text, scene.stream, text).await.unwrap();
            bot.outbox().landed(text).await.unwrap();
        }
        let circle = bot.outbox().create_circle("circle", "Match", Policy::Full).await.unwrap();
        bot.outbox().add_text("rules", circle, "rules").await.unwrap();
        scene.owner.purge(scene.stream, Vec::from([position..position + 1; 1])).await.unwrap();
        sleep(seconds(200)).await;
        lose(&scene, &backup).await;
        bot.snapshot().await.unwrap();
        let lost = bot.lost();
        assert_eq!(lost.len(), 5);
        for it in &lost[3..] {
            bot.repeat(it).await.unwrap();
        }
        sleep(seconds(200)).await;
        assert_eq!(said(&scene, scene.stream).await, [""; 0]);
        bot.dismiss(&lost[0]);
        bot.repeat(&lost[1]).await.unwrap();
        bot.outbox().add_text("said again", scene.stream, "said again").await.unwrap();
        bot.outbox().landed("said again").await.unwrap();
        assert_eq!(said(&scene, scene.stream).await, ["repeated", "said again"]);
        let circle = bot.outbox().get("circle").unwrap().stream;
        assert_eq!(
            (texts(&history(bot, circle).await), bot.lost()),
            (vec!["rules".into()], vec![])
        );
    });
}

#[test]
fn a_ban_that_was_refused_holds_nothing_up_and_stays_listed_until_its_authors_role_is_back() {
    run(async {
        let (scene, _home, moderator) = witnessed().await;
        let (stream, rude) = (scene.stream, scene.member().await);
        let backup = back_up(&scene.first).await;
        let promote = || scene.owner.set_role(stream, moderator.id, Role::Moderator);
        promote().await.unwrap();
        moderator.group.ban(stream, rude.id).await.unwrap();
        lose(&scene, &backup).await;
        repeat_all(&moderator.group).await.unwrap_err();
        moderator.group.send_text(stream, "one").await.unwrap();
        promote().await.unwrap();
        repeat_all(&moderator.group).await.unwrap();
        assert_eq!(rude.group.snapshot().await.err(), Some(Error::NotMember));
    });
}

#[test]
fn a_leave_overtakes_nothing_in_the_outbox() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (stream, outbox) = (scene.stream, member.group.outbox());
        let long = "goodbye ".repeat(7000);
        for id in ["a", "b", "c", "d", "e", "f"] {
            outbox.add_text(id, stream, &long).await.unwrap();
        }
        member.group.leave(stream).await.unwrap();
        assert_eq!(said(&scene, stream).await.len(), 6);
    });
}

#[test]
fn a_lost_return_is_repeated_although_a_later_name_has_taken_its_turn() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let user = scene.member().await;
        let away_and_back = async {
            user.group.leave(scene.stream).await.unwrap();
            scene.join(&user).await;
            user.group.send_text(scene.stream, "back").await.unwrap();
        };
        scene.losing(away_and_back).await;
        user.group.set_name("Robert").await.unwrap();
        repeat_all(&user.group).await.unwrap();
        assert_eq!(texts(&history(&user.group, scene.stream).await), ["back"]);
    });
}
