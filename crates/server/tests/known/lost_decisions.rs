//! A repeat that is made unasked does not undo a decision which the same loss took.

use guildhall_protocol::{Policy, Role};

use crate::harness::*;

/// Has a loss take all that `meanwhile` does.
async fn losing(scene: &Scene, meanwhile: impl Future<Output = ()>) {
    scene.first.settle().await;
    let backup = vec![scene.first.back_up().remove(2); 3];
    meanwhile.await;
    scene.first.restore(&backup).await;
    scene.first.server(1).reopen(true).await.unwrap();
}

#[test]
#[should_panic(expected = "K971: the outbox has posted purged text again")]
fn an_outbox_does_not_repeat_a_message_whose_purge_it_never_saw() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (bot, position) = (scene.member().await.group, scene.say("before").await + 1);
        let purged = async {
            bot.outbox().add_text("item", scene.stream, "purged").await.unwrap();
            bot.outbox().landed("item").await.unwrap();
            scene.owner.purge(scene.stream, Vec::from([position..position + 1; 1])).await.unwrap();
        };
        losing(&scene, purged).await;
        bot.snapshot().await.unwrap();
        sleep(seconds(5)).await;
        let said = texts(&history(&bot, scene.stream).await);
        assert!(said == ["before"], "K971: the outbox has posted purged text again: {said:?}");
    });
}

#[test]
#[should_panic(expected = "K971: a repeated kick has undone a return")]
fn a_repeated_kick_does_not_undo_a_return_that_its_author_never_saw() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let returned = async {
            scene.owner.kick(scene.stream, member.id).await.unwrap();
            scene.join(&member).await;
        };
        losing(&scene, returned).await;
        scene.say("after").await;
        assert!(member.group.snapshot().await.is_ok(), "K971: a repeated kick has undone a return");
    });
}

#[test]
#[should_panic(expected = "K978: the ban is not repeated")]
fn a_ban_that_was_refused_once_goes_ahead_of_a_write_after_its_authors_role_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (stream, moderator, rude) = (scene.stream, scene.member().await, scene.member().await);
        let promote = || scene.owner.set_role(stream, moderator.id, Role::Moderator);
        let banned = async {
            promote().await.unwrap();
            moderator.group.ban(stream, rude.id).await.unwrap();
        };
        losing(&scene, banned).await;
        moderator.group.send_text(stream, "one").await.unwrap();
        promote().await.unwrap();
        moderator.group.send_text(stream, "two").await.unwrap();
        assert!(rude.group.snapshot().await.is_err(), "K978: the ban is not repeated");
    });
}
