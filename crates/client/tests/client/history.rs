//! Pages, rosters and audits.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use guildhall_client::{Direction, Error, Group, Options, View};
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{
    Chain, Charter, Content, Entry, Genesis, GroupId, InviteTerms, Policy, Profile, Refusal, Role,
    SecretKey, Setting, Tag, hash,
};
use guildhall_server::seed::Seed;
use guildhall_testhost::{START_UNIX_SECONDS, World, run};
use tokio::time::sleep;

use crate::federation::*;

#[test]
fn paging_gives_each_readable_position_once_and_ends_while_writes_go_on() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        world.post(300).await;
        let (_user, session) = world.member(true).await;
        let (group, floor) = (session.group(), session.snapshot().streams()[0].member().floor);
        let mut targets = [&world.second, &world.first].into_iter().cycle();
        for direction in [Direction::Forwards, Direction::Backwards] {
            for page_slots in [1, 2, u32::MAX] {
                let last = world.post(3).await;
                let (mut pages, mut seen) =
                    (group.pages(world.stream, 0..u64::MAX, direction, page_slots), Vec::new());
                while let Some(page) = pages.next().await.unwrap() {
                    if seen.is_empty() {
                        world.owner.hand_off(targets.next().unwrap()).await.unwrap();
                        world.post(1).await;
                    }
                    let at = if direction == Direction::Forwards { seen.len() } else { 0 };
                    seen.splice(at..at, page.iter().map(|commit| commit.position()));
                }
                assert_eq!(seen, span(floor..=last));
            }
            let mut hidden = group.pages(world.stream, 0..floor, direction, 10);
            assert_eq!(hidden.next().await, Ok(None));
        }
        assert_eq!(
            group.audit(world.stream, 2, |_| {}).await.err(),
            Some(Error::HistoryHidden { floor })
        );
    });
}

#[test]
fn a_roster_is_whole_while_people_come_go_and_change_roles() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let churn = (0..60).map(|index| {
            let world = &world;
            async move {
                sleep(Duration::from_millis(3 * index)).await;
                let user = world.homeless().client;
                user.join(&world.link, &View::default()).await.unwrap();
                match index % 3 {
                    0 => world.owner.kick(world.stream, user.user()).await,
                    1 => world.owner.set_role(world.stream, user.user(), Role::Moderator).await,
                    _ => world.owner.set(world.stream, Setting::History(Policy::Full)).await,
                }
            }
        });
        let rosters = async {
            let mut heads = Vec::new();
            for _ in 0..12 {
                heads.push(world.owner.roster(world.stream).await.unwrap().head.position);
            }
            heads
        };
        let (changes, heads) = tokio::join!(join_all(churn), rosters);
        assert!(changes.iter().all(Result::is_ok) && heads[0] < heads[5]);
        assert_eq!(world.owner.roster(world.stream).await.unwrap().members.len(), 41);
    });
}

#[test]
fn an_audit_replays_joins_purges_and_seals_to_the_signed_state() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, session) = world.member(true).await;
        let group = session.group();
        let retracted = group.send_text(world.stream, "oops").await.unwrap().position();
        world.post(3000).await;
        world.owner.hand_off(&world.second).await.unwrap();
        group.retract(world.stream, retracted).await.unwrap();
        world.post(3000).await;
        let last = world.owner.purge(world.stream, vec![100..200, 2000..2100]).await.unwrap();
        let mut reports = Vec::new();
        let audit =
            group.audit(world.stream, 4, |progress| reports.push(progress.commits)).await.unwrap();
        assert_eq!((audit.head.id, audit.state.roster.len()), (last.id(), 2));
        assert_eq!(reports, [2048, 4096, last.position() + 1]);
        // A join and a home's card hold two signatures each, and a withheld slot none.
        assert_eq!(
            (audit.progress.withheld, audit.progress.signatures),
            (201, last.position() + 3 - 201)
        );
    });
}

/// A server whose one stream holds a creation, an invite, and then `entries(group, invite)`.
async fn seeded(entries: impl FnOnce(GroupId, &SecretKey) -> Vec<Entry>) -> Group {
    let (world, key) = (World::new(1), SecretKey::from_seed([1; 32]));
    let (tenure, invite) = (SecretKey::from_seed([2; 32]), SecretKey::from_seed([3; 32]));
    let server = config("first", 3, 0).key;
    let charter =
        Charter { version: 1, owner: key.public(), server: server.public(), salt: [0; 16] };
    let chain = Chain::found(Genesis::sign(key.sign(charter), tenure.public(), &server)).unwrap();
    let group = chain.group();
    let create =
        Content::Create { name: "Old".into(), history: Policy::Full, profile: Profile::default() };
    let terms = InviteTerms { expires: NOW, uses: None };
    let opening = [create, Content::Invite { key: invite.public(), terms }]
        .map(|content| by(1, group, content));
    let entries = [&opening[..], &entries(group, &invite)].concat();
    for replica in 0..3 {
        let config = config("first", 3, replica);
        let seed =
            Seed::create(world.node(&config.addresses[replica]).disk().mount(), &config).unwrap();
        let mut stream = seed.group(chain.clone(), tenure.clone()).stream(group.stream(), 0);
        for entry in &entries {
            stream.commit(entry.clone(), NOW).unwrap();
        }
        stream.finish().unwrap();
        seed.finish().unwrap();
    }
    let hint = start(&world, "first", 3).await;
    user(&world, "auditor", key, Options::default()).client.group(group, &[hint])
}

const NOW: u32 = START_UNIX_SECONDS as u32;

fn by(author: u8, group: GroupId, content: Content) -> Entry {
    Entry::sign(&SecretKey::from_seed([author; 32]), group, group.stream(), [0; 16], NOW, content)
}

#[test]
fn an_audit_names_the_first_forged_signature_that_the_authority_let_in() {
    run(async {
        let forged_author = seeded(|group, _| {
            let message = |index: u32| {
                let body = index.to_le_bytes().to_vec().into();
                let mut entry = by(1, group, Content::Message { content_type: "a".into(), body });
                entry.signature.0[0] ^= u8::from(index == 2500 || index == 4500);
                entry
            };
            (2..5000).map(message).collect()
        });
        let forged_invite = seeded(|group, invite| {
            let other = SecretKey::from_seed([5; 32]).public();
            vec![by(
                4,
                group,
                Content::join(group, group.stream(), invite, other, Profile::default()),
            )]
        });
        for (group, position) in [(forged_author.await, 2500), (forged_invite.await, 2)] {
            let error = group.audit(group.id().stream(), 4, |_| {}).await.err();
            assert_eq!(error, Some(Error::AuditFailed { position, fault: Lie::Author.into() }));
        }
    });
}

#[test]
fn a_large_group_is_listed_exported_and_audited_in_parts() {
    run(async {
        let key = |index: u32| SecretKey::from_seed(hash(Tag::Server, &index).0);
        let group = seeded(|group, invite| {
            let join = |key: SecretKey| {
                let join =
                    Content::join(group, group.stream(), invite, key.public(), <_>::default());
                Entry::sign(&key, group, group.stream(), [0; 16], NOW, join)
            };
            (0..9000).map(key).map(join).collect()
        })
        .await;
        let stream = group.id().stream();
        // Otherwise every kick waits for the authority to be found, and they all land at once.
        assert_eq!(group.roster(stream).await.unwrap().members.len(), 9001);
        let kicks = join_all((0..40).map(async |index| {
            sleep(Duration::from_millis(index.into())).await;
            group.kick(stream, key(index).public()).await.unwrap();
        }));
        let rosters = join_all((0..8).map(async |index| {
            sleep(Duration::from_millis(index * 7)).await;
            let roster = group.roster(stream).await.unwrap();
            (roster.head.position - 9001, roster.members.len())
        }));
        let (rosters, _) = tokio::join!(rosters, kicks);
        assert!(rosters.iter().all(|(kicked, members)| kicked + members == 9001));
        assert!(rosters.iter().any(|(kicked, _)| (1..40).contains(kicked)), "{rosters:?}");

        let positions = |commits: Vec<Commit>| Vec::from_iter(commits.iter().map(Commit::position));
        let export = group.export(stream, 5..u64::MAX, 4, positions).await.unwrap();
        assert_eq!(export.try_concat().await.unwrap(), Vec::from_iter(5..9042));
        assert_eq!(group.audit(stream, 4, |_| {}).await.unwrap().state.roster.len(), 8961);
    });
}

#[test]
fn a_page_that_comes_slowly_is_asked_for_once() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.post(100).await;
        for via_home in [true, false] {
            let (user, session) = world.member(via_home).await;
            let group = session.group().clone();
            drop(session);
            let sent = || {
                let all = [&world.home, &world.first].map(|it| user.net.sent_to(it)).concat();
                // That asks for the server's addresses.
                all.iter()
                    .filter(|it| !matches!(it, guildhall_protocol::Request::Chain { .. }))
                    .count()
            };
            let before = sent();
            user.net.slow_down();
            let mut pages = group.pages(world.stream, 0..100, Direction::Forwards, 50);
            for _ in 0..2 {
                assert_eq!(pages.next().await.unwrap().unwrap().len(), 50);
            }
            assert_eq!(sent() - before, 2);
        }
    });
}

#[test]
fn a_roster_whose_reader_left_and_came_back_meanwhile_blames_nobody() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let other = world.device(user.key.clone(), Default::default());
        user.net.delay_retries(&world.first, Duration::from_secs(1));
        let (roster, ()) = tokio::join!(session.group().roster(world.stream), async {
            sleep(Duration::from_millis(100)).await;
            world.owner.kick(world.stream, user.client.user()).await.unwrap();
            world.owner.set(world.stream, Setting::History(Policy::SinceJoin)).await.unwrap();
            other.client.join(&world.link, &View::default()).await.unwrap();
        });
        assert_eq!(roster.err(), Some(Refusal::NoAccess.into()));
    });
}

#[test]
fn a_scan_of_changes_shows_each_one_among_any_number_of_messages() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let mut names = Vec::new();
        for messages in [0, 1, 700, 0, 0, 15, 17, 300] {
            if messages > 0 {
                world.post(messages).await;
            }
            names.push(format!("name {}", names.len()));
            world.owner.set_name(&names[names.len() - 1]).await.unwrap();
        }
        world.post(100).await;
        let mut shown = std::collections::BTreeSet::new();
        let note = |entry: &guildhall_protocol::Entry| {
            if let guildhall_protocol::Content::SetName(name) = &entry.content {
                shown.insert(name.clone());
            }
        };
        world.owner.scan_changes(world.stream, note).await.unwrap();
        assert_eq!(Vec::from_iter(shown), names);
    });
}
