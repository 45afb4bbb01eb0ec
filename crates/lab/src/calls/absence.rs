//! A reader of messages who comes back after a rush of joins.

use anyhow::Context;
use futures::future::try_join_all;
use guildhall_client::{Group, View};
use guildhall_protocol::{Addressed, CommitId, Content, Entry, Profile, TailMode};

use super::command_line::commits;
use super::library::catch_up;
use super::stage::{Stage, new_client};
use super::table::{repeat, timed};
use super::typescript;

const MESSAGES: usize = 100;
/// After each message come four requests of so many joins.
const JOINS: usize = 250;

pub async fn measure(stage: &mut Stage) -> anyhow::Result<()> {
    let (key, view) =
        (stage.newcomer(), View { tail: Some(TailMode::Messages), ..View::default() });
    let mut session = new_client(&key, None).join(&stage.link, &view).await?;
    catch_up(&mut session).await?;
    let state = session.group().state();
    drop(session);
    if typescript::is_built() {
        typescript::call(stage, &key, &["join"])?;
    }
    let messages = rush(stage).await?;
    let check = |got| (messages == got).then_some(()).context("those are not the messages");
    repeat("library return", async || {
        let group = new_client(&key, None).restore(state.clone());
        let (got, time) = timed(async { catch_up(&mut group.resume(&view).await?).await }).await?;
        check(got).map(|()| time)
    })
    .await?;
    if !typescript::is_built() {
        return Ok(());
    }
    repeat("typescript return", async || {
        let (lines, time) = typescript::call(stage, &key, &["resume", "Messages"])?;
        check(commits(stage, &lines)).map(|()| time)
    })
    .await
}

/// Returns its messages.
async fn rush(stage: &mut Stage) -> anyhow::Result<Vec<(u64, CommitId)>> {
    let (owner, mut messages) = (stage.owner(), Vec::new());
    for _ in 0..MESSAGES {
        let receipt = owner.send_text(stage.stream(), "Welcome, all!").await?;
        stage.saved(receipt.position(), receipt.id())?;
        messages.push((receipt.position(), receipt.id()));
        let deadline = receipt.header().time + 120;
        let requests = [(); 4].map(|()| owner.submit(joins(stage, &owner, deadline)));
        for verdicts in try_join_all(requests).await? {
            verdicts.results().iter().try_for_each(|result| result.map(drop))?;
        }
    }
    Ok(messages)
}

fn joins(stage: &mut Stage, group: &Group, deadline: u32) -> Vec<Addressed> {
    let (group, (stream, invite)) = (group.id(), stage.link.invites[0].clone());
    let join = |_| {
        let (key, profile) = (stage.newcomer(), Profile { name: "newcomer".into(), home: None });
        let content = Content::join(group, stream, &invite, key.public(), profile);
        Addressed { stream, entry: Entry::sign(&key, group, stream, [0; _], deadline, content) }
    };
    (0..JOINS).map(join).collect()
}
