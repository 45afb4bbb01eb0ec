//! The calls of the Rust library. Each is made by a new client, unless it says otherwise.

use anyhow::ensure;
use futures::TryStreamExt;
use guildhall_client::{Direction, Event, Session, View};
use guildhall_protocol::CommitId;
use guildhall_protocol::verify::Commit;

use super::stage::{Stage, new_client};
use super::table::{milliseconds, print_row, repeat, timed};

const PAGE_SLOTS: u32 = 1024;

fn place(commit: &Commit) -> (u64, CommitId) {
    (commit.position(), commit.id())
}

/// What a session delivers of the group-wide stream until it has caught up.
pub async fn catch_up(session: &mut Session) -> anyhow::Result<Vec<(u64, CommitId)>> {
    let (wanted, mut delivered) = (session.group().id().stream(), Vec::new());
    loop {
        match session.next().await? {
            Some(Event::Commits { stream, commits, .. }) if stream == wanted => {
                delivered.extend(commits.iter().map(place));
            }
            Some(Event::CaughtUp) | None => return Ok(delivered),
            Some(_) => {}
        }
    }
}

pub async fn writes(stage: &mut Stage) -> anyhow::Result<()> {
    let (stream, warm) = (stage.stream(), stage.owner());
    for (name, is_warm) in [("library send", false), ("library send, connected", true)] {
        repeat(name, async || {
            let group = if is_warm { warm.clone() } else { stage.owner() };
            let (receipt, time) = timed(group.send_text(stream, "Hello!")).await?;
            stage.saved(receipt.position(), receipt.id()).map(|()| time)
        })
        .await?;
    }
    resume(stage).await
}

pub async fn reads(stage: &Stage) -> anyhow::Result<()> {
    let stream = stage.stream();
    repeat("library roster", async || {
        let (roster, time) = timed(stage.owner().roster(stream)).await?;
        stage.check_roster(roster.members.iter().map(|(user, _)| user).collect()).map(|()| time)
    })
    .await?;
    repeat("library history", async || {
        let mut pages = stage.owner().pages(stream, 0..u64::MAX, Direction::Forwards, PAGE_SLOTS);
        let mut commits = Vec::new();
        let walk = async {
            while let Some(page) = pages.next().await? {
                commits.extend(page.iter().map(place));
            }
            anyhow::Ok(())
        };
        let ((), time) = timed(walk).await?;
        stage.check_commits(0, &commits).map(|()| time)
    })
    .await?;
    let tasks = std::thread::available_parallelism()?.get();
    repeat("library export", async || {
        let convert = |commits: Vec<Commit>| Vec::from_iter(commits.iter().map(place));
        let owner = stage.owner();
        let export =
            async { owner.export(stream, 0..u64::MAX, tasks, convert).await?.try_concat().await };
        let (commits, time) = timed(export).await?;
        stage.check_commits(0, &commits).map(|()| time)
    })
    .await?;
    repeat("library audit", async || {
        let (audit, time) = timed(stage.owner().audit(stream, tasks, |_| {})).await?;
        stage.check_head(stage.position(audit.head.index().0), audit.head.id)?;
        stage.check_audit(audit.progress.commits, audit.state.roster.len()).map(|()| time)
    })
    .await
}

async fn resume(stage: &mut Stage) -> anyhow::Result<()> {
    let (key, view) = (stage.newcomer(), View::default());
    let mut session = new_client(&key, None).join(&stage.link, &view).await?;
    catch_up(&mut session).await?;
    let state = session.group().state();
    drop(session);
    let start = stage.make_gap().await?;
    repeat("library resume", async || {
        let group = || new_client(&key, None).restore(state.clone());
        let (gap, time) =
            timed(async { catch_up(&mut group().resume(&view).await?).await }).await?;
        stage.check_commits(start, &gap).map(|()| time)
    })
    .await
}

/// Hands the group to the scenario's target.
pub async fn hand_off(stage: &mut Stage) -> anyhow::Result<()> {
    let (owner, target) = (stage.owner(), stage.hint(stage.plan.handoffs[0].targets[0]));
    let (tenure, time) = timed(owner.hand_off(&target)).await?;
    ensure!((tenure.number, tenure.server) == (stage.link.tenure + 1, target.server));
    sealed(stage).await?;
    print_row("library handoff", "ms", vec![milliseconds(time)]);
    Ok(())
}

/// Checks that the stream's head is a seal, just after all that it held.
pub async fn sealed(stage: &mut Stage) -> anyhow::Result<()> {
    let snapshot = stage.owner().snapshot().await?;
    let stream = &snapshot.streams()[0];
    let (head, header) = (stream.head(), stream.header());
    ensure!(stream.settings().seal == Some(header.position), "the head is no seal");
    stage.check_head(head.position - 1, header.previous)?;
    stage.saved(head.position, head.id)
}
