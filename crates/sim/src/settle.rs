//! After the last fault: everything must work again, and the final histories are read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{Error, Group, GroupState};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Chain, Refusal, SecretKey, StreamId, Window};
use tokio::time::{Instant, sleep};

use crate::actions::{self, Actor};
use crate::cast::NO_TAIL;
use crate::dice::{ms, seconds};
use crate::marker::Marker;
use crate::model::{Histories, History};
use crate::operator::Operator;
use crate::record::Seen;
use crate::tails::Progress;
use crate::{Cast, Rule};

/// How long servers get to serve again and to end their handoffs.
const RECOVERY: Duration = seconds(60);
/// How long a tail gets: it may have to notice a stall, and to go around its home.
const CATCH_UP: Duration = seconds(30);
/// How long text gets to leave the disks.
const ERASURE: Duration = seconds(90);

pub type Settled<T = ()> = Result<T, (Rule, String)>;

/// Waits until `trouble` finds none.
pub async fn until(
    rule: Rule,
    limit: Duration,
    pause: Duration,
    trouble: impl Fn() -> Option<String>,
) -> Settled {
    let began = Instant::now();
    while let Some(trouble) = trouble() {
        if began.elapsed() > limit {
            return Err((rule, format!("after {limit:?}, {trouble}")));
        }
        sleep(pause).await;
    }
    Ok(())
}

fn works<T>(cast: &Cast, handle: &Group, what: &str, result: Result<T, Error>) -> Settled<T> {
    let (user, at) = (handle.client().user(), cast.stage.record.elapsed());
    let failed = |error| {
        (Rule::Live, format!("{at:?}: user {user:.6} cannot {what} in {:.6}: {error}", handle.id()))
    };
    cast.stage.vet(handle, result).map_err(failed)
}

/// Every replica serves, no handoff is left unfinished, and each group has one authority.
pub async fn servers(cast: &Cast) -> Settled {
    let unsettled = |(operator, replica): (&Arc<Operator>, usize)| {
        let groups = operator.status(replica)?.unsettled;
        groups
            .first()
            .map(|group| format!("{} still has {group:?}", operator.node(replica).address()))
    };
    let trouble = || {
        let down = cast.replicas().find_map(|(operator, replica)| operator.trouble(replica));
        let changing = cast.operators.iter().find(|it| it.wish.lock().is_outstanding);
        let down =
            down.or(changing.map(|it| format!("{} is still changing its replicas", it.name)));
        down.or_else(|| cast.replicas().find_map(unsettled)).or_else(|| {
            let governed = |operator: &Arc<Operator>| {
                let statuses = operator.replicas().filter_map(|replica| operator.status(replica));
                statuses.map(|status| status.groups).collect()
            };
            let counts: Vec<Vec<usize>> = cast.operators.iter().map(governed).collect();
            let is_agreed = counts.iter().all(|it| it.iter().min() == it.iter().max());
            let groups = cast.groups.len();
            (!is_agreed || counts.iter().filter_map(|it| it.first()).sum::<usize>() != groups)
                .then(|| format!("replicas govern {counts:?} of {groups} groups"))
        })
    };
    until(Rule::Live, RECOVERY, ms(100), trouble).await
}

/// No home that was lied to still passes the lie on.
pub async fn homes(cast: &Cast) {
    let misled = cast.stage.suspects.lock().misled.clone();
    for guild in &cast.groups {
        for handle in &guild.handles {
            if handle.client().profile().home.is_some_and(|home| misled.contains(&home)) {
                // An older handle may not have reported yet what it was sent during the lies.
                let handle = handle.client().restore(handle.state());
                let window = Window::From { start: 0, count: 4096 };
                let _ = actions::read(cast, &handle, guild.id.stream(), window).await;
                cast.stage.vet_strictly(&handle);
            }
        }
    }
}

/// A newcomer gets in by the oldest link, every stream takes a message, and all tails show it.
pub async fn users(cast: &Cast, tails: &BTreeMap<(usize, usize), Progress>) -> Settled {
    // First with no new commit, which could stir a tail that was left behind.
    tails_catch_up(cast, tails).await?;
    let newcomer = cast
        .new_user("newcomer", cast.newcomer.clone())
        .await
        .map_err(|error| (Rule::Live, format!("cannot register: {error}")))?;
    for (group, guild) in cast.groups.iter().enumerate() {
        let lifted = Actor::new(cast, group, 0).lift_lockdown().await;
        works(cast, &guild.handles[0], "lift a lockdown", lifted)?;
        let handle = newcomer.client.invited(&guild.link);
        works(cast, &handle, "join", handle.join(&guild.link, &NO_TAIL).await)?;
        let streams = guild.streams.lock().clone();
        for (stream, keeper) in streams {
            let sent = match Actor::new(cast, group, keeper).send(stream, 1, 0).await {
                // Its creation never arrived. The checker knows whether that is so.
                Err(Error::Refused(Refusal::NoAccess | Refusal::Archived)) => Ok(()),
                sent => sent,
            };
            works(cast, &guild.handles[keeper], "write", sent)?;
        }
    }
    tails_catch_up(cast, tails).await
}

/// Every tail reaches the present heads of its user's streams.
async fn tails_catch_up(cast: &Cast, tails: &BTreeMap<(usize, usize), Progress>) -> Settled {
    let mut wanted = Vec::new();
    for (group, guild) in cast.groups.iter().enumerate() {
        for (user, handle) in guild.handles.iter().enumerate() {
            let sizes =
                works(cast, handle, "resume", Actor::new(cast, group, user).snapshot().await)?;
            wanted.extend(sizes.into_iter().map(|(stream, size)| (group, user, stream, size)));
        }
    }
    let lagging = |&(group, user, stream, size): &(usize, usize, StreamId, u64)| {
        let reached = tails[&(group, user)].lock().get(&stream).copied();
        (reached < Some(size))
            .then(|| format!("user{user}'s tail of {stream:.6} is at {reached:?} of {size}"))
    };
    until(Rule::Live, CATCH_UP, ms(100), || wanted.iter().find_map(lagging)).await
}

/// Reads every stream whole from each replica alone. All reads are recorded, so the checker holds
/// the earlier ones against the last.
pub async fn histories(cast: &Cast) -> Settled<(Histories, Vec<Arc<Chain>>)> {
    let (mut histories, mut chains) = (Histories::new(), Vec::new());
    for guild in &cast.groups {
        let (handle, began) = (&guild.handles[0], cast.stage.record.tick());
        let chain = works(cast, handle, "locate the authority", handle.locate().await)?;
        cast.stage.record.see(handle, began, Seen::Chain(chain.clone()));
        let (hint, streams) =
            (cast.operator(chain.current().server).hint(), guild.streams.lock().clone());
        for address in &hint.addresses {
            for &(stream, keeper) in &streams {
                let client = cast.client("auditor", &cast.users[keeper].key, None, Some(address));
                let handle = client
                    .restore(GroupState::from_chain((*chain).clone(), std::slice::from_ref(&hint)));
                let commits = read_whole(cast, &handle, stream).await;
                let commits = works(cast, &handle, &format!("read from {address}"), commits)?;
                if !commits.is_empty() {
                    let wide = histories.get(&guild.id.stream()).filter(|_| stream.is_channel());
                    histories.insert(stream, History::new(guild.id, commits, wide));
                }
            }
        }
        chains.push(chain);
    }
    Ok((histories, chains))
}

async fn read_whole(cast: &Cast, handle: &Group, stream: StreamId) -> Result<Vec<Commit>, Error> {
    let mut commits = Vec::new();
    loop {
        let start = commits.last().map_or(0, |it: &Commit| it.position() + 1);
        let window = Window::From { start, count: 4096 };
        let reading = match actions::read(cast, handle, stream, window).await {
            Err(Error::Refused(Refusal::NoAccess)) => return Ok(commits),
            reading => reading?,
        };
        commits.extend(reading.page);
        if commits.len() as u64 >= reading.stream.tip().size() {
            return Ok(commits);
        }
    }
}

/// Purged text leaves every disk, and all of a group's text leaves those of other servers.
pub async fn disks(cast: &Cast, histories: &Histories, chains: &[Arc<Chain>]) -> Settled {
    let mut messages = BTreeMap::new();
    for (stream, history) in histories {
        let chain = chains.iter().find(|chain| chain.group() == history.group);
        for commit in &history.commits {
            let keeper = chain.filter(|_| history.purged_by(commit.index().0).is_none());
            let keeper = keeper.map(|chain| chain.current().server);
            let marker = cast.stage.record.notes().markers.get(&commit.header().entry).copied();
            messages.extend(marker.map(|marker| (marker, (*stream, commit.position(), keeper))));
        }
    }
    let purged = messages.values().filter(|(_, _, keeper)| keeper.is_none()).count();
    cast.stage.record.add("history: messages purged", purged as u64);
    let entries = histories.values().flat_map(|it| &it.commits).filter_map(|it| it.entry());
    cast.stage
        .record
        .add("history: names purged", entries.filter(|it| it.is_stripped()).count() as u64);
    let ended: BTreeSet<_> = chains
        .iter()
        .flat_map(|chain| chain.tenures().iter().rev().skip(1))
        .map(|tenure| tenure.key)
        .collect();
    let mut secrets = cast.stage.record.notes().secrets.clone();
    secrets.retain(|secret| ended.contains(&SecretKey::from_seed(*secret).public()));
    assert_eq!(secrets.len(), ended.len(), "a tenure's key is one draw of 32 bytes");
    let leftover = || {
        cast.replicas().find_map(|(operator, replica)| {
            let (node, server) = (operator.node(replica), operator.hint().server);
            node.disk().image().files.iter().find_map(|(path, bytes)| {
                if secrets.iter().any(|secret| memchr::memmem::find(bytes, secret).is_some()) {
                    return Some(format!(
                        "{} holds an ended tenure's key in {}",
                        node.address(),
                        path.display()
                    ));
                }
                let found: BTreeSet<_> = Marker::all_in(bytes).collect();
                let mut found = found.iter().filter_map(|marker| messages.get(marker));
                let (stream, position, keeper) =
                    found.find(|(_, _, keeper)| *keeper != Some(server))?;
                let why = if keeper.is_some() { "another server's" } else { "purged" };
                Some(format!(
                    "{} holds {why} position {position} of {stream:.6} in {}",
                    node.address(),
                    path.display()
                ))
            })
        })
    };
    until(Rule::Erased, ERASURE, seconds(2), leftover).await
}

/// Starts every replica from its disk, at times after all deadlines have passed and the disks have
/// been patrolled, and sends old entries again.
pub async fn reprise(cast: &Cast) -> Settled {
    if cast.stage.dice.one_in(20) {
        cast.stage.record.count("ending: ten idle minutes");
        sleep(seconds(620)).await;
    }
    cast.stage.record.count("ending: all replicas started again");
    cast.replicas().for_each(|(operator, replica)| operator.cut_power(replica));
    crate::faults::mend(cast);
    servers(cast).await?;
    for group in (0..cast.groups.len()).cycle().take(20) {
        let _ = cast
            .stage
            .vet(&cast.groups[group].handles[0], Actor::new(cast, group, 0).resend().await);
    }
    Ok(())
}
