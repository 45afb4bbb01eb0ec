//! A value of every variant that goes over the wire, and bytes that must not decode.

use guildhall_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::encoded;
use crate::authority::*;
use crate::cases::CASES;
use crate::reader::plain;
use crate::story::*;

pub fn card() -> Card {
    let web = Some("https://one.example".into());
    Card { hint: hint(), serial: 3, name: "ember".into(), web, extensions: <_>::default() }
}

fn attestation() -> Signed<Attestation> {
    key("server 0").sign(Attestation { server: id("server 0"), nonce: [9; 16] })
}

fn vault() -> Box<Vault> {
    let vault = crate::keys::eve(1).vault([Note::Handle("eve".into())]).unwrap();
    vault.into()
}

fn of_case(name: &str) -> &'static crate::cases::Exchange {
    &CASES.iter().find(|case| case.name == name).unwrap().exchange
}

fn wake_up(group: &Authority) -> WakeUp {
    let ask = group.ask("ada", Operation::check(&[])).value;
    let heads = group.answer(&ask).statement().unwrap().clone();
    let watches = vec![Watch {
        ask,
        heads,
        streams: vec![group.main()],
        offers: Some(guildhall_protocol::Offer::digest(&[])),
    }];
    let endpoint = "https://push.example/7".into();
    WakeUp { user: id("ada"), home: id("home"), endpoint, watches, certificate: None }
}

pub fn requests() -> Vec<Request> {
    let moved = twice_handed_off();
    let (group, user, home) = (moved.group(), id("ada"), id("home"));
    let Record::Genesis(genesis) = &moved.chain.records()[0] else { unreachable!() };
    let chain = moved.chain.part(0, Some(key("server 0").sign(card())));
    let lookup = Lookup {
        user,
        home,
        group,
        known: 1,
        tenure: 2,
        last: Some(moved.chain.last()),
        hints: vec![hint()],
        certificate: None,
    };
    let ask = Ask {
        via: Some(home),
        record: None,
        certificate: crate::keys::eve(1).credential(),
        ..moved.ask("ada", Operation::Open(Open::default())).value
    };
    let submit = of_case("submit: receipts and a refusal").request.submit().unwrap();
    let via_home = |request| Request::via_home(&key("ada"), home, request);
    let handing = Request::ViaHome {
        lookup: key("ada").sign(lookup.clone()),
        request: Relayed::Ask { ask: key("ada").sign(ask.clone()), secret: [3; 16] },
        time_left_ms: 19_500,
        chain: Some(chain.clone()),
    };
    let eve = crate::keys::eve(1);
    let recovery = eve.phrase().unwrap().recovery();
    let made = [
        Request::Amend(
            key("ben").sign(moved.chain.amendment(Provision::OwnerKey(recovery.public()))),
        ),
        Request::Deposit(eve.signing().sign(Deposit { home, vault: vault(), untold: Vec::new() })),
        Request::Relist(recovery.sign(Relisting {
            home,
            over: vault().list_digest(),
            vault: Box::new(Vault {
                gap: Some(Gap::Unlisted),
                residence: eve.residence(7, Some(hint())).ok(),
                ..*vault()
            }),
        })),
        Request::Recall(recovery.sign(Recall { home, recovery: recovery.public() })),
        Request::Unregister(key("ada").sign(Unregistration {
            place: 7,
            user,
            home,
            handle: "ada".into(),
        })),
        Request::Chain { group, known: 2, last: Some(moved.chain.tenures()[1].record) },
        Request::Lookup(key("ada").sign(lookup)),
        Request::Ask(key("ada").sign(ask.clone())),
        Request::Register(key("ada").sign(Registration {
            place: 7,
            user,
            home,
            handle: "ada".into(),
            certificate: None,
        })),
        Request::RegisterWithToken {
            registration: key("ada").sign(Registration {
                place: 7,
                user,
                home,
                handle: "ada".into(),
                certificate: None,
            }),
            token: "00ff".into(),
        },
        Request::Found(genesis.charter.clone()),
        Request::Witness { group, chain, statement: Some(moved.statement(None, vec![], vec![])) },
        via_home(Relayed::Ask { ask: key("ada").sign(ask), secret: [3; 16] }),
        via_home(Relayed::Submit(submit.clone())),
        Request::Ask(moved.ask("ada", Operation::Heads)),
        Request::Ask(moved.ask("ada", Operation::check(&[]))),
        handing,
        Request::Attest(attestation().value.nonce),
        Request::PushKey,
        Request::Card,
        Request::WakeUp(key("ada").sign(wake_up(&moved))),
        Request::Reached(attestation()),
        Request::Endorse(key("olga").sign(Endorsement {
            server: home,
            group,
            chain: moved.chain.part(0, None),
        })),
    ];
    let sent = [
        "submit: receipts and a refusal",
        "join: with first screens",
        "resume: across a seal",
        "tail: Messages",
        "read: past the head",
        "list: invites",
        "hand off: declined",
        "offers: one",
    ];
    made.into_iter().chain(sent.map(|name| of_case(name).request.clone())).collect()
}

fn frames() -> Vec<Frame> {
    let problems = [
        Problem::Busy { retry_after_ms: 250 },
        Problem::Unavailable,
        Problem::UnknownGroup,
        Problem::NotRegistered,
        Problem::HandleTaken,
        Problem::NotAllowed,
        Problem::Stopped,
        Problem::Full,
        Problem::Blocked(Block { what: Blocked::Group, reason: "why".into() }),
        Problem::Blocked(Block { what: Blocked::DeletedGroup, reason: String::new() }),
        Problem::Blocked(Block { what: Blocked::User, reason: String::new() }),
        Problem::OverQuota(Quota::Bytes { retry_after_s: 7 }),
        Problem::OverQuota(Quota::Length { bytes_max: 4096 }),
        Problem::OverQuota(Quota::Circles { most: 2 }),
        Problem::OverQuota(Quota::Registrations { retry_after_s: 60 }),
        Problem::BadToken,
        Problem::Overtaken { place: 7 },
        Problem::OlderCopy,
        Problem::HistoryLost,
        Problem::BadRequest("why".into()),
    ];
    let answered = [
        "open: redirected",
        "submit: receipts and a refusal",
        "resume: across a seal",
        "read: purges outside the page",
        "list: roster, first page",
        "list: bans",
        "list: invites",
        "offers: one",
        "tail: Messages, the seal inside the new tenure's frame",
    ];
    let answered = answered.map(|name| of_case(name).frames.last().unwrap().clone());
    let statuses = [
        Status::Waiting,
        Status::Idle,
        Status::UpstreamDown,
        Status::Check(attestation().value),
        Status::CutOff,
        Status::Congested,
        Status::Overloaded(Overload {
            tenure: 2,
            time: 1_800_000_000,
            signature: attestation().signature,
        }),
    ]
    .map(Frame::Status);
    [
        &answered[..],
        &[
            Frame::Renew,
            Frame::PushKey(vec![4; 65].into()),
            Frame::Card(key("server 0").sign(card()).into()),
            Frame::Done,
            Frame::Vault(vault()),
            Frame::Markers(guildhall_protocol::SealedMarkers {
                version: 7,
                bytes: vec![8; 3].into(),
            }),
        ],
        &problems.map(Frame::Problem),
        &statuses,
        &[Frame::Offers, Frame::Attested(attestation())],
    ]
    .concat()
}

fn contents(group: &Authority) -> Vec<Content> {
    let user = id("ben");
    let record = Some(key("olga").sign(group.chain.owner_change(user)));
    let written = [0, 1, 4, 5, 8, 10, 11, 13].map(|at| group.wide().slots[at].entry().unwrap());
    let others = [
        message(&"long ".repeat(30)),
        Content::Add { user },
        Content::Leave,
        Content::Kick { user },
        Content::Unban { user },
        Content::SetRole { user, role: Role::Moderator },
        Content::SetName("Ünï".into()),
        Content::SetHome(Some(id("home"))),
        Content::SetProfile(Profile { name: "\u{feff}Ünï ☃ 🏰".into(), home: None }),
        Content::Set(Setting::Name("Hall".into())),
        Content::Set(Setting::Topic(String::new())),
        Content::Set(Setting::History(Policy::Full)),
        Content::Set(Setting::RetentionS(Some(u32::MAX))),
        Content::Set(Setting::KeysOpen(true)),
        Content::Set(Setting::Key { name: "icon".into(), value: None }),
        Content::Revoke { key: id("invite") },
        Content::PauseInvite { key: id("invite"), is_paused: true },
        Content::RateInvite { key: id("invite"), per_minute: Some(600) },
        Rule::ReadOnly(true).into(),
        Rule::SlowS(30).into(),
        Rule::NoCircles(true).into(),
        Rule::Guarded(false).into(),
        Rule::Heir(Some(user)).into(),
        Rule::Closed(true).into(),
        Rule::Locked(true).into(),
        Rule::Previewed(true).into(),
        Content::Timeout { user, for_s: 600 },
        Content::KeepInvite { key: id("invite"), is_lasting: true },
        Content::PassOwnership { user, record },
        Content::Removal { user },
        Content::Expire { before: u64::MAX, retention_s: 30 },
        group.seal(group.main()),
        Content::HandoffAborted { server: id("server 1") },
        crate::keys::certify(&crate::keys::eve(1)),
        Content::Standby(Some(hint())),
        Content::Standby(None),
        Content::Missing { ranges: vec![1..2, 5..9] },
        Content::Upgrade,
        Content::Jump { position: 1 << 29 },
        ChannelChange::Create { name: "news".into(), history: Policy::Full }.into(),
        ChannelChange::Rename { channel: StreamId([7; 32]), name: "olds".into() }.into(),
        ChannelChange::Archive { channel: StreamId([7; 32]), is_archived: true }.into(),
        Content::BeginChannel(Policy::SinceJoin),
        Content::Offer { user },
        Content::Accept,
        Content::Decline,
        Content::Close(Closing { user, time: group.time }),
        Content::Home {
            home: hint().server,
            contacts: vec![Contact::Hint(hint()), Contact::Card(key("server 0").sign(card()))],
        },
        Content::Loss {
            tenure: 3,
            first_lost: 1 << 41,
            owner: Some(NewOwner { user, is_admitted: true }),
        },
    ];
    written.into_iter().map(|entry| entry.content.clone()).chain(others).collect()
}

pub(super) fn valid<T>(kind: &str, values: impl IntoIterator<Item = T>) -> Vec<Value>
where
    T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug,
{
    let one = |value: T| {
        assert_eq!(decode::<T>(&encode(&value)).as_ref(), Ok(&value));
        json!({ "type": kind, "value": plain(&value), "hex": encoded(&value) })
    };
    values.into_iter().map(one).collect()
}

pub(super) fn invalid<T: DeserializeOwned>(kind: &str, name: &str, spaced: &str) -> Value {
    let hex = spaced.replace(' ', "");
    assert!(decode::<T>(&hex::decode(&hex).unwrap()).is_err(), "{name}");
    json!({ "type": kind, "name": name, "hex": hex })
}

pub fn all() -> Value {
    let group = early();
    let keys = ["b", "aa", "é", "z", "\u{ff5e}a", "🏰"].map(|name| (name.to_owned(), "v".into()));
    let settings = Settings { keys: keys.into(), seal: Some(1 << 40), ..Settings::default() };
    let (old, new) = (crate::formats::old(), crate::formats::upgraded_and_closed());
    let states = Vec::from_iter(
        [&old, &new].into_iter().flat_map(|it| it.streams.values()).map(Stream::state),
    );
    let slots = [0, 4, 7, 10].map(|position| group.wide().served(position));
    let verdicts = |kind| (0..).map_while(move |number| decode::<Verdict>(&[kind, number]).ok());
    let link = group.wide().state().invites.get(&id("invite")).unwrap();
    let gated = |(is_paused, per_minute, is_lasting)| Invite {
        gate: Gate { is_paused, per_minute, is_lasting },
        ..link.clone()
    };
    let by_rules = {
        use Refusal::*;
        [
            ReadOnly,
            SlowMode(30),
            NoCircles,
            Guarded,
            InvitePaused,
            InviteBusy(9),
            GroupClosed,
            Inherited,
            Locked,
            TimedOut(1_800_000_000),
        ]
    };
    let valid = [
        valid("Content", contents(&group)),
        valid("Settings", [Settings::default(), settings]),
        valid("Settings", states.iter().map(|state| (*state.settings).clone())),
        valid("Member", new.wide().state().roster.iter().map(|(_, member)| member.clone())),
        valid(
            "Invite",
            states.iter().flat_map(|state| state.invites.iter().map(|row| row.1.clone())),
        ),
        valid(
            "Invite",
            [
                (true, None, false),
                (false, Some(600), false),
                (false, None, true),
                (true, Some(9), true),
            ]
            .map(gated),
        ),
        valid("Slot", slots),
        valid(
            "Slot",
            [Slot::Withheld {
                time: 5,
                author: Hash([1; 32]),
                entry: Hash([2; 32]),
                changes: vec![RootChange::Citation(9)],
                purge: 3,
            }],
        ),
        valid("Verdict", by_rules.map(Verdict::Refused)),
        valid(
            "Verdict",
            verdicts(2).chain(verdicts(3)).chain([
                Verdict::Handoff(HandoffOutcome::Incompatible(3)),
                Verdict::Handoff(HandoffOutcome::NoRoom),
                Verdict::Handoff(HandoffOutcome::Clocks(ClockFault::TargetAhead(61))),
                Verdict::Joined,
                Verdict::Offsets(vec![0, 1 << 29]),
                Verdict::Pages(Hash([5; 32])),
            ]),
        ),
        valid(
            "ClockFault",
            [
                ClockFault::SourceUnconfirmed,
                ClockFault::TargetUnconfirmed,
                ClockFault::TargetAhead(61),
                ClockFault::TargetBehind(86_400),
            ],
        ),
        valid("Request", requests()),
        valid("Frame", frames()),
        super::later::valid_values(),
    ];
    let content = |name, hex| invalid::<Content>("Content", name, hex);
    let keyed =
        |name, keys| invalid::<Settings>("Settings", name, &format!("0000000000 {keys} 00"));
    let joined = group.statement(None, vec![], vec![Verdict::Joined; 259]);
    let invalid = [
        invalid::<Slot>(
            "Slot",
            "no changes where some are due",
            &format!("03 {}", "00".repeat(4 + 64 + 1 + 8)),
        ),
        content("no bytes", ""),
        content("a trailing byte", "04 00"),
        content("an unknown variant", "7f"),
        content("a variant number in two bytes", "8400"),
        content("a length that is not in its shortest form", "0a 00 8100 61"),
        content("a length beyond the bytes", "0a 00 ffffffff07 61"),
        content("a length of 2^31", "0e 8080808008"),
        content("a bool of 2", "0a 04 02"),
        content("an option of 2", "0a 03 02 01000000"),
        content("bytes that are not UTF-8", "0a 00 01 ff"),
        content("an overlong character", "0a 00 02 c080"),
        content("a surrogate", "0a 00 03 eda080"),
        invalid::<Invite>("Invite", "an ending of 3", "00000000 03 00"),
        invalid::<Settings>(
            "Settings",
            "an ending that is extended twice",
            "000000000000 02 02 00 00",
        ),
        keyed("keys out of order", "02 0162 00 0161 00"),
        keyed("keys in the order of their text", "02 026161 00 0162 00"),
        keyed("a key twice", "02 0161 00 0161 00"),
        invalid::<Frame>("Frame", "259 verdicts", &encoded(&Frame::Verdicts(joined))),
    ];
    json!({ "valid": valid.concat(), "invalid": ([&invalid[..], &super::later::invalid_values()].concat()) })
}
