//! Polls each row of one log whenever its group, or what it has heard, has changed.

use std::collections::BTreeSet;
use std::mem::{discriminant, replace, take};
use std::sync::Arc;

use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD};
use guildhall_machine::{Group, HolderRow, LeaseStep, Phase, StandbyRow, View, diff};
use guildhall_protocol::{Chain, GroupId, Hint, Time};
use guildhall_replica::Shard;
use guildhall_replica::lease_round::Subject;
use guildhall_tenure::lease::{LeaseId, Output, Party, Question, Seat, StandbyInput};
use tokio::time::sleep;

use super::calls::{SILENCE_MAX, keep_calling};
use super::log;
use crate::Authority;
use crate::lease_lines::{Table, Way, way_of};

/// Rows that are polled between two pauses for other work.
const POLLED_AT_ONCE: usize = 256;

/// What a group's rows want.
#[derive(Default)]
struct Wishes {
    questions: Vec<(Way, LeaseId, Subject, Question<Hint>)>,
    steps: Vec<LeaseStep>,
}

impl Wishes {
    fn add<Input>(
        &mut self,
        (id, subject, other): (LeaseId, Subject, Option<&Hint>),
        outputs: Vec<Output<Hint, Input>>,
        step: impl Fn(GroupId, LeaseId, Input) -> LeaseStep,
    ) {
        for output in outputs {
            match output {
                Output::Ask(party, question) => {
                    let way =
                        way_of(party.as_ref(), other).map(|(role, hint)| (role, hint.clone()));
                    self.questions.extend(way.map(|way| (way, id, subject, question)));
                }
                Output::Store(input) => self.steps.push(step(subject.0, id, input)),
            }
        }
    }
}

/// Whether two states of a tenure are alike in all that its rows go by. Most commits leave that so.
fn is_alike(old: &Group, new: &Group) -> bool {
    let facts = |group: &Group| {
        let tenure = &group.tenure;
        (tenure.chain.last(), discriminant(&tenure.phase), tenure.incoming().map(|it| it.ready))
    };
    facts(old) == facts(new)
        && old.tenure.standby() == new.tenure.standby()
        && old.tenure.source() == new.tenure.source()
        && old.homes.shares_rows_with(&new.homes)
}

fn changed_groups(old: &View, new: &View) -> BTreeSet<GroupId> {
    let (before, after) = (&old.leases, &new.leases);
    let has_row =
        |group: &GroupId| after.holders.contains_key(group) || after.standbys.contains_key(group);
    let tenures = diff(&old.groups, &new.groups).filter(|(id, old, new)| {
        (has_row(&id.group) || new.is_some_and(|it| it.tenure.standby().is_some()))
            && old.zip(*new).is_none_or(|(old, new)| !is_alike(old, new))
    });
    let mut groups = BTreeSet::from_iter(tenures.map(|(id, ..)| id.group));
    groups.extend(diff(&old.directory, &new.directory).map(|it| *it.0).filter(has_row));
    groups.extend(diff(&before.holders, &after.holders).map(|it| *it.0));
    groups.extend(diff(&before.standbys, &after.standbys).map(|it| *it.0));
    groups
}

/// Runs on every replica. Each asks for itself, and the leader stores what follows from the answers.
pub async fn follow_rows(authority: Arc<Authority>, shard: Shard) {
    let (lines, number) = (&authority.lines, usize::from(shard.log.status().number));
    let (mut leads, mut phases) = (shard.log.leads(), shard.state.phases.subscribe());
    let (mut seen, mut setting, mut rescues) = (Arc::<View>::default(), None, BTreeSet::new());
    loop {
        let (view, is_leader) = (shard.view(), *leads.borrow_and_update());
        let mut groups = changed_groups(&seen, &view);
        seen = view.clone();
        let new_setting = {
            let mut table = lines.table.write();
            groups.append(&mut table.stale[number]);
            table.silent.retain(|_, found| found.age(&authority.replica.host) < 2 * SILENCE_MAX);
            Some((
                is_leader,
                authority.has_say(),
                authority.named_witness(),
                Vec::from_iter(table.silent.keys().cloned()),
            ))
        };
        if replace(&mut setting, new_setting) != setting {
            groups.extend(view.leases.holders.keys().chain(view.leases.standbys.keys()));
            let named = view.groups.values().filter(|it| it.tenure.standby().is_some());
            groups.extend(named.map(|it| it.id().group));
        }
        let rows = &view.leases.standbys;
        rescues.extend(groups.iter().filter(|it| rows.contains_key(*it)));
        rescues.retain(|group| rows.get(group).is_some_and(|it| it.standby.attempt().is_some()));
        groups.extend(rescues.iter().filter(|group| is_overdue(&rows[*group], shard.log.now())));
        drop(view);
        if !groups.is_empty() && authority.poll_rows(&shard, &groups, is_leader).await.is_none() {
            lines.table.write().stale[number].append(&mut groups);
            sleep(RETRY_MAX).await;
            continue;
        }
        tokio::select! {
            biased;
            () = lines.wakes[number].notified() => {}
            Ok(()) = phases.changed() => {}
            Ok(()) = leads.changed() => {}
            () = sleep(UPKEEP_PERIOD) => {}
        }
    }
}

fn is_overdue(row: &StandbyRow, now: Time) -> bool {
    now > row.ends
}

impl Authority {
    /// `None` if the log has failed it.
    async fn poll_rows(
        self: &Arc<Self>,
        shard: &Shard,
        groups: &BTreeSet<GroupId>,
        is_leader: bool,
    ) -> Option<()> {
        let (view, number) =
            (log::current(shard).await.ok()?, usize::from(shard.log.status().number));
        let mut steps = Vec::new();
        for groups in Vec::from_iter(groups).chunks(POLLED_AT_ONCE) {
            let mut new_lines = Vec::new();
            {
                let mut table = self.lines.table.write();
                // A row must be no older than what it has heard, so one with later news waits for its turn.
                for &&group in groups {
                    if !table.stale[number].contains(&group) {
                        let mut wishes = self.wishes(&table, (&view, shard.log.now()), group);
                        new_lines.extend(table.ask(group, take(&mut wishes.questions)));
                        steps.append(&mut wishes.steps);
                    }
                }
            }
            new_lines
                .into_iter()
                .for_each(|way| self.replica.spawn(keep_calling(self.clone(), way)));
            tokio::task::yield_now().await;
        }
        let steps = if is_leader { log::effective(&view, steps) } else { Vec::new() };
        if !steps.is_empty() {
            log::commit(shard, steps).await.ok()?;
            self.lines.wakes[number].notify_one();
        }
        Some(())
    }

    fn wishes(&self, table: &Table, (view, now): (&View, Time), group: GroupId) -> Wishes {
        let (mut wishes, leases) = (Wishes::default(), &view.leases);
        wishes.steps.extend([LeaseStep::Hold(group), LeaseStep::Leave(group)]);
        if let Some(row) = leases.holders.get(&group) {
            for held in view.held(group) {
                self.poll_holder(&mut wishes, table, held, row);
            }
        }
        let (row, known) = (leases.standbys.get(&group), view.directory.get(&group));
        // A row that has gone back to before its rescue would release the word.
        if let Some((row, known)) = row.zip(known).filter(|_| self.has_say()) {
            let authority = authority_of(view, group);
            let is_appointed = known.chain.appointment() == Some(row.appointment);
            let outputs = row.standby.poll(
                (is_appointed, seat_of(&known.chain)),
                table.heard(&self.replica.host, (row.id, authority)),
            );
            wishes.add((row.id, (group, row.appointment), authority), outputs, LeaseStep::Standby);
            let overdue = row.standby.attempt().filter(|_| is_overdue(row, now));
            wishes.steps.extend(
                overdue.map(|it| LeaseStep::Standby(group, row.id, StandbyInput::Cancel(it))),
            );
        }
        wishes
    }

    fn poll_holder(&self, wishes: &mut Wishes, table: &Table, group: &Group, row: &HolderRow) {
        let (tenure, terms) = (&group.tenure, row.holder.terms());
        let outputs = match &tenure.phase {
            _ if tenure.governs() => {
                let is_silent = |hint: &Hint| table.silent.contains_key(hint);
                let wanted = self.wanted_witness(group, terms.next.as_ref(), is_silent);
                let is_appointed = tenure.chain.appointment() == Some(row.appointment);
                let heard = table.heard(&self.replica.host, (row.id, Some(&row.standby)));
                let others = (&row.standby, wanted.as_ref());
                row.holder.poll(others, (is_appointed, seat_of(&tenure.chain)), heard)
            }
            // The lease must be here by the switch. Until the promise a home could time the copy by these calls.
            Phase::Incoming(copy) => {
                let witness = row.holder.third().cloned().filter(|_| copy.ready.is_some());
                let parties = [Party::Standby].into_iter().chain(witness.map(Party::Witness));
                parties.map(|party| Output::Ask(party, Question::Peek)).collect()
            }
            _ => return,
        };
        wishes.add(
            (row.id, (tenure.id.group, row.appointment), Some(&row.standby)),
            outputs,
            LeaseStep::Holder,
        );
    }
}

fn seat_of(chain: &Chain) -> Seat {
    let own = chain.tenures().iter().rev().take_while(|it| it.server == chain.current().server);
    own.last().map_or(0, |it| it.number)
}

/// `server`, at the addresses that it has last given if it governs `group`.
pub fn addresses_now<'a>(view: &'a View, group: GroupId, server: &'a Hint) -> &'a Hint {
    authority_of(view, group).filter(|it| it.server == server.server).unwrap_or(server)
}

/// Where a standby calls the server of `group`.
pub fn authority_of(view: &View, group: GroupId) -> Option<&Hint> {
    let known = view.directory.get(&group)?;
    let sources = view.held(group).filter_map(|it| Some(&it.tenure.following.as_ref()?.source));
    known.hint().into_iter().chain(sources).find(|it| it.server == known.chain.current().server)
}
