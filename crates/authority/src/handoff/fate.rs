//! How the incoming server learns that a copy is no longer wanted.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::{UPKEEP_PERIOD, WAIT_LIMIT, backoff};
use guildhall_host::{Lane, Route};
use guildhall_machine::{Command, Known, TargetStep, TenureId, TenureState};
use guildhall_protocol::{Chain, ChainPart, Endorsement, Frame, Hint, Record, Request, Signed};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, Load};
use guildhall_tenure::fate::{Course, Facts, Fate, Question, Stage};
use tokio::time::{Instant, sleep};

use crate::peers::Peer;
use crate::{Authority, LocalTenure};

/// A copy that is not ready is dropped when its source has neither answered nor added to it for this long.
const ABANDONED: Duration = Duration::from_secs(600);
/// One that is promised is reported after this long.
const STALLED: Duration = Duration::from_secs(50);
/// The longest wait between two questions to the owner's homes.
const HOMES_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Keeps asking about an attempt, and drops the copy and its key once it is dead.
pub async fn await_fate(local: LocalTenure, attempt: u64, source: Hint) {
    tokio::select! {
        biased;
        () = ask_source(&local, attempt, &source) => {}
        () = ask_homes(&local, attempt) => {}
    }
}

async fn ask_source(local: &LocalTenure, attempt: u64, source: &Hint) {
    let (replica, id) = (local.replica(), local.id);
    let source = Peer::new(replica, source);
    let (mut heard, mut slots) = (Instant::now(), 0);
    let duty = local.shard().state.duties.take_on(format!("take over group {}", id.group));
    loop {
        sleep(UPKEEP_PERIOD).await;
        let request = PeerRequest::Fate { tenure: id, attempt }.to_bytes();
        let answer = source.hear((Route::Server, Lane::Live), request, WAIT_LIMIT).await;
        let Some(group) = local.glance().map(|cut| cut.group) else { return };
        // A source that takes no calls from here may well be sending.
        let held: u64 = group.streams.values().map(|stream| stream.size()).sum();
        if std::mem::replace(&mut slots, held) < held {
            heard = Instant::now();
        }
        let tenure = group.tenure.clone();
        drop(group);
        let (mut is_dead, mut shown) = (false, None);
        match answer {
            Some(Heard::Peer(PeerFrame::Yes)) => heard = Instant::now(),
            Some(Heard::Peer(PeerFrame::No)) => is_dead = true,
            Some(Heard::Client(Frame::Chain(part))) => {
                if let Some(known) = continued(local, &tenure, part).await {
                    replica.learn(id.group, &known.chain.part(0, known.card.clone()));
                    shown = Some(known);
                }
            }
            _ => {}
        }
        let filed = replica.known(id.group).map(|known| Known::clone(&known));
        let judged = |known: Known| Some((has_passed_by(&known.chain, &tenure)?, known));
        let judged = shown.into_iter().chain(filed).find_map(judged);
        let is_promised = tenure.incoming().is_some_and(|copy| copy.ready.is_some());
        let is_in_the_way =
            !(replica.space.has_room(Floor::Additions) && replica.memory.has_room());
        // Until it has promised, this server may give the copy up by itself.
        let is_given_up = !is_promised && (is_in_the_way || heard.elapsed() > ABANDONED);
        let passed = judged.as_ref().filter(|(has_passed, _)| *has_passed).map(|it| &it.1);
        let course = passed.map_or(Course::Stays, |known| tenure.course_past(&known.chain));
        let fate = Facts::new(if is_promised { Stage::Promised } else { Stage::Partial }, course)
            .answered(Question::IsAbandoned, is_dead && judged.is_none() || is_given_up)
            .fate();
        // The log goes by the filed chain in whether to shelve the copy.
        if let Some(known) = passed.filter(|_| course == Course::Lost) {
            let _ = give_way(local, attempt, known).await;
            continue;
        }
        match is_promised && heard.elapsed() > STALLED {
            true => duty.failed(
                "nothing comes from its old server; the group's owner can repeat `guildhall handoff`, or, if that \
                 server is lost, run `guildhall group reopen GROUP --server` with this one",
            ),
            false => duty.worked(),
        }
        if fate == Fate::Erase {
            let _ = discard(local, attempt, is_promised).await;
            heard = Instant::now();
        }
    }
}

/// Whether the source of a held `copy` serves on, with no release to this server known.
pub(super) async fn is_abandoned(local: &LocalTenure, copy: &TenureState) -> bool {
    let (replica, Some(source)) = (local.replica(), copy.counterpart()) else { return false };
    let request = PeerRequest::Fate { tenure: local.id, attempt: copy.arrival };
    let answer = Peer::new(replica, source).ask(&request, Lane::History, WAIT_LIMIT).await;
    matches!(answer, Some(PeerFrame::No))
        && replica.known(local.id.group).is_none_or(|it| it.tenure() < local.id)
}

/// A source can say for ever that an attempt goes on, and release it long after the group has gone
/// elsewhere. The homes that the owner named then have the chain.
async fn ask_homes(local: &LocalTenure, attempt: u64) {
    let host = &local.replica().host;
    for round in 1.. {
        sleep(WAIT_LIMIT + backoff(round, HOMES_PAUSE_MAX, host.random.below(u64::MAX))).await;
        // Until the promise they have had no notice, and could time the copy by these calls.
        if local.glance().and_then(|cut| cut.group.tenure.incoming()?.ready).is_some() {
            let _ = heed_homes(local, attempt, WAIT_LIMIT).await;
        }
    }
}

/// Drops the copy if one of those homes shows within `limit` that the group has gone on without it.
/// Only signed records count, so a dead or lying one stops nothing.
pub(super) async fn heed_homes(local: &LocalTenure, attempt: u64, limit: Duration) -> Answer<()> {
    let Some(tenure) = local.glance().map(|cut| cut.group.tenure.clone()) else { return Ok(()) };
    let (known, last) = (tenure.chain.records().len() as u32, Some(tenure.chain.last()));
    let own = local.replica().config.key.public();
    // A release to this server, for a key that it has given up, has taken the group nowhere.
    let judge = |chain: &Chain| {
        let ends_here = (chain.current().server, chain.current().number) == (own, local.id.number)
            && chain.records().len() == tenure.chain.records().len() + 1;
        has_passed_by(chain, &tenure).filter(|has_passed| !(*has_passed && ends_here))
    };
    let ask = async |home: &Hint| {
        if home.server == own {
            return Some(Known::clone(&*local.replica().known(local.id.group)?));
        }
        let home = Peer::new(local.replica(), home);
        let request = Request::Chain { group: local.id.group, known, last };
        let answer = home.request(&request, Lane::History, limit).await;
        home.close();
        let Frame::Chain(part) = answer? else { return None };
        continued(local, &tenure, part).await
    };
    // The source may be a home too, and has nothing to add to its own request.
    let homes = tenure.awaited.homes.iter().filter(|it| it.server != tenure.chain.current().server);
    let answers = join_all(homes.map(ask)).await;
    let is_ready = tenure.incoming().is_some_and(|copy| copy.ready.is_some());
    let shown =
        |has_passed| answers.iter().flatten().find(|it| judge(&it.chain) == Some(has_passed));
    if let Some(known) = shown(true).filter(|_| !(is_ready && shown(false).is_some())) {
        give_way(local, attempt, known).await?;
    }
    Ok(())
}

/// Drops a copy whose owner shows that the group has gone on without it.
pub async fn heed_owner(authority: &Arc<Authority>, word: &Signed<Endorsement>) -> Answer<()> {
    let (replica, group) = (&authority.replica, word.value.group);
    let view = replica.shard(group).view();
    let held =
        view.groups.range(TenureId { group, number: 0 }..=TenureId { group, number: u32::MAX });
    let copy = held.map(|(_, held)| held.tenure.clone()).find(|it| it.incoming().is_some());
    drop(view);
    let Some(copy) = copy else { return Ok(()) };
    if !replica.signatures.holds(group, word.claim(copy.chain.provisions().owner_key)).await {
        return Ok(());
    }
    let (_ticket, local) =
        (replica.admission.admit(vec![Load::Errands])?, authority.tenure(copy.id));
    let shown = continued(&local, &copy, word.value.chain.clone()).await;
    if let Some(known) = shown.filter(|shown| has_passed_by(&shown.chain, &copy) == Some(true)) {
        give_way(&local, copy.arrival, &known).await?;
    }
    Ok(())
}

/// The copy's chain, which is not in the directory, with `part`.
async fn continued(local: &LocalTenure, copy: &Arc<TenureState>, part: ChainPart) -> Option<Known> {
    let (ours, group) = (Known::from(copy.chain.clone()), local.id.group);
    local.replica().host.threads.bulk(move || Known::from_part(Some(&ours), group, &part)).await
}

/// Whether `chain` goes on from the copy's with another record than its own, or past that by another
/// server's loss, or has beaten its branch. `None` for any other: anyone can file a chain, and a mere
/// rival of the copy's says nothing of this attempt.
fn has_passed_by(chain: &Chain, copy: &TenureState) -> Option<bool> {
    if copy.chain.contest(chain) == guildhall_protocol::Contest::Wins {
        return Some(true);
    }
    let next = chain.records().strip_prefix(copy.chain.records())?.first()?;
    // Its own server's loss was to go on from this very copy, and may yet.
    let own = copy.incoming().map(|it| it.succession.value.order.value.server);
    if chain.current().copied.is_some() && own == Some(chain.current().server) {
        return Some(false);
    }
    let is_own =
        matches!(next, Record::Handoff(it) if it.succession.value.key == copy.key.public());
    let server = |number| chain.tenure(number).map(|it| it.server);
    Some(!is_own || server(copy.id.number) != Some(chain.current().server))
}

/// Drops a copy that `known` has passed by, and keeps that chain. The source may have released the group
/// unheard, and takes only this server's word for where it is.
async fn give_way(local: &LocalTenure, attempt: u64, known: &Known) -> Answer<()> {
    let replica = local.replica();
    if replica.file(known).await.is_err() {
        // There may be room once the copy is gone.
        replica.learn_verified(known.clone());
    }
    discard(local, attempt, true).await?;
    let (own, part) = (replica.config.key.public(), replica.chain_part(known, 0));
    Ok(replica.hear(own, local.id.group, &part).await?)
}

async fn discard(local: &LocalTenure, attempt: u64, even_ready: bool) -> Answer<()> {
    let step = TargetStep::Discard { even_ready };
    local.shard().propose(&Command::Target { tenure: local.id, attempt, step }).await?;
    Ok(())
}
