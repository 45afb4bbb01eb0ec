//! Asking sources for a group's chain, all at once, while a request is under way.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_host::{Frames, Lane, Route};
use guildhall_protocol::limits::HINTS_MAX;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{ChainPart, Frame, Lookup, Request};
use tokio::time::Instant;

use crate::link::decode_frame;
use crate::{CallError, Fault, Group, Incident, Link};

/// The least wait before a source that is not merely busy or recovering is asked again. It
/// grows with the time spent.
const ASK_AGAIN: Duration = Duration::from_millis(500);

pub(crate) type Called = Result<(Bytes, Frames), CallError>;

/// One way of asking one server, with at most one call under way.
pub(crate) struct Channel {
    pub link: Arc<Link>,
    call: Option<BoxFuture<'static, Called>>,
    /// When the next call may start. `None` is never.
    pub due: Option<Instant>,
    /// How the last call failed.
    pub fault: Option<Fault>,
}

impl Channel {
    pub fn new(link: Arc<Link>, now: Instant) -> Self {
        Self { link, call: None, due: Some(now), fault: None }
    }

    pub fn is_calling(&self) -> bool {
        self.call.is_some()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    pub fn start(&mut self, group: &Group, lane: Lane, body: Bytes) {
        group.knowledge().counts.round_trips += 1;
        let link = self.link.clone();
        self.call = Some(Box::pin(async move { link.call(Route::Client, lane, body).await }));
        self.due = None;
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Option<Called> {
        let Poll::Ready(called) = self.call.as_mut()?.poll_unpin(context) else { return None };
        self.call = None;
        Some(called)
    }

    /// Notes `fault`, and when to try again. A liar is not asked twice.
    pub fn failed(&mut self, group: &Group, fault: Fault, elapsed: Duration) {
        group.note_incident(self.link.server(), &fault);
        let lasting = matches!(fault, Fault::Lied(_) | Fault::WrongHome);
        self.due = (!lasting).then(|| Instant::now() + group.client().pause(&fault, elapsed));
        self.fault = Some(fault);
    }

    /// What stands in its way, if anything.
    pub fn incident(&self) -> Option<Incident> {
        let fault = self.fault.clone().or(self.is_calling().then_some(Fault::Silent))?;
        Some(Incident { server: self.link.server(), fault })
    }
}

/// The first frame of a reply, unless it is a problem.
pub(crate) fn first_frame(group: &Group, called: Called) -> Result<(Frame, Frames), Fault> {
    let (bytes, rest) = called?;
    group.knowledge().counts.received_bytes += bytes.len() as u64;
    match decode_frame(&bytes).map_err(Lie::from)? {
        Frame::Problem(problem) => Err(problem.into()),
        frame => Ok((frame, rest)),
    }
}

/// The chain that a source replied with, still unverified.
pub(crate) fn chain_part(group: &Group, called: Called) -> Result<ChainPart, Fault> {
    match first_frame(group, called)? {
        (Frame::Chain(part), _) => Ok(part),
        _ => Err(Lie::Shape.into()),
    }
}

/// The request for the chain. Only the home gets a signed one, which lets it ask others.
pub(crate) fn chain_request(group: &Group, link: &Arc<Link>) -> Bytes {
    let (client, directory) = (group.client(), &group.knowledge().directory);
    let known = directory.records();
    if !is_home(group, link) {
        return Request::Chain { group: group.id(), known }.to_bytes();
    }
    let tenure = directory.usable().map_or(directory.least_tenure, |chain| chain.current().number);
    let hints = directory.sources().take(HINTS_MAX).cloned().collect();
    let (user, home) = (client.user(), link.server());
    let lookup = Lookup { user, home, group: group.id(), known, tenure, hints };
    Request::Lookup(client.key().sign(lookup)).to_bytes()
}

pub(crate) fn is_home(group: &Group, link: &Arc<Link>) -> bool {
    group.client().home().is_some_and(|home| Arc::ptr_eq(home, link))
}

/// Whom to ask. A handshake costs more than all else in a join, so hints wait for trouble.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    Nobody,
    Home,
    Everyone,
}

struct Source {
    channel: Channel,
    /// How many records it showed last.
    records: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Search {
    sources: Vec<Source>,
}

impl Search {
    /// Starts the calls that are due. Returns when the next one is.
    pub fn plan(&mut self, group: &Group, scope: Scope, now: Instant) -> Option<Instant> {
        if scope == Scope::Nobody {
            return None;
        }
        let client = group.client();
        let mut links: Vec<_> = client.home().into_iter().cloned().collect();
        if scope == Scope::Everyone {
            links.extend(group.knowledge().directory.sources().map(|hint| client.link(hint)));
        }
        let mut next = None;
        for link in links {
            let index = self.find(&link).unwrap_or_else(|| {
                self.sources.push(Source { channel: Channel::new(link, now), records: None });
                self.sources.len() - 1
            });
            let channel = &mut self.sources[index].channel;
            if channel.is_due(now) {
                channel.start(group, Lane::Live, chain_request(group, &channel.link));
            }
            next = next.into_iter().chain(channel.due).min();
        }
        next
    }

    fn find(&self, link: &Arc<Link>) -> Option<usize> {
        self.sources.iter().position(|source| Arc::ptr_eq(&source.channel.link, link))
    }

    pub fn channels(&self) -> impl Iterator<Item = &Channel> {
        self.sources.iter().map(|source| &source.channel)
    }

    /// Makes `link` due now, unless it is being asked or has lied.
    pub fn hasten(&mut self, link: &Arc<Link>) {
        if let Some(index) = self.find(link) {
            let due = &mut self.sources[index].channel.due;
            *due = due.map(|_| Instant::now());
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Option<(usize, Called)> {
        let mut sources = self.sources.iter_mut().enumerate();
        sources.find_map(|(index, source)| Some((index, source.channel.poll(context)?)))
    }

    /// Learns from a source's reply.
    pub fn take(
        &mut self,
        group: &Group,
        index: usize,
        called: Called,
        spent: Duration,
    ) -> &Channel {
        let Source { channel, records } = &mut self.sources[index];
        let learned = chain_part(group, called).and_then(|part| {
            group.learn(&part, &channel.link)?;
            *records = Some(part.skipped.saturating_add(part.records.len() as u32));
            group.knowledge().directory.usable().map(drop).ok_or(Fault::Behind)
        });
        let later = Instant::now() + ASK_AGAIN.max(spent / 4);
        match learned {
            Ok(()) => (channel.fault, channel.due) = (None, Some(later)),
            Err(fault) => {
                let passing = fault.is_passing();
                channel.failed(group, fault, spent);
                channel.due = channel.due.map(|due| if passing { due } else { later });
            }
        }
        channel
    }

    /// Notes that the server at `link` redirected, and so is not behind.
    pub fn redirected(&mut self, link: &Arc<Link>) {
        if let Some(index) = self.find(link) {
            self.sources[index].records = None;
        }
    }

    /// Shows the chain to each source that still takes itself for the authority.
    pub fn correct(&self, group: &Group) {
        for Source { channel, records } in &self.sources {
            let (Some(records), Some(chain)) = (*records, group.chain()) else { continue };
            let believed = chain.tenures().iter().rfind(|tenure| tenure.records <= records);
            if believed.is_some_and(|tenure| {
                tenure != chain.current() && tenure.server == channel.link.server()
            }) {
                tokio::spawn(group.clone().witness(channel.link.clone(), None));
            }
        }
    }
}
