//! A request that crosses in several calls, so that it can use several connections.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_host::Route;
use serde::{Deserialize, Serialize};

/// Some of the bytes of a request. Any `count` of its fragments give the whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Fragment {
    /// The same in all fragments of one request, as are `request_bytes` and `count`.
    pub request: u64,
    pub request_bytes: u32,
    /// The parity's is `count`.
    pub index: u8,
    pub count: u8,
    pub bytes: Bytes,
}

#[doc(hidden)]
impl Fragment {
    /// Cuts `body` into `count` of one size, but for the last.
    pub fn cut(request: u64, body: &Bytes, count: u8) -> Vec<Self> {
        let size = body.len().div_ceil(count.into());
        let edge = |index: u8| (usize::from(index) * size).min(body.len());
        let request_bytes = body.len() as u32;
        let piece = |index| {
            let bytes = body.slice(edge(index)..edge(index + 1));
            Self { request, request_bytes, index, count, bytes }
        };
        (0..count).map(piece).collect()
    }

    /// One more, which can stand in for any of `all`.
    pub fn parity(all: &[Self]) -> Self {
        Self { index: all[0].count, bytes: xor(all.iter()).into(), ..all[0] }
    }
}

/// As long as the longest.
fn xor<'a>(fragments: impl Iterator<Item = &'a Fragment>) -> Vec<u8> {
    let mut sum = Vec::new();
    for Fragment { bytes, .. } in fragments {
        sum.resize(sum.len().max(bytes.len()), 0);
        sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
    }
    sum
}

/// The fragments of one request that have come.
#[derive(Default)]
#[doc(hidden)]
pub struct Assembly(BTreeMap<u8, Fragment>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fragments do not make one request of an allowed size")]
pub struct Misfit;

#[doc(hidden)]
impl Assembly {
    /// The whole request, if `fragment` was the last that it lacked.
    pub fn add(&mut self, fragment: Fragment) -> Result<Option<Bytes>, Misfit> {
        let Fragment { index, count, request_bytes, .. } = fragment;
        let size = request_bytes as usize;
        let fits = (1..=Route::Server.request_bytes_max()).contains(&size)
            && (index < count || index == count && count > 1)
            && fragment.bytes.len() <= size.div_ceil(count.into())
            && self.0.values().all(|it| (it.count, it.request_bytes) == (count, request_bytes));
        if !fits {
            return Err(Misfit);
        }
        self.0.insert(index, fragment);
        if self.0.len() != usize::from(count) {
            return Ok(None);
        }
        let mut whole = Vec::with_capacity(size + usize::from(count));
        for index in 0..count {
            match self.0.get(&index) {
                Some(fragment) => whole.extend_from_slice(&fragment.bytes),
                None => whole.extend(xor(self.0.values())),
            }
        }
        whole.truncate(size);
        if whole.len() == size { Ok(Some(whole.into())) } else { Err(Misfit) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_of(size: u32, fragments: &[(u8, u8, &[u8])]) -> Result<Option<Bytes>, Misfit> {
        let mut assembly = Assembly::default();
        fragments.iter().try_fold(None, |_, &(index, count, bytes)| {
            let bytes = bytes.to_vec().into();
            assembly.add(Fragment { request: 0, request_bytes: size, index, count, bytes })
        })
    }

    #[test]
    fn fragments_come_in_any_order_and_must_fit_together() {
        assert_eq!(last_of(3, &[(2, 3, b"c"), (0, 3, b"a"), (0, 3, b"a")]), Ok(None));
        assert_eq!(last_of(3, &[(2, 3, b"c"), (0, 3, b"a"), (1, 3, b"b")]), Ok(Some("abc".into())));
        assert_eq!(last_of(1, &[(0, 0, b"a")]), Err(Misfit));
        assert_eq!(last_of(3, &[(0, 3, b"a"), (1, 2, b"b")]), Err(Misfit));
        assert_eq!(last_of(3, &[(4, 3, b"a")]), Err(Misfit));
        assert_eq!(last_of(4, &[(0, 2, b"a"), (1, 2, b"b")]), Err(Misfit));
        for size in [3, (1 << 20) + 1] {
            assert_eq!(last_of(size, &[(0, 3, &[0; 1 << 20]), (1, 3, b"b")]), Err(Misfit));
        }
    }

    #[test]
    fn the_parity_stands_in_for_any_one_fragment_which_then_adds_nothing() {
        for (size, count) in (1..40).flat_map(|size| (2..9).map(move |count| (size, count))) {
            let body = Bytes::from_iter((1..=size).map(|byte: u8| byte.wrapping_mul(37)));
            let mut all = Fragment::cut(7, &body, count);
            all.push(Fragment::parity(&all));
            for _ in 0..=count {
                let mut assembly = Assembly::default();
                let results = Vec::from_iter(all.iter().map(|it| assembly.add(it.clone())));
                assert_eq!(results[usize::from(count) - 1..], [Ok(Some(body.clone())), Ok(None)]);
                all.rotate_left(1);
            }
        }
    }
}
