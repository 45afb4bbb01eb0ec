//! The calls of the TypeScript client, each timed inside a new Node process.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use guildhall_protocol::{CommitId, SecretKey};
use serde::Deserialize;

use super::command_line::{Line, commits, printed, run_to_file, users};
use super::stage::Stage;
use super::table::repeat;

const CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/typescript");
/// This client is for chat, so it is timed on the newest commits and not on an export.
const HISTORY_COMMITS: u64 = 5_000;

#[derive(Deserialize)]
struct Called {
    ms: f64,
    lines: Vec<Line>,
}

pub fn is_built() -> bool {
    Path::new(CLIENT).join("dist").exists()
}

pub fn call(
    stage: &Stage,
    key: &SecretKey,
    words: &[&str],
) -> anyhow::Result<(Vec<Line>, Duration)> {
    let mut node = Command::new("node");
    node.arg(Path::new(CLIENT).join("bench/call.mjs")).arg(stage.directory.join("saved"));
    run_to_file(stage, node.arg(hex::encode(key.seed())).arg(stage.link.to_string()).args(words))?;
    let Called { ms, lines } = printed(stage)?.pop().context("there is no result")?;
    Ok((lines, Duration::from_secs_f64(ms / 1e3)))
}

pub async fn measure(stage: &mut Stage) -> anyhow::Result<()> {
    if !is_built() {
        println!("# the TypeScript client is not built, and is skipped");
        return Ok(());
    }
    let mut key = stage.owner_key().clone();
    repeat("typescript join", async || {
        key = stage.newcomer();
        let (lines, time) = call(stage, &key, &["join"])?;
        stage.check_screen(&commits(stage, &lines)).map(|()| time)
    })
    .await?;
    let start = stage.make_gap().await?;
    repeat("typescript resume", async || {
        let (lines, time) = call(stage, &key, &["resume"])?;
        stage.check_commits(start, &commits(stage, &lines)).map(|()| time)
    })
    .await?;
    repeat("typescript send", async || {
        let (lines, time) = call(stage, &key, &["send"])?;
        let receipts: Vec<(u64, CommitId)> = commits(stage, &lines);
        ensure!(receipts.len() == 1, "there is no receipt");
        stage.saved(receipts[0].0, receipts[0].1).map(|()| time)
    })
    .await?;
    repeat("typescript roster", async || {
        let (lines, time) = call(stage, &key, &["roster"])?;
        stage.check_roster(users(&lines)).map(|()| time)
    })
    .await?;
    let start = stage.length.saturating_sub(HISTORY_COMMITS);
    repeat(&format!("typescript history of {}", stage.length - start), async || {
        let (lines, time) = call(stage, &key, &["history", &stage.position(start).to_string()])?;
        stage.check_commits(start, &commits(stage, &lines)).map(|()| time)
    })
    .await
}
