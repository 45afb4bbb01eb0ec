//! Which of two rival branches of the chain a client follows.
//!
//! It moves to one that wins, whoever shows it. Of any other rival, whoever shows it proves only that some authority signed twice, and may be that authority.
//! So a client keeps its branch, with two exceptions: the user joins by a link that names the
//! other, or the branch never served the user and its own server says that it is on the other.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::{Card, Chain, ChainPart, Contest, InviteLink, Signed, StreamId};

use crate::group::Knowledge;
use crate::signed_head::SignedHead;
use crate::{Error, Fault, Group, GroupState, Link};

impl Knowledge {
    /// Whether a loss may have taken a head that was verified earlier in this run.
    pub fn may_have_lost(&self, head: &SignedHead) -> bool {
        let chain = self.finder.directory.chain.as_ref();
        self.reader.breaks > 0 && chain.is_some_and(|chain| !head.is_since_last_loss(chain))
    }

    /// As [`crate::group::directory::Directory::take`], and follows any loss that `chain` brings.
    fn take(
        &mut self,
        chain: Option<Chain>,
        card: Option<&Signed<Card>>,
        source: Option<&Arc<Link>>,
    ) -> bool {
        let old = self.finder.directory.chain.clone().filter(|_| chain.is_some());
        let is_news = self.finder.directory.take(chain, card, source);
        if let Some((old, new)) = old.zip(self.finder.directory.chain.as_ref()) {
            self.reader.follow_chain(&old, new);
        }
        is_news
    }

    /// Each stream with each tenure after `tenure` that has signed one of its heads.
    pub fn served_after(&self, tenure: u32) -> BTreeSet<(StreamId, u32)> {
        let signers = self.reader.heads.all().map(|kept| (kept.head.stream, kept.tenure()));
        signers.filter(|(_, signer)| *signer > tenure).collect()
    }
}

impl Group {
    /// Verifies what `source` sent, and keeps what is new.
    pub(crate) fn learn<'a>(
        &self,
        part: &ChainPart,
        source: impl Into<Option<&'a Arc<Link>>>,
    ) -> Result<(), Fault> {
        let (source, mut knowledge) = (source.into(), self.knowledge());
        let ours = knowledge.finder.directory.chain.clone();
        let rival = ours.as_ref().and_then(|ours| ours.rival(part));
        let (ours, rival) = match ours.zip(rival) {
            Some((ours, rival)) if ours.contest(&rival) == Contest::Loses => {
                knowledge.finder.directory.has_beaten(&rival).then_some(()).ok_or(Fault::Behind)?;
                drop(knowledge);
                self.announce_change();
                return Ok(());
            }
            Some((ours, rival)) if ours.contest(&rival) == Contest::Undecided => (ours, rival),
            winner => {
                let better = match winner {
                    Some((_, winner)) => Some(winner),
                    None => knowledge.finder.directory.longer(self.id(), part)?,
                };
                let is_news = knowledge.take(better, part.card.as_ref(), source);
                knowledge.finder.directory.share_card(self.client());
                drop(knowledge);
                is_news.then(|| self.announce_change());
                return Ok(());
            }
        };
        let signer = ours.last_shared(&rival);
        let evidence = ours.evidence_against(&rival);
        let is_wanted =
            knowledge.finder.directory.wanted.is_some_and(|wanted| rival.goes_on_from(wanted));
        let is_disowned = source.is_some_and(|source| source.server() == ours.current().server);
        let is_taken =
            (is_wanted || is_disowned) && knowledge.served_after(signer.number).is_empty();
        let is_sought = knowledge.finder.directory.wanted.is_some();
        if is_taken {
            knowledge.take(Some(rival), part.card.as_ref(), source);
        } else if let Some(card) = part.card.as_ref().filter(|_| is_sought) {
            // The rival may lead to the link's record.
            knowledge.finder.directory.add_hint(card.value.hint.clone());
        }
        drop(knowledge);
        self.announce_change();
        // Where a loss has raced another record, nobody is at fault.
        let fault = evidence.map(|evidence| Fault::Forked(Box::new(evidence)));
        fault.iter().for_each(|fault| self.note_incident(signer.server, fault));
        let fault = fault.unwrap_or(Fault::Behind);
        if is_taken { Ok(()) } else { Err(fault) }
    }

    /// Makes sure that requests go to no tenure before the link's, and to none on another branch.
    pub(crate) async fn follow_link(&self, link: &InviteLink) -> Result<(), Error> {
        self.finder().invite = link.invites.first().map(|(_, secret)| secret.clone());
        let is_followed = {
            let directory = &mut self.finder().directory;
            // The link that this group was made from may have been false.
            if directory.usable().is_none() {
                directory.least_tenure = directory.least_tenure.min(link.tenure);
                directory.want(link.last);
            }
            directory.tenure() >= link.tenure && directory.lacking(link.last) == directory.wanted
        };
        if !is_followed {
            Box::pin(self.search_by(link)).await?;
        }
        link.hints.iter().for_each(|hint| self.add_hint(hint.clone()));
        Ok(())
    }

    /// Anyone can write a link, so the search runs on a copy of what is known. Only its chain and
    /// card are taken, and a rival branch only if its authority has answered.
    async fn search_by(&self, link: &InviteLink) -> Result<(), Error> {
        let blank = self.state().without_heads();
        let copy = self.client().restore(GroupState { least_tenure: link.tenure, ..blank });
        copy.want(link);
        link.hints.iter().for_each(|hint| copy.add_hint(hint.clone()));
        let reached = copy.probe().await;
        copy.take_incidents().iter().for_each(|it| self.note_incident(it.server, &it.fault));
        if let GroupState { chain: Some(chain), card, .. } = copy.state()
            && (reached.is_ok() || self.chain().is_none_or(|ours| ours.fork(&chain).is_none()))
        {
            self.change_to(chain, card)?;
        }
        reached.map(drop)
    }

    pub(crate) fn want(&self, link: &InviteLink) {
        self.finder().directory.want(link.last);
    }

    /// Follows `chain`, unless the one known goes further on the same branch. If that means giving
    /// up what another branch has served, the user is told once.
    pub(crate) fn change_to(&self, chain: Chain, card: Option<Signed<Card>>) -> Result<(), Error> {
        let mut knowledge = self.knowledge();
        let ours = knowledge.finder.directory.chain.clone();
        let contest = ours.as_ref().map_or(Contest::Longer, |ours| ours.contest(&chain));
        let ours = ours.filter(|_| contest == Contest::Undecided);
        let proof = ours.as_ref().and_then(|ours| ours.evidence_against(&chain));
        let signer = ours.as_ref().filter(|_| proof.is_some()).map(|ours| ours.last_shared(&chain));
        let lost = signer.map(|signer| knowledge.served_after(signer.number));
        let chain = (contest.is_better() || ours.is_some()).then_some(chain);
        knowledge.take(chain, card.as_ref(), None);
        // Nothing is left to show how much of what was delivered the two branches share.
        lost.iter()
            .flatten()
            .for_each(|&(stream, tenure)| knowledge.reader.rewind(stream, tenure, 0));
        drop(knowledge);
        self.announce_change();
        match proof.filter(|_| lost.is_some_and(|lost| !lost.is_empty())) {
            Some(evidence) => Err(Error::Forked(Box::new(evidence))),
            None => Ok(()),
        }
    }
}
