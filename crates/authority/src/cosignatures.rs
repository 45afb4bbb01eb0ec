//! What an owner shows beside their first key, to a server that cannot ask the group.

use guildhall_machine::Group;
use guildhall_protocol::{Claim, Cosignature, Hash, PublicKey, recovery_id};

/// Whether whoever has signed `digest` with the first key of `user` also has their present key, as
/// far as `copy` knows that.
pub(crate) fn has_present_key(
    copy: &Group,
    user: PublicKey,
    digest: Hash,
    cosignature: Option<Cosignature>,
) -> bool {
    let shown = cosignature.and_then(|Cosignature { certificate, signature }| {
        let [appointed, certified] = certificate.claims(user);
        let signed = Claim { key: certificate.key, digest, signature };
        Claim::all_hold(&[appointed, certified, signed]).then(|| certificate.keys(user))
    });
    copy.check_key(&user, shown.unwrap_or_default()).is_ok()
}

/// The same for their recovery key, if `copy` knows of one.
pub(crate) fn has_phrase(
    copy: &Group,
    user: PublicKey,
    digest: Hash,
    cosignature: Option<Cosignature>,
) -> bool {
    let shown = cosignature.and_then(|Cosignature { certificate, signature }| {
        let key = certificate.recovery;
        Claim { key, digest, signature }.holds().then(|| recovery_id(user, key))
    });
    copy.keys_of(&user).recovery.is_none_or(|known| shown == Some(known))
}
