//! One page of a ranked list, in memory that grows with the page and not with the list.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::str::FromStr;

use guildhall_protocol::Hash;
use serde::{Deserialize, Serialize};

use super::ROWS_MAX;

/// A row's place: the figure that it is ranked by, and its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor(Reverse<u64>, Hash);

/// Which page is wanted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Paging {
    /// The last page's [`Page::next`].
    pub after: Option<Cursor>,
    /// Its rows, at most [`ROWS_MAX`].
    pub limit: usize,
}

/// See the module.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page<T> {
    /// Highest first.
    pub rows: Vec<T>,
    /// Set if there are more.
    pub next: Option<Cursor>,
}

impl Paging {
    /// Takes each row with its figure and its id, in any order.
    pub(super) fn page<T: Ord>(self, all: impl Iterator<Item = (u64, [u8; 32], T)>) -> Page<T> {
        let (limit, mut best, mut has_more) =
            (self.limit.clamp(1, ROWS_MAX), BinaryHeap::new(), false);
        let placed = all.map(|(figure, id, row)| (Cursor(Reverse(figure), Hash(id)), row));
        for row in placed.filter(|(place, _)| Some(*place) > self.after) {
            best.push(row);
            has_more |= best.len() > limit && best.pop().is_some();
        }
        let next = best.peek().filter(|_| has_more).map(|(place, _)| *place);
        Page { rows: best.into_sorted_vec().into_iter().map(|(_, row)| row).collect(), next }
    }
}

impl<T> Page<T> {
    pub(super) fn described<U>(self, describe: impl FnOnce(Vec<T>) -> Vec<U>) -> Page<U> {
        Page { rows: describe(self.rows), next: self.next }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.0.0, self.1)
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (figure, id) = text.trim().split_once('-')?;
            Some(Self(Reverse(figure.parse().ok()?), id.parse().ok()?))
        };
        parse().ok_or("expected what the page before ended with")
    }
}

#[test]
fn pages_of_any_size_give_each_row_once_and_in_order() {
    let all = || (0..10u8).map(|row| (u64::from(row % 3), [row; 32], row));
    for limit in 1..12 {
        let (mut after, mut rows) = (None, Vec::new());
        loop {
            let page = Paging { after, limit }.page(all());
            assert!((1..=limit).contains(&page.rows.len()));
            rows.extend(page.rows);
            let Some(next) = page.next else { break };
            after = Some(next.to_string().parse().unwrap());
        }
        assert_eq!(rows, [2, 5, 8, 1, 4, 7, 0, 3, 6, 9]);
    }
}
