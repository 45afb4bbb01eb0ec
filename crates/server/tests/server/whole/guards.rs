//! Checks that only a dishonest server would ever meet.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::{StreamExt, stream};
use guildhall_client::{Options, View};
use guildhall_host::Response;
use guildhall_protocol::{Operation, Policy, TailMode};
use guildhall_trunk::{Down, Section, Up};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::harness::*;
use crate::whole::held_heads::forkers;

const NO_TAIL: View = View { first_screen: 0, streams: None, tail: None };

#[test]
fn a_home_hears_nothing_of_a_group_from_another_server_or_for_another_tenure() {
    for is_stranger in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, stranger) = (scene.home("home").await, scene.site("stranger").await);
            let (liar, tenure) = if is_stranger { (&stranger, 0) } else { (&scene.first, 1) };
            let trunks = Arc::new(Mutex::new(Vec::new()));
            let open = trunks.clone();
            liar.alter(move |called, response| {
                if !matches!(called.up(), Some(Up::Open { .. })) {
                    return response;
                }
                let (sender, forged) = mpsc::unbounded();
                open.lock().push(sender);
                stream::select(response, forged).boxed()
            });
            let user = scene.resident(&home).await;
            let mut session = scene.join(&user).await;
            // A group of its own gives the stranger a trunk from the same home.
            let own = user.group.client().found(&stranger.hint(), "Own", Policy::Full).await;
            let _own = own.unwrap().resume(&View::default()).await.unwrap();
            sleep(seconds(1)).await;

            // It takes the user's grants away, which shows whether it could give any.
            let mut section = Section::new(scene.owner.id(), tenure);
            section.grants.push((user.id, Vec::new()));
            let flush =
                Down::Flush(guildhall_trunk::Dictionary::default().pack(vec![section])).to_bytes();
            let sent =
                |trunk: &&mpsc::UnboundedSender<_>| trunk.unbounded_send(flush.clone()).is_ok();
            assert_eq!(trunks.lock().iter().filter(sent).count(), 1);
            let mut events = read_for(&mut session, seconds(15)).await;
            let last = scene.say("still here").await;
            events.extend(reach(&mut session, scene.stream, last).await);
            assert_eq!(reconnects(&events), 0);
        });
    }
}

#[test]
fn a_tail_that_is_behind_gets_nothing_that_a_former_authority_signed_past_the_true_end() {
    for seed in 1..=8 {
        run(async {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let (home, second) = (scene.home("home").await, scene.site("second").await);
            let [reader, bystander] = [scene.resident(&home).await, scene.resident(&home).await];
            for user in [&reader, &bystander] {
                user.group.join(&scene.link, &NO_TAIL).await.unwrap();
            }
            scene.first.settle().await;
            let before = scene.first.back_up();
            let ways = [&scene.first, &second].into_iter().flat_map(|site| &site.config.replicas);
            ways.for_each(|address| scene.world.cut(address, "home:0"));
            scene.world.cut("owner:0", "home:0");
            scene.owner.hand_off(&second.hint()).await.unwrap();
            scene.chatter(3).await;
            sleep(seconds(600)).await;
            scene.first.restore_as_liar(&before).await;
            scene.world.heal();
            // The true authority keeps calling the home, and must not get through before the false commits.
            second.config.replicas.iter().for_each(|address| scene.world.cut(address, "home:0"));

            // The reader's tail stands still after one commit, as if their link were full.
            let (gate, id) = (Arc::new(Notify::new()), reader.id);
            let opened = gate.clone();
            home.alter(move |called, response| {
                if called.request().is_none_or(|it| it.ask().is_none_or(|ask| ask.value.user != id))
                {
                    return response;
                }
                let next = async |(mut response, gate, is_held): (Response, Arc<Notify>, bool)| {
                    if is_held {
                        gate.notified().await;
                    }
                    let frame = response.next().await?;
                    let is_held = contains(&frame, b"LAST");
                    Some((frame, (response, gate, is_held)))
                };
                stream::unfold((response, opened.clone(), false), next).boxed()
            });
            let mut wire = scene.wire(None);
            wire.via = Some(home.key());
            let request = wire.ask(&reader.key, open(vec![], Some(TailMode::Full)));
            let mut reply = wire.begin((&home, 0), &request).await;
            let mut session = bystander.group.resume(&View::default()).await.unwrap();
            sleep(seconds(1)).await;
            let wire = scene.wire(None);
            let last = wire.entry(&key_of("owner"), scene.stream, text("LAST"));
            wire.call((&scene.first, 0), &wire.submit(vec![last])).await;
            sleep(seconds(1)).await;
            let entries =
                (0..20).map(|_| wire.entry(&key_of("owner"), scene.stream, text("FALSE")));
            wire.call((&scene.first, 0), &wire.submit(entries.collect())).await;
            let events = read_for(&mut session, seconds(1)).await;
            assert_eq!(texts(&delivered(&events, scene.stream))[1..], ["FALSE"; 20]);

            // A device that knows better moves the home on, and the true authority grants the reader too.
            scene.world.heal();
            let options = Options { home: Some(home.hint()), ..Options::default() };
            let device = scene.device(&bystander.key, options);
            let device = device.group.client().restore(scene.owner.state());
            let _moved = device.resume(&View::default()).await.unwrap();
            sleep(seconds(1)).await;
            // Those commits would carry the reader past their own removal in the true history.
            gate.notify_one();
            let (bytes, has_ended) = drain(&mut reply, seconds(2)).await;
            assert_eq!((contains(&bytes, b"FALSE"), has_ended), (false, true));
        });
    }
}

#[test]
fn a_home_can_pass_on_only_the_asks_that_name_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &NO_TAIL).await.unwrap();
        let mut wire = scene.wire(Some(home.key()));
        let mut refused = Vec::new();
        for via in [Some(home.key()), Some(key_of("other").public()), None] {
            wire.via = via;
            let ask = wire.ask(&user.key, Operation::Read(whole(scene.stream)));
            refused.push(is_bad_request(&wire.call((&scene.first, 0), &ask).await));
        }
        assert_eq!(refused, [false, true, true]);
    });
}

#[test]
fn a_session_that_would_never_be_shown_a_lost_commit_does_not_begin() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        member.group.send_text(scene.stream, "SAVED").await.unwrap();
        scene.first.restore(&before).await;
        scene.chatter(3).await;
        let heads = View { tail: Some(TailMode::Heads), ..View::default() };
        assert_eq!(forkers(member.group.resume(&heads).await.err()), [0, 0]);
    });
}
