//! Which failures to connect a status shows.

use std::collections::BTreeSet;

use guildhall_host::FailedCall;

/// Anyone can have a server call addresses that fail, so only the newest of those are shown.
const OTHERS_MAX: usize = 8;

/// The last failure of each address that is `needed`, and then of a few others.
pub(crate) fn shown<'a>(
    mut all: Vec<FailedCall>,
    needed: impl IntoIterator<Item = &'a String>,
) -> Vec<FailedCall> {
    let (needed, mut seen) = (BTreeSet::from_iter(needed), BTreeSet::new());
    all.sort_by_cached_key(|it| (!needed.contains(&it.address), it.age_s, it.address.clone()));
    all.retain(|it| seen.insert(it.address.clone()));
    all.truncate(all.partition_point(|it| needed.contains(&it.address)) + OTHERS_MAX);
    all
}

#[test]
fn strangers_addresses_do_not_hide_a_fellow_replica() {
    let failed = |address: String, age_s| FailedCall { address, reason: String::new(), age_s };
    let fellow = String::from("fellow:1");
    let strangers = (0..100).map(|port| failed(format!("stranger:{port}"), port));
    let all = strangers.chain([500, 400].map(|age_s| failed(fellow.clone(), age_s)));
    let ages = Vec::from_iter(shown(all.collect(), [&fellow]).iter().map(|it| it.age_s));
    assert_eq!(ages, [400, 0, 1, 2, 3, 4, 5, 6, 7]);
}
