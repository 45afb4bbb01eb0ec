//! A member who left and came back is told so once, and gets each commit once.

use guildhall_client::{Event, Options, View};
use guildhall_protocol::{Policy, Setting, TailMode};
use guildhall_trunk::Change;

use crate::harness::*;

#[test]
fn a_floor_between_the_two_positions_of_a_cursor_repeats_nothing() {
    use TailMode::{Full, Heads, Messages};
    for modes in [[Messages, Full], [Full, Messages], [Heads, Full]] {
        run(async {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (user, id) = (scene.member().await, scene.stream);
            let view = |mode| View { tail: Some(mode), ..View::default() };
            let mut session = user.group.resume(&view(Messages)).await.unwrap();
            catch_up(&mut session).await;
            scene.member().await;
            let floor =
                scene.owner.set(id, Setting::History(Policy::Full)).await.unwrap().position();
            let one = scene.say("one").await;
            let mut events = reach(&mut session, id, one).await;
            drop(session);
            let cursor = user.group.cursor(id).unwrap();
            assert!(cursor.commits < floor && floor < cursor.messages);

            let other = scene.device(&user.key, Options::default());
            other.group.leave(id).await.unwrap();
            let two = scene.say("two").await;
            scene.join(&other).await;
            for mode in modes {
                let group = user.group.client().restore(user.group.state());
                let later = catch_up(&mut group.resume(&view(mode)).await.unwrap()).await;
                user.group.restore_cursor(id, group.cursor(id).unwrap());
                events.extend(later);
            }
            let count = |is_it: fn(&Event) -> bool| events.iter().filter(|it| is_it(it)).count();
            let removed = count(|event| matches!(event, Event::StreamRemoved(_)));
            let added = count(|event| matches!(event, Event::StreamAdded(_)));
            let mut got = positions(&delivered(&events, id));
            got.sort();
            assert_eq!((removed, added, got), (1, 1, span(floor..=two + 1)), "{modes:?}");
        });
    }
}

/// What a replica that lags is told: the new tail's reader comes before the removal has been applied.
#[test]
fn a_trunk_that_has_a_reader_from_before_their_removal_goes_on_after_their_return() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, id) = (scene.home("home").await, scene.stream);
        let (user, view) = (scene.resident(&home).await, View { tail: None, ..View::default() });
        user.group.join(&scene.link, &view).await.unwrap();
        let changes = [
            Change::AddReader(user.key.public()),
            Change::Follow { stream: id, from: u64::MAX, is_light: false },
        ];
        let mut trunk = scene.wire(Some(home.key())).trunk((&scene.first, 0), 1, changes).await;
        drain(&mut trunk, ms(200)).await;
        user.group.leave(id).await.unwrap();
        drain(&mut trunk, ms(200)).await;
        scene.say("MEANWHILE").await;
        user.group.join(&scene.link, &view).await.unwrap();
        scene.say("AFTERWARDS").await;
        let (bytes, _) = drain(&mut trunk, seconds(2)).await;
        assert_eq!(
            (contains(&bytes, b"MEANWHILE"), contains(&bytes, b"AFTERWARDS")),
            (false, true)
        );
    });
}
