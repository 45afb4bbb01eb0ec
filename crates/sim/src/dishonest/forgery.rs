//! False frames, made from true ones.

use bytes::Bytes;
use guildhall_protocol::tree::Frontier;
use guildhall_protocol::{
    Ask, Class, Content, Entry, Frame, GroupId, Head, Last, Refusal, Role, SecretKey, Skip, Skips,
    Slot, Slots, Statement, Step, StreamId, Tagged, TailFrame, Time, Tip, Verdict,
};

use crate::dice::Dice;

/// `bytes` with one change that knows nothing of their format. Early bytes hold the tags, lengths
/// and counts, so they are chosen more often.
pub fn mutated(dice: &Dice, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let at = dice.index(bytes.len().min(dice.pick(&[16, 200, usize::MAX, usize::MAX])));
    let end = bytes.len().min(at + dice.pick(&[1, 4, 8, 32]));
    match (dice.index(8), bytes.get_mut(at)) {
        (0..4, Some(byte)) => *byte ^= 1 << dice.index(8),
        (4, _) => bytes[at..end].fill(0),
        (5, _) => bytes[at..end].fill(0xff),
        (6, _) => bytes.truncate(at),
        _ => drop(bytes.drain(at..end)),
    }
    bytes
}

/// As [`mutated`], for a frame with its prefix. The prefix is mostly made to fit.
pub fn mutated_frame(dice: &Dice, frame: &[u8]) -> Bytes {
    if dice.one_in(20) {
        return mutated(dice, frame).into();
    }
    let body = mutated(dice, &frame[4..]);
    [&(body.len() as u32).to_le_bytes()[..], &body].concat().into()
}

/// `frame` with each slot of its pages or its tail that `replace` gives another for, if any.
pub fn with_slots(
    frame: &Frame,
    mut replace: impl FnMut(GroupId, StreamId, &Slot) -> Option<Slot>,
) -> Option<Frame> {
    let (mut frame, mut changed) = (frame.clone(), false);
    let mut visit = |statement: &Statement, head: &Head, slots: &mut Slots| {
        let mut all: Vec<_> = slots.iter().flatten().collect();
        for slot in &mut all {
            if let Some(other) = replace(statement.group, head.stream, slot) {
                (*slot, changed) = (other, true);
            }
        }
        *slots = all.iter().collect();
    };
    match &mut frame {
        Frame::Snapshot { statement, streams } => {
            for (head, part) in statement.value.heads.iter().zip(streams) {
                if let Some(page) = &mut part.page {
                    visit(&statement.value, head, &mut page.span.slots);
                }
            }
        }
        Frame::Tail(TailFrame { statement, steps, .. }) => {
            for step in steps {
                if let (Step::Slots(slots), Some(head)) = (step, statement.value.heads.first()) {
                    visit(&statement.value, head, slots);
                }
            }
        }
        _ => {}
    }
    changed.then_some(frame)
}

/// `slot` with other text of the same length, if it holds a message.
pub fn other_text(_: GroupId, _: StreamId, slot: &Slot) -> Option<Slot> {
    let mut slot = slot.clone();
    let Slot::Full { entry: Entry { content: Content::Message { body, .. }, .. }, .. } = &mut slot
    else {
        return None;
    };
    *body = vec![b'!'; body.len()].into();
    Some(slot)
}

/// An answer that hides a stream or refuses what was committed, signed with an earlier tenure's
/// key. It names the true tenure, or the earlier one if the caller has `asked` for a later. To a
/// caller who knows of none, the earlier one is the authority, and nothing tells its word from the truth.
pub fn signed_by_earlier(
    dice: &Dice,
    (frame, asked): (&Frame, u32),
    key_before: impl FnOnce(GroupId, u32) -> Option<(u32, SecretKey)>,
) -> Option<Frame> {
    let mut frame = frame.clone();
    let signed = match &mut frame {
        Frame::Snapshot { statement, streams } => {
            streams.pop();
            statement.value.heads.pop();
            statement
        }
        Frame::Verdicts(statement) => {
            statement.value.verdicts.fill(Verdict::Refused(Refusal::NoAccess));
            statement
        }
        _ => return None,
    };
    let (earlier, key) = key_before(signed.value.group, signed.value.tenure)?;
    let tenure = dice.pick(&[earlier, signed.value.tenure]);
    let tenure = if tenure < asked { tenure } else { signed.value.tenure };
    *signed = key.sign(Statement { tenure, ..signed.value.clone() });
    Some(frame)
}

/// An earlier `snapshot`, signed again as the answer to `ask`.
pub fn answering(ask: &Ask, snapshot: Frame, key: &SecretKey) -> Option<Frame> {
    let Frame::Snapshot { statement, streams } = snapshot else { return None };
    let statement = key.sign(Statement { request: Some(ask.digest()), ..statement.value });
    Some(Frame::Snapshot { statement, streams })
}

/// A tail frame that continues the group-wide stream of `snapshot` with commits that were never
/// made. They are notices, which a tenure key can write without any member.
pub fn continuation(dice: &Dice, snapshot: &Frame, key: &SecretKey) -> Option<TailFrame> {
    let notice = |_| (key.clone(), Content::HandoffAborted { server: dice.key().public() });
    continued(snapshot, key, (0..dice.pick(&[1, 3, 200])).map(notice))
}

/// The same with a puppet's purge. Its warrant is missing, or is signed by the puppet or the tenure.
pub fn puppets_purge(dice: &Dice, snapshot: &Frame, key: &SecretKey) -> Option<TailFrame> {
    let (puppet, ranges) = (dice.key(), Vec::from_iter(Some(0..1)));
    let mut tail = continued(snapshot, key, [(puppet.clone(), Content::Purge { ranges })])?;
    let Statement { group, time, .. } = tail.statement.value;
    let promotion = Content::SetRole { user: puppet.public(), role: Role::Moderator };
    let promote = |by| Entry::sign(by, group, group.stream(), [0; _], time, promotion);
    tail.warrants.extend(dice.pick(&[None, Some(&puppet), Some(key)]).map(promote));
    Some(tail)
}

fn continued(
    snapshot: &Frame,
    key: &SecretKey,
    contents: impl IntoIterator<Item = (SecretKey, Content)>,
) -> Option<TailFrame> {
    let Frame::Snapshot { statement: true_one, streams } = snapshot else { return None };
    let (&Statement { group, time, .. }, head) = (&true_one.value, streams.first()?.head.as_ref()?);
    let tree = Frontier::from_peaks(head.header.position, &head.peaks)?;
    let mut tip = Tip::after(group, &head.header, tree, head.roots).ok()?;
    let (mut slots, mut heads) = (Vec::new(), Vec::new());
    for (author, content) in contents {
        let slot = slot(&author, (group, group.stream()), time.max(tip.time()), content);
        heads = vec![tip.append(&slot).ok()?.0.head()];
        slots.push(slot);
    }
    let statement =
        Statement { request: None, heads, verdicts: Vec::new(), ..true_one.value.clone() };
    let steps = vec![Step::Slots(slots.iter().collect())];
    Some(TailFrame { statement: key.sign(statement), steps, warrants: Vec::new() })
}

/// `frame` with a message in the midst of its first page skipped. With the tenure's `key`, the page
/// is signed for as it then is.
pub fn skipping_message(frame: &Frame, key: Option<SecretKey>) -> Option<Frame> {
    let Frame::Snapshot { mut statement, mut streams } = frame.clone() else { return None };
    let (page, head) = (streams.first_mut()?.page.as_mut()?, statement.value.heads.first()?);
    let mut slots = Vec::from_iter(page.span.slots.iter().flatten());
    let (first, third) = (page.slots().next()?.0, page.slots().nth(2)?.0);
    let mut tip = Tip::open(statement.value.group, head.stream, &page.span.opening).ok()?;
    tip.append(slots.first().filter(|_| third == first + 2 && slots.len() > 2)?).ok()?;
    let header = tip.append(&slots.remove(1)).ok().filter(|it| it.0.class == Class::Message)?.0;
    let (positions, last) = (first + 1..third, Last::Header(header.into()));
    let skip = Skip { positions, subtrees: Vec::new(), last, changes: Vec::new() };
    page.skips.0 = [Skips::from_iter([&skip]).0, page.skips.0.clone()].concat().into();
    page.span.slots = slots.iter().collect();
    if let Some(key) = key {
        *statement.value.verdicts.last_mut()? = Verdict::on_pages(&streams)?;
        statement = key.sign(statement.value);
    }
    Some(Frame::Snapshot { statement, streams })
}

/// `frame` with no warrants, if it has any.
pub fn without_warrants(frame: &Frame) -> Option<Frame> {
    let mut lie = frame.clone();
    match &mut lie {
        Frame::Snapshot { streams, .. } => streams.iter_mut().for_each(|it| it.warrants.clear()),
        Frame::Tail(tail) => tail.warrants.clear(),
        _ => {}
    }
    (lie != *frame).then_some(lie)
}

/// A commit of `content`, which changes no state.
pub fn slot(
    author: &SecretKey,
    (group, stream): (GroupId, StreamId),
    time: Time,
    content: Content,
) -> Slot {
    let entry = Entry::sign(author, group, stream, [0; _], time, content);
    Slot::Full { time, entry, changes: Vec::new() }
}
