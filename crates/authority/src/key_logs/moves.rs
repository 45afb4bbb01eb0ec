//! A home tells its users' former homes of a move that the user could not. Each then has the later of both
//! heads, so a device that is still at the former home finds the new one, and its replacement gets here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use guildhall_machine::{Command, KeyRow, KeyStep};
use guildhall_protocol::{Gap, GroupId, Hint, KeyHead, Problem, PublicKey, Vault};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::heads::PATIENCE;
use crate::Authority;
use crate::peers::Peer;

const PERIOD: Duration = Duration::from_secs(1);
/// By then after its start, each later home has called a server.
const CALLED_AFTER: Duration = PERIOD.saturating_add(PATIENCE).saturating_add(PERIOD);
const HOMES_AT_ONCE: usize = 64;
/// A home that has been silent for so long is called only in one of so many rounds.
const LONG_S: u32 = 30 * 24 * 3600;
const LONG_ROUNDS: u64 = 60;

/// The first log's leader does it.
pub async fn tell_former_homes(authority: Arc<Authority>) {
    let first = &authority.replica.shards[0];
    first.until_confirmed().await;
    let wait = if first.view().accounts.is_empty() { Duration::ZERO } else { CALLED_AFTER };
    authority.key_logs.has_heard_moves_at.send_replace(Some(Instant::now() + wait));
    for round in 0u64.. {
        sleep(PERIOD).await;
        let mut homes = BTreeMap::<Hint, Vec<PublicKey>>::new();
        if *first.log.leads().borrow() {
            let view = first.view();
            for (user, hint, since) in view.untold_homes(PublicKey::ZERO) {
                if round % LONG_ROUNDS == 0 || first.log.now() < since.saturating_add(LONG_S) {
                    homes.entry(hint.clone()).or_default().push(user);
                }
            }
        }
        let tell = |(hint, users): (Hint, Vec<PublicKey>)| {
            let authority = authority.clone();
            async move {
                for user in users {
                    if authority.tell_of_move(user, &hint).await.is_none() {
                        break;
                    }
                }
            }
        };
        stream::iter(homes).for_each_concurrent(HOMES_AT_ONCE, tell).await;
    }
}

impl Authority {
    /// `None` if the former home has not answered.
    async fn tell_of_move(self: &Arc<Self>, user: PublicKey, former: &Hint) -> Option<()> {
        let head = self.replica.shards[0].view().vaults.rows().get(&user).map(|it| it.head());
        if let Some(head) = head {
            let (peer, request) =
                (Peer::new(&self.replica, former), PeerRequest::Moved(user, head.into()));
            match timeout(PATIENCE, self.call_peer(&peer, request)).await.ok()?? {
                Heard::Peer(PeerFrame::KeyHead(theirs)) => {
                    self.merge_head(user, *theirs).await.ok()?;
                }
                Heard::Peer(_) => {}
                Heard::Client(_) => return None,
            }
        }
        let told = KeyStep::Remove(KeyRow::Untold(user, former.clone()));
        self.commit_keys(Command::KeyRows(vec![told])).await.ok()
    }

    /// The former home's end.
    pub(crate) async fn take_move(&self, user: PublicKey, head: KeyHead) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        if head.residence.is_none() {
            return Err(bad_request("a move needs a residence"));
        }
        let merged = self.merge_head(user, head).await?;
        Ok(merged.map_or(PeerFrame::No, |head| PeerFrame::KeyHead(head.into())))
    }

    /// Takes what is later in `head` into the user's vault, and returns the result. `None` if the head is
    /// not theirs, or the server keeps none for them.
    pub(super) async fn merge_head(
        &self,
        user: PublicKey,
        head: KeyHead,
    ) -> Answer<Option<KeyHead>> {
        let view = self.replica.shards[0].confirmed_view().await?;
        let held = view.vaults.rows().get(&user).map(|it| it.head());
        let is_theirs = held.iter().all(|it| it.certificate.recovery == head.certificate.recovery)
            && (held.is_some() || view.accounts.has(&user))
            && head.residence.iter().all(|it| it.within_limits())
            && self.replica.signatures.all_hold(GroupId::ZERO, head.claims(user)).await;
        if !is_theirs {
            return Ok(None);
        }
        let merged = held.into_iter().fold(head, |head, held| held.merged(head));
        let gap = view.opening_gap(user, Some(Gap::Unknown));
        let vault = Vault { gap, ..Vault::of_head(user, merged.clone()) };
        match view.after_deposit(&vault) {
            Ok(Some(_)) => drop(view),
            Ok(None) => return Ok(Some(merged)),
            Err(_) => return Ok(None),
        }
        self.commit_head(user, Command::Deposit(vault.into())).await?;
        self.publish_keys().await?;
        Ok(Some(merged))
    }

    /// Returns once each home to which a user has moved while this one was down has had time to say so.
    pub async fn await_moves(&self) -> Answer<()> {
        let mut times = self.key_logs.has_heard_moves_at.subscribe();
        let known = timeout(CALLED_AFTER, times.wait_for(Option::is_some)).await;
        let time = known.ok().and_then(|it| *it.ok()?);
        sleep_until(time.ok_or(Problem::Unavailable)?).await;
        Ok(())
    }
}
