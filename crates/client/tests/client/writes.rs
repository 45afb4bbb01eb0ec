//! Writes land once, and their errors say whether they may have.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use guildhall_client::{Error, Options, SharedAuthorCheck, Unretractable, View, Writer};
use guildhall_protocol::verify::{AuthorCheck, Rows};
use guildhall_protocol::{
    Content, Frame, HandoffOutcome, Hash, Hint, MapName, Policy, Problem, Refusal, Request, Role,
    SecretKey, Window,
};
use guildhall_testhost::{Node, run};
use tokio::time::{Instant, sleep, timeout};

use crate::federation::*;

fn message(bytes: usize) -> Content {
    Content::Message { content_type: "text/plain".into(), body: vec![b'x'; bytes].into() }
}

#[test]
fn a_group_can_be_founded_and_moderated_through_a_home() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (owner, guest) = (world.resident().await, world.homeless());
        let group = owner.client.found(&world.second, "Second", Policy::Full).await.unwrap();
        let (stream, user) = (group.id().stream(), guest.client.user());
        let circle = group.create_circle("Inner", Policy::Full).await.unwrap();
        let link = group.invite(&[circle, stream], HOUR, Some(2)).await.unwrap();
        assert_eq!(link.hints, [world.second.clone(), world.home.clone()]);
        assert!(matches!(owner.net.sent_to(&world.second)[..], [.., Request::Found(_)]));

        let session = guest.client.join(&link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().streams().len(), 2);
        let theirs = session.group();
        let posted = theirs.send_text(circle, "oops").await.unwrap().position();
        let not_own = Error::NotRetracted { position: posted, reason: Unretractable::NotOwn };
        assert_eq!(group.retract(circle, posted).await, Err(not_own));
        theirs.retract(circle, posted).await.unwrap();
        let page = group.read(circle, Window::From { start: posted, count: 1 }).await.unwrap().page;
        assert_eq!(page[0].entry(), None);

        let stranger = world.homeless().client.user();
        assert_eq!(theirs.ban(stream, stranger).await, Err(Refusal::NotAllowed.into()));
        group.set_role(stream, user, Role::Moderator).await.unwrap();
        let banned = theirs.ban(stream, stranger).await.unwrap().position();
        let bans = group.list(stream, MapName::Bans, 10).next().await.unwrap().unwrap();
        assert_eq!(*bans.rows(), Rows::Bans(vec![(stranger, banned)]));
        theirs.unban(stream, stranger).await.unwrap();
        group.revoke(stream, link.invites[0].1.public()).await.unwrap();
        theirs.leave(stream).await.unwrap();
        assert_eq!(theirs.join(&link, &View::default()).await.err(), Some(Error::InviteInvalid));
    });
}

#[test]
fn only_the_present_owner_hands_off_and_only_to_a_server_that_answers() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (heir, session) = world.member(true).await;
        assert_eq!(session.group().hand_off(&world.second).await, Err(Refusal::NotAllowed.into()));
        world.owner.pass_ownership(world.stream, heir.client.user()).await.unwrap();
        let gone = Hint { addresses: vec!["nowhere:1".into()], ..world.third.clone() };
        let stalled = Error::HandoffFailed(HandoffOutcome::Stalled);
        assert_eq!(session.group().hand_off(&gone).await, Err(stalled));
        assert_eq!(
            session.group().hand_off(&world.second).await.unwrap().owner,
            heir.client.user()
        );
    });
}

#[test]
fn a_taken_handle_and_a_missing_home_are_named() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let options = Options { home: Some(world.home.clone()), ..Options::default() };
        world.user_with(options.clone()).client.register("ash").await.unwrap();
        let declined = Error::Declined { server: world.home.server, problem: Problem::HandleTaken };
        assert_eq!(world.user_with(options).client.register("ash").await, Err(declined));
        assert_eq!(world.homeless().client.register("ash").await, Err(Error::NoHome));
    });
}

#[test]
fn a_write_whose_answer_is_lost_is_resent_unchanged_even_after_a_handoff() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (group, next) = (session.group(), head(&session, world.stream) + 1);
        user.net.rewrite(&world.first, |_, frame| match frame {
            Frame::Verdicts(_) => Vec::new(),
            frame => vec![frame],
        });
        let Err(Error::OutcomeUnknown { entries, .. }) = group.send_text(world.stream, "hi").await
        else {
            panic!("the outcome cannot be known");
        };
        let copies =
            user.net.sent_to(&world.first).into_iter().filter_map(|request| match request {
                Request::Submit(submit) => Some(submit.entries),
                _ => None,
            });
        assert_eq!(copies.collect::<Vec<_>>(), [&entries[..]; 3]);
        world.owner.hand_off(&world.second).await.unwrap();
        assert_eq!(group.commit(entries[0].clone()).await.unwrap().position(), next);

        world.each_replica(&world.second, Node::kill);
        let unsent = group.send_text(world.stream, "never left").await;
        assert!(matches!(unsent, Err(Error::Unreachable { .. })), "{unsent:?}");
    });
}

#[test]
fn a_writer_batches_within_the_limits_and_gives_each_entry_its_own_verdict() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let carrier = world.homeless().client.invited(&world.link);
        let (writer, mut entries) = (Writer::new(carrier.clone()), Vec::new());
        for index in 0..3000 {
            let bytes = if index < 100 { 32 << 10 } else { 8 };
            entries.push(world.owner.sign(world.stream, message(bytes)).await.unwrap());
        }
        entries[1500] = carrier.sign(world.stream, message(8)).await.unwrap();
        let commits = join_all(entries.iter().map(|entry| writer.commit(entry.clone())));
        let (mut results, handed) = tokio::join!(commits, world.owner.hand_off(&world.second));
        handed.unwrap();
        assert_eq!(results.remove(1500), Err(Error::NotMember));
        let positions: BTreeSet<_> =
            results.iter().map(|result| result.as_ref().unwrap().position()).collect();
        assert_eq!(positions.len(), 2999);
        assert!(carrier.counts().attempts < 150, "{:?}", carrier.counts());
        assert_eq!(writer.commit(entries[0].clone()).await, results[0]);
    });
}

#[test]
fn a_writer_stops_trying_once_its_callers_have_given_up() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let carrier = world.homeless().client.invited(&world.link);
        let writer = Writer::new(carrier.clone());
        let sign = async || world.owner.sign(world.stream, message(8)).await.unwrap();
        writer.commit(sign().await).await.unwrap();
        let (abandoned, wanted) = (sign().await, sign().await);
        world.each_replica(&world.first, Node::pause);
        assert!(timeout(Duration::from_millis(100), writer.commit(abandoned)).await.is_err());
        let calls = carrier.counts().round_trips;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(carrier.counts().round_trips, calls);
        world.each_replica(&world.first, Node::resume);
        writer.commit(wanted).await.unwrap();
    });
}

#[test]
fn a_shared_author_check_never_remembers_a_forgery() {
    let key = SecretKey::from_seed([1; 32]);
    let claim = |byte| {
        let digest = Hash([byte; 32]);
        guildhall_protocol::Claim { key: key.public(), digest, signature: key.sign_digest(&digest) }
    };
    let (shared, mut forged) = (SharedAuthorCheck::new(1), claim(1));
    forged.signature = claim(2).signature;
    for _ in 0..2 {
        assert!(!shared.check(&[claim(1), forged]));
        assert!(shared.check(&[claim(1), claim(2)]));
    }
}

#[test]
fn a_request_that_keeps_failing_does_not_slow_the_retries_of_those_that_are_answered() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(false).await;
        let (group, mut submits) = (session.group(), 0);
        user.net.rewrite(&world.first, move |request, frame| {
            submits += u32::from(matches!(request, Request::Submit(_)));
            match request {
                Request::Submit(_) if submits % 2 == 0 => vec![frame],
                _ => vec![Frame::Problem(Problem::Busy { retry_after_ms: 20 })],
            }
        });
        let writes = async {
            for _ in 0..15 {
                let began = Instant::now();
                group.send_text(world.stream, "soon").await.unwrap();
                assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
                sleep(Duration::from_secs(1)).await;
            }
        };
        assert!(tokio::join!(group.snapshot(), writes).0.is_err());
    });
}

#[test]
fn a_lone_writer_with_no_tail_reads_nothing_back() {
    use guildhall_protocol::{Operation, Request};

    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let group = session.group().clone();
        drop(session);
        for _ in 0..200 {
            group.send_text(world.stream, "alone").await.unwrap();
        }
        let is_read = |it: &&Request| {
            it.ask().is_some_and(|it| matches!(it.value.operation, Operation::Read(_)))
        };
        assert_eq!(user.net.sent_to(&world.first).iter().filter(is_read).count(), 0);
    });
}
