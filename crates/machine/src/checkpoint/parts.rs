//! Lists of rows, cut into values of a bounded size. Each value decodes alone, as the same lists.

use guildhall_protocol::encode_into;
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

/// A list of any kind of row.
pub trait List {
    /// Encodes as a list the rows from `first` on, until `part` is full. Returns the next row, if it is.
    fn fill(&self, first: usize, part: &mut Vec<u8>) -> Option<usize>;
}

impl<T: Serialize> List for Vec<T> {
    fn fill(&self, first: usize, part: &mut Vec<u8>) -> Option<usize> {
        let (start, mut next) = (part.len(), first);
        while next < self.len() && part.len() < PART_BYTES {
            encode_into(part, &self[next]);
            next += 1;
        }
        // A list of units is only its length.
        let mut length = Vec::new();
        encode_into(&mut length, &vec![(); next - first]);
        part.splice(start..start, length);
        (part.len() >= PART_BYTES).then_some(next)
    }
}

impl Parts {
    pub fn of(lists: &[&dyn List]) -> Self {
        // A list with no rows encodes as a zero.
        let (mut parts, mut part) = (Vec::new(), Vec::new());
        for (place, list) in lists.iter().enumerate() {
            let mut first = 0;
            while let Some(next) = list.fill(first, &mut part) {
                part.resize(part.len() + lists.len() - place - 1, 0);
                parts.push(std::mem::replace(&mut part, vec![0; place]));
                first = next;
            }
        }
        parts.push(part);
        Self(parts)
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
        assert_eq!(Parts::of(&[first, second, third]).0, [encode(all)]);
    }

    #[test]
    fn large_lists_are_cut_between_rows_and_only_the_last_part_is_short() {
        for rows in [41, 42, 43, 100] {
            let all @ (first, second, third) = &lists(rows);
            let Parts(parts) = Parts::of(&[first, second, third]);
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
