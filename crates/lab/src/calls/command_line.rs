//! The commands of the `guildhall` program, each from the start of its process to the end.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::ensure;
use guildhall_protocol::{CommitId, Head, PublicKey, SecretKey, StreamId};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::library::sealed;
use super::stage::Stage;
use super::table::{milliseconds, print_row, repeat};

/// The fields of a line of output that are checked.
#[derive(Deserialize)]
pub struct Line {
    stream: Option<StreamId>,
    position: Option<u64>,
    id: Option<CommitId>,
    user: Option<PublicKey>,
}

/// The commits or receipts of the group-wide stream among `lines`.
pub fn commits(stage: &Stage, lines: &[Line]) -> Vec<(u64, CommitId)> {
    let own = lines.iter().filter(|line| line.stream == Some(stage.stream()));
    own.filter_map(|line| line.position.zip(line.id)).collect()
}

pub fn users(lines: &[Line]) -> Vec<PublicKey> {
    lines.iter().filter_map(|line| line.user).collect()
}

/// Runs `command` with its output in a file, so that no reader holds it up.
pub fn run_to_file(stage: &Stage, command: &mut Command) -> anyhow::Result<Duration> {
    command.stdout(File::create(stage.directory.join("output"))?).stderr(Stdio::piped());
    let began = Instant::now();
    let ended = command.output()?;
    let time = began.elapsed();
    ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    Ok(time)
}

fn output(stage: &Stage) -> anyhow::Result<impl Iterator<Item = std::io::Result<String>>> {
    Ok(BufReader::new(File::open(stage.directory.join("output"))?).lines())
}

/// The JSON lines that the last command printed.
pub fn printed<T: DeserializeOwned>(stage: &Stage) -> anyhow::Result<Vec<T>> {
    output(stage)?.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

struct Profile(PathBuf);

impl Profile {
    fn new(stage: &Stage, key: &SecretKey) -> anyhow::Result<Self> {
        let directory = stage.directory.join(format!("profile-{}", key.public()));
        fs::create_dir_all(&directory)?;
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        options.open(directory.join("user.key"))?.write_all(hex::encode(key.seed()).as_bytes())?;
        Ok(Self(directory))
    }

    fn owner(stage: &Stage) -> anyhow::Result<Self> {
        let owner = Self::new(stage, &stage.owner_key())?;
        owner.run(stage, &format!("group show GROUP --server {}", stage.link.hints[0]))?;
        Ok(owner)
    }

    /// `GROUP` in `line` stands for the group's id.
    fn run(&self, stage: &Stage, line: &str) -> anyhow::Result<Duration> {
        let group = stage.link.group.to_string();
        let words = line.split(' ').map(|word| if word == "GROUP" { &group } else { word });
        run_to_file(stage, Command::new(&stage.binary).arg("--profile").arg(&self.0).args(words))
    }
}

pub async fn writes(stage: &mut Stage) -> anyhow::Result<()> {
    let owner = Profile::owner(stage)?;
    repeat("cli key show", async || owner.run(stage, "key show")).await?;
    member(stage).await?;
    repeat("cli send", async || {
        let time = owner.run(stage, "--json send GROUP Hello!")?;
        let receipts = commits(stage, &printed(stage)?);
        ensure!(receipts.len() == 1, "there is no receipt");
        stage.saved(receipts[0].0, receipts[0].1).map(|()| time)
    })
    .await
}

pub async fn reads(stage: &Stage) -> anyhow::Result<()> {
    let owner = Profile::owner(stage)?;
    repeat("cli roster", async || {
        let time = owner.run(stage, "--json roster GROUP")?;
        stage.check_roster(users(&printed(stage)?)).map(|()| time)
    })
    .await?;
    repeat("cli history", async || {
        let time = owner.run(stage, "history GROUP")?;
        stage.check_commits(0, &commits(stage, &printed(stage)?)).map(|()| time)
    })
    .await?;
    repeat("cli audit", async || {
        #[derive(Deserialize)]
        struct Audited {
            head: Head,
            commits: u64,
            members: u64,
        }
        let time = owner.run(stage, "--json audit GROUP")?;
        let [Audited { head, commits, members }] = printed(stage)?[..] else {
            anyhow::bail!("there is no result");
        };
        stage.check_head(head.position, head.id)?;
        stage.check_audit(commits, members).map(|()| time)
    })
    .await
}

/// Joining and resuming.
async fn member(stage: &mut Stage) -> anyhow::Result<()> {
    let join = format!("join {}", stage.link);
    repeat("cli join", async || {
        let key = stage.newcomer();
        let time = Profile::new(stage, &key)?.run(stage, &format!("--json {join}"))?;
        stage.check_messages(&commits(stage, &printed(stage)?)).map(|()| time)
    })
    .await?;
    let mut member = None;
    repeat("cli join, as text", async || {
        let key = stage.newcomer();
        let time = member.insert(Profile::new(stage, &key)?).run(stage, &join)?;
        let (lead, end) = (
            format!("{:>6} ", stage.position(stage.length - 1)),
            format!("{:.8} joined", key.public()),
        );
        let is_own = |line: String| line.starts_with(&lead) && line.ends_with(&end);
        ensure!(output(stage)?.map_while(Result::ok).any(is_own), "the join is not shown");
        Ok(time)
    })
    .await?;
    let member = member.expect("a row has a measurement");
    repeat("cli resume", async || {
        let start = stage.make_gap().await?;
        let time = member.run(stage, "--json tail GROUP --resume --no-follow")?;
        stage.check_commits(start, &commits(stage, &printed(stage)?)).map(|()| time)
    })
    .await
}

/// Hands the group back to the server that had it first.
pub async fn hand_back(stage: &mut Stage) -> anyhow::Result<()> {
    let line = format!("handoff GROUP {}", stage.link.hints[0]);
    let time = Profile::owner(stage)?.run(stage, &line)?;
    sealed(stage).await?;
    print_row("cli handoff", "ms", vec![milliseconds(time)]);
    Ok(())
}
