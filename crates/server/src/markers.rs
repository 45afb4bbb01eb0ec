//! A user's read markers, which their home keeps in their vault and cannot open.

use guildhall_machine::Command;
use guildhall_protocol::{Frame, Gap, SealedMarkers, Vault};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor};

use crate::Server;

impl Server {
    /// Takes the markers of `added` if they are the next version, and answers with those it then has.
    pub(crate) async fn exchange_markers(&self, mut added: Box<Vault>) -> Answer<Frame> {
        let (log, user) = (&self.replica.shards[0], added.user);
        let held = || log.view().vaults.rows().get(&user).and_then(|it| it.markers.clone());
        let SealedMarkers { version, bytes } = added.markers.clone().unwrap_or_default();
        let view = log.confirmed_view().await?;
        added.gap = view.opening_gap(user, Some(Gap::Unknown));
        if view.after_deposit(&added)?.is_some() && !bytes.is_empty() {
            view.check_user(user)?;
            drop(view);
            if held().is_none() {
                self.replica.memory.check_markers()?;
            }
            let _booking =
                self.replica.space.book(Floor::Additions, COMMAND_BYTES + bytes.len()).await?;
            log.propose(&Command::Deposit(added)).await?;
        }
        let mut held = held().unwrap_or_default();
        if bytes.is_empty() && held.tag() == version {
            held.bytes.clear();
        }
        Ok(Frame::Markers(held))
    }
}
