//! A request that crosses in several calls, so that it can use several connections.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_host::Route;
use serde::{Deserialize, Serialize};

/// Some of the bytes of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Fragment {
    /// The same in all fragments of one request.
    pub request: u64,
    pub index: u8,
    pub count: u8,
    pub bytes: Bytes,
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
        let (index, count) = (fragment.index, fragment.count);
        self.0.insert(index, fragment);
        let bytes: usize = self.0.values().map(|it| it.bytes.len()).sum();
        let agree = self.0.values().all(|it| it.count == count);
        if index >= count || !agree || bytes > Route::Server.request_bytes_max() {
            return Err(Misfit);
        }
        let whole = || Vec::from_iter(self.0.values().map(|it| &it.bytes[..])).concat().into();
        Ok((self.0.len() == usize::from(count)).then(whole))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_of(fragments: &[(u8, u8, &[u8])]) -> Result<Option<Bytes>, Misfit> {
        let mut assembly = Assembly::default();
        fragments.iter().try_fold(None, |_, &(index, count, bytes)| {
            assembly.add(Fragment { request: 0, index, count, bytes: bytes.to_vec().into() })
        })
    }

    #[test]
    fn fragments_come_in_any_order_and_must_fit_together() {
        assert_eq!(last_of(&[(2, 3, b"c"), (0, 3, b"a"), (0, 3, b"a")]), Ok(None));
        assert_eq!(last_of(&[(2, 3, b"c"), (0, 3, b"a"), (1, 3, b"b")]), Ok(Some("abc".into())));
        assert_eq!(last_of(&[(0, 0, b"a")]), Err(Misfit));
        assert_eq!(last_of(&[(0, 3, b"a"), (1, 2, b"b")]), Err(Misfit));
        assert_eq!(last_of(&[(0, 3, &[0; 1 << 20]), (1, 3, b"b")]), Err(Misfit));
    }
}
