//! Loads a group on this machine for a minute, with a raid or with a rush of honest joins.
//! `scripts/measure-raid` runs both.
//!
//!     raid raiders COUNT LINK [HOME...]
//!     raid joins PER_SECOND LINK [HOME...]

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::{Client, Environment, Error, Options, Session, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Hint, InviteLink, Policy, SecretKey, TailMode};
use parking_lot::Mutex;
use tokio::time::{Instant, interval, sleep};

const SPELL: Duration = Duration::from_secs(60);
/// Each raider joins so many of the others' circles.
const DENS: usize = 20;
/// One honest joiner in so many stays, and reads every commit.
const JOINS_PER_READER: u64 = 500;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, role, count, link, homes @ ..] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: raid raiders|joins COUNT LINK [HOME...]");
    };
    let (count, link): (u16, InviteLink) = (count.parse()?, link.parse()?);
    let homes = homes.iter().map(|it| it.parse()).collect::<Result<Vec<Hint>, _>>()?;
    let is_local =
        |it: &String| it.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback());
    let mut addresses = link.hints.iter().chain(&homes).flat_map(|hint| &hint.addresses);
    anyhow::ensure!(
        count > 0 && addresses.all(is_local),
        "it needs a count, and servers on loopback"
    );
    if role == "raiders" {
        raid(count, link, &homes).await
    } else {
        rush(count, link, &homes).await
    }
}

/// So many new users, who are dealt out to `homes` and registered there.
async fn strangers(count: usize, homes: &[Hint]) -> Result<Vec<(SecretKey, Options)>, Error> {
    let host = system_host(NetOptions::user());
    let stranger = async |number: usize| {
        let key = SecretKey::from_seed(host.random.bytes());
        let home = number.checked_rem(homes.len()).map(|at| homes[at].clone());
        let name = format!("user{}", host.random.below(u64::MAX));
        let options = Options { home, name, ..Options::default() };
        if options.home.is_some() {
            let client = Client::new(key.clone(), Environment::from(&host), options.clone());
            client.register(&options.name).await?;
        }
        Ok((key, options))
    };
    stream::iter(0..count).map(stranger).buffered(64).try_collect().await
}

/// Reads until the tail ends.
async fn follow(mut session: Session) -> Result<(), Error> {
    while session.next().await?.is_some() {}
    Ok(())
}

/// Each raider keeps a tail of heads open, makes circles, joins the others', and posts the longest
/// messages that are taken, with another try every second.
async fn raid(count: u16, link: InviteLink, homes: &[Hint]) -> anyhow::Result<()> {
    let hosts = Vec::from_iter((0..count.div_ceil(50)).map(|_| system_host(NetOptions::user())));
    let users = strangers(count.into(), homes).await?;
    let (end, dens) = (Instant::now() + SPELL, Arc::default());
    let raider = move |client: Client, mut link: InviteLink, dens: Arc<Mutex<Vec<_>>>| async move {
        let (group, view) = (
            client.invited(&link),
            View { first_screen: 0, tail: Some(TailMode::Heads), ..View::default() },
        );
        tokio::spawn(follow(group.join(&link, &view).await?));
        let (mut circles, mut bytes, mut length) = (0, 0, 60_000);
        while Instant::now() < end
            && let Ok(den) = group.create_circle("den", Policy::Full).await
        {
            let link = group.invite(&[den], SPELL, None).await;
            dens.lock().extend(link.into_iter().flat_map(|it| it.invites));
            circles += 1;
        }
        link.invites = dens.lock().iter().rev().take(DENS).cloned().collect();
        drop(group.join(&link, &View { tail: None, ..view }).await);
        while Instant::now() < end {
            match group.send_text(link.group.stream(), &"x".repeat(length)).await {
                Ok(_) => bytes += length,
                Err(_) if length > 4000 => length = 4000,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
        Ok::<_, Error>((circles, bytes))
    };
    let client = |((key, options), host)| Client::new(key, Environment::from(host), options);
    let clients = users.into_iter().zip(hosts.iter().cycle()).map(client);
    let ended =
        try_join_all(clients.map(|it| tokio::spawn(raider(it, link.clone(), Arc::clone(&dens)))))
            .await?;
    let (circles, bytes): (Vec<usize>, Vec<usize>) = ended.into_iter().flatten().unzip();
    let [circles, megabytes] = [circles.iter().sum(), bytes.iter().sum::<usize>() / 1_000_000];
    println!("{} raiders came in, made {circles} circles and posted {megabytes} MB", bytes.len());
    Ok(())
}

/// Each joiner opens a connection of its own, and is timed from when it was due.
async fn rush(per_second: u16, link: InviteLink, homes: &[Hint]) -> anyhow::Result<()> {
    let users = strangers(SPELL.as_secs() as usize * usize::from(per_second), homes).await?;
    let (mut beat, mut joins) =
        (interval(Duration::from_secs(1) / u32::from(per_second)), Vec::new());
    for (number, (key, options)) in (0..).zip(users) {
        let (due, link) = (beat.tick().await, link.clone());
        joins.push(tokio::spawn(async move {
            let environment = Environment::from(&system_host(NetOptions::user()));
            let joined = Client::new(key, environment, options).join(&link, &View::default()).await;
            let Ok(session) = joined else { return Duration::MAX };
            if number % JOINS_PER_READER == 0 {
                tokio::spawn(async { println!("a tail ended: {:?}", follow(session).await) });
            }
            due.elapsed()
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
