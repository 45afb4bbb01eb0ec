//! Scripts of what a source is told, and of what it must ask for next.

use std::time::Duration;

use guildhall_replica::peer::FOREIGN_LEAD_S_MAX;
use proptest::prelude::*;
use tokio::time::Instant;

use super::Done::*;
use super::Question::*;
use super::Task::*;
use super::*;

const NOW: Time = 1_800_000_000;
const OFFER: Task = Offer { requests_max: REQUESTS_MAX };

struct Script(Source, Gauges);

fn seen(stage: Stage) -> Seen {
    Seen { stage, streams: 2, ..Seen::default() }
}

impl Script {
    fn new() -> Self {
        let round_trip = Duration::from_millis(100);
        let gauges =
            Gauges { now: Instant::now(), round_trip, moved_at: None, is_out_of_time: false };
        Self(Source::new(false, vec![1, 2], gauges), gauges)
    }

    /// Of a leader that finds the log at `stage`, and a target that has a part of the group.
    fn at(stage: Stage) -> Self {
        let mut script = Self::new();
        assert_eq!(script.tell(Looked(seen(stage))), OFFER);
        assert_eq!(script.tell(Accepted { is_recorded: true, has_nothing: false }), Look);
        script.tell(Looked(seen(stage)));
        script
    }

    fn tell(&mut self, done: Done) -> Task {
        self.0.handle(Ok(done), self.1);
        self.0.poll().clone()
    }

    fn fail(&mut self, failure: Failure) -> Task {
        self.0.handle(Err(failure), self.1);
        self.0.poll().clone()
    }

    /// A pass of `bytes` takes a second. Returns whether it asked for the promise.
    fn pass(&mut self, bytes: usize, target_time: Time) -> bool {
        let EndPass { asks_promise } = self.tell(PassLeft { bytes, is_shared: false }) else {
            panic!()
        };
        self.1.now += Duration::from_secs(1);
        let promise = asks_promise.then_some(target_time + FOREIGN_LEAD_S_MAX);
        assert!(matches!(
            self.tell(PassEnded { promise, group_time: NOW, log_time: NOW }),
            Prepare(_)
        ));
        self.tell(Yes);
        asks_promise
    }

    /// Each pass of a notice leaves so much unconfirmed. Returns how long it lasted, and what follows.
    fn notice(&mut self, unconfirmed_bytes: usize) -> (Duration, Task) {
        let began = self.1.now;
        while let Trickle { due, .. } = *self.0.poll() {
            self.1.now = due;
            self.tell(Trickled { was_in_time: true, unconfirmed_bytes });
        }
        (self.1.now - began, self.0.poll().clone())
    }
}

#[test]
fn a_handoff_goes_from_the_offer_to_the_erasure() {
    let mut script = Script::new();
    assert_eq!(script.tell(Looked(seen(Stage::Copying))), OFFER);
    let accepted = Accepted { is_recorded: false, has_nothing: true };
    assert_eq!([script.tell(accepted), script.tell(Yes)], [Commit(Step::Accepted), Look]);
    assert_eq!(script.tell(Looked(seen(Stage::Copying))), AskForRoom);
    assert_eq!(script.tell(Yes), SendPass { fellows: vec![1, 2] });
    assert!(!script.pass(50 << 20, NOW));
    script.tell(Looked(seen(Stage::Copying)));
    assert!(script.pass(1 << 20, NOW + 5));
    assert_eq!(*script.0.poll(), SendDates { target_lead_s: 5 });
    assert_eq!(script.tell(Yes), Announce);
    script.tell(Yes);
    assert_eq!(script.notice(1000), (Duration::from_millis(800), Commit(Step::Freeze(NOW + 240))));
    let rest = [
        (Yes, Look),
        (Looked(seen(Stage::Frozen)), SendRemainder),
        (Yes, Ask(PromiseCovers)),
        (Yes, Commit(Step::Release)),
        (Yes, Look),
        (Looked(seen(Stage::Released)), SendSeals { is_bulk: false }),
        (Yes, Commit(Step::Activated)),
        (Yes, Look),
        (Looked(seen(Stage::Activated)), Ask(IsSettled)),
        (Yes, Ask(ChainEndsThere)),
        (Yes, Commit(Step::Erase)),
    ];
    rest.into_iter().for_each(|(done, task)| assert_eq!(script.tell(done), task));
}

#[test]
fn a_target_that_lags_gets_a_second_notice_and_is_frozen_only_once_passes_stop_shrinking() {
    let mut script = Script::at(Stage::Copying);
    assert!(script.pass(100_000, NOW));
    assert_eq!(script.tell(Yes), Announce);
    script.tell(Yes);
    assert_eq!(script.notice(200_000), (Duration::from_millis(1600), Look));
    script.tell(Looked(seen(Stage::Copying)));
    assert!(script.pass(200_000, NOW));
    assert!(matches!(script.tell(Yes), Trickle { number: 1, .. }), "homes are told once");
    assert_eq!(script.notice(200_000).1, Commit(Step::Freeze(NOW + 240)));
}

#[test]
fn clocks_end_an_attempt_before_any_notice() {
    let aborted = |fault| Abort(HandoffOutcome::Clocks(fault), None);
    let mut script = Script::at(Stage::Copying);
    script.pass(1000, NOW + 61);
    assert_eq!(*script.0.poll(), aborted(ClockFault::TargetAhead(61)));
    let doubted = Seen { is_time_in_doubt: true, ..seen(Stage::Frozen) };
    assert_eq!(Script::new().tell(Looked(doubted)), aborted(ClockFault::SourceUnconfirmed));
}

#[test]
fn a_release_that_no_promise_covers_waits_for_the_targets_signature() {
    let ends = [(Yes, Commit(Step::Release)), (No, Abort(HandoffOutcome::CopyFailed, None))];
    for (is_ready, end) in ends {
        let mut script = Script::at(Stage::Frozen);
        let asked = [Yes, No, Yes, No, No].map(|done| script.tell(done));
        assert_eq!(
            asked,
            [PromiseCovers, ConfirmsMore, PromiseCovers, ConfirmsMore, IsReady].map(Ask)
        );
        assert_eq!(script.tell(is_ready), end);
    }
}

#[test]
fn failures_back_off_across_offers_and_leave_out_what_has_failed() {
    let mut script = Script::at(Stage::Copying);
    assert_eq!(script.tell(SharesFailed(vec![2])), Pause { failures: 1 });
    for (failures, requests_max) in [(2, 60), (3, 30), (4, 15)] {
        assert_eq!(script.tell(Yes), Look);
        assert_eq!(script.tell(Looked(seen(Stage::Copying))), Offer { requests_max });
        script.tell(Accepted { is_recorded: true, has_nothing: false });
        assert_eq!(script.tell(Looked(seen(Stage::Copying))), SendPass { fellows: vec![1] });
        script.1.is_out_of_time = failures == 4;
        let stalled = Abort(HandoffOutcome::Stalled, Some("the target is busy".into()));
        assert_eq!(
            script.fail(Failure::Busy),
            if failures < 4 { Pause { failures } } else { stalled }
        );
    }
}

#[test]
fn a_target_that_takes_a_little_and_breaks_off_cannot_read_the_group_for_ever() {
    let mut script = Script::at(Stage::Copying);
    for _ in 0..PASSES_MAX {
        assert!(matches!(script.0.poll(), SendPass { .. }));
        script.1.now += Duration::from_secs(1);
        script.1.moved_at = Some(script.1.now);
        script.fail(again("cut off"));
        let accepted = Accepted { is_recorded: true, has_nothing: true };
        for done in [Yes, Looked(seen(Stage::Copying)), accepted, Looked(seen(Stage::Copying))] {
            script.tell(done);
        }
    }
    assert_eq!(*script.0.poll(), Abort(HandoffOutcome::Stalled, None));
}

#[test]
fn seals_are_sent_again_in_bulk_to_a_target_that_has_lost_its_activation() {
    let mut script = Script::new();
    assert_eq!(script.tell(Looked(seen(Stage::Activated))), Ask(IsSettled));
    assert_eq!([script.tell(No), script.tell(Begun)], [OFFER, Pause { failures: 1 }]);
    for done in [Yes, Looked(seen(Stage::Activated)), No] {
        script.tell(done);
    }
    let accepted = Accepted { is_recorded: true, has_nothing: false };
    assert_eq!(script.tell(accepted), SendSeals { is_bulk: true });
    assert_eq!(script.tell(Yes), Pause { failures: 2 });
}

/// A result that the driver could give for `task`, chosen by `dice`.
fn any_result(task: &Task, stage: Stage, dice: u8) -> Result<Done, Failure> {
    let (is_so, size) = (!dice.is_multiple_of(3), 1 << (dice % 25));
    Ok(match task {
        Look => Looked(Seen { has_gone_further: dice < 16, ..seen(stage) }),
        Abort(..) | Pause { .. } => Yes,
        _ if dice < 4 => return Err(Failure::Final(HandoffOutcome::Declined)),
        _ if dice < 8 => return Err(if is_so { Failure::Busy } else { again("lost") }),
        Offer { .. } if dice < 32 => Begun,
        Offer { .. } => {
            Accepted { is_recorded: is_so || stage != Stage::Copying, has_nothing: is_so }
        }
        SendPass { .. } => PassLeft { bytes: size, is_shared: !is_so },
        EndPass { .. } => PassEnded {
            promise: is_so.then_some(NOW + FOREIGN_LEAD_S_MAX),
            group_time: NOW,
            log_time: NOW,
        },
        Trickle { .. } => Trickled { was_in_time: is_so, unconfirmed_bytes: size },
        _ => is_so.into(),
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]
    #[test]
    fn no_answers_lead_to_a_step_without_its_ground(dice in prop::collection::vec(any::<u8>(), 300)) {
        let (mut script, mut stage, mut has_told_dates) = (Script::new(), Stage::Copying, false);
        for dice in dice {
            let task = script.0.poll().clone();
            let result = any_result(&task, stage, dice);
            let was_yes = matches!(result, Ok(Yes));
            has_told_dates |= was_yes && matches!(task, SendDates { .. });
            stage = match task {
                Commit(Step::Freeze(_)) if was_yes => Stage::Frozen,
                Commit(Step::Release) if was_yes => Stage::Released,
                Commit(Step::Activated) if was_yes => Stage::Activated,
                _ => stage,
            };
            script.1.is_out_of_time = dice % 2 == 0;
            script.0.handle(result, script.1);
            let is_released = matches!(stage, Stage::Released | Stage::Activated);
            prop_assert!(match script.0.poll() {
                Commit(Step::Freeze(_)) => has_told_dates && script.0.is_announced,
                Commit(Step::Release) => was_yes && matches!(task, Ask(PromiseCovers | IsReady)),
                Commit(Step::Erase) => was_yes && matches!(task, Ask(ChainEndsThere | IsSafeFurtherOn)),
                SendSeals { .. } | Commit(Step::Activated) => is_released,
                Abort(..) => !is_released,
                _ => true,
            }, "{task:?}, then {:?}", script.0.poll());
        }
    }
}
