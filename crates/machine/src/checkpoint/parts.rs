//! Lists of rows, cut into values of a bounded size. Each value decodes alone, as the same lists.

use guildhall_protocol::{encode_into, pack_number};
use serde::Serialize;

/// A part ends with the row that brings it to this size, so only the last one is smaller.
pub const PART_BYTES: usize = 4 << 20;

/// At least one value.
pub struct Parts(pub Vec<Vec<u8>>);

/// For a table whose rows are always few.
impl From<Vec<u8>> for Parts {
    fn from(value: Vec<u8>) -> Self {
        Self(vec![value])
    }
}

/// A list of any kind of row. Each call appends the next one, if there is one.
pub type List<'a> = Box<dyn FnMut(&mut Vec<u8>) -> bool + 'a>;

pub fn list<'a>(rows: impl IntoIterator<Item: Serialize, IntoIter: 'a>) -> List<'a> {
    let mut rows = rows.into_iter().fuse();
    Box::new(move |part| rows.next().map(|row| encode_into(part, &row)).is_some())
}

/// Makes each part when it is asked for.
pub fn cut<const LISTS: usize>(mut lists: [List<'_>; LISTS]) -> impl Iterator<Item = Vec<u8>> {
    let mut is_full = true;
    std::iter::from_fn(move || {
        let mut part = is_full.then(Vec::new)?;
        is_full = false;
        for next in &mut lists {
            let (start, mut count) = (part.len(), 0);
            while !is_full && next(&mut part) {
                (count, is_full) = (count + 1, part.len() >= PART_BYTES);
            }
            let mut length = Vec::new();
            pack_number(&mut length, count);
            part.splice(start..start, length);
        }
        is_full = part.len() >= PART_BYTES;
        Some(part)
    })
}

impl Parts {
    pub fn of<const LISTS: usize>(lists: [List<'_>; LISTS]) -> Self {
        Self(cut(lists).collect())
    }

    pub fn has_rows(&self) -> bool {
        self.0.iter().flatten().any(|byte| *byte != 0)
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{decode, encode};

    use super::*;

    type Lists = (Vec<u8>, Vec<(u32, Vec<u8>)>, Vec<u16>);

    fn lists(rows: u32) -> Lists {
        (vec![1, 2], (0..rows).map(|row| (row, vec![7; 100_000])).collect(), vec![3])
    }

    #[test]
    fn small_lists_are_one_value_that_encodes_as_their_tuple() {
        let all @ (first, second, third) = &lists(2);
        assert_eq!(Parts::of([list(first), list(second), list(third)]).0, [encode(all)]);
    }

    #[test]
    fn large_lists_are_cut_between_rows_and_only_the_last_part_is_short() {
        for rows in [41, 42, 43, 100] {
            let all @ (first, second, third) = &lists(rows);
            let Parts(parts) = Parts::of([list(first), list(second), list(third)]);
            let (last, full) = parts.split_last().unwrap();
            assert_eq!(full.len(), rows as usize / 42);
            assert!(full.iter().all(|it| (PART_BYTES..PART_BYTES + 100_100).contains(&it.len())));
            assert!(last.len() < PART_BYTES);
            let mut joined = Lists::default();
            for (first, second, third) in parts.iter().map(|it| decode::<Lists>(it).unwrap()) {
                joined.0.extend(first);
                joined.1.extend(second);
                joined.2.extend(third);
            }
            assert_eq!(&joined, all);
        }
    }
}
