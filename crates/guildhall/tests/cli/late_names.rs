//! A join or a change of name that arrives late undoes no change of home.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures::future::ready;
use futures::{FutureExt, StreamExt, TryFutureExt};
use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use guildhall_host::{Call, Handler, Incoming, Lane, Net, Response, Route, ServerKey};
use guildhall_net::{HttpNet, Identity, NetOptions, ServeOptions, SystemThreads, listen, serve};
use guildhall_protocol::{Addressed, Hash, NO_TURN, Operation, Profile, Request};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::fixture::{User, World, copy_tree, edit_config, eventually, start};
use crate::homes::home_of_bob;

const NAME: &str = "belated";

/// Stands at an authority's public address, and holds back the requests that can commit [`NAME`].
struct Front {
    server: ServerKey,
    replica: Arc<str>,
    /// By the key that each proves.
    nets: BTreeMap<Option<ServerKey>, HttpNet>,
    held: Mutex<Option<Incoming>>,
    is_open: watch::Sender<bool>,
}

fn can_name(request: &Request) -> bool {
    let entries = match (request.submit(), request.ask().map(|ask| &ask.value.operation)) {
        (Some(submit), _) => &submit.entries,
        (_, Some(Operation::Open(open))) => &open.joins,
        _ => return false,
    };
    entries.iter().any(|Addressed { entry, .. }| {
        let mut profile = Profile::default();
        profile.take_on(&entry.content);
        profile.name == NAME && entry.annex.turn != Some(NO_TURN)
    })
}

impl Handler for Front {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let pass = async move {
            let Incoming { caller, route, body, .. } = request.clone();
            if route == Route::Client && Request::from_bytes(&body).is_ok_and(|it| can_name(&it)) {
                *self.held.lock().unwrap() = Some(request);
                drop(self.is_open.subscribe().wait_for(|is_open| *is_open).await);
            }
            let (server, address) = (self.server, self.replica.clone());
            self.nets[&caller].call(Call { server, address, lane: Lane::Live, route, body }).await
        };
        pass.boxed().try_flatten_stream().filter_map(|bytes| ready(bytes.ok())).boxed()
    }
}

fn identity(server: &LocalServer) -> Identity {
    let seed = std::fs::read_to_string(server.config_file().with_file_name("server.key")).unwrap();
    Identity::new(&seed.trim().parse::<Hash>().unwrap().0)
}

/// An authority behind a front, bob's home, and another.
fn fronted(world: &World, runtime: &Runtime) -> (Arc<Front>, [LocalServer; 3], [User; 2]) {
    let _inside = runtime.enter();
    let mut ember = world.stopped_server("ember", 3);
    let [old, new] = ["old", "new"].map(|name| world.server(name, 1));
    let nets = [None, Some(&old), Some(&new)].map(|home| {
        let options = NetOptions { identity: home.map(identity), ..NetOptions::user() };
        (home.map(|it| it.hint.server.0), HttpNet::new(options))
    });
    let front = Arc::new(Front {
        server: ember.hint.server.0,
        replica: ember.hint.addresses[0].as_str().into(),
        nets: nets.into(),
        held: Mutex::default(),
        is_open: watch::Sender::new(false),
    });
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let public = format!("public_addresses = [\"{}\"] #", listener.local_addr().unwrap());
    let options = ServeOptions::new(Arc::new(SystemThreads::new()));
    runtime.spawn(serve(listener, identity(&ember), options, front.clone()));
    edit_config(&ember, "# public_addresses", &public);
    start(&mut ember);

    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    (front, [ember, old, new], [ada, bob])
}

fn is_named(owner: &User, home: &LocalServer) -> bool {
    owner.column("roster Guild", "home").contains(&home.hint.server.to_string().into())
}

#[test]
fn a_change_of_name_on_one_device_keeps_a_change_of_home_on_another() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let (front, [_ember, old, new], [ada, bob]) = fronted(&world, &runtime);
    let twin = world.user("twin");
    copy_tree(&bob.profile, &twin.profile);
    let rename = twin.spawn(&format!("--direct --timeout 2m name Guild {NAME}"));
    eventually("the name is on its way", || front.held.lock().unwrap().is_some());
    bob.ok(&format!("home change {}", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());

    front.is_open.send_replace(true);
    assert!(rename.wait().success());
    let is_undone = is_named(&ada, &old);
    assert!(!is_undone, "another device's change of name brought the former home back");
}

#[test]
fn an_unanswered_change_of_name_does_not_undo_a_change_of_home() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let (front, [_ember, old, new], [ada, bob]) = fronted(&world, &runtime);
    let mut code = 0;
    // On a busy machine its time can run out before it writes.
    eventually("the name is on its way", || {
        code = bob.run(&format!("--direct --timeout 2s name Guild {NAME}"), b"").0;
        front.held.lock().unwrap().is_some()
    });
    assert_eq!(code, Kind::OutcomeUnknown as i32);
    bob.ok(&format!("home change {}", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());

    front.is_open.send_replace(true);
    let late = front.held.lock().unwrap().take().unwrap();
    runtime.block_on(front.handle(late).count());
    let is_undone = is_named(&ada, &old);
    assert!(!is_undone, "an unanswered change of name brought the former home back");
}

#[test]
fn a_first_home_reaches_a_group_whose_join_got_no_answer() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let (front, [_ember, _old, new], [ada, _]) = fronted(&world, &runtime);
    let (link, cy) = (ada.invite("Guild"), world.user("cy"));
    eventually("the join is on its way", || {
        assert_ne!(cy.run(&format!("--timeout 2s join {link} --as {NAME}"), b"").0, 0);
        front.held.lock().unwrap().is_some()
    });
    let change = format!("home change {} --handle cy", new.hint);
    cy.fails(&change, Kind::OutcomeUnknown, "can still arrive");

    front.is_open.send_replace(true);
    let late = front.held.lock().unwrap().take().unwrap();
    runtime.block_on(front.handle(late).next());
    eventually("the join has landed", || ada.column("roster Guild", "name").contains(&NAME.into()));
    cy.ok(&change);
    assert!(is_named(&ada, &new));
    cy.ok("send Guild from my home");
}
