use guildhall_protocol::{Content, Entry, GroupId, Hash, Profile, RootChange, SecretKey, Slot};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

fn section(slots: Slots) -> Section {
    let (stream, signature) = (StreamId([7; 32]), Signature::ZERO);
    let batch = Batch {
        tenure: 0,
        stream,
        start: 9,
        opening: None,
        slots,
        skipped: Vec::new(),
        warrants: Vec::new(),
        signature,
    };
    Section { batches: vec![batch], ..Section::new(GroupId::ZERO, 0) }
}

fn slot(author: u8, content: Content, changes: Vec<RootChange>) -> Slots {
    let author = SecretKey::from_seed([author; 32]);
    let entry = Entry::sign(&author, GroupId::ZERO, StreamId::ZERO, [1; 16], 1120, content);
    Slots::from_iter(&[Slot::Full { time: 1000, entry, changes }])
}

/// How many bytes fewer the second of two slots takes, with its stream's id.
fn saved(first: Slots, second: Slots) -> usize {
    let sections = vec![section(first), section(second.clone())];
    let packed = Dictionary::default().pack(sections);
    KEY_BYTES + second.0.len() - packed[1].batches[0].packed.len()
}

#[test]
fn what_a_message_or_a_join_repeats_is_sent_as_a_number() {
    let message = |body: &'static str| {
        slot(1, Content::Message { content_type: "text/plain".into(), body: body.into() }, vec![])
    };
    assert_eq!(saved(message("one"), message("two")), 30 + 4 + 30 + 4 + 9);

    let join = |joiner: u8| {
        let (invite, home) = (SecretKey::from_seed([8; 32]), SecretKey::from_seed([9; 32]));
        let profile = Profile { name: "name".into(), home: Some(home.public()) };
        let user = SecretKey::from_seed([joiner; 32]).public();
        let content = Content::join(GroupId::ZERO, StreamId::ZERO, &invite, user, profile);
        let members = 60_000 + u64::from(joiner);
        slot(joiner, content, vec![RootChange::Roster { root: Hash([joiner; 32]), members }])
    };
    assert_eq!(saved(join(1), join(2)), 30 + 4 - 1 + 4 + 30 + 30 + 5 + 6);
}

#[test]
fn slots_past_the_room_are_refused() {
    let slots = slot(1, Content::Leave, Vec::new());
    let (bytes, packed) = (slots.0.len(), Dictionary::default().pack(vec![section(slots)]));
    let unpack = |mut room| Dictionary::default().unpack(packed[0].clone(), &mut room).is_some();
    assert_eq!((unpack(bytes), unpack(bytes - 1)), (true, false));
}

/// Bytes from so few values that they take every branch of the layout, and repeat.
fn bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(
        prop_oneof![8 => Just(0), 3 => Just(2), 1 => Just(1), 1 => Just(0xff), 1 => Just(32)],
        0..400,
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn any_slots_come_back_as_they_were_also_after_an_earlier_trunk(
        trunks in vec(vec(vec(bytes(), 0..4), 0..4), 2),
    ) {
        let mut receiver = Dictionary::default();
        for batches in trunks {
            let framed = |slot: &Vec<u8>| [&(slot.len() as u16).to_le_bytes()[..], slot].concat();
            let slots = |all: &Vec<_>| Slots(all.iter().flat_map(framed).collect());
            let sections = Vec::from_iter(batches.iter().map(slots).map(section));
            let packed = Dictionary::default().pack(sections.clone());
            let unpack = |packed| receiver.unpack(packed, &mut (1 << 20));
            prop_assert_eq!(packed.into_iter().map(unpack).collect::<Option<_>>(), Some(sections));
        }
    }

    #[test]
    fn whatever_is_unpacked_is_whole_slots(packed in bytes()) {
        let mut slots = Slots(packed.into());
        if Dictionary::default().unpack_slots(&mut slots, &mut (1 << 20)).is_some() {
            let sizes = slots.encoded().map(|slot| slot.len() + 2);
            prop_assert_eq!(sizes.sum::<usize>(), slots.0.len());
        }
    }
}
