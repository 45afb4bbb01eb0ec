//! What a reader of texts is given of channels.

use guildhall_client::{Texts, View};
use guildhall_protocol::Policy;

use crate::harness::*;

async fn next_texts(texts: &mut Texts, count: usize) -> Vec<String> {
    let mut all = Vec::new();
    while all.len() < count
        && let Ok(text) = tokio::time::timeout(seconds(60), texts.next()).await
    {
        all.push(text.unwrap().unwrap().text);
    }
    all
}

#[test]
fn texts_begin_at_the_join_in_a_channel_that_is_followed_late() {
    for (history, is_open) in
        [(Policy::Full, false), (Policy::SinceJoin, true), (Policy::Full, true)]
    {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let channel = scene.channel(history).await;
            scene.repeat(channel, "before the bot", 100).await;
            tokio::time::sleep(seconds(3)).await;
            let bot = scene.member().await;
            scene.repeat(channel, "!command", 70).await;
            if !is_open {
                bot.group.follow(channel).unwrap();
            }
            let mut texts = bot.group.resume(&View::default()).await.unwrap().texts();
            bot.group.follow(channel).unwrap();
            assert_eq!(next_texts(&mut texts, 71).await, ["!command"; 70]);
            scene.post(channel, "live").await;
            assert_eq!(next_texts(&mut texts, 2).await, ["live"]);
        });
    }
}

#[test]
fn texts_of_all_channels_miss_none_that_is_made_later_through_restarts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let bot = scene.member().await;
        let resume =
            async || bot.group.resume(&View::default()).await.unwrap().texts().in_all_channels();
        for history in [Policy::Full, Policy::SinceJoin] {
            scene.repeat(scene.channel(history).await, "while away", 70).await;
            // The text in hand at a stop comes again.
            assert_eq!(next_texts(&mut resume().await, 6).await, ["while away"; 6]);
            let mut texts = resume().await;
            assert_eq!(next_texts(&mut texts, 70).await, ["while away"; 65]);
            scene.repeat(scene.channel(history).await, "meanwhile", 70).await;
            assert_eq!(next_texts(&mut texts, 71).await, ["meanwhile"; 70]);
        }
        let mut texts = resume().await;
        scene.channel(Policy::Full).await;
        scene.owner.kick(scene.stream, bot.id).await.unwrap();
        assert_eq!(texts.next().await, Ok(None));
    });
}
