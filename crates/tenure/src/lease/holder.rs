//! The authority's row.

use serde::{Deserialize, Serialize};

use super::{Answer, Attempt, Heard, Output, Party, Question, Seat, Standing, Terms};

/// Does not change while the group is being handed off, and goes to the target as it is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder<W> {
    terms: Terms<W>,
    standing: Standing,
    /// A standby of another release stores no witness, and rescues a server that it cannot reach without
    /// anybody's word. Until the standby keeps these rules, the authority must reach it or this server.
    /// That is the standby itself, once it is known to be such a one.
    lookout: Option<W>,
}

/// What changes a [`Holder`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HolderInput<W> {
    /// Begins a change of witness.
    Want(Option<W>),
    /// The standby has stored the terms with this serial.
    Rely(u32),
    /// The standby has stored other terms with this serial, which this server has forgotten.
    Overtake(u32),
    /// Names the lookout, or ends the need for one.
    Watch(Option<W>),
    /// The chain has ended the appointment.
    Dismiss,
    /// Another server has stored that.
    Lift,
    /// From the standby's [`Question::Fence`].
    Fence { attempt: Option<Attempt>, release: Vec<Attempt> },
    /// A person has said to go on without the others, at the risk of a fork.
    Waive,
}

/// Until the standby has stored a witness there is none, and no rescue can be sure that this server has stopped.
impl<W: PartialEq> Default for Holder<W> {
    fn default() -> Self {
        Self { terms: Terms::NONE, standing: Standing::Serving, lookout: None }
    }
}

impl<W: Clone + PartialEq> Holder<W> {
    /// The witnesses that it relies on, or is about to.
    pub fn terms(&self) -> &Terms<W> {
        &self.terms
    }

    /// The server that keeps the group served while its standby is silent. With none it needs neither.
    pub fn third(&self) -> Option<&W> {
        self.terms.witness.as_ref().or(self.lookout.as_ref())
    }

    /// Whether the authority may sign now.
    pub fn may_sign(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> bool {
        let counts = if self.terms.witness.is_some() { Heard::renews } else { Heard::has_answered };
        let renews = |party| heard(party).is_some_and(counts);
        !matches!(self.standing, Standing::Fenced(_))
            && self.third().is_none_or(|it| renews(Party::Witness(it)) || renews(Party::Standby))
    }

    /// Whether it has given its word for a rescue, or was last refused a lease because of one.
    pub fn knows_of_rescue(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> bool {
        let mut parties = self.terms.witnesses().map(Party::Witness).chain([Party::Standby]);
        matches!(self.standing, Standing::Fenced(_))
            || parties.any(|party| heard(party).is_some_and(|it| it.answer == Answer::Refused))
    }

    /// The row after `input`, or `None` if it is over, and the group needs no lease.
    pub fn handle(mut self, input: HolderInput<W>) -> Option<Self> {
        let Terms { serial, witness, next } = self.terms.clone();
        let after =
            |serial: u32, witness, next| Terms { serial: serial.saturating_add(1), witness, next };
        match (input, self.standing) {
            (HolderInput::Want(wanted), Standing::Serving) if wanted != next => {
                self.terms = after(serial, witness, wanted);
            }
            (HolderInput::Rely(stored), Standing::Serving)
                if stored == serial && witness != next =>
            {
                self.terms = after(serial, next.clone(), next);
            }
            (HolderInput::Overtake(stored), Standing::Serving) if stored >= serial => {
                self.terms = after(stored, witness, next);
            }
            (HolderInput::Watch(lookout), Standing::Serving) => self.lookout = lookout,
            (HolderInput::Dismiss, Standing::Serving) => self.standing = Standing::Dismissing,
            (HolderInput::Lift | HolderInput::Waive, Standing::Dismissing) => return None,
            (HolderInput::Fence { attempt: Some(attempt), .. }, Standing::Serving) => {
                self.standing = Standing::Fenced(attempt);
            }
            (HolderInput::Fence { attempt, release }, Standing::Fenced(word))
                if release.contains(&word) =>
            {
                self.standing = attempt.map_or(Standing::Serving, Standing::Fenced);
            }
            (HolderInput::Waive, _) => {
                (self.terms, self.standing) = (after(serial, None, None), Standing::Serving);
                self.lookout = None;
            }
            _ => {}
        }
        Some(self)
    }

    /// What it says to the standby.
    pub fn answer(&self) -> Answer {
        let attempts = match self.standing {
            Standing::Fenced(attempt) => vec![attempt],
            _ => Vec::new(),
        };
        Answer::Words { attempts, are_binding: true }
    }

    /// For a server that governs the group, and would have `wanted` as its witness. It `is_appointed`
    /// until the chain ends the appointment.
    pub fn poll(
        &self,
        (standby, wanted): (&W, Option<&W>),
        (is_appointed, seat): (bool, Seat),
        heard: impl Fn(Party<&W>) -> Option<Heard<W>>,
    ) -> Vec<Output<W, HolderInput<W>>> {
        let (terms, standing) = (self.terms.clone(), self.standing);
        let echo = |party| heard(party).and_then(Heard::echo);
        let question = Question::Terms { terms, standing, echo: echo(Party::Standby) };
        let mut outputs = vec![Output::Ask(Party::Standby, question)];
        for witness in self.terms.witnesses() {
            let question = Question::Renew { standing, echo: echo(Party::Witness(witness)), seat };
            outputs.push(Output::Ask(Party::Witness(witness.clone()), question));
        }
        let others = wanted.into_iter().chain(self.lookout.iter().filter(|it| Some(*it) != wanted));
        for other in others.filter(|other| self.terms.witnesses().all(|it| it != *other)) {
            outputs.push(Output::Ask(Party::Witness(other.clone()), Question::Peek));
        }
        let input = match standing {
            Standing::Serving if is_appointed => self
                .change_of_lookout(standby, wanted, &heard)
                .or_else(|| self.change_of_witness(wanted, heard)),
            Standing::Serving => Some(HolderInput::Dismiss),
            Standing::Dismissing => self.is_dismissal_stored(heard).then_some(HolderInput::Lift),
            Standing::Fenced(_) => None,
        };
        outputs.extend(input.map(Output::Store));
        outputs
    }

    fn change_of_lookout(
        &self,
        standby: &W,
        wanted: Option<&W>,
        heard: impl Fn(Party<&W>) -> Option<Heard<W>>,
    ) -> Option<HolderInput<W>> {
        let may_be_foreign = match heard(Party::Standby) {
            Some(Heard { answer: Answer::Renewed(_), .. }) => {
                return self.lookout.as_ref().map(|_| HolderInput::Watch(None));
            }
            Some(Heard { answer: Answer::Foreign, is_fresh: true, .. }) => {
                let is_new = self.terms.witness.is_none() && self.lookout.as_ref() != Some(standby);
                return is_new.then(|| HolderInput::Watch(Some(standby.clone())));
            }
            Some(_) => false,
            None if self.lookout.as_ref() == Some(standby) => false,
            None => self.terms.serial == 0 || self.lookout.is_some(),
        };
        let new = wanted.filter(|new| may_be_foreign && self.third() != Some(new))?;
        let is_better = self.lookout.is_none() || heard(Party::Witness(new))?.has_answered();
        (is_better && self.terms.witness.is_none()).then(|| HolderInput::Watch(Some(new.clone())))
    }

    fn change_of_witness(
        &self,
        wanted: Option<&W>,
        heard: impl Fn(Party<&W>) -> Option<Heard<W>>,
    ) -> Option<HolderInput<W>> {
        let Terms { serial, witness, next } = &self.terms;
        // A rescue will need its word, so one that does not answer must not get into the terms.
        let answers = |new| {
            heard(Party::Witness(new)).is_some_and(|it| it.is_fresh && it.answer != Answer::Foreign)
        };
        if wanted != next.as_ref() && (wanted == witness.as_ref() || wanted.is_none_or(answers)) {
            return Some(HolderInput::Want(wanted.cloned()));
        }
        let Answer::Renewed(Some(stored)) = heard(Party::Standby)?.answer else { return None };
        if stored.asked != *serial || !stored.are_same {
            let is_ahead = stored.asked == *serial && stored.serial >= *serial;
            return is_ahead.then_some(HolderInput::Overtake(stored.serial));
        }
        let renews = |new| heard(Party::Witness(new)).is_some_and(Heard::renews);
        (witness != next && next.as_ref().is_none_or(renews)).then_some(HolderInput::Rely(*serial))
    }

    fn is_dismissal_stored(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> bool {
        let has_it = |party| heard(party).is_some_and(|it| it.answer == Answer::Dismissed);
        let witness = self.terms.witness.as_ref();
        witness.is_none_or(|it| has_it(Party::Witness(it)) || has_it(Party::Standby))
    }
}
