//! Wake-ups, over HTTPS to a push service on loopback.

use std::time::{Duration, Instant};

use data_encoding::BASE64URL_NOPAD;
use guildhall::failure::Kind;
use rustix::process::Signal;
use web_push_native::jwt_simple::prelude::{
    ECDSAP256PublicKeyLike, ES256PublicKey, NoCustomClaims,
};

use crate::fixture::{World, eventually, start, stop_all};
use crate::push_service::PushService;

fn header_of<'a>(head: &'a [String], name: &str) -> Option<&'a str> {
    let mut headers = head.iter().filter_map(|it| it.split_once(": "));
    headers.find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1)
}

#[test]
fn a_home_sends_one_empty_signed_push_to_a_listed_host_and_follows_no_redirect() {
    let (world, service) = (World::new(), PushService::start());
    let (server, mut home) = (world.server("ember", 3), world.stopped_server("hearth", 1));
    service.list_at(&mut home);
    start(&mut home);
    let ((ada, link), bob) = (world.guild(&server), world.user("bob"));
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link} --as bob"));

    let unlisted = PushService::start();
    for endpoint in [unlisted.endpoint("phone"), service.endpoint("phone").replace("https", "http")]
    {
        bob.fails(&format!("wake on {endpoint} Guild"), Kind::Refused, "[push]");
    }
    for device in ["moved", "off"] {
        bob.ok(&format!("wake on {} Guild", service.endpoint(device)));
    }
    bob.ok(&format!("wake off {}", service.endpoint("off")));
    ada.ok("send Guild first");
    service.next("moved");

    bob.ok(&format!("wake on {} Guild", service.endpoint("phone")));
    let key = bob.ok("wake key");
    ada.ok("circle create Guild Scouts");
    ada.ok("add Guild/Scouts bob");
    let head = service.next("phone");
    let header = |name| header_of(&head, name);
    assert_eq!((header("content-length"), header("ttl")), (Some("0"), Some("2419200")));
    let signed =
        header("authorization").and_then(|it| it.strip_prefix("vapid t=")?.split_once(", k="));
    let (token, signer) = signed.unwrap();
    assert_eq!(signer, key.trim());
    let signer = ES256PublicKey::from_bytes(&BASE64URL_NOPAD.decode(signer.as_bytes()).unwrap());
    let claims = signer.unwrap().verify_token::<NoCustomClaims>(token, None).unwrap();
    let origin = service.endpoint("").trim_end_matches('/').to_owned();
    assert_eq!(claims.audiences.unwrap().into_string().unwrap(), origin);
    assert_eq!(header("topic"), None, "Apple refuses one");
    assert_eq!(claims.subject.unwrap(), "mailto:operator@example.org");

    ada.ok("channel create Guild news");
    bob.ok(&format!("wake on {} Guild/news", service.endpoint("desk")));
    ada.ok("send Guild/news extra");
    assert_eq!(header_of(&service.next("desk"), "authorization"), header("authorization"));

    bob.ok("accept Guild/Scouts");
    bob.ok(&format!("wake on {} Guild/Scouts", service.endpoint("tablet")));
    stop_all(&mut home, Signal::KILL);
    ada.ok("send Guild/Scouts second");
    start(&mut home);
    service.next("tablet");
    assert_eq!(bob.ok("wake key"), key);
}

#[test]
fn a_refused_token_is_logged_and_a_throttled_push_waits_and_both_are_sent_again() {
    let (world, service) = (World::new(), PushService::start());
    let (server, mut home) = (world.server("ember", 3), world.stopped_server("hearth", 1));
    service.list_at(&mut home);
    start(&mut home);
    let ((ada, link), bob) = (world.guild(&server), world.user("bob"));
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link} --as bob"));

    for (status, wait_s) in [("403", 0), ("429", 2), ("406", 2)] {
        bob.ok(&format!("wake on {} Guild", service.endpoint(status)));
        let began = Instant::now();
        ada.ok("send Guild news");
        service.next(status);
        service.next(status);
        assert!(began.elapsed() >= Duration::from_secs(wait_s), "{status}");
    }
    eventually("the refusal is in the log", || {
        let log = std::fs::read_to_string(home.log_file(0)).unwrap();
        log.lines().any(|it| ["WARN", "push", "403", "reason"].iter().all(|word| it.contains(word)))
    });
}
