//! One authority, as the rest of a home sees it: a handle on the task that owns its trunk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::stream::{self, BoxStream, StreamExt};

use guildhall_flow::WAIT_LIMIT;
use guildhall_host::{Net, NetError, Random};
use guildhall_protocol::{Card, Frame, GroupId, Problem, PublicKey, Signed, Status};
use guildhall_serving::{Admission, Load, Serving};
use guildhall_trunk::{Change, Class, Dictionary, Event, JOINS_LOG, RequestId, Up};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::credit::{Credit, Fared, Place};
use crate::way::{Way, empty_reply};

/// See the module. The trunk stays open for as long as anyone holds this, and a little longer.
pub struct Upstream {
    /// The replica that has its trunk while all is well.
    pub(crate) owner: u8,
    net: Arc<dyn Net>,
    random: Arc<dyn Random>,
    admission: Admission,
    commands: UnboundedSender<Command>,
    pub(crate) state: watch::Sender<TrunkState>,
    /// Changes about once a second during an outage. Each request that waits has a receiver.
    pub(crate) reminders: watch::Sender<Reminder>,
    requests_made: AtomicU64,
    requests_ended: AtomicU64,
    pub(crate) began: Instant,
    /// For the flushes of its trunk.
    pub(crate) dictionary: Mutex<Dictionary>,
    pub(crate) credit: Credit,
}

/// What the trunk's task shows of its state. Nobody else writes it.
#[derive(Clone, PartialEq)]
pub(crate) struct TrunkState {
    pub card: Signed<Card>,
    pub outage: Option<Status>,
    /// This replica is cut off from the authority, and a fellow is not.
    pub yields: bool,
    /// The open trunk's id, unless it leads to a sibling.
    pub trunk: Option<u64>,
    /// Where it leads, to a sibling or not.
    pub peer: Option<Arc<str>>,
}

impl TrunkState {
    /// Whether the trunk is open, and nothing is known against it.
    fn is_well(&self) -> bool {
        self.peer.is_some() && self.outage.is_none() && !self.yields
    }
}

/// Which of the requests that wait are to ask their users to check on the authority.
#[derive(Default)]
pub(crate) struct Reminder {
    /// By the order in which they wake.
    pub drawn: Vec<u64>,
    pub woken: AtomicU64,
}

/// To the trunk's task.
pub(crate) enum Command {
    Request(RequestId, Class, UnboundedSender<Order>),
    Event(Event),
    /// A verified card of the authority.
    Card(Box<Signed<Card>>),
    /// The home's own replicas have changed.
    RankAnew,
}

/// From the trunk's task to a request, which makes its own calls.
pub(crate) enum Order {
    Send(Way, u32),
    Fail(Option<Bytes>),
}

/// Tells the trunk's task how a request has ended, also if it is dropped.
struct Ending<'a>(&'a Upstream, Event);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.requests_ended.fetch_add(1, Ordering::Relaxed);
        self.0.report(self.1.clone());
    }
}

/// The answer to a request that an earlier send may have carried out. `Busy` would say that nothing
/// was done, and the replica that says it cannot know that.
pub(crate) fn unless_busy(answer: Bytes) -> Result<Bytes, Problem> {
    match Frame::problem(&answer) {
        Some(Problem::Busy { .. }) => Err(Problem::Unavailable),
        _ => Ok(answer),
    }
}

impl Upstream {
    pub(crate) fn new(
        serving: &Serving,
        card: Signed<Card>,
        owner: u8,
    ) -> (Self, UnboundedReceiver<Command>) {
        let (commands, received) = mpsc::unbounded();
        let upstream = Self {
            owner,
            net: serving.host.net.clone(),
            random: serving.host.random.clone(),
            admission: serving.admission.clone(),
            commands,
            state: watch::Sender::new(TrunkState {
                card,
                outage: None,
                yields: false,
                trunk: None,
                peer: None,
            }),
            reminders: watch::Sender::default(),
            requests_made: AtomicU64::new(0),
            requests_ended: AtomicU64::new(0),
            began: Instant::now(),
            dictionary: Mutex::default(),
            credit: Credit::default(),
        };
        (upstream, received)
    }

    pub(crate) fn rank_anew(&self) {
        let _ = self.commands.unbounded_send(Command::RankAnew);
    }

    /// The authority's key.
    pub fn authority(&self) -> PublicKey {
        self.state.borrow().card.value.hint.server
    }

    /// The authority's newest card.
    pub fn card(&self) -> Signed<Card> {
        self.state.borrow().card.clone()
    }

    /// Takes a verified card of the authority, if it is newer.
    pub(crate) fn offer_card(&self, card: &Signed<Card>) {
        if card.value.serial > self.state.borrow().card.value.serial {
            self.command(Command::Card(Box::new(card.clone())));
        }
    }

    /// The id of this replica's own trunk at the authority, if it has one.
    pub fn trunk(&self) -> Option<u64> {
        self.state.borrow().trunk
    }

    /// What to tell users, if the authority is out of reach.
    pub fn outage(&self) -> Option<Status> {
        self.state.borrow().outage
    }

    /// How many requests have had their turn, and no answer yet.
    pub(crate) fn under_way(&self) -> usize {
        let [ended, made] =
            [&self.requests_ended, &self.requests_made].map(|it| it.load(Ordering::Relaxed));
        made.saturating_sub(ended) as usize
    }

    pub(crate) fn is_well(&self) -> bool {
        self.state.borrow().is_well()
    }

    /// As [`Self::call_in`], but it gives up at the first sign of trouble.
    pub(crate) async fn call_while_well(
        &self,
        place: Place,
        class: Class,
        up: &Up,
    ) -> Option<Bytes> {
        let mut states = self.state.subscribe();
        tokio::select! {
            biased;
            answer = Box::pin(self.call_in(place, class, up)) => answer.ok(),
            _ = states.wait_for(|it| !it.is_well()) => None,
        }
    }

    /// Whether users and siblings are to go to another of the home's replicas.
    pub(crate) fn yields(&self) -> bool {
        self.state.borrow().yields
    }

    /// [`Self::outage`], without the check that only a few of them are asked for.
    pub fn outage_for_all(&self) -> Option<Status> {
        self.outage().map(|it| if it == Status::CutOff { it } else { Status::UpstreamDown })
    }

    /// [`Self::outage`], now and at each change, until this replica yields. Holds the trunk open.
    pub fn outages(self: Arc<Self>) -> BoxStream<'static, Option<Status>> {
        let next = async |(upstream, last): (Arc<Self>, Option<Option<Status>>)| {
            let mut states = upstream.state.subscribe();
            let is_news = |state: &TrunkState| state.yields || Some(state.outage) != last;
            let TrunkState { outage, yields, .. } = *states.wait_for(is_news).await.ok()?;
            (!yields).then_some((outage, (upstream, Some(outage))))
        };
        stream::unfold((self, None), next).boxed()
    }

    pub(crate) fn queue(&self, group: GroupId, tenure: u32, change: Change) {
        self.report(Event::Change(group, tenure, change));
    }

    pub(crate) fn report(&self, event: Event) {
        self.command(Command::Event(event));
    }

    /// The task ends before its last handle only if the replica stops.
    fn command(&self, command: Command) {
        let _ = self.commands.unbounded_send(command);
    }

    /// The authority's answer to `up`. It waits through an outage of any length, so the caller
    /// gives up by dropping it. Each send carries what is left of the time in `up`.
    pub async fn call(&self, class: Class, up: &Up) -> Result<Bytes, Problem> {
        let began = Instant::now();
        let turn = self.turn(class, up.group()).await?;
        self.call_in(turn, class, &up.after(began.elapsed())).await
    }

    /// Waits until there is credit for a request of `class`.
    pub(crate) async fn turn(
        &self,
        class: Class,
        group: Option<GroupId>,
    ) -> Result<Place, Problem> {
        // An outage is waited out. An overload that was not foreseen is told while the user still waits.
        let overdue = async {
            sleep(2 * WAIT_LIMIT).await;
            while group.and_then(|it| self.credit.overload(it)).is_none() {
                sleep(WAIT_LIMIT).await;
            }
        };
        let place = tokio::select! {
            biased;
            place = self.credit.take(class, group) => place,
            () = overdue, if !matches!(class, Class::History(_) | Class::Control) => None,
        };
        place.ok_or_else(|| {
            self.admission.note_refusal(Load::Trunk);
            // About when those who wait now will have been served.
            let wait_ms = WAIT_LIMIT.as_millis() as u64;
            Problem::Busy { retry_after_ms: (wait_ms / 2 + self.random.below(wait_ms)) as u32 }
        })
    }

    /// As [`Self::call`], for a request whose turn it is.
    pub(crate) async fn call_in(
        &self,
        mut place: Place,
        class: Class,
        up: &Up,
    ) -> Result<Bytes, Problem> {
        let (began, mut sends) = (Instant::now(), 0);
        loop {
            let answer = match self.send(place, (class, up, began), &mut sends).await? {
                Some(answer) => answer,
                None => {
                    let turn = Box::pin(self.turn(class, up.group())).await;
                    let may_be_done = sends > 0 && class.may_commit();
                    place =
                        turn.map_err(|it| if may_be_done { Problem::Unavailable } else { it })?;
                    continue;
                }
            };
            let may_be_done = sends > 1 && class.may_commit();
            return if may_be_done { unless_busy(answer) } else { Ok(answer) };
        }
    }

    /// Counts its `sends`. `None` if its place has been taken away by the time that one is due: all that
    /// an outage has held would otherwise reach the authority at once, and begin the next.
    async fn send(
        &self,
        place: Place,
        (class, up, began): (Class, &Up, Instant),
        sends: &mut u32,
    ) -> Result<Option<Bytes>, Problem> {
        let id = self.requests_made.fetch_add(1, Ordering::Relaxed);
        let (sender, mut orders) = mpsc::unbounded();
        self.command(Command::Request(id, class, sender));
        let mut ending = Ending(self, Event::Cancelled(id));
        let user = class.user();
        let mut order = orders.next().await;
        loop {
            let (way, send) = match order.ok_or(Problem::Unavailable)? {
                Order::Send(..) if place.own.is_surplus() => return Ok(None),
                Order::Send(way, send) => (way, send),
                Order::Fail(refusal) => return refusal.ok_or(Problem::Unavailable).map(Some),
            };
            *sends += 1;
            let taken = place.own.taken();
            let count = |reply| self.admission.hold_answer(user, reply);
            let (peer, is_direct, sent) = (way.address.clone(), way.is_direct(), Instant::now());
            let call = way.call(&*self.net, class, up.after(began.elapsed()), count);
            let call = async {
                let (frame, mut rest) = call.await?;
                let Some(Status::Overloaded(word)) = Frame::status(&frame) else {
                    return Ok::<_, NetError>((false, frame));
                };
                up.group().inspect(|group| self.credit.keep(*group, word));
                // A sibling has credit of its own, and its users are to have no more turns than these.
                if is_direct {
                    self.report(Event::Overloaded);
                }
                Ok((is_direct, rest.next_prefixed().await?.ok_or_else(empty_reply)?))
            };
            order = tokio::select! {
                           biased;
                           answer = call => match answer {
                               Ok((has_waited, frame)) if Frame::problem(&frame) != Some(Problem::Unavailable) => {
                                   if let (Class::Join(_), &Up::Pass { tenure, .. }) = (class, up) {
                                       let (ms, bytes) = (began.elapsed().as_millis(), frame.len());
                                       debug!(target: JOINS_LOG, %user, tenure, %peer, send, ms, bytes, "passed");
                                   }
                                   if let Some(group) = up.group() {
                                       let fared = match (has_waited, Frame::problem(&frame)) {
                                           // A sibling's own credit may have held it.
            (false, _) if !is_direct => Fared::Prompt,
            (false, _) => Fared::without_word(sent.elapsed(), taken),
                                           (true, Some(Problem::Busy { .. })) => Fared::Refused,
                                           (true, _) => Fared::Waited,
                                       };
                                       self.credit.settle((place, class, group), sent.elapsed(), fared);
                                   }
                                   ending.1 = Event::Answered(id);
                                   return Ok(Some(frame));
                               }
                               failure => {
                                   self.report(Event::RequestFailed { id, send, is_refused: failure.is_ok() });
                                   orders.next().await
                               }
                           },
                           order = orders.next() => order,
                       };
        }
    }
}
