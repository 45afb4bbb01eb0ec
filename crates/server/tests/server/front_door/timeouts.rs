//! A timeout silences someone everywhere, for a while.

use guildhall_client::Event;
use guildhall_protocol::limits::TIMEOUT_S_MAX;
use guildhall_protocol::{Content, Policy, Role, StreamId, TailMode};

use super::*;

async fn post(user: &User, stream: StreamId) -> Result<(), Error> {
    user.group.send_text(stream, "spam").await.map(drop)
}

#[test]
fn a_timeout_holds_in_every_stream_through_a_rejoin_and_every_copy_until_it_ends() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (ada, channel) =
            (scene.member().await, scene.owner.create_channel("news", Policy::Full).await.unwrap());
        let streams = [scene.stream, channel, scene.circle(&[&ada]).await];
        for stream in streams {
            post(&ada, stream).await.unwrap();
        }
        let until = scene.owner.time_out(ada.id, seconds(900)).await.unwrap().header().time + 900;
        let silenced = refused(Refusal::TimedOut(until));
        assert_eq!(ada.group.create_circle("den", Policy::Full).await.map(drop), silenced);
        assert_eq!(ada.group.set_name("spam").await.map(drop), silenced);
        for stream in streams.into_iter().rev() {
            assert_eq!(ada.group.retract_all(stream).await, Ok(1));
        }
        ada.group.leave(streams[2]).await.unwrap();
        ada.group.leave(scene.stream).await.unwrap();
        enter(&ada, &scene.link).await.unwrap();
        scene.admit(streams[2], &ada).await;

        let _last = scene
            .through_restarts_and_copies(async |after| {
                for stream in streams {
                    assert_eq!(post(&ada, stream).await, silenced, "{after}");
                }
                assert_eq!(ada.group.timeouts().await, Ok(vec![(ada.id, until)]), "{after}");
            })
            .await;
        let others = Vec::from_iter((0..20).map(|it| key_of(&format!("{it}")).public()));
        for user in &others[..10] {
            scene.owner.time_out(*user, seconds(60)).await.unwrap();
        }
        for (at, user) in others.iter().enumerate() {
            assert_eq!(ada.group.timeout_of(*user).await.unwrap().is_some(), at < 10);
        }
        assert_eq!(ada.group.timeout_of(ada.id).await, Ok(Some(until)));
        sleep(seconds(900)).await;
        assert_eq!(ada.group.timeout_of(ada.id).await, Ok(None));
        assert_eq!(ada.group.timeouts().await, Ok(Vec::new()));
        for stream in streams {
            post(&ada, stream).await.unwrap();
        }
        // It drops her row, which the audit of the channel must not need.
        scene.owner.time_out(key_of("another").public(), seconds(1)).await.unwrap();
        for stream in streams {
            scene.owner.audit(stream, 1, |_| {}).await.unwrap();
        }
    });
}

#[test]
fn only_a_higher_rank_sets_or_lifts_a_timeout() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [moe, ada] = [scene.member().await, scene.member().await];
        let (owner, minute) = (&scene.owner, seconds(60));
        owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        let not_allowed = refused(Refusal::NotAllowed);
        assert_eq!(ada.group.time_out(ada.id, minute).await.map(drop), not_allowed);
        assert_eq!(moe.group.time_out(owner.client().user(), minute).await.map(drop), not_allowed);
        assert_eq!(moe.group.lift_timeout(ada.id).await.map(drop), refused(Refusal::NoSuchTarget));
        let too_long = seconds(u64::from(TIMEOUT_S_MAX) + 1);
        assert_eq!(
            moe.group.time_out(ada.id, too_long).await.map(drop),
            refused(Refusal::TooLarge)
        );
        let in_circle =
            owner.write(scene.circle(&[&ada]).await, Content::Timeout { user: ada.id, for_s: 60 });
        assert_eq!(in_circle.await.map(drop), refused(Refusal::Misplaced));

        moe.group.time_out(ada.id, minute).await.unwrap();
        owner.time_out(moe.id, minute).await.unwrap();
        assert!(matches!(
            post(&moe, scene.stream).await,
            Err(Error::Refused(Refusal::TimedOut(_)))
        ));
        assert_eq!(moe.group.lift_timeout(moe.id).await.map(drop), not_allowed);
        moe.group.lift_timeout(ada.id).await.unwrap();
        post(&ada, scene.stream).await.unwrap();
        owner.pass_ownership(scene.stream, moe.id).await.unwrap();
        post(&moe, scene.stream).await.expect("nobody could lift an owner's");
        scene.audit().await;
    });
}

#[test]
fn a_timeout_that_a_loss_takes_is_listed_and_can_be_repeated() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ada = scene.member().await;
        scene.losing(scene.owner.time_out(ada.id, HOUR)).await.unwrap();
        post(&ada, scene.stream).await.unwrap();
        crate::saved::repeats::repeat_all(&scene.owner).await.unwrap();
        assert!(matches!(
            post(&ada, scene.stream).await,
            Err(Error::Refused(Refusal::TimedOut(_)))
        ));
    });
}

#[test]
fn light_tails_that_begin_amid_timeouts_verify() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let mut sessions = Vec::new();
        for (number, tail) in
            [TailMode::Messages, TailMode::Heads].repeat(3).into_iter().enumerate()
        {
            let (user, view) =
                (scene.resident(&home).await, View { tail: Some(tail), ..View::default() });
            sessions.push(user.group.join(&scene.link, &view).await.unwrap());
            let target = key_of(&number.to_string()).public();
            scene.owner.time_out(target, seconds(60)).await.unwrap();
            scene.owner.lift_timeout(target).await.unwrap();
        }
        scene.say("last").await;
        for session in &mut sessions {
            let events = read_for(session, seconds(10)).await;
            assert_eq!(reconnects(&events), 1, "only the first snapshot");
            assert!(events.iter().any(|it| matches!(it, Event::CaughtUp)));
            let incidents = session.group().take_incidents();
            assert!(incidents.is_empty(), "{incidents:?}");
        }
    });
}

#[test]
fn a_moderator_cannot_fill_the_list_with_keys_that_are_in_no_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [moe, ada] = [scene.member().await, scene.member().await];
        scene.owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        let (made_up, minute) =
            (|number: u32| key_of(&format!("nobody {number}")).public(), seconds(60));
        let most = guildhall_protocol::limits::OUTSIDERS_TIMED_OUT_MAX;
        for number in 0..most {
            moe.group.time_out(made_up(number), minute).await.unwrap();
        }
        let one_more = async || moe.group.time_out(made_up(most), minute).await.map(drop);
        assert_eq!(one_more().await, refused(Refusal::TooLarge), "K2022");
        scene.hand_off("second").await;
        assert_eq!(one_more().await, refused(Refusal::TooLarge));
        moe.group.time_out(ada.id, minute).await.unwrap();
        moe.group.lift_timeout(made_up(0)).await.unwrap();
        scene.owner.time_out(made_up(most + 1), minute).await.unwrap();
        sleep(minute).await;
        one_more().await.unwrap();
    });
}

#[test]
fn no_timeout_is_given_that_a_confirmed_leap_would_shorten() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [ada, ben] = [scene.member().await, scene.member().await];
        scene.owner.time_out(ben.id, 5 * HOUR).await.unwrap();
        crate::stage::boot_with_clocks(&scene.first, 7200).await;
        assert!(scene.owner.time_out(ada.id, 3 * HOUR).await.is_err(), "it is given");
        scene.owner.lift_timeout(ben.id).await.unwrap();
        let now = scene.wire(None).now() + 7200;
        scene.first.server(0).confirm_time(now).await.unwrap();
        sleep(seconds(10)).await;
        scene.owner.time_out(ada.id, 3 * HOUR).await.unwrap();
        assert!(scene.owner.timeout_of(ada.id).await.unwrap() >= Some(now + 3 * 3600));
    });
}

#[test]
fn a_moderator_leaves_half_of_the_list_to_others_even_with_members_to_time_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [moe, ada] = [scene.member().await, scene.member().await];
        scene.owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        let timeout =
            || moe.group.sign(scene.stream, Content::Timeout { user: ada.id, for_s: 3600 });
        for _ in 0..guildhall_protocol::limits::TIMEOUTS_MAX / 2 / 64 {
            let entries = futures::future::try_join_all((0..64).map(|_| timeout())).await.unwrap();
            assert!(moe.group.submit(entries).await.unwrap().results().iter().all(|it| it.is_ok()));
        }
        assert_eq!(moe.group.time_out(ada.id, HOUR).await.map(drop), refused(Refusal::TooLarge));
        scene.owner.time_out(ada.id, HOUR).await.unwrap();
    });
}
