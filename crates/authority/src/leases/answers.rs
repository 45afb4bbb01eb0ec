//! Answers another server's round, as its witness, its standby or its authority.

use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_machine::{
    Halt, LeaseStep, Leases, Phase, RULES_SET, TenureState, View, WITNESSED_MAX,
};
use guildhall_protocol::{Hint, Problem, PublicKey};
use guildhall_replica::lease_round::{Role, Round, Subject};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Floor, Load, Shard, bad_request};
use guildhall_tenure::lease::{
    Answer, HolderInput, LeaseId, Question, ROUND_MAX, Reply, StandbyInput, named,
};

use super::log;
use crate::Authority;

/// About what a step takes in a log.
const STEP_BYTES: usize = 256;

/// One question of a round.
struct Asked<'a> {
    role: Role,
    id: LeaseId,
    question: &'a Question<Hint>,
    /// None for a witness.
    subject: Option<Subject>,
    /// The log of its row.
    log: usize,
}

impl Asked<'_> {
    /// What it asks to have stored. `None` if `caller` is not known to be the one who may ask that.
    fn steps(
        &self,
        view: &View,
        (caller, own): (PublicKey, PublicKey),
        nonce: u64,
    ) -> Option<Vec<LeaseStep>> {
        let Self { id, question, .. } = *self;
        Some(match (self.role, question, self.subject) {
            (_, Question::Peek, _) => Vec::new(),
            (Role::Witness, Question::Renew { .. } | Question::Fence { .. }, _) => {
                vec![LeaseStep::Witness { id, nonce, question: question.clone() }]
            }
            (Role::Standby, Question::Terms { terms, .. }, Some((group, appointment))) => {
                let chain = &view.directory.get(&group)?.chain;
                let is_sound = terms.witnesses().all(Hint::within_limits);
                (chain.current().server == caller && is_sound).then_some(())?;
                let follow = LeaseStep::Follow { group, id, appointment, nonce };
                let follow = (chain.provisions().standby == Some(own)).then_some(follow);
                let asked = LeaseStep::Standby(group, id, StandbyInput::Asked(question.clone()));
                follow.into_iter().chain([asked]).collect()
            }
            (Role::Authority, Question::Fence { attempt, release, .. }, Some((group, _))) => {
                let row = view.leases.holders.get(&group)?;
                (row.standby.server == caller && !view.is_lease_in_handoff(group)).then_some(())?;
                // A held tenure may have forgotten a successor, which only a witness can stop.
                let is_whole = |it: &TenureState| {
                    it.governs() || matches!(it.phase, Phase::Halted(Halt::Failed(_)))
                };
                (attempt.is_none() || view.held(group).any(|it| is_whole(&it.tenure)))
                    .then_some(())?;
                let input = HolderInput::Fence { attempt: *attempt, release: release.clone() };
                vec![LeaseStep::Holder(group, id, input)]
            }
            _ => return None,
        })
    }

    /// `None` if there is no such row.
    fn answer(&self, view: &View) -> Option<Answer> {
        let Leases { holders, standbys, witnesses, .. } = &view.leases;
        Some(match (self.role, self.subject) {
            (Role::Witness, _) => witnesses.get(&self.id)?.answer(self.question),
            (Role::Standby, subject) => standbys
                .get(&subject?.0)
                .filter(|it| it.id == self.id)?
                .standby
                .answer(self.question),
            (Role::Authority, subject) => {
                holders.get(&subject?.0).filter(|it| it.id == self.id)?.holder.answer()
            }
        })
    }

    /// A server that has deleted its group signs nothing more for it, and needs no row to promise that.
    fn word_on_deleted(&self, view: &View, own: PublicKey) -> Option<Answer> {
        let (Role::Authority, Question::Fence { attempt, .. }) = (self.role, self.question) else {
            return None;
        };
        let known =
            view.directory.get(&self.subject?.0).filter(|it| it.chain.current().server == own)?;
        let is_gone = view.check_undeleted(known.tenure()).is_err()
            && view.held(known.chain.group()).next().is_none();
        is_gone.then(|| Answer::Words { attempts: Vec::from_iter(*attempt), are_binding: true })
    }
}

/// Anyone can make up a lease in a group's name, and that must hold no other server's restore.
fn name_authority(step: LeaseStep, authority: PublicKey) -> LeaseStep {
    match step {
        LeaseStep::Witness { id, nonce, question: question @ Question::Renew { .. } } => {
            LeaseStep::WitnessFor { authority, id, nonce, question }
        }
        other => other,
    }
}

impl Authority {
    pub(crate) async fn answer_round(
        self: &Arc<Self>,
        caller: PublicKey,
        round: Round,
    ) -> guildhall_replica::Answer<PeerFrame> {
        let (replica, Round { role, since, questions, subjects, ended }) = (&self.replica, round);
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        let is_witness = role == Role::Witness;
        if questions.len().max(ended.len()) > ROUND_MAX
            || subjects.len() != if is_witness { 0 } else { questions.len() }
        {
            return Err(bad_request("a round has too many questions, or not one group for each"));
        }
        // Until its start is recorded, its disks may be from before a handoff, a word or a rescue.
        self.check_recorded().await?;
        let asked = Vec::from_iter(questions.iter().enumerate().map(|(index, (id, question))| {
            let subject = subjects.get(index).copied();
            Asked {
                role,
                id: *id,
                question,
                subject,
                log: subject.map_or(0, |it| replica.config.log_of(it.0)),
            }
        }));
        let (servers, random) = ((caller, replica.config.key.public()), &replica.host.random);
        let store = async |(number, shard): (usize, &Shard)| {
            let view = log::current(shard).await?;
            let own = asked.iter().filter(|it| it.log == number);
            let steps = own.filter_map(|it| it.steps(&view, servers, random.below(u64::MAX)));
            let ends = ended
                .iter()
                .filter(|_| is_witness)
                .map(|(id, question)| LeaseStep::End(*id, question.clone()));
            let mut steps = log::effective(&view, steps.flatten().chain(ends).collect());
            // The rows that there are must go on working, and take no more room.
            let booking = match steps.len() {
                0 => None,
                count => replica.space.book(Floor::Additions, count * STEP_BYTES).await.ok(),
            };
            if is_witness && (booking.is_none() || !self.may_witness_more(&view, caller)) {
                steps.retain(|it| !matches!(it, LeaseStep::Witness { id, .. } if !view.leases.witnesses.contains_key(id)));
            }
            if shard.log.switched_on() >= RULES_SET {
                steps = steps.into_iter().map(|it| name_authority(it, caller)).collect();
            }
            let is_word = |it: &LeaseStep| {
                matches!(
                    it,
                    LeaseStep::Witness { question: Question::Fence { attempt: Some(_), .. }, .. }
                )
            };
            let (has_word, has_news) = (steps.iter().any(is_word), !steps.is_empty());
            log::commit(shard, steps).await.map(|()| {
                // A row that has changed may have a question of its own.
                has_news.then(|| self.lines.wakes[number].notify_one());
                has_word
            })
        };
        let logs = replica.shards.iter().take(if is_witness { 1 } else { usize::MAX });
        let words =
            try_join_all(logs.enumerate().map(store)).await.or(Err(Problem::Unavailable))?;
        if words.contains(&true) {
            self.record_now();
        }
        let (views, version, changed) = {
            let mut answering = self.answering.lock();
            let views = Vec::from_iter(replica.shards.iter().map(Shard::view));
            answering.move_to(&views);
            (views, answering.journal.version(), since.and_then(|it| answering.journal.since(it)))
        };
        let answer = |asked: &Asked<'_>| {
            let view = &views[asked.log];
            let (answer, steps) = (
                asked.answer(view).or_else(|| asked.word_on_deleted(view, servers.1)),
                asked.steps(view, servers, 0),
            );
            let is_taken = (answer.is_some() || *asked.question == Question::Peek)
                && steps.is_some_and(|steps| log::effective(view, steps).is_empty());
            (answer.unwrap_or(Answer::Abstain), is_taken)
        };
        let (answers, first) = (asked.iter().map(answer).collect(), &replica.shards[0].log);
        let time = first.unconfirmed_time().is_none().then(|| first.now());
        Ok(PeerFrame::Leases(Reply { version, changed, answers, time }))
    }

    /// See [`guildhall_replica::peer::PeerRequest::OtherLease`].
    pub(crate) async fn other_lease(
        &self,
        caller: PublicKey,
        group: guildhall_protocol::GroupId,
        records: u32,
    ) -> guildhall_replica::Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = log::current(&self.replica.shards[0]).await?;
        let mut rows = view
            .leases
            .witnesses
            .range(named(guildhall_machine::lease_names(group, records as usize)));
        let is_there = rows.any(|(id, row)| row.threatens() && view.may_be_lease_of(*id, caller));
        Ok(if is_there { PeerFrame::Yes } else { PeerFrame::No })
    }

    /// Anyone may name this server as a witness. Half of the room is kept for servers whose groups it knows.
    fn may_witness_more(&self, first: &View, caller: PublicKey) -> bool {
        let knows = |shard: &Shard| shard.view().directory.at(caller).next().is_some();
        first.leases.witnesses.len() < WITNESSED_MAX / 2 || self.replica.shards.iter().any(knows)
    }
}
