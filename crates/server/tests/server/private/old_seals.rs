//! No seal comes from below a reader's floor, where it shows how long the stream was at a handoff.

use guildhall_protocol::{Frame, Open, Operation, Policy, TailMode, Verdict};

use crate::harness::*;

#[test]
fn a_latecomer_is_given_a_seal_only_for_a_head_that_its_tenure_has_signed() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let statement =
            async || Box::new(scene.owner.snapshot().await.unwrap().statement().clone());
        let of_first = statement().await;
        let _second = scene.hand_off("second").await;
        let mut forged = statement().await;
        let of_second = forged.clone();
        forged.value.tenure = 0;
        let third = scene.hand_off("third").await;
        let (last_before, member) = (scene.say("before").await, scene.member().await);
        assert!(history(&member.group, scene.stream).await[0].position() > last_before);
        let mut wire = scene.wire(None);
        wire.tenure = 2;
        let ask = async |operation| wire.call((&third, 0), &wire.ask(&member.key, operation)).await;

        for (shown, is_given) in
            [(None, false), (Some(of_second), false), (Some(forged), false), (Some(of_first), true)]
        {
            let answer = ask(Operation::Seal { stream: scene.stream, tenure: 0, shown }).await;
            assert_eq!(matches!(verdicts(&answer), [Verdict::Seal(Some(_))]), is_given);
        }
        let answer = ask(open(Vec::new(), None)).await;
        let Frame::Snapshot { streams, .. } = answer else { panic!("{answer:?}") };
        assert!(streams[0].seal.is_none());
    });
}

#[test]
fn a_channel_hides_the_seals_below_a_latecomers_floor_too() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let stream = scene.owner.create_channel("chat", Policy::SinceJoin).await.unwrap();
        let (stayer, returner) = (scene.member().await, scene.member().await);
        returner.group.leave(scene.stream).await.unwrap();
        let second = scene.hand_off("second").await;
        scene.owner.send_text(stream, "before").await.unwrap();
        let latecomer = scene.member().await;
        returner.group.join(&scene.link, &<_>::default()).await.unwrap();
        let mut wire = scene.wire(None);
        wire.tenure = 1;

        for (user, is_given, is_above) in
            [(&stayer, true, true), (&returner, true, false), (&latecomer, false, false)]
        {
            let ask = async |it| wire.call((&second, 0), &wire.ask(&user.key, it)).await;
            let answer = ask(Operation::Seal { stream, tenure: 0, shown: None }).await;
            assert_eq!(matches!(verdicts(&answer), [Verdict::Seal(Some(_))]), is_given);
            let (wants, channels) = (vec![whole(stream)], vec![(stream, TailMode::Full)]);
            let answer = ask(Operation::Open(Open { wants, channels, ..Open::default() })).await;
            let Frame::Snapshot { streams, .. } = answer else { panic!("{answer:?}") };
            assert_eq!(streams[1].seal.is_some(), is_above);
        }
    });
}
