//! Loads a group on this machine for a minute, with a raid or with a rush of honest joins.
//! `scripts/measure-raid` runs both.
//!
//!     raid raiders COUNT LINK
//!     raid joins PER_SECOND LINK

use std::time::Duration;

use futures::future::try_join_all;
use guildhall_client::{Client, Environment, Error, Options, View};
use guildhall_host::Host;
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{InviteLink, Policy, SecretKey};
use tokio::time::{Instant, interval, sleep};

const SPELL: Duration = Duration::from_secs(60);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, role, count, link] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: raid raiders|joins COUNT LINK");
    };
    let (count, link): (u16, InviteLink) = (count.parse()?, link.parse()?);
    let is_local =
        |it: &String| it.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback());
    let mut addresses = link.hints.iter().flat_map(|hint| &hint.addresses);
    anyhow::ensure!(
        count > 0 && addresses.all(is_local),
        "it needs a count, and a link to loopback"
    );
    if role == "raiders" { raid(count, link).await } else { rush(count, link).await }
}

fn stranger(host: &Host) -> Client {
    let key = SecretKey::from_seed(host.random.bytes());
    Client::new(key, Environment::from(host), Options::default())
}

/// Each raider makes circles and posts the longest messages that are taken, and tries again every second.
async fn raid(count: u16, link: InviteLink) -> anyhow::Result<()> {
    let hosts = Vec::from_iter((0..count.div_ceil(50)).map(|_| system_host(NetOptions::user())));
    let end = Instant::now() + SPELL;
    let raider = move |client: Client, link: InviteLink| async move {
        let (group, view) =
            (client.invited(&link), View { first_screen: 0, tail: None, ..View::default() });
        group.join(&link, &view).await?;
        let (mut circles, mut bytes, mut length) = (0, 0, 60_000);
        while Instant::now() < end && group.create_circle("den", Policy::Full).await.is_ok() {
            circles += 1;
        }
        while Instant::now() < end {
            match group.send_text(link.group.stream(), &"x".repeat(length)).await {
                Ok(_) => bytes += length,
                Err(_) if length > 4000 => length = 4000,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
        Ok::<_, Error>((circles, bytes))
    };
    let clients = hosts.iter().cycle().take(count.into()).map(stranger);
    let ended = try_join_all(clients.map(|it| tokio::spawn(raider(it, link.clone())))).await?;
    let (circles, bytes): (Vec<usize>, Vec<usize>) = ended.into_iter().flatten().unzip();
    let [circles, megabytes] = [circles.iter().sum(), bytes.iter().sum::<usize>() / 1_000_000];
    println!("{} raiders came in, made {circles} circles and posted {megabytes} MB", bytes.len());
    Ok(())
}

/// Each joiner opens a connection of its own, and is timed from when it was due.
async fn rush(per_second: u16, link: InviteLink) -> anyhow::Result<()> {
    let (mut beat, mut joins) =
        (interval(Duration::from_secs(1) / u32::from(per_second)), Vec::new());
    for _ in 0..SPELL.as_secs() * u64::from(per_second) {
        let (due, link) = (beat.tick().await, link.clone());
        joins.push(tokio::spawn(async move {
            let joined =
                stranger(&system_host(NetOptions::user())).join(&link, &View::default()).await;
            joined.map_or(Duration::MAX, |_| due.elapsed())
        }));
    }
    let mut times = try_join_all(joins).await?;
    for (from_s, times) in (0..).step_by(10).zip(times.chunks_mut(10 * usize::from(per_second))) {
        times.sort();
        let [median, p99] =
            [50, 99].map(|percent: usize| times[times.len() * percent / 100].as_millis());
        let failed = times.iter().filter(|it| **it == Duration::MAX).count();
        println!("joins from {from_s} s: median {median} ms, p99 {p99} ms, failed {failed}");
    }
    Ok(())
}
