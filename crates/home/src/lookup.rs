//! Gives out the chains that this server knows, and asks a user's hints for those that it lacks.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_machine::Known;
use guildhall_protocol::{
    ChainPart, Entry, Frame, GroupId, Hash, Hint, Lookup, Problem, PublicKey, Signed,
};
use guildhall_serving::{Answer, Load};

use crate::{Home, Inquiry};

impl Home {
    /// The records of `group` after the first `had`, for anyone who knows its id.
    pub async fn chain(&self, group: GroupId, had: u32, last: Option<Hash>) -> Answer<Frame> {
        // A replica that lags may not have the group yet, or the records that the caller has.
        let is_enough = |known: Arc<Known>| known.chain.records().len() >= had as usize;
        if had > 0 || self.base.directory.known(group).is_none() {
            let confirmed = self.base.directory.confirm_group(group).await;
            if !self.base.directory.known(group).is_some_and(is_enough) {
                confirmed?;
            }
        }
        // Whoever has no record and names one has it from a link.
        let known = self.base.directory.known(group).filter(|_| had == 0);
        match known.as_ref().zip(last).and_then(|(known, last)| known.beaten_with(last)) {
            Some(beaten) => Ok(Frame::Chain(beaten.part(0, None))),
            None => self.chain_frame(group, had, last),
        }
    }

    fn chain_frame(&self, group: GroupId, had: u32, last: Option<Hash>) -> Answer<Frame> {
        let known = self.base.directory.known(group).ok_or(Problem::UnknownGroup)?;
        Ok(Frame::Chain(self.base.chain_part(&known, known.chain.shared_with(had, last))))
    }

    /// What is known of the group, if it is on the user's branch, has reached the tenure `least`,
    /// and its server can be called.
    pub(crate) fn leading_somewhere(&self, lookup: &Lookup, least: u32) -> Option<Arc<Known>> {
        self.base.directory.known(lookup.group).filter(|known| {
            let authority = known.chain.current();
            authority.number >= least
                && lookup.last.is_none_or(|last| known.chain.has(last))
                && (known.card.is_some() || authority.server == self.base.server())
        })
    }

    /// The same, for which the lookup's hints are asked if need be.
    pub(crate) async fn find(
        self: &Arc<Self>,
        lookup: &Signed<Lookup>,
        least: u32,
    ) -> Answer<Option<Arc<Known>>> {
        let Lookup { group, last, ref hints, .. } = lookup.value;
        let found = || self.leading_somewhere(&lookup.value, least);
        // Another replica may have filed it a moment ago.
        if found().is_some()
            || self.base.directory.confirm_group(group).await.is_ok() && found().is_some()
        {
            // The chain is public, so only a lookup that makes this server call out is checked.
            return Ok(found());
        }
        let _ticket = self.base.serving.admission.admit(vec![Load::Errands])?;
        let user = self.caller_of_lookup(lookup).await?.user();
        let _share = self.base.serving.admission.admit(vec![Load::Lookups(user)])?;
        // Counted first, because the chain is filed even if the user goes away.
        let is_new = self.base.directory.known(group).is_none();
        if is_new {
            self.introduce(user, 1)?;
        }
        let stored = self.base.directory.known(group).and_then(|known| known.hint().cloned());
        // An authority that is down is already being probed, by its trunk.
        let is_probed = |hint: &Hint| {
            Some(hint) == stored.as_ref() && self.outage(group, hint.server).is_some()
        };
        let hints = hints.iter().chain(&stored).filter(|hint| !is_probed(hint));
        let mut answers =
            FuturesUnordered::from_iter(hints.map(|hint| {
                self.inquire(user, Inquiry { hint: hint.clone(), group, least, last })
            }));
        let mut asked = Ok(());
        while found().is_none()
            && let Some(answer) = answers.next().await
        {
            asked = asked.and(answer);
        }
        if is_new && self.base.directory.known(group).is_none() {
            self.introduce(user, -1)?;
        }
        // A hint that was not asked may know the group.
        found().map_or(asked.map(|()| None), |found| Ok(Some(found)))
    }

    /// Files the chain that a user has handed in, if this server would else have to ask for it.
    pub async fn take_chain(&self, lookup: &Signed<Lookup>, chain: ChainPart) -> Answer<()> {
        let Lookup { group, tenure, .. } = lookup.value;
        if self.leading_somewhere(&lookup.value, tenure).is_some() {
            return Ok(());
        }
        self.learn_for(self.caller_of_lookup(lookup).await?.user(), group, &chain)
    }

    /// Comes to know a group that a user of this home has signed one of `joins` for. The rest of
    /// `chain` is then taken as from any witness.
    pub async fn take_genesis(
        &self,
        group: GroupId,
        chain: &ChainPart,
        joins: Vec<Entry>,
    ) -> Answer<()> {
        if joins.is_empty() {
            return Ok(());
        }
        let _ticket = self.base.serving.admission.admit(vec![Load::Errands])?;
        let directory = &self.base.directory;
        directory.confirm_accounts(joins.iter().map(|join| join.author).collect()).await?;
        let Some(join) = joins.iter().find(|join| directory.has_account(&join.author)) else {
            return Ok(());
        };
        let claims = join.author_claims(&join.hashes(group, group.stream())).collect();
        if self.base.serving.signatures.all_hold(GroupId::ZERO, claims).await {
            let records = Vec::from_iter(chain.records.first().cloned());
            self.learn_for(join.author, group, &ChainPart { skipped: 0, records, card: None })?;
        }
        Ok(())
    }

    /// A group that is new here counts against `user`.
    fn learn_for(&self, user: PublicKey, group: GroupId, chain: &ChainPart) -> Answer<()> {
        let is_new = self.base.directory.known(group).is_none();
        if is_new {
            self.introduce(user, 1)?;
        }
        self.base.directory.learn(group, chain);
        if is_new && self.base.directory.known(group).is_none() {
            self.introduce(user, -1)?;
        }
        Ok(())
    }

    /// Changes the count of groups that `user` has had this replica file, unless that is too many.
    fn introduce(&self, user: PublicKey, change: i32) -> Result<(), Problem> {
        let mut introduced = self.introduced.lock();
        match introduced.get(&user).copied().unwrap_or(0).saturating_add_signed(change) {
            0 => introduced.remove(&user),
            count if change < 0 || count <= self.base.directory.introductions_max() => {
                introduced.insert(user, count)
            }
            _ => return Err(Problem::NotAllowed),
        };
        Ok(())
    }

    /// The chain that a user of this home asks for, which may take a call to their hints.
    pub async fn lookup(self: &Arc<Self>, lookup: Signed<Lookup>) -> Answer<Frame> {
        let Lookup { group, known: had, tenure, last, .. } = lookup.value;
        if let Some(found) = self.find(&lookup, tenure).await?
            && self.outage(group, found.chain.current().server).is_some()
        {
            self.find(&lookup, found.tenure().number + 1).await?;
        }
        self.chain_frame(group, had, last)
    }
}
