//! As a witness: gives out the [trees](crate::vouch_trees) under its vouches.

use std::sync::Arc;

use guildhall_protocol::limits::VOUCHED_SERVERS_MAX;
use guildhall_protocol::{Hash, PublicKey, VouchTree};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, Load, bad_request};

use crate::Authority;

impl Authority {
    /// The tree over the last record that this server knows of each group which `servers` govern. Blocks.
    pub fn vouch_tree(&self, servers: &[PublicKey]) -> Arc<VouchTree> {
        self.vouch_trees.lock().tree(&self.replica, servers)
    }

    pub(crate) async fn send_leaves(
        self: &Arc<Self>,
        servers: Vec<PublicKey>,
        roots: (Hash, Hash),
        from: u32,
    ) -> Answer<PeerFrame> {
        let (_ticket, authority) =
            (self.replica.admission.admit(vec![Load::Errands])?, self.clone());
        if servers.len() > VOUCHED_SERVERS_MAX {
            return Err(bad_request("too many servers"));
        }
        let answer = move || {
            // Another replica may have signed the vouch.
            authority.vouch_tree(&servers);
            authority.vouch_trees.lock().leaves(&servers, roots, from)
        };
        Ok(self.replica.host.threads.read(answer).await.unwrap_or(PeerFrame::No))
    }
}
