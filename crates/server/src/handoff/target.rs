//! What the incoming server answers, and how it learns that a copy is no longer wanted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Lane, Route};
use guildhall_protocol::{
    Chain, Frame, Hint, Order, Problem, PublicKey, Record, SecretKey, Signed, Succession,
};
use tokio::time::{Instant, sleep, timeout};

use crate::Server;
use crate::answer::{Answer, bad_request};
use crate::authority::{Load, Seat};
use crate::history::{Reader, Stream};
use crate::machine::{
    Checked, Command, Group, Hashed, Incoming, Known, Outcome, Run, TargetStep, TenureId, Then,
    View,
};
use crate::peer::{Heard, Part, PeerFrame, PeerRequest, ReplicaRequest, all_replicas_say};

/// How long a request waits for the ones before it, or for the disk to keep up.
const TURN_WAIT: Duration = Duration::from_secs(5);
const FATE_PAUSE: Duration = Duration::from_secs(1);
/// A copy that is not ready is dropped when its source has been silent for this long.
const ABANDONED: Duration = Duration::from_secs(600);

/// The copy that `attempt` made, if it still waits to be activated and `source` sent it.
fn incoming(
    view: &View,
    id: TenureId,
    attempt: u64,
    source: PublicKey,
) -> Option<(&Arc<Group>, &Incoming)> {
    let group = view.groups.get(&id).filter(|group| group.charge.arrival == attempt)?;
    Some((group, group.charge.incoming().filter(|incoming| incoming.source.server == source)?))
}

pub async fn offer(
    server: &Arc<Server>,
    caller: PublicKey,
    attempt: u64,
    (records, order, source): (Vec<Record>, Signed<Order>, Hint),
) -> Answer<PeerFrame> {
    let _ticket = server.admission.admit(vec![Load::Errands])?;
    let (config, id) =
        (&server.config, TenureId { group: order.value.group, number: order.value.tenure });
    let shard = server.shard(id.group);
    let held = |view: &View| {
        let accepted =
            incoming(view, id, attempt, caller).map(|(group, incoming)| PeerFrame::Accepted {
                succession: incoming.succession.clone(),
                card: server.card(),
                sizes: group.streams.iter().map(|(id, stream)| (*id, stream.size())).collect(),
            });
        accepted.or(view.has_activated(id).then_some(PeerFrame::Yes))
    };
    if let Some(answer) = held(&*shard.confirmed_view().await?) {
        return Ok(answer);
    }
    let chain =
        Chain::verify(id.group, &records).map_err(|error| bad_request(&error.to_string()))?;
    let is_ordered =
        order.value == chain.order(config.key.public()) && order.claim(chain.owner()).holds();
    if !is_ordered
        || [chain.current().server, source.server] != [caller; 2]
        || !source.within_limits()
    {
        return Err(bad_request("the offer is not the authority's, on its owner's order"));
    }
    // Renewing a tenure key brings no new group in, and must work on a closed server too.
    let is_renewal = caller == config.key.public();
    let is_admitted = config.handoffs.admits(&chain.owner()) || config.handoffs.admits(&caller);
    if !config.can_govern() || !(is_renewal || is_admitted) {
        return Err(Problem::NotAllowed.into());
    }
    let key = SecretKey::from_seed(server.host.random.bytes());
    let succession = config.key.sign(Succession { order, key: key.public() });
    let known = Known { chain: Arc::new(chain), card: None };
    let step =
        TargetStep::Accept { known, key, incoming: Incoming { source, succession, ready: None } };
    shard.propose(&Command::Target { tenure: id, attempt, step }).await?;
    Ok(held(&shard.view()).unwrap_or(PeerFrame::No))
}

/// The copy, once it reaches the start of every run and its replica has room for more.
async fn await_turn(
    seat: &Seat,
    source: PublicKey,
    attempt: u64,
    runs: &[Hashed],
) -> Answer<Option<Arc<Group>>> {
    let mut views = seat.shard().holdings.views();
    let is_turn = |group: &Arc<Group>| {
        let reaches = |run: &Run| {
            run.start <= group.streams.get(&run.stream).map_or(0, |stream| stream.size())
        };
        runs.iter().map(Hashed::run).all(reaches) && !group.awaits_checkpoint()
    };
    let copy =
        |view: &View| incoming(view, seat.id, attempt, source).map(|(group, _)| group.clone());
    let view =
        timeout(TURN_WAIT, views.wait_for(|view| copy(view).as_ref().is_none_or(is_turn))).await;
    let view = view.ok().and_then(Result::ok).ok_or(Problem::Unavailable)?;
    Ok(copy(&view))
}

/// Hashes the whole blocks of `parts`, while earlier requests are still on their way to the log.
async fn link(seat: &Seat, parts: Vec<Part>) -> Vec<Hashed> {
    let (group, has_blocks) = (seat.id.group, parts.iter().any(|(_, opening)| opening.is_some()));
    let link = move |(run, opening)| Hashed::new(group, run, opening);
    let all = move || parts.into_iter().map(link).collect();
    if has_blocks { seat.server.host.threads.bulk(all).await } else { all() }
}

/// Adds what `runs` cite of the slots before them, which `group` holds.
async fn cite(seat: &Seat, group: &Group, runs: Vec<Hashed>) -> Answer<Vec<Checked>> {
    let earlier = |hashed: &Hashed| {
        (group.streams.get(&hashed.run().stream).cloned(), hashed.earlier().to_vec())
    };
    let earlier: Vec<_> = runs.iter().map(earlier).collect();
    let read = move |archive: &_, reach| {
        let facts = |(stream, positions): &(Option<Arc<Stream>>, Vec<u64>)| match stream {
            Some(stream) => Reader::new(stream, archive, reach).facts_at(positions),
            None => Ok(BTreeMap::new()),
        };
        earlier.iter().map(facts).collect()
    };
    let facts: Vec<_> = seat.shard().holdings.read(read).await?;
    Ok(runs.into_iter().zip(facts).map(|(hashed, facts)| hashed.finish(facts)).collect())
}

/// `No` if the attempt is over, or its copy does not verify.
pub async fn copy(
    seat: &Seat,
    caller: PublicKey,
    attempt: u64,
    parts: Vec<Part>,
    then: Then,
) -> Answer<PeerFrame> {
    let (shard, id, admission) = (seat.shard(), seat.id, &seat.server.admission);
    let is_expected = || incoming(&shard.view(), id, attempt, caller).is_some();
    if !is_expected() {
        // Any server can get this far, and must not use up the source's share.
        let _ticket = admission.admit(vec![Load::Errands])?;
        shard.log.confirm().await?;
    }
    if !is_expected() {
        return Ok(if shard.view().has_activated(id) { PeerFrame::Yes } else { PeerFrame::No });
    }
    let _ticket = admission.admit(vec![Load::Copy(id.group.stream()), Load::Copies(caller)])?;
    let (runs, mut outcome) = (link(seat, parts).await, Outcome::NotNow);
    if let Some(group) = await_turn(seat, caller, attempt, &runs).await? {
        let step = TargetStep::Import { runs: cite(seat, &group, runs).await?, then: then.clone() };
        outcome = shard.propose(&Command::Target { tenure: id, attempt, step }).await?;
    }
    let view = shard.view();
    Ok(match (then, incoming(&view, id, attempt, caller)) {
        (_, None) if view.has_activated(id) => PeerFrame::Yes,
        (Then::Wait, Some(_)) if matches!(outcome, Outcome::Done) => PeerFrame::Yes,
        (Then::Ready(heads), Some((group, incoming))) if incoming.ready == Some(heads) => {
            PeerFrame::Ready { heads, signature: group.charge.key.sign_digest(&heads) }
        }
        _ => PeerFrame::No,
    })
}

/// Whether the tenure has been activated on all three replicas.
pub async fn settled(seat: &Seat) -> Answer<PeerFrame> {
    let (server, request) = (&seat.server, ReplicaRequest::Holds { tenure: seat.id });
    let _ticket = server.admission.admit(vec![Load::Errands])?;
    let settled = seat.shard().view().has_activated(seat.id)
        && all_replicas_say(&server.host, &server.config, &request).await;
    Ok(if settled { PeerFrame::Yes } else { PeerFrame::No })
}

/// Keeps asking the source about an attempt, and drops the copy and its key once it is dead.
pub async fn await_fate(seat: Seat, attempt: u64, source: Hint) {
    let (server, id) = (&seat.server, seat.id);
    let mut heard = Instant::now();
    loop {
        sleep(FATE_PAUSE).await;
        let request = PeerRequest::Fate { tenure: id, attempt }.to_bytes();
        let answer = server.call(&source, Route::Server, Lane::Live, request, TURN_WAIT).await;
        let mut is_dead = false;
        match answer.ok().and_then(|(frame, _)| Heard::from_prefixed(&frame)) {
            Some(Heard::Peer(PeerFrame::Yes)) => heard = Instant::now(),
            Some(Heard::Peer(PeerFrame::No)) => is_dead = true,
            Some(Heard::Client(Frame::Chain(part))) => {
                // The part continues the copy's chain, which is not in the directory.
                let chain = seat.glance().map(|cut| cut.group.charge.chain.clone());
                let ours = chain.map(|chain| Known { chain, card: None });
                if let Some(shown) = Known::from_part(ours.as_ref(), id.group, &part) {
                    server.learn(id.group, &shown.chain.part(0, shown.card));
                }
            }
            _ => {}
        }
        let named =
            server.known(id.group).and_then(|known| Some(known.chain.tenure(id.number)?.key));
        let own = seat.glance().map(|cut| cut.group.charge.key.public());
        let even_ready = named.map_or(is_dead, |named| Some(named) != own);
        if even_ready || heard.elapsed() > ABANDONED {
            let step = TargetStep::Discard { even_ready };
            let _ = seat.shard().propose(&Command::Target { tenure: id, attempt, step }).await;
            heard = Instant::now();
        }
    }
}
