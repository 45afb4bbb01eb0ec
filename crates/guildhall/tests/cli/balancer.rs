//! Three replicas behind one address.

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::fixture::{World, edit_config, start};

/// Gives each connection to the next replica, whether or not that works.
pub async fn balance(listener: TcpListener, replicas: Vec<String>) {
    for replica in replicas.iter().cycle() {
        let (mut near, _) = listener.accept().await.unwrap();
        let Ok(mut far) = TcpStream::connect(replica).await else { continue };
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    }
}

#[test]
fn a_frozen_replica_behind_a_balancer_fails_no_join_write_or_handoff() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let mut server = world.stopped_server("ember", 3);
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let public = listener.local_addr().unwrap();
    runtime.spawn(balance(listener, server.hint.addresses.clone()));
    edit_config(&server, "# public_addresses", &format!("public_addresses = [\"{public}\"] #"));
    start(&mut server);
    let show = format!("server show --config {}", server.config_file().display());
    let shown = world.user("operator").ok(&show);
    server.hint = shown.trim().parse().unwrap();
    let (other, (ada, link)) = (world.server("hearth", 3), world.guild(&server));
    let resident = world.user("resident");
    resident.ok("key new");
    resident.ok(&format!("register {} resident", other.hint));

    kill_process(Pid::from_raw(server.process_ids()[1] as i32).unwrap(), Signal::STOP).unwrap();
    for number in 0..3 {
        world.member(&format!("new{number}"), &link).ok("send Guild hello");
    }
    resident.ok(&format!("join {link} --as resident"));
    ada.ok(&format!("handoff Guild {}", other.hint));
    ada.ok(&format!("handoff Guild {}", server.hint));
    assert_eq!(ada.messages("Guild").len(), 3);
}
