//! What a home may ask for its members' tails. It reads as one of them, and sees no more.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, PublicKey, StreamId};
use tokio::time::timeout;

use super::Seat;
use super::publish::HEARTBEAT;
use crate::answer::{Answer, bad_request, one};
use crate::history::Reader;
use crate::machine::Notice;
use crate::peer::{MEMBERSHIPS_USERS_MAX, PeerFrame};
use crate::tail::{BACKFILL_SLOTS_MAX, Tail};

impl Seat {
    /// A stream from `from` on, until `user` is removed from it or names another home.
    pub async fn follow(
        self,
        home: PublicKey,
        (id, user, from): (StreamId, PublicKey, u64),
        once: bool,
    ) -> Answer {
        let cut = self.current().await?;
        let grant = cut.check_relay(user, Some(home)).ok().and_then(|()| cut.grant(user, id));
        let stream = grant.and_then(|grant| grant.starting_at(from)).ok_or(PeerFrame::No)?;
        if once {
            return Ok(one(self.batch(&cut, stream, from).await.ok_or(Frame::Renew)?.for_home()));
        }
        if stream.size() - from > BACKFILL_SLOTS_MAX {
            return Err(Frame::Renew.into());
        }
        let opening = move |archive: &_, reach| Reader::new(&stream, archive, reach).opening(from);
        let opening = PeerFrame::Opening(self.shard().holdings.read(opening).await?);
        let tail = Tail::new(self.hub(), user, &self.server.open_tails);
        // A member who leaves and comes back with another home has been removed on the way.
        let mut checked = cut.group.homes_mark.clone();
        let allowed = move || {
            self.glance().is_none_or(|cut| {
                let before = std::mem::replace(&mut checked, cut.group.homes_mark.clone());
                Arc::ptr_eq(&before, &checked) || cut.check_relay(user, Some(home)).is_ok()
            })
        };
        Ok(one(opening.to_bytes()).chain(tail.for_home(id, from, allowed)).boxed())
    }

    /// Word of each circle that a member of `home` enters. It ends if any may have been missed.
    pub async fn notices(self, home: PublicKey) -> Answer {
        self.recent().await?;
        let hub = self.hub();
        let receiver = hub.notices_for(home);
        self.current().await?;
        let first = one(PeerFrame::Listening(self.server.card()).to_bytes());
        let next = |(seat, hub, mut receiver): (Self, _, tokio::sync::mpsc::Receiver<Notice>)| async move {
            let mut notices = Vec::new();
            match timeout(HEARTBEAT, receiver.recv_many(&mut notices, 1024)).await {
                Ok(0) => return None,
                Ok(_) => {}
                Err(_) => drop(seat.current().await.ok()?),
            }
            Some((PeerFrame::Notices(notices).to_bytes(), (seat, hub, receiver)))
        };
        Ok(first.chain(stream::unfold((self, hub, receiver), next)).boxed())
    }

    /// The streams of those of `users` who are members, and whose home is `home`.
    pub async fn memberships(&self, home: PublicKey, users: &[PublicKey]) -> Answer<PeerFrame> {
        if users.len() > MEMBERSHIPS_USERS_MAX {
            return Err(bad_request("too many users"));
        }
        let cut = self.current().await?;
        let own = users.iter().filter(|&&user| cut.check_relay(user, Some(home)).is_ok());
        let notices = own.flat_map(|&user| {
            let grants = cut.grants(user).into_iter();
            grants.map(move |grant| Notice { user, stream: grant.stream(), joined: grant.joined() })
        });
        Ok(PeerFrame::Notices(notices.collect()))
    }
}
