//! Sends each command to the step that carries it out, and holds the small steps.

use std::sync::Arc;

use guildhall_protocol::{GroupId, Hash, PublicKey, Salt, SecretKey, Time};

use crate::format::Rule;
use crate::{
    Changes, Command, Group, Halt, Known, LostKey, Outcome, Phase, TenureId, TenureState, View,
};

/// Groups in one log's directory. Beyond this, new ones are looked up each time.
const DIRECTORY_GROUPS_MAX: usize = 200_000;

impl View {
    pub fn apply(&mut self, time: Time, command: Command, changes: &mut Changes) -> Outcome {
        self.note_beginning(time);
        self.time = time;
        self.begin_dating_erasures();
        if self.rules().has(Rule::Ancestry) {
            self.lineage = self.lineage.begun(&self.groups);
        }
        let outcome = match command {
            Command::Write { tenure, writes, salt } => {
                self.write(tenure, (writes, None), salt, changes)
            }
            Command::WriteWithContact { tenure, writes, salt, contact } => {
                self.write(tenure, (writes, Some(contact)), salt, changes)
            }
            Command::Expire { tenure, stream, before, cited, salt } => {
                self.expire(tenure, stream, (before, cited), salt, changes)
            }
            Command::Sweep { tenure, circles } => self.sweep(tenure, &circles, false, changes),
            Command::ExpireCircles { tenure, circles, salt } => {
                self.expire_circles(tenure, &circles, salt, changes)
            }
            Command::SweepByRoll { tenure, circles, roll } => {
                self.sweep_by_roll(tenure, &circles, roll, changes)
            }
            Command::SweepConfirmed { tenure, circles } => {
                self.sweep(tenure, &circles, true, changes)
            }
            Command::Homes { tenure, step } => self.home_step(tenure, step, changes),
            Command::Withdraw { tenure, withdrawal } => self.withdraw(tenure, &withdrawal),
            Command::Found { known, key } => self.found(known, key),
            Command::Sleep(step) => Some(self.sleep_step(step)),
            Command::Emptied(is_emptied) => Some(self.set_emptied(is_emptied)),
            Command::Restarted { branch, term, salt, keeps_leases } => {
                self.restarted((branch, term), salt, keeps_leases, changes)
            }
            Command::Tick => Some(Outcome::Done),
            Command::TimeConfirmed => Some(self.confirm_outages()),
            Command::MarkHold => {
                if self.ticks.is_blank() {
                    Arc::make_mut(&mut self.ticks).settle(1);
                }
                Some(Outcome::Done)
            }
            Command::Ticked { run } => {
                let rules = [Rule::OnlyHoldsSettleTicks, Rule::BeginningsRise];
                let rules = rules.map(|rule| self.rules().has(rule));
                Arc::make_mut(&mut self.ticks).tick(run, time, rules.into());
                Some(Outcome::Done)
            }
            Command::Witnessed(ticks) => {
                let rules = [Rule::BeginningsRise, Rule::ProvisionalTicksApart];
                let rules = rules.map(|rule| self.rules().has(rule)).into();
                let witnessed = &mut Arc::make_mut(&mut self.ticks).witnessed;
                ticks.into_iter().for_each(|tick| witnessed.keep_by(tick, rules));
                Some(Outcome::Done)
            }
            Command::ListWitnesses { old, new } => {
                let is_due = self.witnesses == old || self.witnesses == new;
                is_due.then(|| self.witnesses = new).map(|()| Outcome::Done)
            }
            Command::StoodIn { run } => Some(self.stood_in(run)),
            Command::WentBack { since, shown } => Some(self.went_back(since, shown, changes)),
            Command::Alarm { count, shown } => Some(self.alarm(count, shown, changes)),
            Command::Learn(known) => Some(self.learn(known, changes)),
            Command::ChangeBranch { known, left } => self.change_branch(known, left, changes),
            Command::Reopen { known, key, salt } => {
                self.reopen(known, (key, salt), <_>::default(), false, changes)
            }
            Command::Rescue { attempt: Some(attempt), known, .. }
                if !self.is_rescuing(known.chain.group(), attempt) =>
            {
                None
            }
            Command::DeclareLoss { known, key, salt, missing, keys } => {
                let group = known.chain.group();
                let outcome = self.reopen(known, (key, salt), missing, false, changes);
                outcome.inspect(|_| self.after_loss(group, keys, salt, changes))
            }
            Command::Rescue { is_time_agreed, known, key, salt, missing, keys, .. } => {
                let group = known.chain.group();
                let outcome = self.reopen(known, (key, salt), missing, is_time_agreed, changes);
                outcome.inspect(|_| self.after_loss(group, keys, salt, changes))
            }
            Command::Leases { branch, steps } => {
                self.lease_steps(branch, steps);
                Some(Outcome::Done)
            }
            Command::CatchUp { tenure, runs, is_whole } => self.catch_up(tenure, runs, is_whole),
            Command::Veil { tenure } => self.veil(tenure, changes),
            Command::Beat(step) => self.take_beat(step),
            Command::StoreLoss(loss) => self.store_loss(loss, changes),
            Command::BeginLoss { group, record, salt, missing, keys } => {
                let outcome = self.begin_loss((group, record), salt, missing, changes);
                outcome.inspect(|_| self.after_loss(group, keys, salt, changes))
            }
            Command::Withhold { tenure, rows } => self.withhold(tenure, &rows),
            Command::StripNames { tenure, slots } => self.strip_names(tenure, &slots),
            Command::DropRival { group, last } => self.drop_rival(group, last),
            Command::Amend { tenure, amendment } => self.amend(tenure, amendment, changes),
            Command::Certify { tenure, user, certificate, salt } => {
                self.certify(tenure, (user, certificate), salt, changes)
            }
            Command::Appoint { tenure, amendment, standby, salt } => {
                self.appoint(tenure, (amendment, standby), salt, changes)
            }
            Command::Register { user, handle } => Some(self.register(user, handle)),
            Command::RegisterWithToken { user, handle, token } => {
                self.register_with_token((user, handle), token)
            }
            Command::Placed { place, order } => self.obey(place, order, changes),
            Command::Admin(step) => Some(self.admin_step(step, changes)),
            Command::KeyRows(steps) => Some(self.key_steps(steps)),
            Command::Deposit(vault) => Some(self.deposit(&vault)),
            Command::Unregister { user, handle, key } => Some(self.unregister(user, &handle, key)),
            Command::Halt { tenure, halt } => self.halt(tenure, halt, changes),
            Command::Source { tenure, attempt, step } => {
                self.source_step(tenure, attempt, step, changes)
            }
            Command::Target { tenure, attempt, step } => {
                // So is the text or the key in a step that came too late.
                let outcome = self.target_step(tenure, attempt, step, changes);
                self.erasures += u64::from(!matches!(outcome, Some(Outcome::Done)));
                outcome
            }
        };
        outcome.unwrap_or(Outcome::NotNow)
    }

    fn after_loss(
        &mut self,
        group: GroupId,
        keys: Vec<LostKey>,
        salt: Salt,
        changes: &mut Changes,
    ) {
        self.lease_after_loss(group);
        self.certify_lost(group, keys, salt, changes);
    }

    /// `None` unless the tenure still governs. One that was released meanwhile signs nothing more,
    /// and its successor cannot begin without its seals.
    fn halt(&mut self, id: TenureId, halt: Halt, changes: &mut Changes) -> Option<Outcome> {
        (!self.rules().has(Rule::HaltsEnd) || self.groups.get(&id)?.tenure.governs())
            .then_some(())?;
        self.set_phase(id, Phase::Halted(halt), changes)
    }

    /// `None` if the charter has founded a group already.
    fn found(&mut self, known: Known, key: SecretKey) -> Option<Outcome> {
        let id = TenureId { group: known.chain.group(), number: 0 };
        if self.directory.founded_by(known.chain.charter()).is_some() {
            return None;
        }
        let tenure = TenureState::new(id, 0, known.chain.clone(), key, Phase::Serving);
        self.groups.insert(id, Arc::new(Group::new(tenure)));
        self.directory.insert(id.group, Arc::new(known));
        Some(Outcome::Done)
    }

    pub fn register(&mut self, user: PublicKey, handle: String) -> Outcome {
        match self.accounts.handles().get(&handle) {
            Some(holder) if *holder == user => return Outcome::Done,
            None if !self.accounts.has(&user) => {}
            _ => return Outcome::Rejected,
        }
        Arc::make_mut(&mut self.accounts).insert(user, handle);
        Outcome::Done
    }

    /// Files a chain. A tenure that governs here and lacks some of its records stands down, and one
    /// that yields to a rival stops.
    pub fn learn(&mut self, known: Known, changes: &mut Changes) -> Outcome {
        let (group, last) = (known.chain.group(), known.tenure());
        let has_disputes = self.rules().has(Rule::Disputes);
        let known = match self.directory.get(&group) {
            Some(old) if has_disputes => old.improved_by(&known),
            Some(old) => old.moved_by(&known),
            None => Some(known).filter(|_| {
                self.directory.len() < DIRECTORY_GROUPS_MAX || self.groups.contains_key(&last)
            }),
        };
        let Some(known) = known else {
            // The command that calls this may have begun a tenure, or changed the branch.
            if let Some(filed) = self.directory.get(&group).filter(|_| has_disputes).cloned() {
                self.halt_outdone(&filed, changes);
                self.review_stored_loss(&filed, changes);
            }
            return Outcome::Done;
        };
        self.halt_outdone(&known, changes);
        if has_disputes {
            self.forget_offers_on_left_branch(&known);
            self.review_stored_loss(&known, changes);
        }
        if known.chain.provisions().standby.is_some() && self.groups.contains_key(&last) {
            changes.phases.insert(last);
        }
        self.directory.insert(group, Arc::new(known));
        self.end_appointment(group, changes);
        Outcome::Done
    }

    /// `None` if a tenure that began here is on the branch to be left, which is then known to be
    /// the one that went on. A released one shows no such thing: its target may never have begun.
    fn change_branch(
        &mut self,
        known: Known,
        left: Hash,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let group = known.chain.group();
        let tenure = |number| TenureId { group, number };
        let mut held = self.groups.range(tenure(0)..=tenure(u32::MAX)).map(|(_, it)| &it.tenure);
        let may_leave = |held: &TenureState| {
            held.is_copy()
                || self.rules().has(Rule::Disputes) && matches!(held.phase, Phase::Released { .. })
        };
        if held.any(|held| !may_leave(held) && held.chain.fork(&known.chain).is_some()) {
            return None;
        }
        if let Some(filed) = self.directory.get(&group).filter(|filed| filed.chain.has(left)) {
            let rival_loss = filed.rival_loss.max(filed.chain.current().loss);
            self.directory.insert(group, Arc::new(Known { rival_loss, ..known.clone() }));
        }
        Some(self.learn(known, changes))
    }
}
