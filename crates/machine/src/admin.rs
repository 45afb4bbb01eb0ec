//! Carries out the operator's [rulings](crate::rulings), and says what they forbid.

use guildhall_protocol::{Block, Blocked, GroupId, Hash, Problem, PublicKey, Time};

use crate::{AdminStep, Changes, Due, LogTime, Outcome, Ruling, Subject, TenureId, View, Write};

impl View {
    fn check(&self, subject: Subject, what: Blocked) -> Result<(), Problem> {
        let ruling = self.rulings.get(&subject);
        ruling.map_or(Ok(()), |it| Err(Problem::Blocked(Block { what, reason: it.note.clone() })))
    }

    pub fn check_user(&self, user: PublicKey) -> Result<(), Problem> {
        self.check(Subject::BlockedUser(user), Blocked::User)
    }

    pub fn check_group(&self, group: GroupId) -> Result<(), Problem> {
        self.check(Subject::BlockedGroup(group), Blocked::Group)
    }

    pub fn check_undeleted(&self, tenure: TenureId) -> Result<(), Problem> {
        self.check(Subject::Deleted(tenure), Blocked::DeletedGroup)
    }

    /// Fails if the group or the user is blocked.
    pub fn check_member(&self, group: GroupId, user: PublicKey) -> Result<(), Problem> {
        self.check_group(group).and_then(|()| self.check_user(user))
    }

    pub fn check_authors(&self, group: GroupId, writes: &[Write]) -> Result<(), Problem> {
        self.check_group(group)?;
        writes.iter().try_for_each(|write| self.check_user(write.addressed.entry.author))
    }

    /// Whether the tenure's tails go on.
    pub fn publishes(&self, id: TenureId) -> bool {
        self.groups.get(&id).is_some_and(|group| group.tenure.governs())
            && self.check_group(id.group).is_ok()
    }

    /// Whether this server acts as the home of `user`.
    pub fn is_home_of(&self, user: &PublicKey) -> bool {
        self.accounts.has(user) && self.check_user(*user).is_ok()
    }

    fn is_live_token(&self, token: Hash, now: Time) -> bool {
        let terms = self.rulings.get(&Subject::Token(token)).and_then(|ruling| ruling.token);
        terms.is_some_and(|terms| terms.used < terms.uses && now <= terms.expires)
    }

    /// Whether a token that has uses left has expired.
    pub fn token_due(&self, token: Hash, time: &LogTime) -> Due {
        let Some(&Ruling { since, token: Some(terms), .. }) =
            self.rulings.get(&Subject::Token(token))
        else {
            return Due::Yes;
        };
        let life_s = terms.expires.saturating_sub(since).saturating_add(1);
        if terms.used < terms.uses { time.due(since, life_s) } else { Due::Yes }
    }

    pub fn has_live_token(&self, now: Time) -> bool {
        let mut tokens = self.rulings.range(Subject::Token(Hash::ZERO)..);
        tokens.any(|it| matches!(*it.0, Subject::Token(token) if self.is_live_token(token, now)))
    }

    /// The blocks and exemptions of users that only one of two views has.
    pub fn users_ruled_otherwise(&self, other: &Self) -> Vec<Subject> {
        let all = self.rulings.keys().chain(other.rulings.keys()).copied();
        all.filter(|it| matches!(it, Subject::BlockedUser(_) | Subject::Exempt(_)))
            .filter(|it| self.rulings.contains_key(it) != other.rulings.contains_key(it))
            .collect()
    }

    /// Has rulings on the same users as `first`, the view that lists go by.
    pub fn take_users_rulings(&mut self, first: &Self) {
        for subject in self.users_ruled_otherwise(first) {
            self.rule(subject, first.rulings.get(&subject).cloned(), &mut Changes::default());
        }
    }

    /// `None` if the token is not live. Only a new account uses it.
    pub(super) fn register_with_token(
        &mut self,
        (user, handle): (PublicKey, String),
        token: Hash,
    ) -> Option<Outcome> {
        let is_new = !self.accounts.has(&user);
        (!is_new || self.is_live_token(token, self.time)).then_some(())?;
        let outcome = self.register(user, handle);
        if is_new && matches!(outcome, Outcome::Done) {
            self.rulings.get_mut(&Subject::Token(token))?.token.as_mut()?.used += 1;
        }
        Some(outcome)
    }

    pub(super) fn admin_step(&mut self, step: AdminStep, changes: &mut Changes) -> Outcome {
        match step {
            AdminStep::Rule(subjects, ruling) => {
                subjects.into_iter().for_each(|it| self.rule(it, ruling.clone(), changes));
            }
            AdminStep::DeleteGroup { group, anyway } => {
                return self.delete_group(group, anyway, changes);
            }
            AdminStep::DeleteAccounts(accounts) => {
                for (user, handle) in accounts {
                    self.unregister(user, &handle, self.closing_key(user));
                }
            }
        }
        Outcome::Done
    }

    fn rule(&mut self, subject: Subject, ruling: Option<Ruling>, changes: &mut Changes) {
        match (ruling, subject) {
            // A command that is applied twice must not give a token its uses back.
            (Some(ruling), Subject::Token(_)) => _ = self.rulings.entry(subject).or_insert(ruling),
            (Some(ruling), _) => _ = self.rulings.insert(subject, ruling),
            (None, _) => _ = self.rulings.remove(&subject),
        }
        match subject {
            Subject::BlockedGroup(id) => changes.phases.extend(self.held(id).map(|it| it.id())),
            Subject::BlockedUser(user) => {
                let joined = self.groups.values().filter(|group| group.member(&user).is_some());
                changes.readers.extend(joined.map(|group| (group.id(), user)));
            }
            Subject::Replaced(user, recovery, _) => self.keep_last_replacement(user, recovery),
            _ => {}
        }
    }

    fn delete_group(&mut self, group: GroupId, anyway: bool, changes: &mut Changes) -> Outcome {
        let Some(block) = self.rulings.get(&Subject::BlockedGroup(group)).cloned() else {
            return Outcome::Rejected;
        };
        let tenures = Vec::from_iter(self.held(group).map(|it| it.tenure.clone()));
        if !anyway && tenures.iter().any(|it| it.outgoing().is_some() || it.incoming().is_some()) {
            return Outcome::NotNow;
        }
        for tenure in tenures {
            self.erase(tenure.id, changes);
            let ruling = Ruling { since: self.time, ..block.clone() };
            self.rulings
                .extend((!tenure.is_copy()).then_some((Subject::Deleted(tenure.id), ruling)));
        }
        Outcome::Done
    }
}
