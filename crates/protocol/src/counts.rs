//! What a header's `messages` holds, and so what a skip can be shown not to hide.

use crate::{Class, Entry, FORMAT_3};

/// No stream has more commits than fit these.
const LOW_BITS: u32 = 40;

/// The low 40 bits count messages and purges. The high 24 count the purges of format 3 again, and wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts(pub u64);

impl Counts {
    /// After a slot with `entry`, or a withheld one.
    pub fn after(self, entry: Option<&Entry>) -> Self {
        let step = match entry.map(|entry| (entry.content.class(), entry.version)) {
            Some((Class::Purge, FORMAT_3..)) => 1 + (1 << LOW_BITS),
            Some((class, _)) => class.is_counted().into(),
            None => 1,
        };
        Self(self.0.wrapping_add(step))
    }

    /// Messages and purges.
    pub fn all(self) -> u64 {
        self.0 % (1 << LOW_BITS)
    }

    /// Rises with each message, and never falls. Of purges, only those of earlier formats and one
    /// that wraps the high bits raise it.
    pub fn less_purges(self) -> u64 {
        self.all().wrapping_sub(self.0 >> LOW_BITS)
    }
}

#[test]
fn only_a_purge_of_format_3_that_does_not_wrap_can_be_passed() {
    use crate::{Content, SecretKey};

    let purge = Content::Purge { ranges: Vec::new() };
    let new = Entry::unsigned(&SecretKey::from_seed([1; 32]), [0; 16], 0, purge);
    let old = Entry { version: crate::FORMAT_2, ..new.clone() };
    let full = Counts(u64::MAX << LOW_BITS | 1 << 25);
    for (before, entry, rise) in [
        (Counts(7), Some(&new), 0),
        (Counts(7), Some(&old), 1),
        (full, None, 1),
        (full, Some(&new), 1 << 24),
    ] {
        let after = before.after(entry);
        assert_eq!(after.all() - before.all(), 1);
        assert_eq!(after.less_purges() - before.less_purges(), rise);
    }
}
