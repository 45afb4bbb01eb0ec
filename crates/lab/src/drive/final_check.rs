//! After the drain: who governs each group, and what its streams hold.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::Direction;
use guildhall_judge::translate::slot;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{Content, Frame, Hint, Open, Operation};
use tokio::time::timeout;

use super::clock::duration;
use super::member::{Member, Style};
use super::raw::{self, Line};
use super::{World, world::Governance};
use crate::cluster::replicas;
use crate::plan::{self, Author, GroupNumber, SECOND, StreamNumber, UserNumber};
use crate::record::*;
use crate::translate;

const GROUPS_AT_ONCE: usize = 64;
const STREAMS_AT_ONCE: usize = 24;
/// How long a former authority's replica gets to show that it still signs.
const FORMER_PATIENCE: plan::Micros = 2 * SECOND;

pub async fn check_all(world: &Arc<World>) {
    let groups =
        (0..world.plan.groups.len() as GroupNumber).filter(|group| world.share.has(*group));
    let checks = stream::iter(groups).map(|group| tokio::spawn(check_group(world.clone(), group)));
    checks.buffer_unordered(GROUPS_AT_ONCE).count().await;
}

async fn check_group(world: Arc<World>, group: GroupNumber) {
    let (plan, limit) = (world.plan.group(group), duration(world.deadline()));
    let owner = Member::up_to_date(&world, (world.plan.members(group)[0], group), Style::Operator);
    let is_reachable = matches!(timeout(limit, owner.group.locate()).await, Ok(Ok(_)));
    world.learn_chain(group, &owner.group);
    let governance = world.governance(group);
    let keys = governance.chain.tenures().iter().map(|tenure| digest(&tenure.key.0));
    let tenures = governance.servers.iter().copied().zip(keys).collect();
    let mut last = FinalGroup { group, tenures, signers: Vec::new(), accepts_commits: false };
    if is_reachable {
        let content: Content = translate::content(plan::Content::Message(b"last".into()));
        let author = Author { stream: plan.groupwide, user: owner.user };
        let last_word = world.prepare(author, content, Motive::Control, world.clock.now());
        let answer = world.watch_write(last_word.write, owner.group.commit(last_word.entry)).await;
        last.accepts_commits = matches!(answer, Answer::Saved(_));
        last.signers = signers(&world, group, &governance).await;
        let numbers = (plan.groupwide..plan.circles.end).chain(plan.hidden.clone());
        let mut owners =
            Vec::from_iter(numbers.map(|one| (one, world.plan.stream(one).members[0])));
        let created = world.creators.lock().clone();
        owners.extend(
            created.into_iter().filter(|(stream, _)| world.plan.stream(*stream).group == group),
        );
        let reads = stream::iter(owners)
            .map(|(stream, owner)| tokio::spawn(read(world.clone(), stream, owner)));
        reads.buffer_unordered(STREAMS_AT_ONCE).count().await;
    }
    world.recorder.part().answers.final_groups.push(last);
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
            let line = Line::new(world, owner, (group, tenure.number), &hint);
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
async fn read(world: Arc<World>, stream: StreamNumber, owner: UserNumber) {
    let starting = world.starting_stream(stream);
    let member =
        Member::up_to_date(&world, (owner, world.plan.stream(stream).group), Style::Operator);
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
        let commits = match timeout(duration(world.deadline()), pages.next()).await {
            Ok(Ok(Some(commits))) => commits,
            Ok(Ok(None)) => break,
            Ok(Err(error)) => {
                member.complain(&error);
                return world
                    .recorder
                    .note(format!("a stream could not be read after the drain: {error}"));
            }
            Err(_) => return,
        };
        world.push_commits(&mut run, stream, &commits);
        let added = commits.iter().filter(|commit| commit.position() >= starting.length);
        slots.extend(added.map(|commit| slot(&mut world.users(), commit)));
    }
    let mut record = world.recorder.part();
    record.answers.runs.extend(run.finish(world.clock.now()));
    record.answers.final_streams.push(FinalStream { stream, slots });
}
