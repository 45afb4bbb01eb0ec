//! Asks a group's other servers what they have heard of it, and shows them a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_machine::{Group, Known};
use guildhall_protocol::{Chain, Hint, PublicKey};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Authority;
use crate::comparing::Filed;
use crate::peers::Peer;
use crate::witnesses::{possible_rivals, witnesses_of};

/// A server that is asked, about any number of groups.
struct Other {
    link: Peer,
    /// It has let a whole wait pass, so it costs the other groups none.
    is_silent: AtomicBool,
}

impl Drop for Other {
    fn drop(&mut self) {
        self.link.close();
    }
}

/// The servers that one command has asked.
pub struct Others<'a> {
    authority: &'a Authority,
    /// One that the copy may not name.
    pub standby: Option<Hint>,
    links: Mutex<BTreeMap<Hint, Arc<Other>>>,
}

impl<'a> Others<'a> {
    pub fn new(authority: &'a Authority) -> Self {
        Self { authority, standby: None, links: Mutex::default() }
    }

    /// Compares `known` with every other server that may know the group. Returns whether any does, or
    /// the one that is `needed`.
    pub async fn ask(&self, copy: &Group, known: &Known, needed: Option<PublicKey>) -> bool {
        let others = self.named_by(copy, known.hint());
        // The owner has given up a copy's source, and any authority since. They are waited for only if
        // nobody else answers.
        let given_up = [copy.tenure.counterpart(), known.hint()].map(|it| Some(it?.server));
        let is_awaited = |other: &Other| {
            !copy.tenure.is_copy() || !given_up.contains(&Some(other.link.server()))
        };
        let mut awaited = others.iter().filter(|it| is_awaited(it)).count();
        let mut answers = FuturesUnordered::new();
        for other in &others {
            let counts = needed.is_none_or(|it| it == other.link.server());
            let call = self.call(other, known);
            answers.push(call.map(move |filed| (filed.filter(|_| counts), is_awaited(other))));
        }
        let mut is_answered = false;
        while (awaited > 0 || !is_answered)
            && let Some((filed, was_awaited)) = answers.next().await
        {
            awaited -= usize::from(was_awaited);
            is_answered |= filed.is_some();
        }
        is_answered
    }

    /// Whether any other server files the loss that ends `chain`, or the one that is `needed`.
    pub async fn show(&self, copy: &Group, chain: &Arc<Chain>, needed: Option<PublicKey>) -> bool {
        let (known, others) = (Known::from(chain.clone()), self.audience(copy));
        let mut answers = FuturesUnordered::new();
        for other in others.iter().filter(|it| needed.is_none_or(|key| key == it.link.server())) {
            answers.push(self.call(other, &known));
        }
        while let Some(filed) = answers.next().await {
            if filed.is_some_and(|it| it.has(&known.chain)) {
                return true;
            }
        }
        false
    }

    /// Learns the chain that the named witness has of a group of this server's. It may be the standby itself,
    /// and so have no lease to tell of. It is shown nothing, since it is no server of the group's.
    pub async fn hear_named_witness(&self, Known { chain, .. }: &Known) {
        let is_own = chain.current().server == self.authority.replica.config.key.public();
        if let Some(witness) = self.authority.named_witness().filter(|_| is_own) {
            let other = self.other(&witness);
            let compare = || self.authority.compare((&other.link, Lane::Live), chain.group(), None);
            self.insist(&other, compare).await;
        }
    }

    /// Whether the named witness has a lease for the group that this server has forgotten, with its
    /// standby. `None` if it does not say.
    pub async fn has_forgotten_lease(&self, chain: &Chain) -> Option<bool> {
        let Some(witness) = self.authority.named_witness() else { return Some(false) };
        let (other, records) = (self.other(&witness), chain.records().len() as u32);
        let request = PeerRequest::OtherLease { group: chain.group(), records };
        let ask = || other.link.ask(&request, Lane::Live, WAIT_LIMIT);
        Some(matches!(self.insist(&other, ask).await?, PeerFrame::Yes))
    }

    /// The servers that are shown the loss by which `copy` goes on.
    fn audience(&self, copy: &Group) -> Vec<Arc<Other>> {
        let before = self.authority.replica.known(copy.id().group);
        let given_up = before.as_ref().and_then(|it| it.hint());
        self.named_by(copy, possible_rivals(copy, None).chain(given_up))
    }

    /// The servers that `copy` names, and `more`.
    fn named_by<'b>(
        &'b self,
        copy: &'b Group,
        more: impl IntoIterator<Item = &'b Hint>,
    ) -> Vec<Arc<Other>> {
        let replica = &self.authority.replica;
        let hints = witnesses_of(copy, replica.shard(copy.id().group).log.now());
        let hints = hints.chain(copy.tenure.counterpart()).chain(more).chain(&self.standby);
        let hints = BTreeSet::from_iter(hints.chain(&copy.tenure.awaited.homes));
        let others = hints.into_iter().filter(|hint| hint.server != replica.config.key.public());
        others.map(|hint| self.other(hint)).collect()
    }

    fn other(&self, hint: &Hint) -> Arc<Other> {
        let link = || Peer::new(&self.authority.replica, hint);
        let new = || Arc::new(Other { link: link(), is_silent: false.into() });
        self.links.lock().entry(hint.clone()).or_insert_with(new).clone()
    }

    /// Shows `known` to that server, and learns what it has filed.
    async fn call(&self, other: &Other, known: &Known) -> Option<Filed> {
        let (way, group) = ((&other.link, Lane::Live), known.chain.group());
        self.insist(other, || self.authority.compare(way, group, Some(known))).await?
    }

    /// Repeats a call to `other` until that answers, or has let a whole wait pass.
    async fn insist<T, F>(&self, other: &Other, call: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Option<T>>,
    {
        let insist = async {
            for failures in 1.. {
                if other.is_silent.load(Ordering::Relaxed) {
                    break;
                }
                if let Some(answer) = call().await {
                    return Some(answer);
                }
                let random = self.authority.replica.host.random.below(u64::MAX);
                sleep(backoff(failures, RETRY_MAX, random)).await;
            }
            None
        };
        let answer = timeout(WAIT_LIMIT, insist).await;
        other.is_silent.fetch_or(answer.is_err(), Ordering::Relaxed);
        answer.ok()?
    }
}
