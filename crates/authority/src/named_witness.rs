//! Keeps a server and the witness that it names in touch: the server follows the witness's addresses,
//! and the witness knows who would miss it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::{SWEEP_PERIOD, UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::Lane;
use guildhall_machine::Command;
use guildhall_protocol::limits::ADDRESSES_MAX;
use guildhall_protocol::{Frame, Hint, PublicKey, Request, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest, ReplicaRequest, ask_replica};
use tokio::time::{sleep, sleep_until};

use crate::Authority;
use crate::namings::NAMED_FOR;
use crate::peers::Peer;

/// The operator's addresses, and then those others that the witness has given.
fn with_addresses(mut named: Hint, given: Option<&Hint>) -> Hint {
    for address in given.iter().flat_map(|it| &it.addresses) {
        if !named.addresses.contains(address) && named.addresses.len() < ADDRESSES_MAX {
            named.addresses.push(address.clone());
        }
    }
    named
}

impl Authority {
    fn configured_witness(&self) -> Option<Hint> {
        let policy = self.replica.policy();
        policy.witness.clone().filter(|it| it.server != policy.key.public())
    }

    /// The witness in the config, unless that is this very server, wherever it has moved since.
    pub fn named_witness(&self) -> Option<Hint> {
        let (named, view) = (self.configured_witness()?, self.replica.shards[0].view());
        let listed = view.witnesses.get(&named.server);
        Some(with_addresses(named, listed))
    }

    /// That one, if this replica calls it in vain. The next start of all replicas would wait for it.
    pub fn unreached_witness(&self) -> Option<Hint> {
        self.named_witness().filter(|_| self.namings.is_own_silent.load(Ordering::Relaxed))
    }

    /// Asks the named witness where it is, and has the log keep that. Returns whether it is silent.
    async fn look_for_witness(&self) -> bool {
        let first = &self.replica.shards[0];
        let Some((configured, named)) = self.configured_witness().zip(self.named_witness()) else {
            return false;
        };
        let link = Peer::new(&self.replica, &named);
        let card = match link.request(&Request::Card, Lane::Live, WAIT_LIMIT).await {
            Some(Frame::Card(card))
                if card.value.hint.server == named.server && card.is_valid() =>
            {
                card
            }
            _ => return true,
        };
        let (old, present) =
            (first.view().witnesses.clone(), with_addresses(configured, Some(&card.value.hint)));
        if old.get(&named.server).is_some_and(|listed| *listed != present) {
            let mut new = old.clone();
            new.insert(named.server, present);
            let _ = first.propose(&Command::ListWitnesses { old, new }).await;
        }
        false
    }

    /// The servers that name this one as their witness, each with how long ago it last sent a run.
    pub(crate) async fn naming_servers(&self) -> Vec<(PublicKey, Duration)> {
        let (replica, first) = (&self.replica, &self.replica.shards[0]);
        // Those that sent runs before this start need a period or two to send the next.
        let began = first.log.now().saturating_sub(self.namings.began.elapsed().as_secs() as Time);
        let lately = began.saturating_sub(NAMED_FOR.as_secs() as Time)..=began;
        if first.view().ticks.witnessed.all().any(|tick| lately.contains(&tick.value.time)) {
            sleep_until(self.namings.began + 2 * SWEEP_PERIOD).await;
        }
        let ask =
            |peer| ask_replica(&replica.host, &replica.config, peer, &ReplicaRequest::Namings);
        let (answers, mut all) =
            (join_all(replica.config.peers().map(ask)).await, self.namings.all());
        for answer in answers {
            if let Some(PeerFrame::Namings(more)) = answer {
                all.extend(more);
            }
        }
        // Each server's latest word stands. Its last run and its farewell may reach two replicas at once.
        all.sort_by_key(|it| std::cmp::Reverse(it.age + UPKEEP_PERIOD * it.names_this.into()));
        let latest = BTreeMap::from_iter(all.into_iter().map(|it| (it.server, it)));
        let naming = latest.into_values().filter(|it| it.names_this && it.age < NAMED_FOR);
        naming.map(|it| (it.server, it.age)).collect()
    }
}

/// Never ends. Only the first log's leader calls.
pub async fn follow_witness(authority: Arc<Authority>) {
    loop {
        sleep(SWEEP_PERIOD).await;
        let leads = *authority.replica.shards[0].log.leads().borrow();
        let is_silent = leads && authority.look_for_witness().await;
        authority.namings.is_own_silent.store(is_silent, Ordering::Relaxed);
    }
}

/// Tells each witness that leaves the log's list so. Never ends. One that misses it forgets within a day.
pub async fn dismiss_witnesses(authority: Arc<Authority>) {
    let (replica, first) = (&authority.replica, &authority.replica.shards[0]);
    first.until_confirmed().await;
    let mut listed = first.view().witnesses.clone();
    loop {
        sleep(UPKEEP_PERIOD).await;
        let before = std::mem::replace(&mut listed, first.view().witnesses.clone());
        for former in before.values().filter(|it| !listed.contains_key(&it.server)) {
            Peer::new(replica, former).ask(&PeerRequest::NoMoreRuns, Lane::Live, WAIT_LIMIT).await;
        }
    }
}
