//! The home that a profile has is the one that its groups name, at the address that the user gave.

use std::time::Duration;

use guildhall::failure::Kind;
use guildhall::local::Port;
use rustix::process::Signal;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::fixture::{User, World, copy_tree, edit_config, start, stop_all};

fn home_of_bob(owner: &User) -> Value {
    owner.json("roster Guild").iter().find(|row| row["name"] == "bob").unwrap()["home"].clone()
}

#[test]
fn a_change_of_home_reaches_a_group_whose_join_got_no_answer() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let [mut old, new] = ["old", "new"].map(|name| world.server(name, 1));
    let ((ada, link), bob, twin) = (world.guild(&ember), world.user("bob"), world.user("twin"));
    bob.ok(&format!("register {} bob", old.hint));
    [&mut ember, &mut old].into_iter().for_each(|server| stop_all(server, Signal::TERM));
    bob.fails(&format!("--timeout 2s join {link}"), Kind::Unreachable, "");
    [&mut ember, &mut old].into_iter().for_each(start);
    // As if it had arrived after all.
    copy_tree(&bob.profile, &twin.profile);
    twin.ok(&format!("join {link}"));

    let (code, _, errors) = bob.run(&format!("home change {}", new.hint), b"");
    assert_eq!((code, &*errors), (0, ""));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
    // A device that missed the change is told, and does not undo it.
    let (code, _, errors) = twin.run(&format!("join {link}"), b"");
    assert!(code == 0 && errors.contains("names another home"), "{errors}");
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
}

/// Passes on only the connections from 127.0.0.2.
async fn admit_homes(listener: TcpListener, replica: String) {
    loop {
        let (mut near, from) = listener.accept().await.unwrap();
        if from.ip().to_string() == "127.0.0.2"
            && let Ok(mut far) = TcpStream::connect(&replica).await
        {
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    }
}

#[test]
fn a_member_who_reaches_the_authority_only_through_homes_changes_home() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let mut ember = world.stopped_server("ember", 3);
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let public = format!("public_addresses = [\"{}\"] #", listener.local_addr().unwrap());
    runtime.spawn(admit_homes(listener, ember.hint.addresses[0].clone()));
    edit_config(&ember, "# public_addresses", &public);
    start(&mut ember);
    let [mut old, new] = ["old", "new"].map(|name| {
        let mut home = world.stopped_server(name, 1);
        edit_config(&home, "\noperator =", "\nsource_ip = \"127.0.0.2\"\noperator =");
        start(&mut home);
        home
    });
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} handle", old.hint));
    bob.ok(&format!("join {link} --as bob"));
    stop_all(&mut old, Signal::KILL);
    bob.ok(&format!("home change {}", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
    bob.ok("send Guild moved");
}

#[test]
fn a_home_keeps_an_address_that_its_config_does_not_have() {
    let world = World::new();
    let (mut ember, ada) = (world.stopped_server("ember", 3), world.user("ada"));
    let dead = [(); 2].map(|()| Port::reserve().unwrap());
    let [first, second] = [0, 1].map(|index| dead[index].address.to_string());
    edit_config(&ember, "# public_addresses", &format!("public_addresses = [\"{first}\"] #"));
    start(&mut ember);
    ada.ok(&format!("register {} ada", ember.hint));
    ada.ok("group create Guild");
    ada.ok("send Guild hello");
    assert_eq!(ada.column("home show", "home"), [ember.hint.to_string()]);

    stop_all(&mut ember, Signal::TERM);
    edit_config(&ember, &first, &second);
    // A card's serial is in seconds.
    std::thread::sleep(Duration::from_secs(1));
    start(&mut ember);
    ada.ok("send Guild moved");
    let home = ada.ok("home show");
    assert!(home.contains(&ember.hint.to_string()) && home.contains(&second), "{home}");
    ada.ok("group create Other");
}
