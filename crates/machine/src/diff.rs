//! What differs between two views, found without visiting what they share.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

/// Each key whose value differs, with its old and its new value. Shared subtrees are skipped.
pub fn diff<'a, K: Ord, V: PartialEq>(
    old: &'a OrdMap<K, V>,
    new: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (&'a K, Option<&'a V>, Option<&'a V>)> {
    old.diff(new).map(|item| match item {
        DiffItem::Add(key, new) => (key, None, Some(new)),
        DiffItem::Update { old: (key, old), new: (_, new) } => (key, Some(old), Some(new)),
        DiffItem::Remove(key, old) => (key, Some(old), None),
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    thread_local!(static COMPARISONS: Cell<usize> = const { Cell::new(0) });

    #[derive(Clone, Debug)]
    struct Counted(u8);

    impl PartialEq for Counted {
        fn eq(&self, other: &Self) -> bool {
            COMPARISONS.set(COMPARISONS.get() + 1);
            self.0 == other.0
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn a_diff_is_exact_and_visits_little_else(
            size in prop_oneof![0..600_u32, Just(20_000)],
            edits in prop::collection::vec((0..40_000_u32, 1..40_u32, any::<Option<u8>>()), 0..6),
        ) {
            let old = OrdMap::<_, _>::from_iter((0..size).map(|key| (2 * key, Counted(0))));
            let (mut new, mut touched) = (old.clone(), BTreeSet::new());
            for &(start, length, value) in &edits {
                for key in (start % (2 * size + 1)..).take(length as usize) {
                    match value {
                        Some(value) => new.insert(key, Counted(value)),
                        None => new.remove(&key),
                    };
                    touched.insert(key);
                }
            }
            COMPARISONS.set(0);
            let found = Vec::from_iter(diff(&old, &new));
            prop_assert!(COMPARISONS.get() <= 200 * edits.len(), "{}", COMPARISONS.get());
            let rows = touched.iter().map(|key| (key, old.get(key), new.get(key)));
            prop_assert_eq!(found, Vec::from_iter(rows.filter(|(_, old, new)| old != new)));
        }
    }
}
