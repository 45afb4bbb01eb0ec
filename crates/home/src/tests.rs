//! A home with no replica under it. Its directory is a cache, which fills only when it confirms.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_machine::Known;
use guildhall_machine::fixture::{OWNER, chain, key};
use guildhall_protocol::{
    Card, ChainPart, Frame, GroupId, Hint, Lookup, Problem, PublicKey, Signed,
};
use guildhall_serving::{Notice, Serving, one};
use guildhall_testhost::{World, run};
use parking_lot::Mutex;
use tokio::sync::broadcast;
use tokio::time::sleep;

use crate::{Directory, Home, Place};

const HOME: u8 = 200;
const STRANGER: u8 = 201;

#[derive(Clone, Default)]
struct Stored {
    known: Option<Arc<Known>>,
    accounts: BTreeSet<PublicKey>,
}

#[derive(Clone)]
struct Cache {
    server: Arc<Mutex<Stored>>,
    seen: Arc<Mutex<Stored>>,
    notices: broadcast::Sender<Notice>,
}

impl Directory for Cache {
    fn card(&self) -> Signed<Card> {
        card(HOME, "home:0", 0)
    }

    fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        self.seen.lock().known.clone().filter(|known| known.chain.group() == group)
    }

    fn has_account(&self, user: &PublicKey) -> bool {
        self.seen.lock().accounts.contains(user)
    }

    fn confirm_group(&self, _: GroupId) -> BoxFuture<'_, Result<(), Problem>> {
        self.seen.lock().known = self.server.lock().known.clone();
        Box::pin(ready(Ok(())))
    }

    fn confirm_accounts(&self, users: Vec<PublicKey>) -> BoxFuture<'_, Result<(), Problem>> {
        let registered = users.into_iter().filter(|it| self.server.lock().accounts.contains(it));
        self.seen.lock().accounts.extend(registered);
        Box::pin(ready(Ok(())))
    }

    fn learn(&self, group: GroupId, part: &ChainPart) {
        if let Some(known) = Known::from_part(self.known(group).as_deref(), group, part) {
            self.server.lock().known = Some(Arc::new(known.clone()));
            self.seen.lock().known = Some(Arc::new(known));
        }
    }

    fn hear<'a>(
        &'a self,
        _: PublicKey,
        group: GroupId,
        part: &'a ChainPart,
    ) -> BoxFuture<'a, Result<(), Problem>> {
        self.learn(group, part);
        Box::pin(ready(Ok(())))
    }

    fn spread_card(&self, _: Signed<Card>) {}

    fn introductions_max(&self) -> u32 {
        1
    }

    fn notices(&self) -> broadcast::Receiver<Notice> {
        self.notices.subscribe()
    }
}

/// Gives the chain to whoever asks, and accepts no trunk.
struct Authority;

impl Handler for Authority {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        match request.route {
            Route::Client => one(Frame::Chain(chain().part(0, Some(authority(0)))).to_bytes()),
            _ => futures::stream::pending().boxed(),
        }
    }
}

fn card(who: u8, address: &str, serial: u64) -> Signed<Card> {
    let hint = Hint { server: key(who).public(), addresses: vec![address.into()] };
    key(who).sign(Card { hint, serial, name: String::new(), web: None, extensions: <_>::default() })
}

fn authority(serial: u64) -> Signed<Card> {
    let who = (0..=u8::MAX).find(|who| key(*who).public() == chain().current().server);
    card(who.unwrap(), "authority:0", serial)
}

fn start(world: &World) -> (Arc<Home>, Cache) {
    let node = world.node("authority:0");
    node.start(Some(chain().current().server.0));
    node.serve(Arc::new(Authority));
    let serving = Serving::new(world.node("home:0").start(Some(key(HOME).public().0)));
    serving.start_tasks();
    let (server, seen, notices) = (Arc::default(), Arc::default(), broadcast::Sender::new(1));
    let cache = Cache { server, seen, notices };
    cache.server.lock().accounts.insert(key(OWNER).public());
    let hint = cache.card().value.hint;
    let place =
        Place { replicas: hint.addresses, server: hint.server, replica: 0, ranked: Some(1) };
    (Home::start(serving, place, cache.clone(), None), cache)
}

fn lookup(who: u8) -> Signed<Lookup> {
    let (user, home, group) = (key(who).public(), key(HOME).public(), chain().group());
    let hints = vec![authority(0).value.hint];
    key(who).sign(Lookup {
        user,
        home,
        group,
        known: 0,
        tenure: 0,
        last: None,
        hints,
        certificate: None,
    })
}

#[test]
fn it_asks_a_hint_only_for_a_user_whose_account_it_has_confirmed() {
    run(async {
        let world = World::new(1);
        let (home, cache) = start(&world);
        let refusal = home.lookup(lookup(STRANGER)).await.unwrap_err();
        assert_eq!(Frame::problem(&refusal.0), Some(Problem::NotRegistered));
        assert!(cache.server.lock().known.is_none());
        let found = home.lookup(lookup(OWNER)).await.unwrap();
        assert_eq!(found, Frame::Chain(chain().part(0, Some(authority(0)))));
        assert!(cache.server.lock().known.is_some());
    });
}

#[test]
fn it_calls_nobody_for_a_chain_that_its_server_has_filed() {
    run(async {
        let world = World::new(1);
        let (home, cache) = start(&world);
        world.isolate("authority:0");
        cache.server.lock().known = Some(Arc::new(Known::new(chain(), Some(authority(0)))));
        assert!(matches!(home.lookup(lookup(OWNER)).await, Ok(Frame::Chain(_))));
    });
}

#[test]
fn a_followed_group_takes_a_new_card_even_if_its_notice_was_missed() {
    run(async {
        let world = World::new(1);
        let ((home, cache), group) = (start(&world), chain().group());
        cache.learn(group, &chain().part(0, Some(authority(0))));
        let _hub = home.upstreams.hub(group);
        for (serial, told) in [(1, &[group][..]), (2, &[group, GroupId::ZERO])] {
            cache.learn(group, &chain().part(0, Some(authority(serial))));
            told.iter().for_each(|group| _ = cache.notices.send(Notice::Chain(*group)));
            sleep(Duration::from_millis(1)).await;
            let upstream = home.upstreams.get((chain().current().server, 0)).unwrap();
            assert_eq!(upstream.card().value.serial, serial);
        }
    });
}
