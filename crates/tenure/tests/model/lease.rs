//! Nobody signs beside a rescue, whatever is lost, late or forgotten.
//!
//! The rows are the servers' own. Time moves in whole leases. Left out: liars, overrides, clocks that
//! drift, a rollback that goes unnoticed, and a second restore.

use std::collections::BTreeMap;

use guildhall_tenure::lease::{
    Answer, Attempt, Fence, Heard, Holder, HolderInput, Output, Party, Question, Standby,
    StandbyInput, Witness,
};

use crate::search::{Model, search};

/// Whether the standby asks, or else the authority, and whom.
type Line = (bool, Party<usize>);

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Budget {
    attempts: u8,
    dismissals: u8,
    changes: u8,
    handoffs: u8,
    restores: u8,
    delays: u8,
}

/// A mistake in how a server drives its rows.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Mistake {
    LeaseFromAnswer,
    NoWait,
    TargetStartsAnew,
    UnnoticedRestore,
    OneAttemptName,
}

/// What is on its way, however late.
#[derive(Clone, Debug, Hash)]
enum Late {
    /// Its asker has given up, so the answer is lost.
    Question(Line, Question<usize>),
    Answer(Line, Heard<usize>),
    AtAuthority(HolderInput<usize>),
    AtStandby(StandbyInput<usize>),
}

#[derive(Clone, Hash)]
struct World {
    holder: Option<Holder<usize>>,
    wanted: Option<usize>,
    is_appointed: bool,
    /// Whether the standby has been shown the chain that dismisses it.
    is_told: bool,
    standby: Option<Standby<usize>>,
    /// The attempt whose witnesses have promised, and whether a lease has passed since.
    wait: Option<(Attempt, bool)>,
    has_rescued: bool,
    witnesses: [Option<Witness>; 2],
    heard: BTreeMap<Line, Heard<usize>>,
    late: Option<Late>,
    /// What new rows are named by, at each witness and at the standby.
    nonces: [u64; 3],
    budget: Budget,
    mistake: Option<Mistake>,
}

#[allow(dead_code, reason = "the fields are printed")]
#[derive(Clone, Debug)]
enum Step {
    Time,
    Ask(Line),
    LoseAnswer(Line),
    Store(bool),
    Delay(Line, bool),
    DelayStore(bool),
    Arrive,
    Begin,
    Cancel,
    Serve,
    Dismiss,
    Tell,
    Want(Option<usize>),
    HandOff,
    Restore(usize),
}

impl World {
    /// A standby has just been named.
    fn new(budget: Budget, mistake: Option<Mistake>) -> Self {
        Self {
            holder: Some(Holder::default()),
            wanted: Some(0),
            is_appointed: true,
            is_told: false,
            standby: None,
            wait: None,
            has_rescued: false,
            witnesses: [None, None],
            heard: BTreeMap::new(),
            late: None,
            nonces: [0; 3],
            budget,
            mistake,
        }
    }

    fn heard_by(&self, is_standby: bool) -> impl Fn(Party<&usize>) -> Option<Heard<usize>> {
        move |party| self.heard.get(&(is_standby, party.cloned())).cloned()
    }

    fn may_sign(&self) -> bool {
        self.holder.as_ref().is_none_or(|it| it.may_sign(self.heard_by(false)))
    }

    /// All that the two rows want asked, and stored.
    fn outputs(&self) -> (Vec<(Line, Question<usize>)>, Vec<Late>) {
        let (mut questions, mut inputs) = (Vec::new(), Vec::new());
        // It rises with each handoff, of which the standby hears at once.
        let seat = (u8::MAX - self.budget.handoffs).into();
        // The standby keeps these rules, so it is never the lookout.
        let (others, wish) = ((&usize::MAX, self.wanted.as_ref()), (self.is_appointed, seat));
        for output in self.holder.iter().flat_map(|it| it.poll(others, wish, self.heard_by(false)))
        {
            match output {
                Output::Ask(party, question) => questions.push(((false, party), question)),
                Output::Store(input) => inputs.push(Late::AtAuthority(input)),
            }
        }
        for output in
            self.standby.iter().flat_map(|it| it.poll((!self.is_told, seat), self.heard_by(true)))
        {
            match output {
                Output::Ask(party, question) => questions.push(((true, party), question)),
                Output::Store(input) => inputs.push(Late::AtStandby(input)),
            }
        }
        (questions, inputs)
    }

    fn answer(&mut self, (_, party): &Line, question: Question<usize>) -> Heard<usize> {
        let answer = match (party, &question) {
            (Party::Authority, Question::Fence { attempt, release, .. }) => {
                let (attempt, release) = (*attempt, release.clone());
                self.take(Late::AtAuthority(HolderInput::Fence { attempt, release }));
                self.holder.as_ref().map_or(Answer::Abstain, Holder::answer)
            }
            (Party::Authority, _) => unreachable!("only the standby asks it"),
            (Party::Standby, _) => {
                let row = self.standby.take().unwrap_or(Standby::new(self.nonces[2]));
                self.standby
                    .insert(row.handle(StandbyInput::Asked(question.clone())))
                    .answer(&question)
            }
            (&Party::Witness(at), Question::Peek) => {
                self.witnesses[at].as_ref().map_or(Answer::Abstain, |it| it.answer(&question))
            }
            (&Party::Witness(at), _) => {
                let row = self.witnesses[at].take().unwrap_or(Witness::new(self.nonces[at]));
                self.witnesses[at].insert(row.handle(&question)).answer(&question)
            }
        };
        Heard { question, answer, is_fresh: true }
    }

    fn hear(&mut self, line: Line, mut heard: Heard<usize>) {
        // Of the question only the asker's name is ever read, and the standby reads no age.
        heard.question = match heard.question {
            Question::Fence { asker, .. } => {
                Question::Fence { asker, attempt: None, release: Vec::new(), echo: None, seat: 0 }
            }
            _ => Question::Peek,
        };
        heard.is_fresh &= !line.0;
        // Only a lookout tells a refusal from silence.
        if heard.answer == Answer::Refused
            && self.holder.as_ref().is_none_or(|it| it.terms().witness.is_some())
        {
            heard.answer = Answer::Abstain;
        }
        self.heard.insert(line, heard);
    }

    fn take(&mut self, late: Late) {
        match late {
            Late::Question(line, question) => drop(self.answer(&line, question)),
            Late::Answer(line, heard) => self.hear(line, heard),
            Late::AtAuthority(input) => {
                self.holder = self.holder.take().and_then(|it| it.handle(input))
            }
            Late::AtStandby(input) => self.standby = self.standby.take().map(|it| it.handle(input)),
        }
    }

    /// As the servers do after each event: drops the answers to what is no longer asked, and starts the wait.
    fn tidy(&mut self) {
        let (questions, _) = self.outputs();
        self.heard.retain(|line, _| questions.iter().any(|it| it.0 == *line));
        let attempt = self.standby.as_ref().and_then(Standby::attempt);
        self.wait.take_if(|(waiting, _)| Some(*waiting) != attempt);
        if self.wait.is_none() && self.fence() == Some(Fence::Witnesses) {
            self.wait = attempt.map(|it| (it, self.mistake == Some(Mistake::NoWait)));
        }
    }

    fn fence(&self) -> Option<Fence> {
        self.standby.as_ref()?.fence(self.heard_by(true))
    }

    fn pass_time(&mut self) {
        self.heard.values_mut().for_each(|it| it.is_fresh = false);
        self.wait.iter_mut().for_each(|(_, has_waited)| *has_waited = true);
        if let Some(Late::Answer(_, heard)) = &mut self.late {
            heard.is_fresh = self.mistake == Some(Mistake::LeaseFromAnswer);
        }
    }

    fn restore(&mut self, server: usize) {
        let is_noticed = self.mistake != Some(Mistake::UnnoticedRestore);
        let before = || Self::settled(Budget::default(), None);
        self.nonces[server] += 1;
        match self.witnesses.get_mut(server) {
            Some(row) => *row = (!is_noticed).then(|| before().witnesses[server].clone()).flatten(),
            None => self.standby = (!is_noticed).then(|| before().standby).flatten(),
        }
    }

    /// Once all three have heard each other.
    fn settled(budget: Budget, mistake: Option<Mistake>) -> Self {
        let mut world = Self::new(budget, mistake);
        world.settle(|_| true);
        world
    }

    /// Lets everything through on the lines that are `up`, until nothing is left to say.
    fn settle(&mut self, is_up: impl Fn(&Line) -> bool) {
        for _ in 0..16 {
            let (questions, inputs) = self.outputs();
            for (line, question) in questions.into_iter().filter(|it| is_up(&it.0)) {
                let heard = self.answer(&line, question);
                self.hear(line, heard);
            }
            inputs.into_iter().for_each(|input| self.take(input));
            self.tidy();
        }
    }
}

impl Model for World {
    type Step = Step;

    fn steps(&self) -> Vec<(Step, Self)> {
        let mut steps = Vec::new();
        let mut add = |step, change: &dyn Fn(&mut Self)| {
            let mut after = self.clone();
            change(&mut after);
            after.tidy();
            steps.push((step, after));
        };
        let spend = |world: &mut Self, late| {
            (world.late, world.budget.delays) = (Some(late), world.budget.delays - 1);
        };
        let Budget { attempts, dismissals, changes, handoffs, restores, delays } = self.budget;
        let (may_delay, (questions, inputs)) = (delays > 0 && self.late.is_none(), self.outputs());
        add(Step::Time, &Self::pass_time);
        for (line, question) in questions {
            let answer = |world: &mut Self| world.answer(&line, question.clone());
            add(Step::LoseAnswer(line.clone()), &|it| drop(answer(it)));
            add(Step::Ask(line.clone()), &|it| {
                let heard = answer(it);
                it.hear(line.clone(), heard);
            });
            if may_delay {
                let late = Late::Question(line.clone(), question.clone());
                add(Step::Delay(line.clone(), false), &|it| spend(it, late.clone()));
                add(Step::Delay(line.clone(), true), &|it| {
                    let heard = answer(it);
                    spend(it, Late::Answer(line.clone(), heard));
                });
            }
        }
        for input in inputs {
            let is_standbys = matches!(input, Late::AtStandby(_));
            add(Step::Store(is_standbys), &|it| it.take(input.clone()));
            if may_delay {
                add(Step::DelayStore(is_standbys), &|it| spend(it, input.clone()));
            }
        }
        if let Some(late) = &self.late {
            add(Step::Arrive, &|it| {
                it.late = None;
                it.take(late.clone());
            });
        }
        let at_standby = |world: &mut Self, input| world.take(Late::AtStandby(input));
        match self.standby.as_ref().and_then(Standby::attempt) {
            Some(attempt) => add(Step::Cancel, &|it| at_standby(it, StandbyInput::Cancel(attempt))),
            None if attempts > 0 => add(Step::Begin, &|it| {
                let has_one_name = it.mistake == Some(Mistake::OneAttemptName);
                at_standby(it, StandbyInput::Begin(if has_one_name { 1 } else { attempts.into() }));
                it.budget.attempts -= u8::from(it.standby != self.standby);
            }),
            None => {}
        }
        if self.fence() == Some(Fence::Authority) || self.wait.is_some_and(|it| it.1) {
            add(Step::Serve, &|it| {
                at_standby(it, StandbyInput::Serve);
                it.has_rescued = true;
            });
        }
        if dismissals > 0 {
            add(Step::Dismiss, &|it| (it.is_appointed, it.budget.dismissals) = (false, 0));
        }
        if !self.is_appointed && !self.is_told {
            add(Step::Tell, &|it| it.is_told = true);
        }
        for wanted in
            [None, Some(0), Some(1)].into_iter().filter(|it| changes > 0 && *it != self.wanted)
        {
            add(Step::Want(wanted), &|it| (it.wanted, it.budget.changes) = (wanted, changes - 1));
        }
        if handoffs > 0 {
            add(Step::HandOff, &|it| {
                it.heard.retain(|(is_standby, _), _| *is_standby);
                it.late
                    .take_if(|it| matches!(it, Late::AtAuthority(_) | Late::Answer((false, _), _)));
                it.budget.handoffs -= 1;
                if it.mistake == Some(Mistake::TargetStartsAnew) {
                    it.holder = Some(Holder::default());
                }
            });
        }
        for server in (0..3).filter(|it| restores > 0 && self.witnesses.get(*it) != Some(&None)) {
            add(Step::Restore(server), &|it| {
                it.restore(server);
                it.budget.restores -= 1;
            });
        }
        steps
    }

    fn fault(&self) -> Option<&'static str> {
        (self.has_rescued && self.may_sign()).then_some("the authority signs beside the rescue")
    }
}

const ONE_RESCUE: Budget =
    Budget { attempts: 1, dismissals: 0, changes: 0, handoffs: 0, restores: 0, delays: 1 };

fn assert_holds(start: World) {
    let mut has_rescued = false;
    let states = search(start, |it| has_rescued |= it.has_rescued).unwrap();
    println!("{states} states");
    assert!(has_rescued);
}

#[test]
fn from_the_naming_of_the_standby_on() {
    assert_holds(World::new(Budget { dismissals: 1, delays: 0, ..ONE_RESCUE }, None));
}

#[test]
fn through_a_late_message_and_a_second_attempt_or_a_dismissal_or_a_restore() {
    assert_holds(World::settled(Budget { attempts: 2, ..ONE_RESCUE }, None));
    assert_holds(World::settled(Budget { dismissals: 1, ..ONE_RESCUE }, None));
    assert_holds(World::settled(Budget { restores: 1, ..ONE_RESCUE }, None));
}

#[test]
fn through_a_dismissal_and_a_change_of_witness_or_a_handoff_and_a_restore() {
    let budget = Budget { dismissals: 1, delays: 0, ..ONE_RESCUE };
    assert_holds(World::settled(Budget { changes: 1, ..budget }, None));
    assert_holds(World::settled(Budget { handoffs: 1, restores: 1, ..budget }, None));
}

#[test]
#[ignore = "it takes minutes; run it after any change of a row"]
fn through_a_late_message_and_each_two_other_events() {
    assert_holds(World::new(Budget { dismissals: 1, ..ONE_RESCUE }, None));
    for budget in [
        Budget { attempts: 2, dismissals: 1, handoffs: 1, ..ONE_RESCUE },
        Budget { attempts: 2, restores: 1, ..ONE_RESCUE },
        Budget { restores: 1, dismissals: 1, ..ONE_RESCUE },
        Budget { changes: 1, dismissals: 1, ..ONE_RESCUE },
        Budget { changes: 1, restores: 1, ..ONE_RESCUE },
    ] {
        assert_holds(World::settled(budget, None));
    }
}

#[test]
fn each_mistake_of_a_server_is_found() {
    for (mistake, budget) in [
        (Mistake::LeaseFromAnswer, ONE_RESCUE),
        (Mistake::NoWait, ONE_RESCUE),
        (Mistake::TargetStartsAnew, Budget { handoffs: 1, ..ONE_RESCUE }),
        (Mistake::UnnoticedRestore, Budget { restores: 1, ..ONE_RESCUE }),
        (Mistake::OneAttemptName, Budget { attempts: 2, ..ONE_RESCUE }),
    ] {
        assert!(search(World::settled(budget, Some(mistake)), |_| ()).is_err(), "{mistake:?}");
    }
}

/// From every state in which no rescue has served or is under way.
#[test]
fn the_authority_signs_again_once_all_have_talked_and_then_outlives_either_other() {
    let budget = Budget { changes: 1, dismissals: 1, ..ONE_RESCUE };
    let check = |world: &World| {
        if world.has_rescued || world.standby.as_ref().is_some_and(|it| it.attempt().is_some()) {
            return;
        }
        let mut world = world.clone();
        world.settle(|_| true);
        let is_standbys = |line: &Line| line.0 || line.1 == Party::Standby;
        let is_witnesses = |line: &Line| matches!(line.1, Party::Witness(_));
        for is_down in [&is_standbys as &dyn Fn(&Line) -> bool, &is_witnesses] {
            let mut world = world.clone();
            world.pass_time();
            world.settle(|line| !is_down(line));
            assert!(world.may_sign());
        }
    };
    search(World::settled(Budget { delays: 0, ..budget }, None), check).unwrap();
}

/// K1775. From every state in which no rescue has served or is under way.
#[test]
fn a_failed_rescue_and_a_dismissal_stop_nothing_though_the_standby_reaches_only_one_other() {
    let check = |world: &World| {
        if world.has_rescued || world.standby.as_ref().is_some_and(|it| it.attempt().is_some()) {
            return;
        }
        let has_own_word = world.holder.as_ref().is_some_and(|it| it.knows_of_rescue(|_| None));
        let mut world = world.clone();
        world.pass_time();
        // Its own word can only be released in person.
        world.settle(|line| matches!(line.1, Party::Witness(_)) != has_own_word);
        assert!(world.may_sign());
    };
    let budget = Budget { attempts: 2, dismissals: 1, delays: 0, ..ONE_RESCUE };
    search(World::settled(budget, None), check).unwrap();
}
