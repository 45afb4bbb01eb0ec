//! Quotas, on real processes.

use guildhall::failure::Kind;
use rustix::process::Signal;

use crate::administration::admin;
use crate::fixture::*;

#[test]
fn a_members_quotas_hold_through_a_failover_until_they_are_exempt() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    edit_config(&server, "# [quotas]", "[quotas]\nmember_mib_per_hour = 1\nmember_circles = 1");
    start(&mut server);
    let ((ada, link), long) = (world.guild(&server), format!("send Guild {}", "x".repeat(60_000)));
    let bot = world.member("bot", &link);
    bot.ok("circle create Guild One");
    bot.fails("circle create Guild Two", Kind::OutcomeUnknown, "as many circles as you may");
    let sent = (0..25).take_while(|_| bot.run(&long, b"").0 == 0).count();
    assert!((17..20).contains(&sent), "{sent}");
    server.stop(0, Signal::KILL).unwrap();
    bot.fails(&long, Kind::OutcomeUnknown, "written all that you may");
    bot.ok("retract Guild --all");
    ada.ok(&long);
    admin(&world, &server, &format!("account exempt {}", bot.key()));
    bot.ok(&long);
    bot.ok("circle create Guild Three");
}
