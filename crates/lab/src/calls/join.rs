//! One join on an idle server, by a client that shares no work: its time and its bytes, in parts.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{bail, ensure};
use guildhall_client::{Client, Environment, Options, View};
use guildhall_host::{SystemClock, SystemRandom};
use guildhall_protocol::{Frame, Hint, StreamSnapshot, decode, encode};
use indexmap::IndexMap;

use super::library::catch_up;
use super::meter::{Meter, Readings};
use super::stage::{Stage, new_client};
use super::table::{GAP, milliseconds, print_row};

const JOINS: usize = 41;

/// Each figure's name and unit, and its value.
type Figures = Vec<((&'static str, &'static str), f64)>;

pub async fn measure(stage: &mut Stage) -> anyhow::Result<()> {
    for (route, home) in [("direct", None), ("via home", Some(stage.hint(0)))] {
        let mut rows = IndexMap::<_, Vec<f64>>::new();
        for _ in 0..JOINS {
            for (label, value) in join(stage, home.clone()).await? {
                rows.entry(label).or_default().push(value);
            }
        }
        for ((name, unit), values) in rows {
            print_row(&format!("join {route}{name}"), unit, values);
        }
    }
    Ok(())
}

async fn join(stage: &mut Stage, home: Option<Hint>) -> anyhow::Result<Figures> {
    let (key, via_home) = (stage.newcomer(), home.is_some());
    if via_home {
        new_client(&key, home.clone()).register(&format!("{:.16}", key.public())).await?;
    }
    tokio::time::sleep(GAP).await;
    let (began, net) = (Instant::now(), Arc::new(Meter::new()));
    let (readings, clock, random) =
        (net.readings.clone(), Arc::new(SystemClock), Arc::new(SystemRandom));
    let options = Options { home, name: "newcomer".into(), ..Options::default() };
    let client = Client::new(key, Environment { net, clock, random }, options);
    let mut session = client.join(&stage.link, &View::default()).await?;
    let screen = catch_up(&mut session).await?;
    let (ended, readings) = (Instant::now(), readings.lock());

    stage.check_screen(&screen)?;
    ensure!(session.snapshot().streams().len() == stage.link.invites.len(), "a circle is missing");
    ensure!(session.is_connected() && session.is_via_home() == via_home, "it took another way");
    let (Some(chain), Some(open)) = (readings.calls.first(), readings.calls.last()) else {
        bail!("it made no call");
    };
    let times = [
        ("", ended - began),
        (": connect, get chain", chain.answered - began),
        (": check chain, sign", open.began - chain.answered),
        (": wait for snapshot", open.answered - open.began),
        (": check snapshot", ended - open.answered),
    ];
    let times = times.map(|(name, time)| ((name, "ms"), milliseconds(time)));
    let sizes = sizes(&readings, &open.reply)?.into_iter();
    Ok(times.into_iter().chain(sizes.map(|(name, bytes)| ((name, "B"), bytes as f64))).collect())
}

fn sizes(readings: &Readings, snapshot: &[u8]) -> anyhow::Result<Vec<(&'static str, usize)>> {
    let Frame::Snapshot { statement, streams } = decode(&snapshot[4..])? else {
        bail!("the last answer is no snapshot");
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
