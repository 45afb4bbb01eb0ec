//! The fold against its model, and the promise that whatever it accepts replays and verifies.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::*;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::authority::*;
use crate::model::Model;
use crate::reader::{Reader, variant};
use crate::story::*;

const USERS: [&str; 5] = ["olga", "ada", "ben", "cy", "dee"];

pub struct Dice(ChaCha12Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha12Rng::seed_from_u64(seed))
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.0.next_u64() % bound
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len() as u64) as usize].clone()
    }
}

/// Any content, sensible or not.
fn content(dice: &mut Dice, group: &Authority, stream: StreamId, author: &str) -> Content {
    let (user, invite) = (id(dice.pick(&USERS)), key(dice.pick(&["invite", "other"])));
    let slots = &group.streams[&stream].slots;
    let position = (slots.len() as u64).saturating_sub(dice.below(6));
    let profile = dice.pick(&[Profile::default(), profile(author)]);
    match dice.below(43) {
        0 => Content::Create { name: "again".into(), history: Policy::Full, profile },
        1..=4 => Content::join(group.group(), stream, &invite, id(author), profile),
        5 => Content::Add { user },
        6 => Content::Leave,
        7 => Content::Kick { user },
        8 => Content::Ban { user },
        9 => Content::Unban { user },
        10 => Content::SetRole {
            user,
            role: dice.pick(&[Role::Member, Role::Moderator, Role::Owner]),
        },
        11 => dice.pick(&[
            Content::SetName(profile.name.clone()),
            Content::SetHome(profile.home),
            Content::SetProfile(profile),
        ]),
        12 => Content::Set(Setting::History(dice.pick(&[Policy::SinceJoin, Policy::Full]))),
        13 => Content::Set(dice.pick(&[
            Setting::Name(author.into()),
            Setting::Topic(author.into()),
            Setting::KeysOpen(true),
            Setting::KeysOpen(false),
            Setting::Key { name: "1".into(), value: None },
        ])),
        14 => Content::Set(Setting::RetentionS(dice.pick(&[None, Some(0), Some(30), Some(30)]))),
        15 => set_key(&dice.below(3).to_string(), author),
        16 | 17 => {
            let expires = group.time + dice.pick(&[10, 20, 900]);
            let terms =
                InviteTerms { expires, uses: dice.pick(&[None, Some(0), Some(1), Some(2)]) };
            Content::Invite { key: invite.public(), terms }
        }
        18 => Content::Revoke { key: invite.public() },
        19 => {
            let entry = slots.get(position as usize).and_then(Slot::entry);
            Content::Retract { position, salt_hash: entry.map_or(Hash::ZERO, Entry::salt_hash) }
        }
        20 => {
            let ranges = (0..dice.below(3)).map(|at| position + at..position + at + dice.below(3));
            Content::Purge { ranges: ranges.collect() }
        }
        21 => {
            let record = key(author).sign(group.chain.owner_change(user));
            Content::PassOwnership { user, record: dice.pick(&[None, Some(record)]) }
        }
        22 => dice.pick(&[Content::Removal { user }, Content::HandoffAborted { server: user }]),
        23 => Content::Expire { before: position, retention_s: dice.pick(&[30, 30, 31]) },
        24 | 30 | 31 => Content::Offer { user },
        25 | 26 => dice.pick(&[Content::Accept, Content::Accept, Content::Decline]),
        27 => Content::SetRole { user, role: dice.pick(&[Role::Member, Role::Moderator]) },
        28 => Content::Close(Closing { user, time: group.time + dice.pick(&[0, 0, 1]) }),
        29 if slots.len() > 20 => Content::Upgrade,
        32 | 33 => {
            let is_on = dice.below(3) == 0;
            let (slow_s, heir) =
                (dice.pick(&[0, 40, 200]), dice.pick(&[None, Some(user), Some(user)]));
            let rules = [
                Rule::ReadOnly,
                Rule::NoCircles,
                Rule::Guarded,
                Rule::Closed,
                Rule::Locked,
                Rule::Previewed,
            ]
            .map(|rule| rule(is_on));
            dice.pick(&[&rules[..], &[Rule::SlowS(slow_s), Rule::Heir(heir)]].concat()).into()
        }
        34 => Content::PauseInvite {
            key: dice.pick(&[invite.public(), user]),
            is_paused: dice.below(2) == 0,
        },
        35 => Content::RateInvite {
            key: invite.public(),
            per_minute: dice.pick(&[None, Some(0), Some(1), Some(1)]),
        },
        36 | 37 => Content::Timeout { user, for_s: dice.pick(&[0, 20, 200]) },
        38 => Content::KeepInvite { key: invite.public(), is_lasting: dice.below(4) > 0 },
        _ => message(author),
    }
}

/// Offers random entries to a stream and to its model, and returns how each kind fared.
fn run(seed: u64) -> (Authority, StreamId, BTreeSet<(String, bool)>) {
    let (mut dice, mut seen) = (Dice::new(seed), BTreeSet::new());
    let mut group =
        founded_in(1 + seed as u8 % FORMAT_VERSION, dice.pick(&[Policy::SinceJoin, Policy::Full]));
    let circle = group.create_circle("olga", dice.pick(&[Policy::SinceJoin, Policy::Full]));
    let stream = dice.pick(&[group.main(), circle]);
    let tenure = tenure_key(0).public();
    let mut model = Model { circle: stream == circle, ..Model::default() };
    for slot in &group.streams[&stream].slots {
        model = model.after(slot.entry().unwrap(), slot.time(), tenure).unwrap();
    }
    for _ in 0..250 {
        let author = dice.pick(&[&USERS[..], &["olga"]].concat());
        let content = content(&mut dice, &group, stream, author);
        let is_offered = |user: &&str| model.invites.contains_key(&id(user));
        let answers = matches!(content, Content::Accept | Content::Decline) && dice.below(4) > 0;
        let author = USERS.into_iter().find(is_offered).filter(|_| answers).unwrap_or(author);
        let author =
            if content.is_by_authority() && dice.below(4) > 0 { "tenure 0" } else { author };
        let late = [-1, 301].get(dice.below(30) as usize).copied();
        let deadline = group.time.strict_add_signed(late.unwrap_or(dice.pick(&[0, 300])));
        let salt = [dice.below(256) as u8; 16];
        let is_odd = dice.below(20) == 0;
        let usual = model.settings.format + u8::from(content == Content::Upgrade);
        let version = if is_odd { 1 + dice.below(4) as u8 } else { usual };
        let mut entry =
            Entry::sign_in(version, &key(author), group.group(), stream, salt, deadline, content);
        if version >= 3 {
            let usual = entry.annex.turn.map(|_| model.turn(entry.author));
            let odd = [None, Some(0), usual.map(|turn| turn + 1)];
            entry.annex.turn = odd.get(dice.below(20) as usize).copied().unwrap_or(usual);
            if entry.admission().is_some() && dice.below(2) == 0 || dice.below(100) == 0 {
                // Few differ, so that some are shown twice.
                let until = dice.pick(&[
                    deadline - 1,
                    deadline + 31 * 86_400,
                    (deadline / 9000 + 1) * 9000,
                    (deadline / 9000 + 1) * 9000,
                ]);
                if let Content::Join { invite, proof, .. } = &mut entry.content {
                    let secret = key(if *invite == id("invite") { "invite" } else { "other" });
                    *proof = Admission::sign(
                        &secret,
                        (group.group(), stream, entry.author),
                        Some(until),
                    )
                    .proof;
                }
                entry.annex.pass = Some(until);
            }
            let earliest = (model.log.len() as u64 + dice.below(3)).saturating_sub(1);
            entry = entry.not_before(earliest).signed(&key(author), group.group(), stream);
        }
        let expected = model.after(&entry, group.time, tenure);
        let outcome = group.commit(stream, entry.clone());
        assert_eq!(outcome.err(), expected.as_ref().err().copied(), "seed {seed}: {entry:?}");
        seen.insert((variant(&entry.content), outcome.is_ok()));
        model = expected.unwrap_or(model);
        let state = group.streams[&stream].state();
        assert_eq!(rows(&state.timeouts), model.timeouts, "seed {seed}: {entry:?}");
        assert_eq!(
            (&*state.settings, rows(&state.roster), rows(&state.bans), rows(&state.invites)),
            (&model.settings, model.roster.clone(), model.bans.clone(), model.invites.clone()),
            "seed {seed}: {entry:?}"
        );
    }
    (group, stream, seen)
}

fn rows<V: guildhall_protocol::MapValue>(map: &MerkleMap<V>) -> BTreeMap<PublicKey, V> {
    map.iter().collect()
}

/// Replays a stream as it is served, with its purged messages withheld.
pub fn audit(group: &Authority, stream: &Stream) -> Result<Tip, ReplayError> {
    let mut ledger = Ledger::start(group.group(), stream.tip().stream(), 0);
    let mut owed = Owed::default();
    for position in 0..stream.size() {
        let slot = stream.served(position);
        let cited = slot.entry().and_then(|entry| entry.content.cites(ledger.state().jumps()));
        ledger.replay(&group.chain, &slot, cited.map(|at| stream.served(at).facts()))?;
        owed.read(position, &slot, ledger.state().jumps())?;
    }
    owed.settled().map(|()| ledger.tip().clone())
}

#[test]
fn the_fold_follows_its_model_and_all_that_it_accepts_replays_and_verifies() {
    let mut seen = BTreeSet::new();
    for seed in 0..100 {
        let (group, stream, fared) = run(seed);
        seen.extend(fared);
        let made = &group.streams[&stream];
        assert_eq!(audit(&group, made).as_ref(), Ok(made.tip()), "seed {seed}");
        let (mut skimmed, slots) = (State::default(), (0..).zip(&made.slots));
        skimmed.skim(
            made.tip().group(),
            slots.map(|(at, slot)| (at, slot.time(), slot.entry().unwrap(), None)),
        );
        assert_eq!(skimmed.roots(), made.state().roots(), "seed {seed}");
        let mut dice = Dice::new(seed);
        for user in USERS.into_iter().filter(|user| made.state().roster.get(&id(user)).is_some()) {
            let (start, count) = (dice.below(made.size()), 1 + dice.below(made.size()) as u32);
            let want = Want { stream, known: None, window: Window::From { start, count } };
            let exchange = group.exchange(user, Operation::Read(want));
            let mut reader = Reader::new(exchange.chain, exchange.request, Vec::new());
            let read = reader.read(&encode(&exchange.frames[0]));
            assert!(read.is_ok(), "seed {seed}, {user}: {read:?}");
        }
    }
    // Every content but a seal was refused, and every one but a second creation was accepted.
    assert_eq!(seen.len(), 30 + 29, "{seen:?}");
}

#[test]
fn whatever_the_fold_accepts_verifies_in_a_tail_of_each_mode() {
    for seed in 0..30 {
        let (group, stream, _) = run(seed);
        let start =
            founded_in(1 + seed as u8 % FORMAT_VERSION, group.wide().states[1].settings.policy());
        for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
            let mut start = start.clone();
            let policy = group.streams[&group.circle()].states[1].settings.policy();
            start.create_circle("olga", policy);
            let open = Operation::Open(Open { tail: Some(mode), ..Open::default() });
            let exchange = start.exchange("olga", open);
            let mut reader = Reader::new(exchange.chain, exchange.request, Vec::new());
            reader.read(&encode(&exchange.frames[0])).unwrap();
            let tail = group.tail(stream, start.streams[&stream].size(), mode);
            let read = reader.read(&encode(&tail)).unwrap();
            assert_eq!(read["members"], group.streams[&stream].state().roster.len(), "seed {seed}");
        }
    }
}

#[test]
fn an_entry_of_another_version_is_refused() {
    let mut group = early();
    for version in [0, 1, 2, 5] {
        let entry = Entry { version, ..group.entry(&key("ada"), group.main(), message("next")) };
        assert_eq!(group.commit(group.main(), entry), Err(Refusal::Misplaced));
    }
}

#[test]
fn floors_follow_the_table() {
    let mut group = founded(Policy::Full);
    let policy = |policy| Content::Set(Setting::History(policy));
    group.join("ada");
    group.post("olga", policy(Policy::SinceJoin));
    let ben = group.join("ben").position;
    let loosened = group.post("olga", policy(Policy::Full)).position;
    group.post("olga", policy(Policy::Full));
    group.join("cy");
    group.join("dee");
    group.post("olga", policy(Policy::SinceJoin));
    group.post("dee", Content::Leave);
    let rejoined = group.join("dee").position;
    let floors = USERS.map(|user| group.wide().state().roster.get(&id(user)).unwrap().floor);
    assert_eq!(floors, [0, 0, ben, loosened, rejoined]);
}

#[test]
fn a_stranger_is_refused_alike_by_a_circle_and_by_no_circle() {
    let (mut group, absent) = (early(), StreamId([9; 32]));
    let mut dice = Dice::new(1);
    let circle = group.circle();
    for _ in 0..500 {
        let content = content(&mut dice, &group, circle, "cy");
        let [hidden, absent] = [circle, absent]
            .map(|stream| group.commit(stream, group.entry(&key("cy"), stream, content.clone())));
        assert_eq!(hidden, absent, "{content:?}");
    }
}

#[test]
fn a_tenure_can_give_a_circle_only_to_its_heir_and_only_once_its_owner_has_gone() {
    let mut group = early();
    let circle = group.circle();
    group.write("ben", circle, Content::Offer { user: id("cy") });
    group.write("cy", circle, Content::Accept);
    let give = |group: &mut Authority, user| {
        let content = Content::PassOwnership { user: id(user), record: None };
        group.commit(circle, group.entry(&tenure_key(0), circle, content)).is_ok()
    };
    assert!(!give(&mut group, "ada"));
    group.write("ben", circle, Content::Leave);
    assert_eq!(["cy", "ada", "cy"].map(|user| give(&mut group, user)), [false, true, false]);
    audit(&group, &group.streams[&circle]).unwrap();
}

#[test]
fn an_audit_catches_what_a_reader_cannot() {
    let group = early();
    let main = group.main();
    let forced = |author, content, effect: fn(&mut State)| {
        let mut group = group.clone();
        group.force(main, group.entry(&key(author), main, content), effect);
        audit(&group, group.wide()).unwrap_err()
    };
    assert_eq!(forced("cy", purge(8..9), |_| {}), Refusal::NotAllowed.into());
    assert_eq!(forced("mallory", message("hi"), |_| {}), Refusal::NoAccess.into());
    let expire = Content::Expire { before: 9, retention_s: 1 };
    assert_eq!(forced("tenure 0", expire, |_| {}), Refusal::Misplaced.into());
    let wrong_row = forced("cy", Content::Leave, |state| state.roster.remove(&id("ben")));
    assert_eq!(wrong_row, LinkFault::Roots.into());
    for purge in [5, 13, 99] {
        let mut censored = group.wide().clone();
        censored.slots[8] = censored.withheld(8, purge).unwrap();
        assert_eq!(audit(&group, &censored), Err(ReplayError::Unjustified(8)));
    }
}

/// As a replica of 0.5.0 stored, if the purge came by its log after a refill.
#[test]
fn a_stored_state_awaits_no_purge_that_has_come() {
    let group = early();
    let (tip, mut state) = (group.wide().tip().clone(), group.wide().state().clone());
    let (past, next) = ((tip.size() - 1, 2), (tip.size(), 3));
    state.names.awaited.extend([(past, ()), (next, ())]);
    let ledger = Ledger::restore(tip, state).unwrap();
    assert_eq!(Vec::from_iter(ledger.state().names.awaited.keys()), [&next]);
}
