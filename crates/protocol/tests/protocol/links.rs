//! Invite links as people paste them.

use data_encoding::BASE64URL_NOPAD;
use guildhall_protocol::*;
use proptest::prelude::*;

use crate::authority::*;
use crate::reader::variant;
use crate::story::*;

pub fn link() -> InviteLink {
    let group = early();
    let invites = vec![(group.main(), key("invite")), (group.circle(), key("circle invite"))];
    InviteLink {
        pass: None,
        group: group.group(),
        tenure: 1,
        hints: vec![hint()],
        invites,
        last: Some(group.chain.last()),
        web: Some("https://one.example".into()),
    }
}

/// The link's encoding, or the name of the failure.
pub fn parse(text: &str) -> Result<Vec<u8>, String> {
    text.parse::<InviteLink>().map(|link| encode(&link)).map_err(|error| match error {
        LinkError::Decode(error) => variant(&error),
        other => variant(&other),
    })
}

fn wrapped(text: &str, width: usize, between: &str) -> String {
    let lines = text.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap());
    lines.collect::<Vec<_>>().join(between)
}

/// Pasted texts, each with the name of its failure unless it holds [`link`].
pub fn pastes() -> Vec<(String, Option<&'static str>)> {
    let text = link().to_string();
    let digits = text.strip_prefix("guildhall:").unwrap();
    let mut later = encode(&(5u8, "a format to come"));
    later.extend_from_slice(&hash(Tag::Link, &later).0[..4]);
    let addressed = |address: &str| {
        let hints = vec![Hint { addresses: vec![address.into()], ..hint() }];
        (InviteLink { hints, ..link() }.to_string(), Some("TooLarge"))
    };
    vec![
        (text.clone(), None),
        (format!("\u{feff}  {text}\r\n"), None),
        (format!("Join us on Guildhall: <{text}>."), None),
        (format!("İşte bağlantı {text} see you there"), None),
        (format!("https://home.example/#{text}"), None),
        (format!("[invite]({text})"), None),
        (format!("GUILDHALL:{digits}"), None),
        (wrapped(&text, 72, "\r\n"), None),
        (wrapped(&text, 60, "\n> "), None),
        (wrapped(&text, 25, "\u{200b}\u{ad}"), None),
        (format!("{text}\n\nHow to install Guildhall: see the wiki. guildhall:"), None),
        (format!("{}\n\nGuildhall: a chat", &text[..text.len() / 2]), Some("Damaged")),
        (digits.into(), Some("Scheme")),
        ("guildhall:".into(), Some("Damaged")),
        (text[..text.len() - 1].into(), Some("Damaged")),
        (text[..text.len() / 2].into(), Some("Damaged")),
        (text.to_lowercase(), Some("Damaged")),
        (format!("guildhall:{}", BASE64URL_NOPAD.encode(&later)), Some("Version")),
        (InviteLink { hints: vec![hint(); 9], ..link() }.to_string(), Some("TooLarge")),
        (InviteLink { web: Some("w".repeat(256)), ..link() }.to_string(), Some("TooLarge")),
        addressed("no-port.example"),
        addressed("one.example:65536"),
        addressed("one.example:+80"),
        addressed(":7400"),
        addressed("a:1,b:2"),
        addressed("\u{1b}[2J:7400"),
    ]
}

#[test]
fn each_paste_gives_the_link_or_the_right_failure() {
    let expected = encode(&link());
    for (text, failure) in pastes() {
        assert_eq!(
            parse(&text),
            failure.map_or(Ok(expected.clone()), |name| Err(name.into())),
            "{text}"
        );
    }
}

#[test]
fn any_one_digit_mistyped_or_lost_is_noticed() {
    let text = link().to_string();
    for at in "guildhall:".len()..text.len() {
        let (before, after) = (&text[..at], &text[at + 1..]);
        let other = if &text[at..=at] == "A" { "B" } else { "A" };
        assert_eq!(parse(&format!("{before}{other}{after}")), Err("Damaged".into()), "{at}");
        assert_eq!(parse(&format!("{before}{after}")), Err("Damaged".into()), "{at}");
    }
}

#[test]
fn the_largest_link_parses() {
    let address = format!("{}:7400", "h".repeat(limits::ADDRESS_BYTES_MAX - 5));
    let hint = Hint { addresses: vec![address; limits::ADDRESSES_MAX], ..hint() };
    let invites = vec![(StreamId::ZERO, key("invite")); limits::ENTRIES_MAX];
    let largest = InviteLink { hints: vec![hint; limits::HINTS_MAX], invites, ..link() };
    assert_eq!(parse(&wrapped(&largest.to_string(), 72, "\r\n")), Ok(encode(&largest)));
}

proptest! {
    #![proptest_config(crate::seeded(300))]

    #[test]
    fn a_link_survives_any_text_around_it_and_any_wrapping(
        (before, after) in ("\\PC{0,30}", "\\PC{0,30}"),
        (width, between) in (10usize..100, "[ \r\n\t>\u{a0}\u{200b}]{0,3}"),
        (tenure, host) in (any::<u32>(), "[a-z]{1,9}"),
        last in any::<Option<[u8; 32]>>(),
        web in proptest::option::of("https://[a-z]{1,9}"),
    ) {
        let hints = vec![Hint { server: PublicKey::ZERO, addresses: vec![format!("{host}:1")] }];
        let invites = vec![(StreamId::ZERO, key(&host))];
        let link = InviteLink { group: GroupId::ZERO, tenure, hints, invites, last: last.map(Hash), web: last.and(web), pass: None };
        let text = wrapped(&link.to_string(), width, &between);
        prop_assert_eq!(parse(&format!("{before}{text}{after}")), Ok(encode(&link)));
    }
}
