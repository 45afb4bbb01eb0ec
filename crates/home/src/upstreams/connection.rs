//! The task that owns one authority's trunk. [`HomeEnd`] decides, and this makes the calls.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::sync::{Arc, Weak};
use std::task::Poll;

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use guildhall_host::{Frames, Task};
use guildhall_protocol::{Card, Hint, Signed, Status};
use guildhall_trunk::{Action, Down, Event, HomeEnd, RequestId, Up};
use tokio::time::{Instant, sleep_until};

use super::Upstreams;
use crate::scout::Scout;
use crate::upstream::{Command, Order, Upstream};
use crate::way::Ways;

/// The first frame of a reply, and the rest of it.
type Reply = Option<(Bytes, Frames)>;

enum Input {
    Command(Command),
    Probed(usize, Reply),
    Changed(Reply),
    Frame(Option<Bytes>),
    /// Whether a fellow replica reaches the authority.
    Scouted(bool),
    Due,
}

/// The calls that end with the trunk of this id.
struct Trunk {
    id: u64,
    frames: Frames,
    change: Option<BoxFuture<'static, Reply>>,
    forwarding: Option<Task>,
}

/// What is known, in this outage, of the home's other replicas.
#[derive(Default)]
struct Scouting {
    /// That of the ways to the authority, when a scout was last due.
    progress: u64,
    call: Option<BoxFuture<'static, bool>>,
    has_fellow_reached: bool,
}

pub(crate) struct Connection {
    upstreams: Arc<Upstreams>,
    upstream: Weak<Upstream>,
    /// Keeps the trunk open between requests.
    lingering: Option<Arc<Upstream>>,
    commands: UnboundedReceiver<Command>,
    machine: HomeEnd,
    ways: Ways,
    /// The ping or the opening at each peer.
    probes: BTreeMap<usize, BoxFuture<'static, Reply>>,
    trunk: Option<Trunk>,
    scouting: Scouting,
    requests: BTreeMap<RequestId, UnboundedSender<Order>>,
}

impl Connection {
    pub fn new(
        upstreams: Arc<Upstreams>,
        upstream: Arc<Upstream>,
        commands: UnboundedReceiver<Command>,
    ) -> Self {
        let base = &upstreams.base;
        let ways = Ways::new(base, upstream.card(), upstream.owner);
        let (seed, now) = (base.serving.host.random.bytes(), Instant::now().into_std());
        let machine = HomeEnd::new(ways.authority(), ways.counts(), seed, now);
        let (upstream, lingering) = (Arc::downgrade(&upstream), Some(upstream));
        let (probes, trunk, scouting, requests) = Default::default();
        Self {
            upstreams,
            upstream,
            lingering,
            commands,
            machine,
            ways,
            probes,
            trunk,
            scouting,
            requests,
        }
    }

    /// Runs until nobody holds its [`Upstream`].
    pub async fn run(mut self) {
        let mut input = Some(Input::Due);
        while let Some((taken, upstream)) = input.zip(self.upstream.upgrade()) {
            self.take(taken, &upstream);
            // All that is there already, so that no flood of frames can keep a request waiting.
            while let Some(Some(command)) = self.commands.next().now_or_never() {
                self.obey(command, &upstream);
            }
            while let Some(action) = self.machine.poll(Instant::now().into_std(), &self.ways) {
                self.act(action, &upstream);
            }
            self.publish(&upstream);
            drop(upstream);
            input = self.next_input().await;
        }
    }

    async fn next_input(&mut self) -> Option<Input> {
        let probed = poll_fn(|context| {
            let mut polls = self.probes.iter_mut().map(|(peer, call)| {
                call.poll_unpin(context).map(|reply| Input::Probed(*peer, reply))
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        let trunk = async {
            let Some(Trunk { frames, change, .. }) = &mut self.trunk else {
                return pending().await;
            };
            tokio::select! {
                biased;
                Some(reply) = async { Some(change.as_mut()?.await) } => Input::Changed(reply),
                frame = frames.next_prefixed() => Input::Frame(frame.ok().flatten()),
            }
        };
        // What has arrived goes before the timer, so that a pause of this process blames nobody.
        tokio::select! {
            biased;
            input = probed => Some(input),
            input = trunk => Some(input),
            Some(has_reached) = async { Some(self.scouting.call.as_mut()?.await) } => {
                Some(Input::Scouted(has_reached))
            }
            command = self.commands.next() => command.map(Input::Command),
            () = sleep_until(self.machine.due().into()) => Some(Input::Due),
        }
    }

    fn handle(&mut self, event: Event) {
        self.machine.handle(event, Instant::now().into_std(), &self.ways);
        self.trunk.take_if(|trunk| self.machine.trunk().is_none_or(|(id, _)| id != trunk.id));
    }

    fn take(&mut self, input: Input, upstream: &Arc<Upstream>) {
        match input {
            Input::Command(command) => self.obey(command, upstream),
            Input::Probed(peer, reply) => self.probed(peer, reply, upstream),
            Input::Changed(reply) => {
                self.trunk.iter_mut().for_each(|trunk| trunk.change = None);
                let answer = reply.and_then(|(frame, _)| Down::from_prefixed(&frame));
                self.handle(if answer == Some(Down::Done) {
                    Event::Changed
                } else {
                    Event::Closed
                });
            }
            Input::Frame(frame) => match frame.and_then(|frame| Down::from_prefixed(&frame)) {
                Some(Down::Outage(outage)) => self.handle(Event::OutageBeyond(outage)),
                Some(Down::Flush(sections)) => {
                    if sections.iter().any(|section| !section.batches.is_empty()) {
                        self.handle(Event::Commits);
                    }
                    let is_busy = self.machine.is_busy(Instant::now().into_std());
                    for section in &sections {
                        self.upstreams.take_notice((upstream, is_busy), section);
                    }
                    self.upstreams.take_flush(upstream, sections);
                }
                _ => self.handle(Event::Closed),
            },
            Input::Scouted(has_reached) => {
                let is_news = !self.scouting.has_fellow_reached
                    || matches!(self.machine.outage(), Some(Status::Check(_)));
                (self.scouting.call, self.scouting.has_fellow_reached) = (None, has_reached);
                // The outage may only just have ended, so this replica tries again before it yields.
                if has_reached && is_news {
                    self.handle(Event::FellowReached);
                }
            }
            Input::Due => {}
        }
    }

    /// Asks the fellows to try, if no byte has come. The sibling that has the trunk does so for all.
    fn scout(&mut self, round: u32, upstream: &Upstream) {
        let is_own = self.machine.trunk().is_none_or(|(_, peer)| self.ways.is_direct(peer));
        if !is_own || round > 0 && !Scout::is_due(round) {
            return;
        }
        let progress = self.ways.direct_progress();
        if std::mem::replace(&mut self.scouting.progress, progress) == progress && round > 0 {
            let (base, scout) = (self.upstreams.base.clone(), Scout(upstream.card().value.hint));
            self.scouting.call.get_or_insert(async move { scout.send(&base).await }.boxed());
        }
    }

    fn obey(&mut self, command: Command, upstream: &Arc<Upstream>) {
        let event = match command {
            Command::Request(id, class, orders) => {
                self.requests.insert(id, orders);
                Event::Request(id, class)
            }
            Command::Event(event) => event,
            Command::Card(card) => return self.take_card(*card, upstream),
            Command::RankAnew => return self.take_ways(upstream.card(), upstream),
        };
        match (&event, self.trunk.as_mut().zip(self.machine.trunk())) {
            (Event::Request(..) | Event::Wanted, _) => self.lingering = Some(upstream.clone()),
            (Event::Answered(id) | Event::Cancelled(id), _) => drop(self.requests.remove(id)),
            (Event::Reached(nonce), Some((trunk, (_, peer)))) if !self.ways.is_direct(peer) => {
                let call = self.ways.control(peer, true, Up::Reached(*nonce));
                trunk.forwarding = Some(Task::spawn(call.map(drop)));
            }
            // Being cut off may be a second away, and users must not hear of it before the fellows answer.
            (Event::Reached(_), _) if matches!(self.machine.outage(), Some(Status::Check(_))) => {
                self.scout(1, upstream);
            }
            _ => {}
        }
        self.handle(event);
    }

    fn take_card(&mut self, card: Signed<Card>, upstream: &Upstream) {
        let ours = upstream.card();
        if card.value.serial <= ours.value.serial {
            return;
        }
        if card.value.hint != ours.value.hint {
            self.ways = Ways::new(&self.upstreams.base, card.clone(), upstream.owner);
            self.start_anew();
        }
        upstream.state.send_modify(|state| state.card = card);
    }

    fn take_ways(&mut self, card: Signed<Card>, upstream: &Upstream) {
        let ways = Ways::new(&self.upstreams.base, card, upstream.owner);
        if !std::mem::replace(&mut self.ways, ways).has_peers_of(&self.ways) {
            self.start_anew();
        }
    }

    fn start_anew(&mut self) {
        self.probes.clear();
        let (siblings, replicas) = self.ways.counts();
        self.handle(Event::Moved { siblings, replicas });
    }

    fn probed(&mut self, peer: usize, reply: Reply, upstream: &Arc<Upstream>) {
        self.probes.remove(&peer);
        match reply.map(|(first, rest)| (Down::from_prefixed(&first), first, rest)) {
            Some((Some(Down::Done), ..)) if self.machine.is_pinging(peer) => {
                self.handle(Event::Confirmed(peer));
            }
            Some((Some(Down::Accepted(card)), _, frames)) if !self.machine.is_pinging(peer) => {
                self.handle(Event::Confirmed(peer));
                let Some((id, _)) = self.machine.trunk().filter(|_| self.trunk.is_none()) else {
                    return;
                };
                self.trunk = Some(Trunk { id, frames, change: None, forwarding: None });
                self.publish(upstream);
                self.upstreams.connected(upstream, &card);
            }
            other => {
                let (versions, authority) =
                    (&self.upstreams.base.serving.versions, self.ways.authority());
                let refusal = other.map(|(_, first, _)| first);
                let refusal =
                    refusal.filter(|frame| versions.check_answer(authority, frame).is_err());
                self.handle(Event::ProbeFailed { peer, refusal });
            }
        }
    }

    fn act(&mut self, action: Action, upstream: &Arc<Upstream>) {
        let order =
            |id, order| _ = self.requests.get(&id).and_then(|it| it.unbounded_send(order).ok());
        match action {
            Action::Send { id, send, peer, is_trunk, opening } => {
                order(id, Order::Send(self.ways.to(peer, is_trunk).behind(opening), send));
            }
            Action::Fail(id, refusal) => order(id, Order::Fail(refusal)),
            Action::Ping(peer) => {
                drop(self.probes.insert(peer, self.ways.control(peer, true, Up::Ping)))
            }
            Action::Open { peer, trunk } => {
                let upstreams = &self.upstreams;
                let (card, seen) = match self.ways.is_direct(peer) {
                    true => {
                        (Some(Box::new(upstreams.base.directory.card())), upstreams.seen(upstream))
                    }
                    false => (None, Vec::new()),
                };
                metrics::counter!("guildhall_trunk_openings_total").increment(1);
                self.probes
                    .insert(peer, self.ways.control(peer, false, Up::Open { trunk, card, seen }));
            }
            Action::Abandon(peer) => drop(self.probes.remove(&peer)),
            Action::Change(up) => {
                if let Some((trunk, (_, peer))) = self.trunk.as_mut().zip(self.machine.trunk()) {
                    trunk.change = Some(self.ways.control(peer, true, up));
                }
            }
            Action::Disconnect(peer) => {
                self.probes.remove(&peer);
                self.upstreams.base.serving.host.net.close(&self.ways.address(peer));
            }
            Action::Remind(round) => {
                self.publish(upstream);
                self.upstreams.remind(upstream, round);
                self.scout(round, upstream);
                if round == 1 {
                    let Hint { server, addresses } = upstream.card().value.hint;
                    tracing::warn!(%server, ?addresses, "cannot reach an authority");
                }
                if upstream.yields() {
                    self.upstreams.review(upstream);
                }
            }
            Action::Idle => self.lingering = None,
        }
    }

    /// Shows the machine's state to the rest of the home, and drops a trunk that it has given up.
    fn publish(&mut self, upstream: &Arc<Upstream>) {
        let (trunk, outage) = (self.machine.trunk(), self.machine.outage());
        self.trunk.take_if(|_| trunk.is_none());

        let peer = trunk.map(|(_, peer)| self.ways.address(peer));
        let trunk = trunk.filter(|(_, peer)| self.ways.is_direct(*peer)).map(|(id, _)| id);
        let was_told = upstream.outage();
        if outage.is_none() {
            self.scouting = Scouting::default();
        }
        let yields = outage == Some(Status::CutOff) && self.scouting.has_fellow_reached;
        if (was_told, upstream.yields(), upstream.trunk()) != (outage, yields, trunk)
            || upstream.state.borrow().peer != peer
        {
            upstream.state.send_modify(|it| {
                (it.outage, it.yields, it.trunk, it.peer) = (outage, yields, trunk, peer);
            });
        }
        if was_told != outage {
            self.upstreams.review(upstream);
        }
        if yields {
            self.requests.values().for_each(|it| _ = it.unbounded_send(Order::Fail(None)));
        }
    }
}
