//! Which server governs a group, as far as this one knows.

use std::sync::Arc;

use guildhall_flow::{SWEEP_PERIOD, UPKEEP_PERIOD};
use guildhall_machine::footprint::Length;
use guildhall_machine::{Command, Group, Known, TenureId};
use guildhall_protocol::{
    Card, Chain, ChainPart, Contest, GroupId, Problem, PublicKey, Signed, Tagged,
};
use tokio::time::sleep;

use crate::disk::Floor;
use crate::rollback::filing;
use crate::space::COMMAND_BYTES;
use crate::{Notice, Replica, Shard};

/// What is still to be filed, unless the log has come to a better chain meanwhile.
fn best(filed: Option<Arc<Known>>, unfiled: Option<Arc<Known>>) -> Option<Arc<Known>> {
    let is_outdone = |it: &Arc<Known>| {
        filed.as_ref().is_some_and(|filed| it.chain.contest(&filed.chain).is_better())
    };
    unfiled.filter(|unfiled| !is_outdone(unfiled)).or(filed)
}

impl Replica {
    pub fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        let unfiled = self.unfiled.read().get(group).cloned();
        best(self.filed(group), unfiled)
    }

    /// The part of [`Self::known`] that outlasts a restart.
    pub fn filed(&self, group: GroupId) -> Option<Arc<Known>> {
        self.shard(group).view().directory.get(&group).cloned()
    }

    /// The groups of which more may be [known](Self::known) than is filed.
    pub fn unfiled_groups(&self) -> Vec<GroupId> {
        self.unfiled.read().groups().collect()
    }

    /// The records after the first `had`, with the authority's card.
    pub fn chain_part(&self, known: &Known, had: u32) -> ChainPart {
        known.part(had, self.config.key.public(), || self.card())
    }

    /// The rest of the chain, if the tenure is known to be over.
    pub fn chain_after(&self, id: TenureId) -> Option<ChainPart> {
        let known = self.known(id.group)?;
        Some(self.chain_part(&known, known.records_of_past(id)?))
    }

    /// Verifies `part`, and files what is new in it. Everyone here sees it at once.
    pub fn learn(self: &Arc<Self>, group: GroupId, part: &ChainPart) {
        if let Some(shown) = Known::from_part(self.known(group).as_deref(), group, part) {
            self.learn_verified(shown);
        }
    }

    /// The same, of a verified chain. It stays in memory while there is no room to file it.
    pub fn learn_verified(self: &Arc<Self>, shown: Known) {
        let group = shown.chain.group();
        let mut unfiled = self.unfiled.write();
        let filed = self.filed(group);
        let ours = best(filed.clone(), unfiled.get(group).cloned());
        let better = match ours {
            Some(ours) => ours.improved_by(&shown),
            None => Some(shown),
        };
        let Some(better) = better.map(Arc::new) else { return };
        // The task must not keep a chain that has made way.
        let (replica, ours) = (self.clone(), Arc::downgrade(&better));
        let is_owed = filed.is_some() && Length::of(&better) == Length::Short;
        let may_yield = !is_owed && !self.may_end_tenure(&better);
        unfiled.insert(better, may_yield, self.memory.unfiled_limit_bytes());
        drop(unfiled);
        self.spawn(async move {
            replica.announce_chain(group);
            let is_ours = |it: &Arc<Known>| std::ptr::eq(Arc::as_ptr(it), ours.as_ptr());
            let file = async || {
                let latest = replica.unfiled.read().get(group).cloned();
                replica.file(&*latest.filter(is_ours)?).await.err()
            };
            while let Some(problem) = file().await {
                sleep(if problem == Problem::Full { SWEEP_PERIOD } else { UPKEEP_PERIOD }).await;
            }
            replica.unfiled.write().remove_if(group, is_ours);
        });
    }

    /// Files `card` with `group`, if it is the latest of that group's authority.
    fn learn_card(self: &Arc<Self>, group: GroupId, card: Signed<Card>) {
        self.learn(group, &ChainPart { skipped: 0, records: Vec::new(), card: Some(card) });
    }

    /// Files a verified `card` with each group of its server that has former addresses. A group
    /// that nobody uses just now would else be lost once the last of those is.
    pub fn spread_card(self: &Arc<Self>, card: Signed<Card>) {
        let views = Vec::from_iter(self.shards.iter().map(Shard::view));
        let groups = views.iter().flat_map(|view| view.directory.at(card.value.hint.server));
        let outdated = groups.filter(|known| known.has_moved_to(&card.value));
        let outdated = Vec::from_iter(outdated.map(|known| known.chain.group()));
        if outdated.is_empty() {
            return;
        }
        let replica = self.clone();
        self.spawn(async move {
            for group in outdated {
                replica.learn_card(group, card.clone());
                tokio::task::yield_now().await;
            }
        });
    }

    /// As [`Self::learn`], for what `speaker` has said in person. This server changes to a rival
    /// branch on the word of its own branch's authority or owner, whom all its users there trust
    /// already. Nobody else can move it, unless their branch wins.
    pub async fn hear(
        self: &Arc<Self>,
        speaker: PublicKey,
        group: GroupId,
        part: &ChainPart,
    ) -> Result<(), Problem> {
        let is_trusted = |ours: &Arc<Known>| {
            [ours.chain.current().server, ours.chain.owner()].contains(&speaker)
        };
        let ours = self.known(group).filter(is_trusted);
        let rival = ours.and_then(|ours| Some((ours.chain.rival(part)?, ours)));
        let is_open =
            |(rival, ours): &(Chain, Arc<Known>)| ours.chain.contest(rival) == Contest::Undecided;
        let Some((rival, ours)) = rival.filter(is_open) else {
            self.learn(group, part);
            return Ok(());
        };
        let left = ours.chain.records()[ours.chain.fork(&rival).unwrap_or(0)].digest();
        let known = Known::new(Arc::new(rival), part.card.clone());
        self.propose_chain(&known, &Command::ChangeBranch { known: known.clone(), left }).await?;
        tracing::warn!(%group, %speaker, "changed to a rival branch of the group's chain");
        self.unfiled.write().remove_if(group, |unfiled| unfiled.chain.has(left));
        self.announce_chain(group);
        Ok(())
    }

    pub async fn file(self: &Arc<Self>, known: &Known) -> Result<(), Problem> {
        self.propose_chain(known, &filing(self, known.clone())).await
    }

    /// The same for her order to go on, which a full server takes too.
    pub async fn file_for_owner(self: &Arc<Self>, known: &Known) -> Result<(), Problem> {
        let (group, owner) = (known.chain.group(), known.chain.owner());
        let _memory = match self.file(known).await {
            Err(Problem::Full) => {
                self.memory.book_chain(self.filed(group).as_deref(), known).await?
            }
            filed => return filed,
        };
        self.space.admit_owner((group, owner), known.records() * COMMAND_BYTES)?;
        let command = filing(self, known.clone());
        self.shard(group).propose(&command).await.map(drop).or(Err(Problem::Unavailable))
    }

    /// A chain that may end a tenure here is filed even with no room in memory or on the disk.
    async fn propose_chain(&self, known: &Known, command: &Command) -> Result<(), Problem> {
        let (group, records) = (known.chain.group(), known.records());
        let may_end = self.may_end_tenure(known);
        let book = async {
            let memory = self.memory.book_chain(self.filed(group).as_deref(), known).await?;
            Ok((memory, self.space.book(Floor::Additions, records * COMMAND_BYTES).await?))
        };
        let _bookings = match book.await {
            Err(problem) if !may_end => return Err(problem),
            bookings => bookings.ok(),
        };
        self.shard(group).propose(command).await.map(drop).or(Err(Problem::Unavailable))
    }

    fn may_end_tenure(&self, known: &Known) -> bool {
        let group = known.chain.group();
        let tenures = TenureId { group, number: 0 }..=TenureId { group, number: u32::MAX };
        let is_behind =
            |held: &Arc<Group>| known.branches().any(|it| held.tenure.chain.yields_to(&it.chain));
        self.shard(group).view().groups.range(tenures).any(|(_, held)| is_behind(held))
    }

    /// Tells the server's own home that the group's chain or card has changed.
    pub fn announce_chain(&self, group: GroupId) {
        let _ = self.notices.send(Notice::Chain(group));
    }
}
