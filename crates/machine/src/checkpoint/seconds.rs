//! Each value of the state is stored twice, in two files. Nothing else could give it back on a last disk, and one
//! that is lost would take its whole group or log with it.

use bytes::Bytes;
use guildhall_store::{Batch, Key, Life, Put, Space, Store, StoreError};

/// Where the values of `space` are stored again.
pub fn second(space: Space) -> Space {
    space.map(|byte| byte ^ 0x55)
}

/// The other copy of either.
pub fn second_key(key: Key) -> Key {
    Key { space: second(key.space), ..key }
}

/// Has `batch` do to the second copies what it does to the first.
pub fn double(Batch { removals, puts, .. }: &mut Batch) {
    removals.extend(removals.clone().into_iter().map(second));
    *puts = std::mem::take(puts).into_iter().flat_map(twice).collect();
}

/// Both copies of a value.
pub fn twice((key, life, value): Put) -> [Put; 2] {
    [(key, life, value.clone()), (second_key(key), Life::Second, value)]
}

/// Either copy of a value. Before data format 5 there is only the first.
pub fn get(store: &dyn Store, key: Key) -> Result<Option<Bytes>, StoreError> {
    store.get(key).or_else(|error| match error {
        StoreError::DamagedValue(_) => store.get(second_key(key))?.ok_or(error).map(Some),
        error => Err(error),
    })
}
