//! Tests a tail against heads that the authority signs for this reader alone, now.
//!
//! A tail's frames are signed for everyone, so they cannot show that a relay is holding some back.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, select_all};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Head, Modes, Operation, Statement, Status, StreamId};
use tokio::time::{Instant, Sleep, sleep};

use super::owed::{GRACE, Owed};
use crate::connection::Connection;
use crate::exchange::Exchange;
use crate::query::Query;
use crate::question::Routing;
use crate::router::{TERM_ALONE, Way};
use crate::tail::{End, Tail};
use crate::{Error, Group};

/// The spot checks of one session. They keep to their times, however long a server holds one up.
///
/// A check passes only once the tail has brought what it showed. One that fails for good ends the
/// tail, so that a snapshot takes its place. One that gets no answer, or that the tail is late for,
/// leaves it open, but [unconfirmed](Self::is_confirmed).
pub(crate) struct SpotChecks {
    /// When the last one began, and how long after that the next is due.
    planned: (Instant, Duration),
    /// When one is due if the tail [looks live](Self::set_looks_live) then.
    early: Option<Instant>,
    looks_live: bool,
    is_hastened: bool,
    /// The oldest, which is left the time to go around a home, and the newest, each with when it
    /// began. They run by themselves, so a slow application does not make them fail.
    under_way: Vec<(Instant, RemoteHandle<Result<Shown, Error>>)>,
    owed: Option<Owed>,
    /// When the tail was last compared with the reader's receipts, and those that it lacked.
    lacked: (Instant, Vec<Head>),
    is_answered: bool,
    /// When every word that the first snapshot rested on has lapsed, until a check since then is answered.
    lapse: Option<Instant>,
    /// Kept, since every frame of the tail cancels the wait for it.
    timer: Pin<Box<Sleep>>,
}

/// What the authority said, and what it had signed for the reader before it was asked.
struct Shown {
    statement: Statement,
    before: Vec<Head>,
    way: Way,
}

impl Shown {
    async fn ask(
        group: Group,
        (held, channels): (Vec<Head>, Vec<StreamId>),
        before: Vec<Head>,
        routing: Routing,
    ) -> Result<Self, Error> {
        let check = Operation::Check { held: Operation::digest_of(&held), channels };
        let mut query = Query::new(check, routing, move |verifier, ask, signed| {
            verifier.check(ask, &held, signed)
        });
        let (mut statement, Connection { way, .. }) = Exchange::new(&group).run(&mut query).await?;
        let disputed = group.disputed();
        statement.heads.retain(|head| !disputed.contains(&head.stream));
        Ok(Self { statement, before, way })
    }

    fn goes_back(&self) -> bool {
        let now = BTreeMap::from_iter(self.statement.heads.iter().map(|it| (it.stream, it)));
        self.before.iter().any(|old| {
            now.get(&old.stream).is_some_and(|&head| head.position <= old.position && head != old)
        })
    }
}

impl SpotChecks {
    /// The session's snapshot came by `way`. If it rested on vouches and no home would tell of a
    /// handoff, the first check is made once every vouch from before it has lapsed.
    pub fn new(group: &Group, way: Way) -> Self {
        let (is_hastened, under_way, owed) = Default::default();
        let (mut planned, lacked) = (Self::plan(group), (Instant::now(), Vec::new()));
        let (term, finder) = (Duration::from_millis(TERM_ALONE), group.finder());
        if finder.sources.has_taken_vouch && !finder.is_relayed(group.client(), way) {
            planned.1 = planned.1.min(term);
        }
        let lapse = Some(planned.0 + term);
        let timer = Box::pin(sleep(GRACE));
        let (early, looks_live) = (None, false);
        Self {
            planned,
            early,
            looks_live,
            is_hastened,
            under_way,
            owed,
            lacked,
            is_answered: true,
            lapse,
            timer,
        }
    }

    /// Whether the authority has answered since a check last went unanswered, and the tail is not late.
    /// Without that, nothing shows that it is live, whatever its server says.
    pub fn is_confirmed(&self) -> bool {
        self.is_answered && self.owed.as_ref().is_none_or(|it| !it.is_late)
    }

    /// Takes what the tail's server says.
    pub fn take_status(&mut self, status: Status) {
        let is_admitted = matches!(status, Status::Waiting | Status::Congested) || status.is_down();
        self.owed.iter_mut().for_each(|it| it.is_admitted |= is_admitted);
    }

    /// Makes the next one at once.
    pub fn hasten(&mut self) {
        self.is_hastened = true;
    }

    /// Makes one at once if `tail` has lacked a commit of the reader's own for a whole grace.
    pub fn compare_receipts(&mut self, group: &Group, tail: &Tail) {
        if self.lacked.0.elapsed() < GRACE {
            return;
        }
        let lacks = |head: &Head| {
            tail.follower(head.stream).is_some_and(|it| it.tip().size() <= head.position)
        };
        // In an outage, more checks would only add to the crowd.
        let is_checked = !self.is_answered || self.owed.is_some() || !self.under_way.is_empty();
        self.is_hastened |= !is_checked && self.lacked.1.iter().any(lacks);
        let lacked = group.reader().heads.all().map(|it| it.head).filter(lacks).collect();
        self.lacked = (Instant::now(), lacked);
    }

    /// The home says that an outage is over. If that cost a check, another follows soon: at a
    /// random time, since all of the home's users hear it at once.
    pub fn retry(&mut self, group: &Group) {
        if !self.is_answered {
            let (began, wait) = self.planned;
            self.planned.1 = wait.min(began.elapsed() + group.client().jitter(GRACE));
        }
    }

    /// Whether a home on another server says that all is well. Only that word can be false unknown to the
    /// application, so it is checked more often. In an outage that would add to the crowd, and all
    /// hear of its end at once.
    pub fn set_looks_live(&mut self, group: &Group, looks_live: bool) {
        if !std::mem::replace(&mut self.looks_live, looks_live) {
            self.early.take_if(|due| *due <= Instant::now());
        }
        if looks_live && self.early.is_none() {
            self.early = Self::plan_early(group);
        }
    }

    fn plan_early(group: &Group) -> Option<Instant> {
        let least = GRACE.max(group.client().options().spot_check_after / 4);
        Instant::now().checked_add(least.saturating_add(group.client().jitter(least)))
    }

    fn plan(group: &Group) -> (Instant, Duration) {
        let least = group.client().options().spot_check_after;
        (Instant::now(), least.saturating_add(group.client().jitter(least)))
    }

    /// When it is time to begin one, if ever. Each is given a moment before another joins it.
    fn due(&self) -> Option<Instant> {
        let (began, wait) = self.planned;
        let wait = if self.under_way.is_empty() { wait } else { wait.max(STATUS_PERIOD) };
        let early = self.early.filter(|_| self.looks_live && self.under_way.is_empty());
        began.checked_add(wait).into_iter().chain(early).min()
    }

    fn begin(&mut self, group: &Group, modes: &Modes) {
        (self.planned, self.is_hastened) = (Self::plan(group), false);
        self.early = self.looks_live.then(|| Self::plan_early(group)).flatten();
        let before = group.reader().heads.all().map(|it| it.head).collect();
        let channels = Vec::from_iter(modes.channels.iter().map(|(channel, _)| *channel));
        let mut held = Vec::from_iter(group.reader().heads.proven.values().map(|it| it.head));
        held.retain(|it| !it.stream.is_channel() || channels.binary_search(&it.stream).is_ok());
        let routing =
            Routing::Check { is_first: self.lapse.is_some(), looks_live: self.looks_live };
        let (check, outcome) =
            Shown::ask(group.clone(), (held, channels), before, routing).remote_handle();
        tokio::spawn(check);
        self.under_way.truncate(1);
        self.under_way.push((Instant::now(), outcome));
    }

    /// Waits for the next one to end or to be overdue, or until receipts are to be compared. Safe to cancel.
    /// It fails once the tail, which comes by `way`, is too late with what it [owes](Self::compare_heads).
    pub async fn next(&mut self, group: &Group, modes: &Modes, way: Way) -> Result<(), End> {
        if self.is_hastened {
            self.begin(group, modes);
        }
        let (outcome, index) = loop {
            let (compared_at, is_any) = (self.lacked.0 + GRACE, !self.under_way.is_empty());
            let due = self.due().filter(|due| *due <= compared_at);
            let wake = due.unwrap_or(compared_at);
            let overdue = self.owed.as_ref().map(Owed::due).filter(|due| *due <= wake);
            self.timer.as_mut().reset(overdue.unwrap_or(wake));
            let ended = async { select_all(self.under_way.iter_mut().map(|it| &mut it.1)).await };
            tokio::select! {
                biased;
                (outcome, index, _) = ended, if is_any => break (outcome, index),
                () = &mut self.timer => {}
            }
            if let Some(owed) = self.owed.as_mut().filter(|_| overdue.is_some()) {
                return owed.judge();
            } else if due.is_none() {
                return Ok(());
            }
            self.begin(group, modes);
            // Under a long time limit, a check that is held up would never fail.
            if self.under_way[0].0.elapsed() > GRACE && std::mem::take(&mut self.is_answered) {
                return Ok(());
            }
        };
        let began = self.under_way[index].0;
        self.under_way.drain(..=index);
        match outcome {
            // A new snapshot will make the most of it.
            Ok(shown) if shown.goes_back() => return Err(End::Renew),
            Ok(shown) => {
                self.is_answered = true;
                self.lapse.take_if(|lapse| *lapse <= began);
                // What an earlier check showed stays due when it was.
                let has_held = (way, shown.way) == (Way::Home, Way::Direct);
                self.owed.get_or_insert_with(|| Owed::new(shown.statement, has_held));
            }
            Err(error) if error.is_passing() => self.is_answered = false,
            Err(error @ Error::Forked(_)) => return Err(End::Final(error)),
            Err(_) => return Err(End::Renew),
        }
        Ok(())
    }

    /// Notes that the application was not reading for `away`.
    pub fn excuse(&mut self, away: Duration) {
        self.owed.iter_mut().for_each(|it| it.excuse(away));
        self.lacked.0 = Instant::now().min(self.lacked.0 + away);
    }

    /// A new snapshot has overtaken every check so far, which may list other streams than it does.
    pub fn settle(&mut self) {
        (self.owed, self.is_answered) = (None, true);
        self.under_way.clear();
    }

    /// What a check has shown, until the tail is seen to have brought it.
    pub fn owed(&self) -> Option<&Statement> {
        self.owed.as_ref().map(|it| &it.shown)
    }

    /// Notes if `tail` has brought what it owed. Returns whether it was late, and no longer is.
    pub fn compare_heads(&mut self, tail: &Tail) -> bool {
        self.owed.take_if(|it| it.is_paid_by(tail)).is_some_and(|it| it.is_late)
    }
}
