//! What was reported as refused never lands, whatever a home sends again, however late.

use guildhall_client::{Error, View};
use guildhall_protocol::{
    Addressed, Content, Entry, Frame, Operation, Policy, Problem, Profile, Refusal, Request, Role,
    Setting, StreamId, Verdict,
};

use crate::harness::*;

const YEAR_S: u64 = 365 * 24 * 3600;

/// The verdict when anyone sends `entry` to `site`, which holds `tenure`.
async fn replay(scene: &Scene, (site, tenure): (&Site, u32), entry: &Addressed) -> Verdict {
    let mut wire = scene.wire(None);
    wire.tenure = tenure;
    verdicts(&wire.call((site, 0), &wire.submit(vec![entry.clone()])).await)[0].clone()
}

fn topic() -> Content {
    Content::Set(Setting::Topic("by a moderator".into()))
}

#[test]
fn a_creation_sent_to_a_wrong_stream_first_still_lands_in_its_own() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (name, profile) = ("Scouts".into(), Profile::default());
        let create = Content::Create { name, history: Policy::Full, profile };
        let entry = scene.owner.sign(StreamId::ZERO, create).await.unwrap().entry;
        for wrong in [StreamId([9; 32]), scene.circle(&[]).await] {
            let misled = Addressed { stream: wrong, entry: entry.clone() };
            assert!(matches!(
                replay(&scene, (&scene.first, 0), &misled).await,
                Verdict::Refused(_)
            ));
        }
        let stream = entry.circle(scene.owner.id());
        assert_eq!(scene.owner.commit(Addressed { stream, entry }).await.unwrap().position(), 0);
    });
}

#[test]
fn a_refusal_holds_through_handoffs_and_a_restart() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let user = scene.member().await;
        let entry = user.group.sign(scene.stream, topic()).await.unwrap();
        assert_eq!(user.group.commit(entry.clone()).await, Err(Refusal::NotAllowed.into()));
        scene.owner.set_role(scene.stream, user.id, Role::Moderator).await.unwrap();
        let refused = Verdict::Refused(Refusal::NotAllowed);
        let second = scene.hand_off("second").await;
        assert_eq!(replay(&scene, (&second, 1), &entry).await, refused);
        let third = scene.hand_off("third").await;
        third.crash_all();
        third.start_all().await;
        assert_eq!(replay(&scene, (&third, 2), &entry).await, refused);
    });
}

#[test]
fn a_join_that_was_signed_anew_for_a_fast_clock_cannot_land_as_well() {
    for (ahead_s, hands_off) in [(200, false), (200, true), (1000, true), (YEAR_S, true)] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (circle, long) = (scene.circle(&[]).await, seconds(2 * YEAR_S));
            let link = scene.owner.invite(&[scene.stream, circle], long, None).await.unwrap();
            let user = scene.user();
            user.node.set_clock_offset(ahead_s as i64);
            let view = View { tail: None, ..View::default() };
            assert_eq!(user.group.join(&link, &view).await.unwrap().snapshot().streams().len(), 2);
            let requests = user.tap.requests();
            let mut asks = requests.iter().filter_map(Request::ask);
            let Operation::Open(first) = &asks.next().unwrap().value.operation else {
                panic!("a join begins with an open");
            };

            user.group.leave(circle).await.unwrap();
            let second = if hands_off { Some(scene.hand_off("second").await) } else { None };
            let at = (second.as_ref().unwrap_or(&scene.first), u32::from(hands_off));
            // Until the first entries are in time, unless that is a year off.
            sleep(seconds(ahead_s.min(1000) - 140)).await;
            let void = Verdict::Refused(Refusal::DeadlineTooFar);
            assert_eq!(replay(&scene, at, &first.joins[1]).await, void);
            user.group.leave(scene.stream).await.unwrap();
            assert_eq!(replay(&scene, at, &first.joins[0]).await, void);
        });
    }
}

#[test]
fn a_leave_outdates_earlier_joins_through_a_handoff_and_a_restart() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let circle = scene.circle(&[]).await;
        let link =
            scene.owner.invite(&[scene.stream, circle], seconds(YEAR_S), None).await.unwrap();
        let (user, view) = (scene.user(), View { tail: None, ..View::default() });
        let (group, deadline) = (link.group, scene.owner.time().await.unwrap() + 290);
        let kept = Vec::from_iter(link.invites.iter().map(|&(stream, ref invite)| {
            let join = Content::join(group, stream, invite, user.id, Profile::default());
            Addressed {
                stream,
                entry: Entry::sign(&user.key, group, stream, [0; 16], deadline, join),
            }
        }));
        user.group.join(&link, &view).await.unwrap();
        user.group.leave(scene.stream).await.unwrap();
        // The leave's own deadline passes.
        sleep(seconds(130)).await;
        let second = scene.hand_off("second").await;
        // A purge brings a checkpoint.
        let sent = scene.owner.send_text(scene.stream, "gone").await.unwrap();
        scene.owner.retract(scene.stream, sent.position()).await.unwrap();
        sleep(seconds(40)).await;
        second.crash_all();
        second.start_all().await;
        for join in &kept {
            let verdict = replay(&scene, (&second, 1), join).await;
            assert_eq!(verdict, Verdict::Refused(Refusal::WrongTurn(2)));
            user.group.join(&scene.link, &view).await.unwrap();
        }
        assert_eq!(user.group.join(&link, &view).await.unwrap().snapshot().streams().len(), 2);
    });
}

#[test]
fn a_refusal_that_cannot_be_made_final_is_not_called_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let stranger = scene.user().group.send_text(scene.stream, "let me in").await;
        assert_eq!(stranger, Err(Error::NotMember));

        let (user, other) = (scene.member().await, scene.member().await);
        let refused = Err(Refusal::NotAllowed.into());
        for _ in 0..1024 {
            assert_eq!(user.group.write(scene.stream, topic()).await, refused);
        }
        let unkept = user.group.write(scene.stream, topic()).await;
        assert!(matches!(unkept, Err(Error::OutcomeUnknown { .. })), "{unkept:?}");
        // The limit holds back nobody else, and no entry that is allowed. It passes by itself.
        assert_eq!(other.group.write(scene.stream, topic()).await, refused);
        user.group.send_text(scene.stream, "hello").await.unwrap();
        sleep(seconds(125)).await;
        assert_eq!(user.group.write(scene.stream, topic()).await, refused);
    });
}

#[test]
fn a_block_is_final_for_a_write_although_a_home_has_had_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (direct, resident) = (scene.member().await, scene.resident(&home).await);
        scene.join(&resident).await;
        let server = scene.first.server(0);
        server.admin().await.unwrap().block_group("Guild", Some(String::new())).await.unwrap();
        scene.first.settle().await;
        let refused = direct.group.send_text(scene.stream, "direct").await;
        assert!(matches!(refused, Err(Error::Blocked { .. })), "{refused:?}");
        let refused = resident.group.send_text(scene.stream, "by a home").await;
        assert!(matches!(refused, Err(Error::Blocked { .. })), "K797: {refused:?}");
        let kept = resident.group.sign(scene.stream, text("kept by the home")).await.unwrap();
        let refused = resident.group.submit(vec![kept.clone()]).await;
        assert!(matches!(refused, Err(Error::Blocked { .. })), "K797: {refused:?}");

        server.admin().await.unwrap().block_group("Guild", None).await.unwrap();
        let withdrawn = Verdict::Refused(Refusal::Withdrawn);
        assert_eq!(replay(&scene, (&scene.first, 0), &kept).await, withdrawn);
        let second = scene.hand_off("second").await;
        assert_eq!(replay(&scene, (&second, 1), &kept).await, withdrawn);
        resident.group.send_text(scene.stream, "kept by the home").await.unwrap();
    });
}

#[test]
fn a_quota_is_final_for_a_write_although_a_home_has_had_it_and_holds_up_no_other() {
    run(async {
        let mut config = config("first", 3);
        config.quotas.bytes = 64 << 10;
        let scene = Scene::configured(1, config, Policy::Full).await;
        let home = scene.home("home").await;
        let resident = scene.resident(&home).await;
        scene.join(&resident).await;
        let long = "x".repeat(5000);
        let [long, short] = [&long, "short"].map(|it| resident.group.send_text(scene.stream, it));
        let (long, short) = tokio::join!(long, short);
        assert!(matches!(long, Err(Error::OverQuota { .. })), "K797: {long:?}");
        short.unwrap();
    });
}

#[test]
fn a_member_withdraws_only_their_own_entries_that_have_not_landed_and_only_so_many() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, stranger, wire) = (scene.member().await, scene.user(), scene.wire(None));
        let hidden = scene.circle(&[]).await;
        let new = |user: &User, stream, number: u32| {
            wire.entry(&user.key, stream, text(&number.to_string()))
        };
        let ask = async |user: &User, entries: Vec<Addressed>| {
            wire.call((&scene.first, 0), &wire.ask(&user.key, Operation::Withdraw(entries))).await
        };
        let is_done = async |user, entries| match verdicts(&ask(user, entries).await)[..] {
            [Verdict::Refused(Refusal::Withdrawn)] => true,
            [Verdict::Refused(Refusal::Unsettled)] => false,
            ref other => panic!("{other:?}"),
        };
        let [landed, beside] = [0, 1].map(|it| new(&member, scene.stream, it));
        let refused = ask(&stranger, vec![landed.clone()]).await;
        assert!(matches!(refused, Frame::Problem(Problem::BadRequest(_))), "{refused:?}");
        member.group.commit(landed.clone()).await.unwrap();
        assert!(!is_done(&member, vec![beside.clone(), landed.clone()]).await);
        member.group.commit(landed).await.unwrap();
        member.group.commit(beside).await.unwrap();

        assert!(!is_done(&stranger, vec![new(&stranger, scene.stream, 0)]).await);
        for left_s in [20, 400] {
            let entry = wire.entry_until(&member.key, scene.stream, text(""), wire.now() + left_s);
            assert!(!is_done(&member, vec![entry]).await);
        }
        let many = |stream| Vec::from_iter((2..258).map(|it| new(&member, stream, it)));
        let first = many(hidden);
        assert!(is_done(&member, first.clone()).await);
        assert!(is_done(&member, many(StreamId::ZERO)).await);
        assert!(!is_done(&member, vec![new(&member, scene.stream, 2)]).await);
        assert!(is_done(&member, first).await);
        let refused = member.group.write(scene.stream, topic()).await;
        assert_eq!(refused.err(), Some(Refusal::NotAllowed.into()));
    });
}
