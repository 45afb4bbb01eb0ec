//! Leaves out of a page what its home has cached.

use guildhall_protocol::{Positions, Slot, Slots, Span};

/// Takes out of `span` what `held` covers, unless it is now withheld. Returns
/// what was taken out, in order. No gap spans two of `held`.
pub fn thin(span: &mut Span, held: &[Positions]) -> Vec<Positions> {
    let (mut held, mut gaps) = (held.iter().peekable(), Vec::<Positions>::new());
    let (mut kept, mut offset) = (Vec::new(), 0);
    for (position, slot) in (span.opening.position..).zip(span.slots.encoded()) {
        let packed = &span.slots.0[offset..offset + slot.len() + 2];
        offset += packed.len();
        while held.next_if(|held| held.end <= position).is_some() {}
        let piece = held.peek().filter(|held| held.contains(&position));
        match (piece.filter(|_| Slot::purge_of(slot).is_none()), gaps.last_mut()) {
            (None, _) => kept.extend_from_slice(packed),
            (Some(piece), Some(gap)) if gap.end == position && position > piece.start => {
                gap.end += 1
            }
            (Some(_), _) => gaps.push(position..position + 1),
        }
    }
    span.slots = Slots(kept.into());
    gaps
}
