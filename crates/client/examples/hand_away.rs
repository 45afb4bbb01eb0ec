//! Empties a server: hands many groups to another, so many at a time, and says how fast that went.
//!
//!     cargo run --release -p guildhall-client --example hand_away -- TARGET AT_ONCE < groups.jsonl
//!
//! Each line has a group's `id`, its `server` and its `owner_key`, as `guildhall-lab run --keep` leaves them.

use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::{Client, Environment, Options};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{GroupId, Hint, SecretKey};

type Outcome = Result<(), Box<dyn std::error::Error + Send + Sync>>;

#[derive(serde::Deserialize)]
struct Line {
    id: String,
    server: String,
    owner_key: String,
}

async fn hand_away(line: String, target: Hint) -> Outcome {
    let Line { id, server, owner_key } = serde_json::from_str(&line)?;
    let (id, key): (GroupId, SecretKey) = (id.parse()?, owner_key.parse()?);
    let host = system_host(NetOptions::user());
    let client = Client::new(key, Environment::from(&host), Options::default());
    client.group(id, &[server.parse()?]).move_to(&target).await?;
    Ok(())
}

#[tokio::main]
async fn main() -> Outcome {
    let argument = |at| std::env::args().nth(at).unwrap_or_default();
    let (target, at_once): (Hint, usize) = (argument(1).parse()?, argument(2).parse()?);
    let lines: Vec<_> = std::io::stdin().lines().collect::<Result<_, _>>()?;
    let (count, began) = (lines.len(), Instant::now());
    let moves = stream::iter(lines).map(|line| tokio::spawn(hand_away(line, target.clone())));
    moves.buffer_unordered(at_once).map(|ended| ended?).try_collect::<()>().await?;
    println!("{count} groups, {:.0} a second", count as f64 / began.elapsed().as_secs_f64());
    Ok(())
}
