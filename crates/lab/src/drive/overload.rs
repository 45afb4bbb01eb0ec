//! Commits marked `beyond_brief`. Each batch is offered once, and not again if it is turned away.

use std::sync::Arc;

use guildhall_client::Link;
use guildhall_host::{Lane, Route, SystemRandom};
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{CheckAll, Verifier};
use guildhall_protocol::{Frame, Refusal, Request, Submit};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::writers::Prepared;
use super::{World, raw};
use crate::plan::{GroupNumber, ServerNumber};
use crate::record::Answer;
use crate::scenario::RouteChoice;

/// A lane offers nothing while this many of its requests are unanswered.
const REQUESTS_MAX: usize = 256;
/// Leaves room in a request for all else about its entries.
const BATCH_MESSAGE_BYTES_MAX: u32 = 512 << 10;

/// One lane's links.
pub struct Overload {
    world: Arc<World>,
    /// By the authors' home and the server called.
    links: FxHashMap<(ServerNumber, ServerNumber), Arc<Link>>,
    room: Arc<Semaphore>,
}

impl Overload {
    pub fn new(world: &Arc<World>) -> Self {
        Self {
            world: world.clone(),
            links: FxHashMap::default(),
            room: Arc::new(Semaphore::new(REQUESTS_MAX)),
        }
    }

    pub fn offer(&mut self, entries: impl Iterator<Item = Prepared>) {
        let plan = self.world.plan.clone();
        let mut batches = FxHashMap::<_, (Vec<Prepared>, u32)>::default();
        for prepared in entries {
            let key = (
                plan.federation.home(prepared.write.author),
                plan.stream(prepared.write.stream).group,
            );
            let (batch, bytes) = batches.entry(key).or_default();
            *bytes += prepared.write.message_bytes;
            batch.push(prepared);
            if batch.len() == ENTRIES_MAX || *bytes > BATCH_MESSAGE_BYTES_MAX {
                *bytes = 0;
                self.start(key, std::mem::take(batch));
            }
        }
        let rest = batches.into_iter().filter(|(_, (batch, _))| !batch.is_empty());
        rest.for_each(|(key, (batch, _))| self.start(key, batch));
    }

    fn start(&mut self, (home, group): (ServerNumber, GroupNumber), batch: Vec<Prepared>) {
        let (world, Ok(permit)) = (&self.world, self.room.clone().try_acquire_owned()) else {
            return;
        };
        let server = match world.plan.scenario.clients.route {
            RouteChoice::Home => home,
            RouteChoice::Direct => world.governance(group).authority(),
        };
        let link = || {
            Arc::new(Link::new(
                &world.hint(server),
                Arc::new(world.net(home)),
                Arc::new(SystemRandom),
            ))
        };
        let link = self.links.entry((home, server)).or_insert_with(link).clone();
        world.work.spawn(submit(world.clone(), link, group, batch, permit));
    }
}

async fn submit(
    world: Arc<World>,
    link: Arc<Link>,
    group: GroupNumber,
    batch: Vec<Prepared>,
    _permit: OwnedSemaphorePermit,
) {
    let chain = world.governance(group).chain;
    let (entries, writes): (Vec<_>, Vec<_>) =
        batch.into_iter().map(|one| (one.entry, one.write)).unzip();
    let (group, tenure) = (chain.group(), chain.current().number);
    let request = Request::Submit(Submit { group, tenure, nonce: rand::random(), entries });
    let sent = world.clock.now();
    let reply =
        world.patiently(sent, link.call(Route::Client, Lane::Live, request.to_bytes())).await;
    let frame = reply.and_then(Result::ok).and_then(|(frame, _)| raw::frame(&frame));
    let verdicts = match (frame, request) {
        (Some(Frame::Verdicts(signed)), Request::Submit(submit)) => {
            Verifier { chain: &chain, authors: &CheckAll }.verdicts(&submit, &signed).ok()
        }
        _ => None,
    };
    for (index, mut write) in writes.into_iter().enumerate() {
        let answer = match verdicts.as_ref().map(|verdicts| &verdicts.results()[index]) {
            Some(Ok(receipt)) => world.saved(&write, receipt),
            Some(Err(Refusal::NotMember)) => Answer::NotMember,
            None | Some(Err(Refusal::DeadlinePassed | Refusal::Unsettled)) => Answer::Unknown,
            Some(Err(_)) => Answer::Refused,
        };
        write.sent = sent;
        world.record_write(write, answer);
    }
}
