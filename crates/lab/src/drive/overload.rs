//! Commits marked `beyond_brief`. Each batch is offered once, and not again if it is turned away.

use std::sync::Arc;

use guildhall_client::Link;
use guildhall_host::{Lane, Route, SystemRandom};
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{CheckAll, Verifier};
use guildhall_protocol::{Frame, Problem, Refusal, Relayed, Request, Submit};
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
    let submit = Submit {
        group,
        tenure,
        record: None,
        nonce: rand::random(),
        entries,
        home: None,
        proof: None,
        sealed: None,
        extensions: <_>::default(),
    };
    let request = match world.plan.scenario.clients.route {
        RouteChoice::Direct => Request::Submit(submit.clone()),
        RouteChoice::Home => {
            let author = world.keys.user(writes[0].author);
            Request::via_home(&author, link.server(), Relayed::Submit(submit.clone()))
        }
    };
    let sent = world.clock.now();
    let verdicts = match world.patiently(sent, answer(&link, &request)).await.flatten() {
        Some(Frame::Verdicts(signed)) => {
            Verifier { chain: &chain, authors: &CheckAll }.verdicts(&submit, &signed).ok()
        }
        Some(Frame::Problem(problem)) if is_own_fault(&problem) => {
            let why = format!("the overload was turned away as malformed: {problem}");
            world.recorder.part().void.get_or_insert(why);
            None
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

/// A home may send the chain, and say that it is waiting, before it has the answer.
async fn answer(link: &Link, request: &Request) -> Option<Frame> {
    let (mut next, mut rest) =
        link.call(Route::Client, Lane::Live, request.to_bytes()).await.ok()?;
    loop {
        match raw::frame(&next)? {
            Frame::Chain(_) | Frame::Status(_) => next = rest.next_prefixed().await.ok()??,
            answer => return Some(answer),
        }
    }
}

/// Whether the request was wrong, and so put no load where the scenario wants it.
fn is_own_fault(problem: &Problem) -> bool {
    use Problem::*;
    matches!(problem, BadRequest(_) | UnknownGroup | NotRegistered | NotAllowed)
}
