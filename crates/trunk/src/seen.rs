//! The home's end: the signed heads that it shows an authority when it reconnects.

use std::cmp::Reverse;

use guildhall_protocol::{Signed, Statement};

/// Heads in one opening.
pub const SEEN_MAX: usize = 2048;
/// Heads kept for one group.
const TIES_MAX: usize = 8;

/// The newest heads of one tenure.
///
/// A group's streams share one log, and a server that is rolled back loses the end of that log. So
/// if it lacks any head, it lacks the newest. Times are whole seconds, so several may be newest.
#[derive(Clone, Debug, Default)]
pub struct Seen(Vec<Signed<Statement>>);

impl Seen {
    /// Takes the statement of a batch.
    pub fn note(&mut self, signed: &Signed<Statement>) {
        let new = &signed.value;
        if self.0.last().is_some_and(|last| last.value.time > new.time) {
            return;
        }
        let stream = |statement: &Statement| statement.heads.first().map(|head| head.stream);
        self.0.retain(|old| old.value.time == new.time && stream(&old.value) != stream(new));
        self.0.drain(..self.0.len().saturating_sub(TIES_MAX - 1));
        self.0.push(signed.clone());
    }

    /// What one opening carries of `groups`.
    pub fn newest(groups: impl Iterator<Item = Self>) -> Vec<Signed<Statement>> {
        let mut all = Vec::from_iter(groups.flat_map(|seen| seen.0));
        all.sort_by_key(|signed| Reverse(signed.value.time));
        all.truncate(SEEN_MAX);
        all
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{CommitId, GroupId, Head, SecretKey, StreamId};

    use super::*;

    #[test]
    fn only_the_last_few_heads_of_the_newest_second_are_kept() {
        let kept = |heads: &[(u32, u8, u64)]| {
            let mut seen = Seen::default();
            for &(time, stream, position) in heads {
                let head = Head { stream: StreamId([stream; 32]), position, id: CommitId::ZERO };
                let statement = Statement::of_tail(GroupId::ZERO, 0, time, head);
                seen.note(&SecretKey::from_seed([1; 32]).sign(statement));
            }
            let all = Seen::newest([seen].into_iter());
            Vec::from_iter(all.iter().map(|signed| signed.value.heads[0].position))
        };
        assert_eq!(kept(&[(5, 1, 10), (6, 2, 20), (6, 3, 30), (6, 2, 21), (4, 4, 40)]), [30, 21]);
        let many = Vec::from_iter((0..20).map(|stream| (5, stream, u64::from(stream))));
        assert_eq!(kept(&many), Vec::from_iter(12..20));
    }
}
