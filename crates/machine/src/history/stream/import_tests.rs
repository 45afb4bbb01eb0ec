//! An import must take and refuse the same slots, whoever did the hashing.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_host::SystemDisk;
use guildhall_protocol::{
    Chain, Content, Entry, Hash, Opening, Policy, Profile, Slot, Slots, StreamId, Time, encode,
};
use guildhall_store::{Batch, Key, Life, PackStore};

use super::Stream;
use crate::checked::Flaw;
use crate::fixture::*;
use crate::history::block::stored_slot;
use crate::history::{Archive, Block, Links, Reach, ReadError, Reader};
use crate::{Hashed, Run};

const THEN: Time = 1_000_000;
const LONG_AFTER: Time = THEN + 10_000;
const ADDED_AT: usize = 70;
const KICKED_AT: usize = 100;
const PURGED_AT: usize = 150;

fn message() -> Content {
    Content::Message { content_type: "text/plain".into(), body: "hello".into() }
}

/// A circle of four blocks and a little more, in which a guest comes and goes.
struct Story {
    chain: Arc<Chain>,
    id: StreamId,
    slots: Vec<Slot>,
    openings: Vec<Opening>,
}

impl Story {
    fn new() -> Self {
        let chain = chain();
        let (name, profile) = ("circle".into(), Profile::default());
        let create = Content::Create { name, history: Policy::Full, profile };
        let create = Entry::sign(&key(OWNER), chain.group(), StreamId::ZERO, [0; 16], THEN, create);
        let id = create.circle(chain.group());
        let mut story = Self { chain, id, slots: Vec::new(), openings: Vec::new() };
        let (mut stream, user) = (story.empty(), key(GUEST).public());
        for position in 0..270 {
            let entry = match position {
                0 => create.clone(),
                1 => story.sign(OWNER, position, Content::Offer { user }),
                ADDED_AT => story.sign(GUEST, position, Content::Accept),
                KICKED_AT => story.sign(OWNER, position, Content::Kick { user }),
                PURGED_AT => {
                    story.sign(OWNER, position, Content::Purge { ranges: vec![5..9, 130..140] })
                }
                _ if (ADDED_AT..KICKED_AT).contains(&position) => {
                    story.sign(GUEST, position, message())
                }
                _ => story.sign(OWNER, position, message()),
            };
            story.openings.push(stream.tip().opening());
            let hashes = entry.hashes(story.chain.group(), id);
            stream.commit(&story.chain, entry, &hashes, THEN, None).unwrap();
        }
        let slots = |block: Block| Vec::from_iter(block.slots.encoded().map(stored_slot));
        story.slots = blocks(&stream).into_iter().flat_map(slots).collect();
        story
    }

    fn sign(&self, who: u8, position: usize, content: Content) -> Entry {
        let salt = (position as u128).to_le_bytes();
        Entry::sign(&key(who), self.chain.group(), self.id, salt, THEN, content)
    }

    fn empty(&self) -> Stream {
        Stream::new([0; 16], self.chain.group(), self.id, 0)
    }

    fn links(&self, slots: &[Slot], opening: &Opening) -> Links {
        Links::check(
            (self.chain.group(), self.id),
            0,
            &Slots::from_iter(slots),
            Some(opening),
            |_, _, _| {},
        )
    }

    fn import(&self, slots: &[Slot], links: &Links, now: Time) -> Option<Stream> {
        let (mut stream, slots) = (self.empty(), Slots::from_iter(slots));
        stream.import(&self.chain, (&slots, links), &BTreeMap::new(), now, |_| {}).ok()?;
        Some(stream)
    }
}

/// With every purge applied.
fn blocks(stream: &Stream) -> Vec<Block> {
    let (group, id) = (stream.tip().group(), stream.tip().stream());
    let blocks = stream.unsaved.values().map(|block| (**block).clone());
    let purged = |block: Block| block.purged(group, id, &stream.purges).unwrap_or(block);
    blocks.chain([stream.open.block()]).map(purged).collect()
}

fn everything(stream: &Stream) -> Vec<u8> {
    encode(&(stream.save(), blocks(stream)))
}

#[test]
fn a_linked_import_makes_the_same_stream_and_knows_the_same_retries() {
    let story = Story::new();
    for (now, size) in [(THEN, 270), (LONG_AFTER, 270), (THEN, 256), (LONG_AFTER, 256)] {
        let slots = &story.slots[..size];
        let links = story.links(slots, &story.openings[0]);
        assert!((0..4).all(|block| links.after(&story.openings[block * 64]).is_some()));
        let linked = story.import(slots, &links, now).unwrap();
        let plain = story.import(slots, &Links::default(), now).unwrap();
        assert_eq!(linked.tip().opening(), plain.tip().opening());
        assert!(everything(&linked) == everything(&plain) && linked.is_settled());
        let sent = slots[80].entry().unwrap();
        let hashes = sent.hashes(story.chain.group(), story.id);
        assert_eq!(linked.position_of(sent, &hashes), (now == THEN).then_some(80));
    }
}

#[test]
fn links_from_a_false_opening_count_for_nothing() {
    let story = Story::new();
    let truth = story.import(&story.slots, &Links::default(), LONG_AFTER).unwrap();
    let false_opening = Opening { messages: 1, ..story.openings[0].clone() };
    let links = story.links(&story.slots, &false_opening);
    assert!(links.after(&false_opening).is_some());
    let imported = story.import(&story.slots, &links, LONG_AFTER).unwrap();
    assert!(everything(&imported) == everything(&truth));
}

#[test]
fn a_linked_import_refuses_what_the_fold_refuses() {
    let story = Story::new();
    let full = |entry| Slot::Full { time: THEN, entry, changes: Vec::new() };
    let said = |who| story.sign(who, 0, message());
    let withheld = |purge| Slot::Withheld {
        time: THEN,
        author: Hash::ZERO,
        entry: Hash::ZERO,
        changes: vec![],
        purge,
    };
    let add = Content::Offer { user: key(STRANGER).public() };
    let mut misrooted = story.slots[ADDED_AT].clone();
    if let Slot::Full { changes, .. } = &mut misrooted {
        changes[0] = guildhall_protocol::RootChange::Roster { root: Hash([1; 32]), members: 2 };
    }
    for (why, position, slot) in [
        ("a false roster, which the kick puts right", ADDED_AT, misrooted),
        ("a stranger", 200, full(said(STRANGER))),
        ("a stranger, last in a block", 255, full(said(STRANGER))),
        ("before being added", ADDED_AT - 1, full(said(GUEST))),
        ("after being kicked", KICKED_AT + 1, full(said(GUEST))),
        ("past its deadline", 200, full(Entry { deadline: THEN - 1, ..said(OWNER) })),
        ("another version", 200, full(Entry { version: 9, ..said(OWNER) })),
        ("an earlier format", 200, full(Entry { version: 1, ..said(OWNER) })),
        ("time falls", 200, Slot::Full { time: THEN - 1, entry: said(OWNER), changes: Vec::new() }),
        ("a change left out", 200, full(story.sign(OWNER, 0, add))),
        ("withheld for a message in its block", 200, withheld(210)),
        ("withheld for a message in a later block", 20, withheld(210)),
        ("withheld for a purge of others", 20, withheld(PURGED_AT as u64)),
    ] {
        let mut slots = story.slots.clone();
        slots[position] = slot;
        for links in [story.links(&slots, &story.openings[0]), Links::default()] {
            for now in [THEN, LONG_AFTER] {
                assert!(story.import(&slots, &links, now).is_none(), "{why}");
            }
        }
    }
}

#[test]
fn a_forged_signature_is_found_before_within_and_after_the_blocks_that_are_linked() {
    let story = Story::new();
    // With a true opening, none, and one whose time stops the linking at once.
    let late = Opening { time: LONG_AFTER, ..story.openings[64].clone() };
    for opening in [Some(story.openings[64].clone()), None, Some(late)] {
        let flaw = |slots: &[Slot]| {
            let run = Run { stream: story.id, born: 0, start: 60, slots: slots.iter().collect() };
            Hashed::verified(story.chain.group(), vec![(run, opening.clone())], THEN).err()
        };
        let slots = &story.slots[60..200];
        assert_eq!(flaw(slots), None);
        for position in [60, 63, 64, 65, 127, 128, 191, 192, 199] {
            let mut slots = slots.to_vec();
            let Slot::Full { entry, .. } = &mut slots[position - 60] else { unreachable!() };
            entry.signature.0[0] ^= 1;
            assert_eq!(flaw(&slots), Some(Flaw::Forged), "{position}");
        }
    }
}

#[test]
fn a_warrant_in_a_block_that_was_damaged_at_an_upgrade_is_found_once_that_is_mended() {
    let (story, directory) = (Story::new(), tempfile::tempdir().unwrap());
    let store = PackStore::open(Arc::new(SystemDisk), directory.path(), directory.path());
    let archive = Archive::new(Arc::new(store.unwrap()));
    let mut stream = story.import(&story.slots, &Links::default(), THEN).unwrap();
    let (key, first) = (Key { space: stream.space, index: 0 }, blocks(&stream).remove(0));
    archive.flush(&mut stream, archive.writer()).unwrap();
    let put = |bytes: Vec<u8>| {
        let puts = vec![(key, Life::Sealed, bytes.into())];
        // An earlier release stored no skeletons.
        let removals = vec![crate::history::skeleton_space(key.space)];
        archive.store.commit(Batch { removals, puts, ..Batch::default() }).unwrap();
    };
    put(Vec::new());
    stream.recall_indexes(&archive);
    assert_eq!(stream.first_stay(&self::key(GUEST).public()), Some(0), "the block may hold a stay");

    let purge = Slots::from_iter(&story.slots[PURGED_AT..=PURGED_AT]);
    let due = stream.shared_warrants();
    let warrants =
        || Reader::new(&stream, &archive, Reach::Bulk).warrants((due, &stream), [&purge], u64::MAX);
    assert_eq!(warrants(), Err(ReadError::Unreadable));
    put(encode(&first));
    assert_eq!(warrants(), Ok(Vec::from_iter(story.slots[0].entry().unwrap().stripped())));
}
