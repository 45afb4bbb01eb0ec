//! A fault planted on purpose, to show that a checker notices it.

use guildhall_machine::planted::{Fault, has};
use guildhall_protocol::PublicKey;
use guildhall_replica::Answer;

use crate::LocalTenure;
use crate::access::Grant;

pub(crate) async fn tear(
    local: &LocalTenure,
    user: PublicKey,
    mut grants: Vec<Grant>,
) -> Answer<Vec<Grant>> {
    if has(Fault::HeadsStreamByStream) {
        for grant in grants.iter_mut().skip(1) {
            *grant = local.current().await?.grant(user, grant.stream()).unwrap_or(grant.clone());
        }
    }
    Ok(grants)
}
