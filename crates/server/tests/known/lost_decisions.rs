//! A repeat that is made unasked does not undo a decision which the same loss took.

use guildhall_protocol::{Content, Policy};

use crate::harness::*;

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
        scene.losing(returned).await;
        scene.say("after").await;
        assert!(member.group.snapshot().await.is_ok(), "K971: a repeated kick has undone a return");
    });
}

#[test]
#[should_panic(expected = "K772: a saved message is listed as lost")]
fn a_loss_of_nothing_lists_nothing_in_a_circle_that_was_left_just_before_the_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        member.group.send_text(circle, "saved").await.unwrap();
        scene.owner.kick(circle, member.id).await.unwrap();
        scene.losing(async {}).await;
        member.group.snapshot().await.unwrap();
        assert!(member.group.lost().is_empty(), "K772: a saved message is listed as lost");
    });
}

#[test]
#[should_panic(expected = "K971: a purged message is back")]
fn a_message_that_had_no_receipt_is_not_sent_again_once_it_was_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let bot = scene.member().await.group;
        let purged = async {
            bot.outbox().add_text("item", scene.stream, "abuse").await.unwrap();
            // The last state before the receipt, which a crash would leave.
            let mut state = bot.state();
            while bot.outbox().items()[0].content().is_some() {
                state = bot.state();
                sleep(std::time::Duration::from_millis(1)).await;
            }
            let end = scene.say("stop that").await;
            let ranges = Vec::from_iter(Some(end - 1..end));
            scene.owner.write(scene.stream, Content::Purge { ranges }).await.unwrap();
            state
        };
        let _outbox = bot.client().restore(scene.losing(purged).await).outbox();
        sleep(seconds(200)).await;
        let said = texts(&history(&scene.owner, scene.stream).await);
        assert!(said.is_empty(), "K971: a purged message is back");
    });
}
