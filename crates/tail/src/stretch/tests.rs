use guildhall_protocol::{
    Content, GroupId, Profile, RootChange, SecretKey, Setting, Slot, Statement, Tip, decode_message,
};
use tokio::time::Instant;

use super::*;
use crate::ring::{RING_BYTES, Ring};

const MESSAGES: Audience = Audience::Tail(TailMode::Messages);
const HEADS: Audience = Audience::Tail(TailMode::Heads);
const FULL: Audience = Audience::Tail(TailMode::Full);
const LIGHT_TRUNK: Audience = Audience::Trunk { is_light: true };

/// A stream's batches, and its tip at each position.
struct Story {
    batches: Vec<Arc<Batch>>,
    tips: Vec<Tip>,
}

impl Story {
    /// Each word is a batch, of joins, messages, leaves and settings.
    fn new(words: &str) -> Self {
        let (key, group) = (SecretKey::from_seed([3; 32]), GroupId::ZERO);
        let stream = group.stream();
        let entries = [
            Content::join(group, stream, &key, key.public(), Profile::default()),
            Content::Message { content_type: String::new(), body: "hello".into() },
            Content::Leave,
            Content::Set(Setting::KeysOpen(true)),
        ]
        .map(|content| Entry::sign(&key, group, stream, [0; 16], 0, content));
        let mut tips = vec![Tip::start(group, stream, 0)];
        let batch = |word: &str| {
            let before = tips[tips.len() - 1].clone();
            let (mut tip, mut slots, mut head) = (before.clone(), Vec::new(), None);
            for letter in word.chars() {
                let (root, members) = (Hash([tip.size() as u8; 32]), tip.size() + 1);
                let changes = match letter {
                    'm' => Vec::new(),
                    's' => vec![RootChange::Settings(root)],
                    _ => vec![RootChange::Roster { root, members }],
                };
                let entry = entries["jmls".find(letter).unwrap()].clone();
                slots.push(Slot::Full { time: members as u32, entry, changes });
                head = Some(tip.append(&slots[slots.len() - 1]).unwrap().0.head());
                tips.push(tip.clone());
            }
            let statement = key.sign(Statement::of_tail(group, 0, tip.time(), head.unwrap()));
            let mut again = before.clone();
            let ids = slots.iter().map(|slot| again.append(slot).unwrap().0.id().into()).collect();
            Batch::new(before, (Slots::from_iter(&slots), ids, Vec::new()), statement)
        };
        Self { batches: words.split_whitespace().map(batch).collect(), tips }
    }

    /// The positions that a frame delivers, having checked that it leads from `start` to its head.
    fn read(&self, start: u64, frame: &[u8]) -> Vec<u64> {
        let Ok(Frame::Tail(frame)) = decode_message(&frame[4..]) else { panic!() };
        let (mut tip, mut positions) = (self.tips[start as usize].clone(), Vec::new());
        for step in frame.steps {
            match step {
                Step::Slots(slots) => positions
                    .extend(slots.encoded().map(|slot| tip.append_encoded(slot).unwrap().position)),
                Step::Skip(skip) => tip.skip(&skip).unwrap(),
            }
        }
        assert_eq!(tip, self.tips[frame.statement.value.heads[0].position as usize + 1]);
        positions
    }
}

/// All that a reader at `start` is sent.
fn stretches(batches: &[Arc<Batch>], mut start: u64, audience: Audience) -> Vec<Stretch> {
    let next = || {
        let (first, later) =
            batches[batches.partition_point(|it| it.end <= start)..].split_first()?;
        let stretch = Stretch::new(start, first, later, audience);
        start = stretch.end;
        Some(stretch)
    };
    std::iter::from_fn(next).collect()
}

/// What a relay has after following `batches` lightly from `start`.
fn relayed(batches: &[Arc<Batch>], start: u64) -> Vec<Arc<Batch>> {
    relayed_with(batches, start, &Cuts::All)
}

fn relayed_with(batches: &[Arc<Batch>], start: u64, cuts: &Cuts) -> Vec<Arc<Batch>> {
    let mut tip = None;
    let link = |stretch: Stretch| {
        let sent = stretch.for_trunk(tip.is_none(), cuts);
        let open =
            || Tip::open(GroupId::ZERO, sent.stream, sent.opening.as_ref().unwrap()).unwrap();
        Batch::linked(tip.get_or_insert_with(open), 0, sent).unwrap()
    };
    stretches(batches, start, LIGHT_TRUNK).into_iter().map(link).collect()
}

#[test]
fn a_light_reader_at_any_position_behind_two_relays_gets_all_its_slots_and_no_other() {
    let words = "sj jjjm jjjjj jj mjm jjl l jjjjjjjjjs mm j jjjj";
    let (story, letters) = (Story::new(words), words.replace(' ', ""));
    let size = letters.len() as u64;
    for (first, second) in (0..size).flat_map(|it| (it..size).step_by(3).map(move |at| (it, at))) {
        let at_front = relayed(&relayed(&story.batches, first), second);
        for start in second..size {
            for (audience, wanted) in [(MESSAGES, "ms"), (HEADS, "s")] {
                let [stretch] = &stretches(&at_front, start, audience)[..] else { panic!() };
                let due = (start..size).filter(|it| wanted.contains(&letters[*it as usize..][..1]));
                assert_eq!(story.read(start, &stretch.for_tail()), Vec::from_iter(due));
            }
        }
    }
}

#[test]
fn subtrees_lead_on_from_each_cut_and_from_wherever_else_a_relay_says_that_they_do() {
    let words = format!("sj {0}m {0} {0} mjl {0}s jj", "j".repeat(21));
    let (story, letters) = (Story::new(&words), words.replace(' ', ""));
    let size = letters.len() as u64;
    for head in 0..size - 1 {
        let heads = vec![head, (head + 9).min(size - 2)];
        let at_home = relayed_with(&story.batches, head % 3, &Cuts::At(heads.clone()));
        let is_start = |at: &u64| at_home.iter().find(|it| *at < it.end).unwrap().can_start_at(*at);
        let starts = Vec::from_iter((head % 3..size).filter(is_start));
        assert!(heads.iter().all(|it| starts.contains(&(it + 1))) && starts.len() < 48);
        for (index, &first) in starts.iter().enumerate() {
            let at_front = relayed(&at_home, first);
            for &start in &starts[index..] {
                let [stretch] = &stretches(&at_front, start, MESSAGES)[..] else { panic!() };
                let due = (start..size).filter(|it| "ms".contains(&letters[*it as usize..][..1]));
                assert_eq!(story.read(start, &stretch.for_tail()), Vec::from_iter(due));
            }
        }
    }
}

#[test]
fn a_removed_reader_gets_that_commit_and_no_earlier_removal() {
    let story = Story::new("jjl mjjl");
    let stretch = stretches(&relayed(&story.batches, 0), 1, HEADS).remove(0);
    assert_eq!(story.read(1, &stretch.for_removed()), [6]);
}

#[test]
fn a_skip_that_is_changed_or_passes_what_a_light_reader_is_due_does_not_lead_to_the_signed_head() {
    let story = Story::new("mjjjm");
    let (honest, link) = (story.batches[0].for_trunk(true), |sent| {
        Batch::linked(&mut story.tips[0].clone(), 0, sent).map(|it| it.statement().clone())
    });
    assert_eq!(link(honest.clone()).as_ref(), Some(story.batches[0].statement()));
    let lies: [fn(&mut Skipped); 9] = [
        |it| it.before = it.before.slice(33..),
        |it| it.before = it.before.slice(1..),
        |it| it.before = vec![0; 66].into(),
        |it| it.before = vec![0; 6600].into(),
        |it| it.before = vec![1; 33].into(),
        |it| it.before = [[200; 33], [0; 33]].concat().into(),
        |it| it.position = u64::MAX,
        |it| it.position += 1,
        |it| it.changes.clear(),
    ];
    for lie in lies {
        let mut sent = honest.clone();
        lie(&mut sent.skipped[0]);
        assert_ne!(link(sent).as_ref(), Some(story.batches[0].statement()));
    }
    for word in ["j", "m", "s"] {
        let batch = Story::new(word).batches.remove(0);
        let (header, roots) = batch.outline().lasts[0];
        let changes = roots.changes_from(batch.tip.roots());
        let (slots, skipped) = (Slots::default(), vec![Skipped::new([], &header, changes)]);
        let linked = link(guildhall_trunk::Batch { slots, skipped, ..batch.for_trunk(true) });
        assert_eq!(linked.as_ref() == Some(batch.statement()), word == "j");
        assert_eq!(linked.is_none(), word == "s");
    }
}

#[test]
fn more_joins_than_the_ring_holds_cost_a_light_reader_one_small_frame() {
    let story = Story::new(&format!("m {} m", format!("{} ", "j".repeat(1000)).repeat(40)));
    let mut ring = Ring::default();
    story.batches.iter().for_each(|it| ring.push(it.start, it.clone(), Instant::now()));
    let kept = Vec::from_iter(ring.after(0).cloned());
    let bytes: usize = kept.iter().flat_map(|it| it.runs()).map(|(_, slots)| slots.0.len()).sum();
    assert!(bytes <= RING_BYTES && !FULL.can_use(&kept[1], 1) && ring.crowded_end() == 0);
    let frame = stretches(&kept, 0, MESSAGES)[0].for_tail();
    assert!(story.read(0, &frame) == [0, 40_001] && frame.len() < 2000);
}
