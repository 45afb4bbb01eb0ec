//! Reading that skips comings and goings, and the names that it asks for.

use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use guildhall::local::LocalServer;
use guildhall_client::{Client, Environment, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{InviteLink, Profile, SecretKey, TailMode};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::fixture::{World, edit_config, start};

const MESSAGES: usize = 60;
/// A signed request takes more.
const REQUEST_BYTES: usize = 200;

/// Passes bytes on, and counts those that callers send on the lane for history.
async fn relay(listener: TcpListener, to: String, asked: Arc<AtomicUsize>) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (Ok(mut far), asked) = (TcpStream::connect(&to).await, asked.clone()) else { continue };
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
        tokio::spawn(async move {
            // The handshake names the lane.
            let mut bytes = [0; 4096];
            let _ = near.peek(&mut bytes).await;
            let is_for_history = bytes.windows(7).any(|it| it == b"history");
            let ((mut requests, mut caller), (mut replies, mut server)) =
                (near.split(), far.split());
            let up = async {
                while let Ok(count @ 1..) = requests.read(&mut bytes).await {
                    asked.fetch_add(count * usize::from(is_for_history), Relaxed);
                    let _ = server.write_all(&bytes[..count]).await;
                }
            };
            tokio::select! {
                () = up => {}
                _ = tokio::io::copy(&mut replies, &mut caller) => {}
            }
        });
    }
}

fn relayed_server(world: &World, runtime: &Runtime, asked: &Arc<AtomicUsize>) -> LocalServer {
    let mut server = world.stopped_server("ember", 3);
    for address in &mut server.hint.addresses {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let own = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        runtime.spawn(relay(listener, own, asked.clone()));
    }
    let public = format!("public_addresses = {:?} #", server.hint.addresses);
    edit_config(&server, "# public_addresses", &public);
    start(&mut server);
    server
}

#[test]
#[should_panic(expected = "K1090: leaves make a reader ask for a name again and again")]
fn those_who_leave_cast_no_doubt_on_the_names_of_others() {
    const ROUNDS: u8 = 20;
    let (world, runtime, asked) = (World::new(), Runtime::new().unwrap(), Arc::default());
    let server = relayed_server(&world, &runtime, &asked);
    let (ada, link) = world.guild(&server);
    let link: InviteLink = link.parse().unwrap();
    ada.ok("send Guild first");
    let mut tail = ada.command("tail Guild --light").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with(": first")));

    asked.store(0, Relaxed);
    for round in 1..=ROUNDS {
        runtime.block_on(async {
            let environment = Environment::from(&system_host(NetOptions::user()));
            let guest = Client::new(SecretKey::from_seed([round; 32]), environment, <_>::default());
            let session = guest.join(&link, &<_>::default()).await.unwrap();
            session.group().leave(link.group.stream()).await.unwrap();
        });
        ada.ok(&format!("send Guild {round}"));
        assert!(lines.any(|line| line.ends_with(&format!(": {round}"))));
    }
    drop((tail.kill(), tail.wait()));
    let bytes = asked.load(Relaxed);
    assert!(
        bytes < usize::from(ROUNDS) * REQUEST_BYTES / 2,
        "K1090: leaves make a reader ask for a name again and again: {bytes} bytes"
    );
}

#[test]
fn messages_that_wait_share_a_lookup_of_names() {
    let (world, runtime, asked) = (World::new(), Runtime::new().unwrap(), Arc::default());
    let server = relayed_server(&world, &runtime, &asked);
    let (ada, link) = world.guild(&server);
    let link: InviteLink = link.parse().unwrap();
    ada.ok("send Guild first");
    let mut tail = ada.command("tail Guild --light").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with(": first")));

    kill_process(Pid::from_child(&tail), Signal::STOP).unwrap();
    runtime.block_on(async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let bob = Client::new(SecretKey::from_seed([2; 32]), environment, Options::default());
        let mut session = bob.join(&link, &<_>::default()).await.unwrap();
        let (group, stream) = (session.group().clone(), link.group.stream());
        for number in 1..=MESSAGES {
            group.set_profile(Profile { name: format!("bob{number}"), home: None }).await.unwrap();
            let sent = group.send_text(stream, &number.to_string()).await.unwrap();
            // So each has a frame of its own.
            while session.follower(stream).is_none_or(|it| it.head().position < sent.position()) {
                session.next().await.unwrap();
            }
        }
    });
    asked.store(0, Relaxed);
    kill_process(Pid::from_child(&tail), Signal::CONT).unwrap();
    let shown = Vec::from_iter(lines.filter(|line| line.contains("\": ")).take(MESSAGES));
    drop((tail.kill(), tail.wait()));
    for (line, number) in shown.iter().zip(1..) {
        assert!(line.ends_with(&format!("\"bob{MESSAGES}\": {number}")), "{line}");
    }
    let lookups = asked.load(Relaxed) / REQUEST_BYTES;
    assert!(shown.len() == MESSAGES && lookups < MESSAGES / 2, "about {lookups} lookups");
}

#[test]
fn join_and_light_reads_show_messages_with_their_names_and_not_the_joins_between() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok("settings Guild --history full");
    ada.ok("send Guild announcement");
    Runtime::new().unwrap().block_on(async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        for seed in 0..60 {
            let key = SecretKey::from_seed([seed; 32]);
            let stranger = Client::new(key, environment.clone(), Options::default());
            stranger.join(&link.parse().unwrap(), &<_>::default()).await.unwrap();
        }
    });
    let bob = world.user("bob");
    let join = format!("join {link}");
    for command in [&join, "tail Guild --light -n 1 --no-follow", "history Guild --light --text"] {
        let shown = String::from_utf8(bob.command(command).output().unwrap().stdout).unwrap();
        let has_message = shown.contains("\"ada\": announcement");
        assert!(has_message && shown.matches(" joined").count() <= 1, "{command}: {shown}");
    }
}

#[test]
fn one_connection_serves_all_of_a_users_groups_in_the_background() {
    let world = World::new();
    let (server, home) = (world.server("ember", 3), world.server("hearth", 1));
    Runtime::new().unwrap().block_on(async {
        let client = |seed, home| {
            let environment = Environment::from(&system_host(NetOptions::user()));
            Client::new(
                SecretKey::from_seed([seed; 32]),
                environment,
                Options { home, ..<_>::default() },
            )
        };
        let (ada, bob) = (world.user("ada"), client(2, Some(home.hint.clone())));
        bob.register("bob").await.unwrap();
        let mut states = Vec::new();
        for number in 0..8 {
            ada.ok(&format!("group create Guild{number} --server {}", server.hint));
            let link = ada.invite(&format!("Guild{number}")).parse().unwrap();
            states.push(bob.join(&link, &View::default()).await.unwrap().group().state());
        }
        // It takes one connection, and refuses any other.
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut hint = home.hint.clone();
        let own =
            std::mem::replace(&mut hint.addresses[0], listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            drop(listener);
            tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(own).await?).await
        });
        let (bob, view) =
            (client(2, Some(hint)), View { tail: Some(TailMode::Heads), ..<_>::default() });
        let resume = async |state| bob.restore(state).resume(&view).await.unwrap();
        let sessions = futures::future::join_all(states.into_iter().map(resume)).await;
        assert!(sessions.iter().all(|session| session.is_via_home()));
    });
}

#[test]
fn a_light_tail_tells_a_script_of_settings_that_follow_a_skip() {
    let world = World::new();
    let server = world.server("first", 3);
    let (owner, link) = world.guild(&server);
    let reader = world.member("reader", &link);
    reader.json("tail Guild --light --resume --no-follow");
    world.member("skipped", &link);
    owner.ok("settings Guild --topic news");
    owner.ok("send Guild after");
    let lines = reader.json("tail Guild --light --resume --no-follow");
    let notice = lines.iter().position(|it| it["event"] == "notice").expect("it is told");
    assert_eq!(lines[notice]["commit"]["kind"], "set");
    assert_eq!(lines[notice + 1]["text"], "after");
}
