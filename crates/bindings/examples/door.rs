//! Times the front door of a new group on this machine. `clients/python/tests/measure_door.py` runs it.
//!
//!     door costs SERVER MEMBERS TIMEOUTS
//!     door joins LINK COUNT

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::{Client, Error, Group, Options, View};
use guildhall_host::Host;
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Content, Hint, InviteLink, Policy, Rule, SecretKey, TailMode};

const REPEATS: usize = 41;
const HOUR: Duration = Duration::from_hours(1);

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["costs", server, members, timeouts] => {
            let server = server.parse()?;
            ensure_local(std::slice::from_ref(&server))?;
            costs(&server, members.parse()?, timeouts.parse()?).await?;
        }
        ["joins", link, count] => {
            let link: InviteLink = link.parse()?;
            ensure_local(&link.hints)?;
            for _ in 0..count.parse::<u32>()? {
                let start = Instant::now();
                let _session = newcomer().join(&link, &chat()).await?;
                println!("{}", start.elapsed().as_secs_f64() * 1e3);
            }
        }
        _ => anyhow::bail!("usage: door costs SERVER MEMBERS TIMEOUTS, or door joins LINK COUNT"),
    }
    Ok(())
}

fn ensure_local(hints: &[Hint]) -> anyhow::Result<()> {
    let is_local =
        |it: &String| it.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback());
    anyhow::ensure!(hints.iter().flat_map(|it| &it.addresses).all(is_local), "not on loopback");
    Ok(())
}

fn chat() -> View {
    View { tail: Some(TailMode::Messages), ..View::default() }
}

fn user_on(host: &Host) -> Client {
    Client::new(SecretKey::from_seed(host.random.bytes()), host.into(), Options::default())
}

/// With no connection yet.
fn newcomer() -> Client {
    user_on(&system_host(NetOptions::user()))
}

async fn report<T>(name: &str, call: impl AsyncFn() -> Result<T, Error>) -> Result<(), Error> {
    let mut times = Vec::new();
    for _ in 0..REPEATS {
        let start = Instant::now();
        let _done = call().await?;
        times.push(start.elapsed());
    }
    times.sort();
    println!("{name:24} median {:8.2?}  worst {:8.2?}", times[REPEATS / 2], times[REPEATS - 1]);
    Ok(())
}

async fn time_out_strangers(group: &Group, count: usize, for_s: u32) -> Result<(), Error> {
    let random = system_host(NetOptions::user()).random;
    for first in (0..count).step_by(256) {
        let mut entries = Vec::new();
        for _ in first..count.min(first + 256) {
            let user = SecretKey::from_seed(random.bytes()).public();
            entries.push(group.sign(group.id().stream(), Content::Timeout { user, for_s }).await?);
        }
        for result in group.submit(entries).await?.results() {
            result.as_ref().map_err(|it| Error::Refused(*it))?;
        }
    }
    Ok(())
}

async fn costs(server: &Hint, members: usize, timeouts: usize) -> Result<(), Error> {
    let host = system_host(NetOptions::user());
    let group = user_on(&host).found(server, "Hall", Policy::Full).await?;
    let (wide, link) = (group.id().stream(), group.lasting_invite(HOUR, None).await?);
    let quiet = View { first_screen: 0, tail: None, ..View::default() };
    let join = async |_| user_on(&host).join(&link, &quiet).await.map(drop);
    stream::iter(0..members).map(join).buffer_unordered(64).try_collect::<()>().await?;
    group.write(wide, Rule::Previewed(true).into()).await?;
    time_out_strangers(&group, timeouts.saturating_sub(1), 3600).await?;
    let (user, until) = (newcomer().user(), group.time().await? + 3600);

    report("post", async || group.send_text(wide, "hello").await).await?;
    report("time out", async || group.time_out(user, HOUR).await).await?;
    report("read one timeout", async || group.timeout_of(user).await).await?;
    report("list the timeouts", async || group.timeouts().await).await?;
    report("preview", async || newcomer().preview(&link).await).await?;
    report("make a pass", async || Ok(link.pass_for(user, until))).await?;
    report("join by a link", async || newcomer().join(&link, &chat()).await).await?;
    let by_pass = async || {
        let client = newcomer();
        client.join(&link.pass_for(client.user(), until).expect("it is no pass"), &chat()).await
    };
    report("join by a pass", by_pass).await?;

    let ended = user_on(&host).found(server, "Ended", Policy::Full).await?;
    time_out_strangers(&ended, timeouts, 30).await?;
    tokio::time::sleep(Duration::from_secs(31)).await;
    let start = Instant::now();
    ended.time_out(user, HOUR).await?;
    println!("{:24} once   {:8.2?}\n{link}", "drop all that have ended", start.elapsed());
    Ok(())
}
