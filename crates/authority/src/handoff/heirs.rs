//! The cards that a source leaves to later tenures. Those that came during the notice follow the
//! activation, by when the target may have renewed the tenure or handed it on.

use std::sync::Arc;

use guildhall_flow::CALL_LIMIT;
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::Group;
use guildhall_protocol::{Card, Signed};
use guildhall_replica::peer::PeerRequest;
use tokio::time::timeout;

use super::source::CARDS_AT_ONCE;
use super::target;
use crate::LocalTenure;

impl LocalTenure {
    /// The cards of the roster's homes, this server's included.
    pub(super) fn cards_to_pass_on(&self, group: &Group) -> Vec<Arc<Signed<Card>>> {
        let own = Some(Arc::new(self.replica().card())).filter(|it| group.homes.wants(&it.value));
        group.homes.cards().map(|home| home.card.clone()).chain(own).collect()
    }

    /// Sends them to the chain's last tenure, which is not the target's. It is one try whatever the
    /// answer, since an erasure waits for it.
    pub(super) async fn leave_cards_to_heir(&self, attempt: u64) -> Option<()> {
        let (replica, known) = (self.replica(), self.later_chain()?);
        let (own, tenure) = (replica.config.key.public(), known.tenure());
        let cards = self.cards_to_pass_on(&self.glance()?.group);
        for cards in cards.chunks(CARDS_AT_ONCE).map(<[_]>::to_vec) {
            if known.chain.current().server == own {
                target::cards(&self.authority.tenure(tenure), own, attempt, cards).await.ok()?;
                continue;
            }
            let link =
                Link::new(known.hint()?, replica.host.net.clone(), replica.host.random.clone());
            let request = PeerRequest::Cards { tenure, attempt, cards }.to_bytes();
            let call = link.errand(Route::Server, Lane::History, request);
            timeout(CALL_LIMIT, call).await.ok()?.ok()?;
        }
        Some(())
    }
}
