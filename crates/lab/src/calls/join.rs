//! One join on an idle server, by a client that shares no work: its time and its bytes, in parts.

use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Client, Environment, Options, View};
use guildhall_host::{Frames, SystemClock, SystemRandom};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    CommitId, Frame, Hint, InviteLink, SecretKey, StreamSnapshot, decode_message, encode,
};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::command_line::{printed, run_to_file};
use super::library::catch_up;
use super::meter::{Meter, Metered, Readings};
use super::stage::{Stage, new_client};
use super::table::{GAP, milliseconds, print_row};

const JOINS: usize = 41;

/// What the process that joins is told.
#[derive(Serialize, Deserialize)]
struct Task {
    key: SecretKey,
    link: String,
    home: Option<Hint>,
}

/// What it reports.
#[derive(Serialize, Deserialize)]
struct Joined {
    screen: Vec<(u64, CommitId)>,
    /// Each one's name, unit and value.
    figures: Vec<(String, String, f64)>,
}

pub async fn measure(stage: &mut Stage) -> anyhow::Result<()> {
    for (route, home) in [("direct", None), ("via home", Some(stage.hint(0)))] {
        let mut rows = IndexMap::<_, Vec<f64>>::new();
        for _ in 0..JOINS {
            let key = stage.newcomer();
            if home.is_some() {
                new_client(&key, home.clone()).register(&format!("{:.16}", key.public())).await?;
            }
            tokio::time::sleep(GAP).await;
            let task = Task { key, link: stage.link.to_string(), home: home.clone() };
            let mut child = Command::new("/proc/self/exe");
            run_to_file(stage, child.arg("join-once").arg(serde_json::to_string(&task)?))?;
            let Joined { screen, figures } = printed(stage)?.pop().context("there is no result")?;
            stage.check_screen(&screen)?;
            for (name, unit, value) in figures {
                rows.entry((name, unit)).or_default().push(value);
            }
        }
        for ((name, unit), values) in rows {
            print_row(&format!("join {route}{name}"), &unit, values);
        }
    }
    Ok(())
}

/// The child's side. In a new process, nothing is warm and no library has been set up.
pub fn join_once(task: &str) -> anyhow::Result<u8> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    println!("{}", serde_json::to_string(&runtime.block_on(join(serde_json::from_str(task)?))?)?);
    Ok(0)
}

async fn join(Task { key, link, home }: Task) -> anyhow::Result<Joined> {
    let (link, via_home) = (link.parse::<InviteLink>()?, home.is_some());
    let (began, net) = (Instant::now(), Arc::new(Meter::new()));
    let (readings, clock, random) =
        (net.readings.clone(), Arc::new(SystemClock), Arc::new(SystemRandom));
    let options = Options { home, name: "newcomer".into(), ..Options::default() };
    let client = Client::new(key, Environment { net, clock, random }, options);
    let mut session = client.join(&link, &View::default()).await?;
    let screen = catch_up(&mut session).await?;
    let (ended, readings) = (Instant::now(), std::mem::take(&mut *readings.lock()));

    ensure!(session.snapshot().streams().len() == link.invites.len(), "a circle is missing");
    ensure!(session.is_connected() && session.is_via_home() == via_home, "it took another way");
    let chain = readings.calls.iter().find(|call| !call.reply.is_empty());
    let chain = chain.context("no call was answered")?;
    let (open, snapshot) = open_among(&readings.calls).await?;
    let mut times = vec![("", ended - began)];
    // A home sends the chain and the snapshot in one response.
    times.extend(match via_home {
        true => vec![
            (": sign", open.began - began),
            (": connect, wait for snapshot", open.answered - open.began),
        ],
        false => vec![
            (": connect, get chain", chain.answered - began),
            (": check chain, sign", open.began - chain.answered),
            (": wait for snapshot", open.answered - open.began),
        ],
    });
    times.push((": check snapshot", ended - open.answered));
    let times =
        times.into_iter().map(|(name, time)| (name.into(), "ms".into(), milliseconds(time)));
    let size = |(name, bytes): (&str, usize)| (name.into(), "B".into(), bytes as f64);
    let sizes = sizes(&readings, &snapshot)?.into_iter().map(size);
    Ok(Joined { screen, figures: times.chain(sizes).collect() })
}

/// The call that brought the snapshot, and that frame with its prefix. It need not be the last call: a
/// slow open is sent to a second replica too, and a source may be asked for its word.
async fn open_among(calls: &[Metered]) -> anyhow::Result<(&Metered, Bytes)> {
    for call in calls.iter().rev() {
        let reply = stream::iter([Ok(Bytes::copy_from_slice(&call.reply))]);
        let mut frames = Frames::new(reply.boxed(), FRAME_BYTES_MAX);
        // A call that lost the race may end in the middle of a frame.
        while let Ok(Some(frame)) = frames.next_prefixed().await {
            if let Ok(Frame::Snapshot { .. }) = decode_message(&frame[4..]) {
                return Ok((call, frame));
            }
        }
    }
    let sizes = Vec::from_iter(calls.iter().map(|call| call.reply.len()));
    bail!("no response has a snapshot; their sizes are {sizes:?}")
}

fn sizes(readings: &Readings, snapshot: &[u8]) -> anyhow::Result<Vec<(&'static str, usize)>> {
    let Frame::Snapshot { statement, streams } = decode_message(&snapshot[4..])? else {
        bail!("the frame is no snapshot");
    };
    let sum = |size: fn(&StreamSnapshot) -> usize| streams.iter().map(size).sum::<usize>();
    let slots = sum(|part| part.page.as_ref().map_or(0, |page| page.span.slots.0.len()));
    let frames: usize = readings.calls.iter().map(|call| call.reply.len()).sum();
    let settings = sum(|part| encode(&part.settings).len());
    let membership = sum(|part| encode(&part.membership).len());
    let seals = sum(|part| encode(&part.seal).len());
    let statement = encode(&statement).len();
    let rest = snapshot.len() - slots - settings - membership - seals - statement;
    Ok(vec![
        (": slots", slots),
        (": besides slots", frames - slots),
        (":   chain and card", frames - snapshot.len()),
        (":   statement", statement),
        (":   settings", settings),
        (":   membership proofs", membership),
        (":   seals", seals),
        (":   heads and page proofs", rest),
        (": besides slots, with TLS", readings.received_bytes - slots),
        (": sent", readings.calls.iter().map(|call| call.request_bytes).sum()),
        (": sent, with TLS", readings.sent_bytes),
    ])
}
