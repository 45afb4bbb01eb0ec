//! After the drain: who governs each group, and what its streams hold.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_client::Direction;
use guildhall_judge::translate::slot;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{Content, Frame, Hint, Open, Operation};
use tokio::task::JoinError;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::clock::duration;
use super::member::Member;
use super::raw::{self, Line};
use super::{World, world::Governance};
use crate::cluster::{Cluster, replicas};
use crate::network::ReplicaId;
use crate::news::Topic;
use crate::plan::{self, Author, GroupNumber, SECOND, StreamNumber, UserNumber};
use crate::record::*;
use crate::translate;

const GROUPS_AT_ONCE: usize = 64;
const STREAMS_AT_ONCE: usize = 24;
/// How long a former authority's replica gets to show that it still signs.
const FORMER_PATIENCE: plan::Micros = 2 * SECOND;

/// How long a server gets to start again and answer, unless the deadline is longer.
const RESTART_PATIENCE: plan::Micros = 60 * SECOND;

/// Reads each group. What a server leaves unanswered is read again once it has been restarted on
/// its disks. That fails the run all the same, but shows whether anything was lost.
pub async fn check_all(world: &Arc<World>) {
    let groups =
        (0..world.plan.groups.len() as GroupNumber).filter(|group| world.share.has_group(*group));
    let checks = stream::iter(groups).map(|group| tokio::spawn(check_group(world.clone(), group)));
    let mut unread: Vec<_> = checks.buffer_unordered(GROUPS_AT_ONCE).map(ok).concat().await;
    let authority = |stream| world.governance(world.plan.stream(stream).group).authority();
    unread.retain(|(stream, _)| !world.plan.federation.servers[authority(*stream)].doomed);
    if unread.is_empty() {
        return;
    }
    unread.iter().for_each(|one| world.news.publish(Topic::Unread(authority(one.0)), &()));
    let due = world.clock.now() + RESTART_PATIENCE.max(world.deadline());
    world.recorder.part().read_again.extend(unread.iter().map(|(stream, _)| stream));
    // Past that time a server that stays silent would cost a deadline for every few streams.
    let limit = duration(due - world.clock.now()) * 2;
    let _ = timeout(limit, read_all(world, unread, due)).await;
}

/// Restarts this machine's replicas of each server that some machine could not read.
pub async fn restart_unread(world: Arc<World>, cluster: Arc<Cluster>) {
    let restart = async |id: &ReplicaId| {
        world.news.wait_for::<()>(Topic::Unread(id.server)).await;
        if let Err(error) = tokio::task::block_in_place(|| cluster.restart(*id)) {
            eprintln!("           {error:#}");
        }
    };
    join_all(cluster.ids.iter().map(restart)).await;
}

/// A stream, and its owner.
type Owned = (StreamNumber, UserNumber);

fn ok<T>(joined: Result<T, JoinError>) -> T {
    joined.expect("the final reading panicked")
}

/// Returns the streams that it could not read.
async fn check_group(world: Arc<World>, group: GroupNumber) -> Vec<Owned> {
    let (plan, limit) = (world.plan.group(group), duration(world.deadline()));
    let numbers = (plan.groupwide..plan.channels.end).chain(plan.hidden.clone());
    let mut unread = Vec::from_iter(numbers.map(|one| (one, world.plan.stream(one).members[0])));
    let created = world.creators.lock().clone();
    unread.extend(created.into_iter().filter(|one| world.plan.stream(one.0).group == group));

    let owner =
        Member::operator(&world, (world.plan.members(group)[0], group), world.final_net(group));
    let located = timeout(limit, world.retrying(|| owner.group.locate())).await;
    world.learn_chain(group, &owner.group);
    let governance = world.governance(group);
    let keys = governance.chain.tenures().iter().map(|tenure| digest(&tenure.key.0));
    let tenures = governance.servers.iter().copied().zip(keys).collect();
    let mut last = FinalGroup { group, tenures, signers: Vec::new(), accepts_commits: false };
    if matches!(located, Ok(Ok(_))) {
        let content: Content = translate::content(plan::Content::Message(b"last".into()));
        let author = Author { stream: plan.groupwide, user: owner.user };
        let last_word = world.prepare(author, content, Motive::Control, world.clock.now());
        let commit = world.retrying(|| owner.group.commit(last_word.entry.clone()));
        let answer = world.watch_write(last_word.write.clone(), commit).await;
        last.accepts_commits = matches!(answer, Answer::Saved(_));
        last.signers = signers(&world, group, &governance).await;
        unread = read_all(&world, unread, plan::Micros::MIN).await;
    }
    world.recorder.part().answers.final_groups.push(last);
    unread
}

/// Returns those that it could not read. A page is waited for until `due`, or for one deadline.
async fn read_all(world: &Arc<World>, streams: Vec<Owned>, due: plan::Micros) -> Vec<Owned> {
    let reads = stream::iter(streams).map(|owned| {
        let world = world.clone();
        let read = async move { Vec::from_iter(read(world, owned, due).await.err()) };
        AbortOnDropHandle::new(tokio::spawn(read))
    });
    reads.buffer_unordered(STREAMS_AT_ONCE).map(ok).concat().await
}

/// Asks the last tenure's server for a snapshot, and each replica of every earlier one.
async fn signers(world: &World, group: GroupNumber, governance: &Governance) -> Vec<Digest> {
    let (owner, chain) = (world.plan.members(group)[0], &governance.chain);
    let mut signers = Vec::new();
    for (tenure, server) in chain.tenures().iter().zip(&governance.servers) {
        let (hint, is_last) = (world.hint(*server), tenure == chain.current());
        let alone =
            |id| Hint { addresses: vec![world.network.addresses.public(id).to_string()], ..hint };
        let hints = if is_last {
            vec![hint.clone()]
        } else {
            replicas(&world.plan, *server).map(alone).collect()
        };
        for hint in hints {
            let line =
                Line::over(world.final_net(group), world, owner, (group, tenure.number), &hint);
            let request = line.request(Operation::Open(Open::default()));
            let answer = match is_last {
                true => line.send(&request).await,
                false => timeout(duration(FORMER_PATIENCE), line.send_once(&request))
                    .await
                    .ok()
                    .and_then(Result::ok),
            };
            if let Some(Frame::Snapshot { statement, .. }) =
                answer.and_then(|answer| raw::frame(&answer.0))
            {
                let signer = check_statement(chain, &statement)
                    .ok()
                    .and_then(|valid| chain.tenure(valid.tenure));
                signers.push(signer.map_or(0, |tenure| digest(&tenure.key.0)));
            }
        }
    }
    signers
}

/// Reads all that the run added to a stream, and the last slot before that.
async fn read(world: Arc<World>, (stream, owner): Owned, due: plan::Micros) -> Result<(), Owned> {
    let starting = world.starting_stream(stream);
    let group = world.plan.stream(stream).group;
    let member = Member::operator(&world, (owner, group), world.final_net(group));
    let first = starting.length.saturating_sub(1);
    let mut pages = member.group.pages(
        world.stream_id(stream),
        first..u64::MAX,
        Direction::Forwards,
        PAGE_SLOTS_MAX,
    );
    let mut run =
        RunBuilder::new(owner, stream, ReadKind::Final, Expect::StartsAt(first), world.clock.now());
    let mut slots = Vec::new();
    loop {
        let page = async {
            loop {
                match pages.next().await {
                    Err(error) if error.is_passing() => world.pause().await,
                    page => return page,
                }
            }
        };
        let patience = due.saturating_sub(world.clock.now()).max(world.deadline());
        let commits = match timeout(duration(patience), page).await {
            Ok(Ok(Some(commits))) => commits,
            Ok(Ok(None)) => break,
            Ok(Err(error)) => {
                member.complain(&error);
                world.recorder.note(format!("a stream could not be read after the drain: {error}"));
                return Err((stream, owner));
            }
            Err(_) => return Err((stream, owner)),
        };
        world.push_commits(&mut run, stream, &commits);
        let added = commits.iter().filter(|commit| commit.position() >= starting.length);
        slots.extend(added.map(|commit| slot(&mut world.users(), commit)));
    }
    let mut record = world.recorder.part();
    record.answers.runs.extend(run.finish(world.clock.now()));
    record.answers.final_streams.push(FinalStream { stream, slots });
    Ok(())
}
