//! A connection may die in silence, while a new one would work at once.

use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::fixture::{World, edit_config, eventually, start};

/// Passes bytes on. When `era` changes, the connections for history stay open and carry nothing, as
/// at a proxy that has forgotten them. The others are never idle.
async fn relay(listener: TcpListener, to: String, era: watch::Sender<()>) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (Ok(mut far), mut era) = (TcpStream::connect(&to).await, era.subscribe()) else {
            continue;
        };
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
        tokio::spawn(async move {
            // The handshake names the lane.
            let mut hello = [0; 4096];
            let _ = near.peek(&mut hello).await;
            let is_for_history = hello.windows(7).any(|it| it == b"history");
            tokio::select! {
                biased;
                _ = era.changed(), if is_for_history => std::future::pending().await,
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            }
        });
    }
}

/// On a busy machine the home may happen to move its trunk, and its reads with it, so there are
/// several rounds.
#[test]
fn a_read_through_a_home_soon_leaves_a_connection_that_has_died() {
    let (world, runtime, era) = (World::new(), Runtime::new().unwrap(), watch::Sender::new(()));
    let mut server = world.stopped_server("ember", 3);
    for address in &mut server.hint.addresses {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let own = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        runtime.spawn(relay(listener, own, era.clone()));
    }
    let public = format!("public_addresses = {:?} #", server.hint.addresses);
    edit_config(&server, "# public_addresses", &public);
    start(&mut server);
    let (home, (ada, link), bob) =
        (world.server("hearth", 1), world.guild(&server), world.user("bob"));
    bob.ok("key new");
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link} --as bob"));
    for _ in 0..10 {
        bob.ok("roster Guild");
        era.send_replace(());
        ada.ok("send Guild new");
        let mut read = bob.command("history Guild").spawn().unwrap();
        let began = Instant::now();
        let is_late = || began.elapsed() > Duration::from_secs(8);
        eventually("the read ends, or is late", || read.try_wait().unwrap().is_some() || is_late());
        let status = read.try_wait().unwrap();
        drop((read.kill(), read.wait()));
        assert!(status.expect("the read has not ended after 8 s").success());
    }
}
