//! What a dishonest source can try, one trick at a time and then at random.

use std::sync::Arc;

use guildhall_host::{Disk, Random};
use guildhall_machine::{Command, Digest, Known, NextStep, Outcome, Run, TargetStep};
use guildhall_protocol::{
    Addressed, Content, FORMAT_VERSION, Hash, Record, Signature, Slot, Slots, StreamId,
};
use guildhall_testhost::{MemoryDisk, SeededRandom};

use super::source::{NOW, Source, text};
use super::target::{AHEAD_S, Target};
use crate::fixture::*;

fn disk() -> Arc<dyn Disk> {
    MemoryDisk::new(1).mount()
}

/// A source whose guest has a circle with an invite, a target that holds it all, and the streams.
fn copied() -> (Source, Target, [StreamId; 2]) {
    let mut source = Source::new(NOW, FORMAT_VERSION);
    let streams = [source.group().stream(), source.circle(GUEST)];
    source.invite(streams[1], GUEST);
    let mut target = Target::new(&source, disk);
    assert!(target.takes(source.parts(), NextStep::Wait));
    (source, target, streams)
}

fn activate(source: &mut Source, target: &mut Target) -> bool {
    source.seal(SERVER);
    target.takes(source.parts(), source.release())
}

fn refusal(source: &Source, target: &Target) -> String {
    target.propose(source.parts(), NextStep::Wait).map(drop).unwrap_err()
}

#[test]
fn random_scripts_break_nothing() {
    let reached = (0..400).map(|seed| {
        let mut bytes = [0; 250];
        SeededRandom::new(seed).fill(&mut bytes);
        std::panic::catch_unwind(|| super::import(&bytes, disk))
            .unwrap_or_else(|_| panic!("seed {seed}"))
    });
    let reached: Vec<_> = reached.collect();
    let taken: u32 = reached.iter().map(|it| it.taken).sum();
    let refused: u32 = reached.iter().map(|it| it.refused).sum();
    let activated = reached.iter().filter(|it| it.activated).count();
    assert!(taken > 1000 && refused > 500 && activated > 50, "{taken} {refused} {activated}");
}

/// What a replica that was refilled, one that restarted, and a third make of an entry from a failed command.
fn outcomes_after_a_failed_command() -> [String; 3] {
    let (mut source, mut target, [stream, _]) = copied();
    assert!(target.takes(Vec::new(), source.ready()));
    let (mut fork, entry) = (source.clone(), source.sign(stream, GUEST, text("hello")));
    fork.push(entry.clone());
    assert!(!target.takes(fork.parts(), NextStep::Ready(Hash::ZERO)));
    assert!(activate(&mut source, &mut target));
    [target.refilled(1 << 20), target.restarted(), target]
        .map(|mut replica| replica.write(entry.clone()))
}

#[test]
fn an_entry_in_a_failed_command_is_new_to_every_replica() {
    let [refilled, restarted, other] = outcomes_after_a_failed_command();
    assert_eq!([&refilled, &restarted], [&other; 2]);
    assert!(other.contains("New("));
}

#[test]
fn with_the_planted_fault_it_is_a_retry_to_some() {
    guildhall_machine::planted::set(Some(
        guildhall_machine::planted::Fault::FailedImportLeavesRetries,
    ));
    let [refilled, _, other] = outcomes_after_a_failed_command();
    guildhall_machine::planted::set(None);
    assert!(refilled.contains("New(") && other.contains("Earlier("));
}

#[test]
fn a_withheld_slot_stands_for_an_entry_on_all_replicas_or_none() {
    let (mut source, mut target, [stream, _]) = copied();
    let position = source.slots(stream).len() as u64;
    source.time += 350;
    let entry = source.sign(stream, GUEST, text("hello"));
    let hash = entry.entry.hashes(source.group(), stream).entry;
    let slot = Slot::Withheld {
        time: NOW,
        author: Hash::ZERO,
        entry: hash,
        changes: vec![],
        purge: position + 1,
    };
    let mut part = source.part(stream, position..position);
    part.0.slots = Slots::from_iter([&slot]);
    assert!(target.takes(vec![part], NextStep::Wait));
    target.time += 350;
    assert!(target.takes(Vec::new(), NextStep::Wait));
    let sent = [entry];
    assert!(target.restarted().describe(&sent) == target.describe(&sent));
}

/// A history in which the owner wrote a message, and a fork in which the guest wrote and retracted
/// it. From the retraction on, each has the same slots.
fn forks() -> ([Source; 2], Target, StreamId) {
    let (mut truth, target, [stream, _]) = copied();
    let (mut fork, position) = (truth.clone(), truth.slots(stream).len() as u64);
    truth.commit(stream, OWNER, text("the owner's"));
    fork.commit(stream, GUEST, text("the guest's"));
    assert!(fork.retract(stream, GUEST, position));
    ([truth, fork], target, stream)
}

#[test]
fn a_retraction_is_judged_by_the_slot_that_is_held() {
    let ([truth, fork], mut target, _) = forks();
    assert!(target.takes(truth.parts(), NextStep::Wait));
    let lie = target.propose(fork.parts(), NextStep::Wait).unwrap();
    assert!(matches!(target.apply(&lie), Outcome::Rejected));
}

#[test]
fn a_run_that_was_overtaken_in_the_log_is_not_imported() {
    let ([truth, fork], mut target, stream) = forks();
    let lie = target.propose(fork.parts(), NextStep::Wait).unwrap();
    assert!(target.takes(truth.parts(), NextStep::Wait));
    assert!(matches!(target.apply(&lie), Outcome::NotNow));
    let refilled = target.refilled(1 << 20);
    assert_eq!(refilled.group().unwrap().streams[&stream].size(), truth.slots(stream).len() as u64);
}

#[test]
fn no_kind_of_forged_entry_is_imported() {
    let (source, target, [stream, circle]) = copied();
    let (group, user) = (source.group(), key(STRANGER).public());
    let uninvited =
        |stream| match Content::join(group, stream, &key(STRANGER), user, <_>::default()) {
            Content::Join { proof, profile, .. } => {
                Content::Join { invite: key(INVITE).public(), proof, profile }
            }
            _ => unreachable!(),
        };
    for (stream, who, content) in [
        (stream, STRANGER, uninvited(stream)),
        (circle, STRANGER, uninvited(circle)),
        (circle, GUEST, Content::Offer { user }),
        (stream, OWNER, Content::Kick { user: key(GUEST).public() }),
        (stream, OWNER, Content::Purge { ranges: vec![0..1, 2..3] }),
        (stream, OWNER, text("I never said this")),
    ] {
        let (mut source, why) = (source.clone(), format!("{content:?}"));
        let mut addressed = source.sign(stream, who, content);
        if who != STRANGER {
            addressed.entry.signature = Signature::ZERO;
        }
        assert!(source.push(addressed), "{why}");
        assert_eq!(refusal(&source, &target), "an entry is not signed by its author", "{why}");
    }
}

#[test]
fn a_commit_dated_far_ahead_is_refused() {
    let (mut source, mut target, [_, circle]) = copied();
    source.time = NOW + AHEAD_S;
    source.commit(circle, GUEST, text("soon"));
    assert!(target.takes(source.parts(), source.ready()));
    source.time += 1;
    source.seal(SERVER);
    assert_eq!(refusal(&source, &target), "a commit is dated 1 s later than this server accepts");
    target.time += 1;
    assert!(target.takes(source.parts(), source.release()));
}

#[test]
fn a_stream_must_begin_as_one_of_the_groups() {
    let source = Source::new(NOW, FORMAT_VERSION);
    let (target, stream) = (Target::new(&source, disk), source.group().stream());
    let [mut withheld, mut late, mut renamed] = [(); 3].map(|()| source.part(stream, 0..1));
    let slot = Slot::Withheld {
        time: 0,
        author: Hash::ZERO,
        entry: Hash::ZERO,
        changes: vec![],
        purge: 9,
    };
    (withheld.0.stream, withheld.0.slots) = (StreamId([7; 32]), Slots::from_iter([&slot]));
    (late.0.born, renamed.0.stream) = (1, StreamId([7; 32]));
    for part in [withheld, late] {
        let refusal = target.propose(vec![part], NextStep::Wait).map(drop).unwrap_err();
        assert!(refusal.starts_with("a stream does not begin"), "{refusal}");
    }
    assert!(!target.clone().takes(vec![renamed], NextStep::Wait));
}

#[test]
fn no_copy_is_kept_with_an_heir_whose_predecessor_is_still_in_the_group() {
    for (is_kicked, is_promised) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut source, mut target, [stream, circle]) = copied();
        let [heir, user] = [OWNER, GUEST].map(|who| key(who).public());
        assert!(!is_promised || target.takes(Vec::new(), source.promise()));
        assert!(!is_kicked || source.commit(stream, OWNER, Content::Kick { user }));
        assert!(
            source.join(circle, OWNER) && source.commit(circle, TENURE, Content::Removal { user })
        );
        assert!(source.commit(circle, TENURE, Content::PassOwnership { user: heir, record: None }));
        assert!(target.takes(source.parts(), NextStep::Wait));
        assert_eq!(target.restarted().takes(Vec::new(), source.ready()), is_kicked);
    }
}

/// Release 0.5.0 named heirs without end.
#[test]
fn a_circle_that_has_had_hundreds_of_heirs_is_taken_and_the_last_has_a_short_warrant() {
    use guildhall_protocol::{Due, Entry, Right, SecretKey, Warrants};

    let (mut source, mut target, [stream, circle]) = copied();
    let (group, deadline, mut owner) = (source.group(), source.time + 100, key(GUEST));
    let signed = |who: &SecretKey, stream, content| {
        let entry = Entry::sign_in(FORMAT_VERSION, who, group, stream, [0; 16], deadline, content);
        Addressed { stream, entry }
    };
    let mut heirs = Vec::new();
    for number in 0..300_u16 {
        let mut seed = [0xee; 32];
        seed[..2].copy_from_slice(&number.to_le_bytes());
        let heir = SecretKey::from_seed(seed);
        let user = heir.public();
        for id in [stream, circle] {
            let join = Content::join(group, id, &key(INVITE), user, <_>::default());
            assert!(source.push(signed(&heir, id, join)));
        }
        heirs.push(heir);
    }
    for heir in heirs {
        let user = heir.public();
        assert!(source.push(signed(&owner, circle, Content::Leave)));
        assert!(source.commit(circle, TENURE, Content::PassOwnership { user, record: None }));
        owner = heir;
    }
    assert!(target.takes(source.parts(), source.ready()));
    assert!(activate(&mut source, &mut target));

    let [own, wide] =
        [circle, stream].map(|id| Warrants::among(source.slots(id).iter().filter_map(Slot::entry)));
    let rights = [Right::Moderator(owner.public())];
    let Ok(warrant) = Due::in_tail(group, circle).select((&own, &wide), &rights, u64::MAX);
    assert_eq!(warrant.len(), 5);
}

#[test]
fn a_copy_is_ready_only_if_its_streams_agree_with_each_other_and_with_the_chain() {
    type Change = fn(&mut Source, [StreamId; 2]) -> bool;
    let stranger_in_circle: Change = |it, [_, circle]| it.join(circle, STRANGER);
    let stranger_in_group: Change = |it, [stream, _]| it.join(stream, STRANGER);
    let kick: Change =
        |it, [stream, _]| it.commit(stream, OWNER, Content::Kick { user: key(GUEST).public() });
    let removal: Change =
        |it, [_, circle]| it.commit(circle, TENURE, Content::Removal { user: key(GUEST).public() });
    let pass_ownership: Change = |it, [stream, _]| {
        let user = key(GUEST).public();
        let record = Some(key(OWNER).sign(it.chain.owner_change(user)));
        it.commit(stream, OWNER, Content::PassOwnership { user, record })
    };
    let cases: [(&str, &[Change], bool); 5] = [
        ("a stranger in a circle", &[stranger_in_circle], false),
        ("a circle ahead of its group", &[stranger_in_circle, stranger_in_group], true),
        ("a kick with no removal", &[kick], false),
        ("a group ahead of its circle", &[kick, removal], true),
        ("an owner whom the chain lacks", &[pass_ownership], false),
    ];
    for (why, changes, is_sound) in cases {
        for restarts in [false, true] {
            let (mut source, mut target, streams) = copied();
            for change in changes {
                assert!(change(&mut source, streams), "{why}");
                assert!(target.takes(source.parts(), NextStep::Wait), "{why}");
                target = if restarts { target.restarted() } else { target };
            }
            assert_eq!(target.takes(Vec::new(), source.ready()), is_sound, "{why}");
            assert!(!is_sound || activate(&mut source, &mut target), "{why}");
        }
    }
}

#[test]
fn a_ready_copy_takes_nothing_but_its_seals() {
    let (mut source, mut target, [stream, _]) = copied();
    assert!(target.takes(Vec::new(), source.ready()));
    let [mut longer, mut wider, mut misnamed] = [(); 3].map(|()| source.clone());
    longer.commit(stream, OWNER, text("one more thing"));
    wider.circle(OWNER);
    misnamed.seal(STRANGER);
    for mut fork in [longer, wider, misnamed] {
        assert!(!target.takes(fork.parts(), NextStep::Wait));
        assert!(!activate(&mut fork, &mut target));
    }
    assert!(activate(&mut source, &mut target));
}

/// The group as a former owner and a former authority can continue it: with another owner record.
fn forked(source: &Source, owner: u8) -> Source {
    let change = key(OWNER).sign(source.chain.owner_change(key(owner).public()));
    let chain = (*source.chain).clone().appended(&[Record::owner(change, &key(TENURE))]);
    let mut fork = source.clone();
    fork.chain = Arc::new(chain.unwrap());
    fork
}

#[test]
fn an_offer_from_a_fork_of_the_chain_erases_no_ready_copy() {
    let source = Source::new(NOW, FORMAT_VERSION);
    let (mut truth, fork) = (forked(&source, OWNER), forked(&source, STRANGER));
    let mut target = Target::new(&truth, disk);
    assert!(target.takes(truth.parts(), truth.ready()));
    assert!(matches!(target.offer(&fork, 2), Outcome::NotNow));
    assert!(matches!(target.clone().offer(&truth, 2), Outcome::Done));
    assert!(activate(&mut truth, &mut target));
}

#[test]
fn a_fork_that_is_filed_during_the_copy_cannot_halt_the_tenure() {
    let (mut source, mut target, [stream, _]) = copied();
    let learn = |fork: &Source| Command::Learn(Known::from(fork.chain.clone()));
    let fork = forked(&source, OWNER);
    target.apply(&learn(&fork));
    assert!(target.takes(Vec::new(), source.ready()) && activate(&mut source, &mut target));
    let filed = &target.view.directory.get(&source.group()).unwrap().chain;
    assert_eq!(*filed, target.group().unwrap().tenure.chain);
    let entry: Addressed = source.sign(stream, OWNER, text("hello"));
    assert!(target.write(entry).contains("New("));
}

#[test]
fn a_copy_that_puts_a_user_in_too_many_circles_is_refused() {
    let (mut source, mut target, _) = copied();
    let mut takes = |count| {
        let circles = Vec::from_iter((0..count).map(|_| source.circle(GUEST)));
        target.takes(circles.into_iter().map(|id| source.part(id, 0..1)).collect(), NextStep::Wait)
    };
    assert!(takes(4095) && !takes(1));
}

#[test]
fn a_copy_of_few_large_messages_waits_for_a_checkpoint() {
    let (mut source, mut target, [stream, _]) = copied();
    let (body, mut count) = ("x".repeat(60_000), 0);
    while target.view.unsaved_copy_bytes() < crate::shard_state::unsaved_bytes_max(u64::MAX, 1) {
        assert!(count * body.len() < 128 << 20);
        let start = source.slots(stream).len() as u64;
        count += (0..64).filter(|_| source.commit(stream, OWNER, text(&body))).count();
        let slots = Slots::from_iter(&source.slots(stream)[start as usize..]);
        assert!(target.takes(vec![(Run { stream, born: 0, start, slots }, None)], NextStep::Wait));
    }
}

#[test]
fn a_digest_costs_only_what_changed_and_does_not_depend_on_how_it_was_reached() {
    let (mut source, mut target, [_, circle]) = copied();
    (0..500).for_each(|_| _ = source.circle(OWNER));
    assert!(target.takes(source.parts(), source.ready()) && activate(&mut source, &mut target));
    let mut digest = Digest::default();
    assert!(digest.move_to(Arc::new(target.view.clone())) > 500);
    let before = digest.sum();
    target.write(source.sign(circle, GUEST, text("hello")));
    assert_eq!(digest.move_to(Arc::new(target.view.clone())), 4);
    assert_ne!(digest.sum(), before);
    for replica in [target.restarted(), target.refilled(1 << 20)] {
        let mut fresh = Digest::default();
        fresh.move_to(Arc::new(replica.view));
        assert_eq!(fresh.sum(), digest.sum());
    }
}

#[test]
fn a_promised_copy_takes_whatever_an_honest_source_commits_after_the_promise() {
    for seed in 0..40 {
        let dice: &dyn Random = &SeededRandom::new(seed);
        let mut source = Source::new(NOW, 1);
        let mut target = Target::new(&source, disk);
        let mut streams = vec![source.group().stream(), source.circle(GUEST)];
        let promise = source.promise();
        assert!(target.takes(source.parts(), promise.clone()));
        for _ in 0..100 {
            let stream = streams[dice.below(streams.len() as u64) as usize];
            let who = if stream == streams[0] { OWNER } else { GUEST };
            let position = dice.below(source.slots(stream).len() as u64);
            source.time += dice.below(u64::from(AHEAD_S) / 100) as u32;
            match dice.below(6) {
                0 => streams.push(source.circle(GUEST)),
                1 => _ = source.commit(stream, TENURE, Content::Upgrade),
                2 => _ = source.retract(stream, who, position),
                3 => _ = source.invite(stream, who),
                _ => _ = source.commit(stream, who, text("meanwhile")),
            }
        }
        assert!(source.streams.values().any(|(it, _)| it.state().settings.format == 2));
        let discard = TargetStep::Discard { even_ready: false };
        target.apply(&Command::Target { tenure: target.id, attempt: 1, step: discard });
        target = if seed % 2 == 0 { target.restarted() } else { target };

        let mut sealed = source.clone();
        sealed.seal(SERVER);
        assert!(!target.takes(sealed.parts(), sealed.release()), "the heads are not final yet");
        assert!(!target.takes(Vec::new(), NextStep::Ready(Hash::ZERO)));
        assert!(target.takes(source.parts(), source.ready()), "seed {seed}");
        assert!(!target.takes(Vec::new(), promise), "a late promise does not open it again");
        assert!(target.takes(sealed.parts(), sealed.release()), "seed {seed}");
    }
}

#[test]
fn a_copy_that_an_earlier_release_sealed_before_it_was_ready_is_served() {
    let is_served = |are_seals_early: bool| {
        let (mut source, mut target, _) = copied();
        assert!(target.takes(Vec::new(), source.promise()));
        let ready = source.ready();
        source.seal(SERVER);
        if are_seals_early {
            // A target of 0.3.0 let this into its log.
            target.view.replay_as(3);
            assert!(target.takes(source.parts(), NextStep::Wait));
        }
        let mut target = target.restarted();
        assert!(!target.takes(Vec::new(), NextStep::Ready(Hash([1; 32]))));
        target.takes(Vec::new(), ready) && target.takes(source.parts(), source.release())
    };
    assert!(is_served(false));
    assert!(is_served(true));
}
