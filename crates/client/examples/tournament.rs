//! A bot that runs a tournament. `docs/guide.md` explains it.

use std::time::Duration;

use guildhall_client::{Client, FileStore, Options, Text, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Content, Hash, Policy, SecretKey, Window};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let server = std::env::args().nth(1).unwrap_or_default().parse()?;
    let key = SecretKey::from_seed(std::fs::read_to_string("bot.key")?.parse::<Hash>()?.0);
    let options =
        Options { name: "Referee".into(), asks_before_repeating: false, ..Options::default() };
    let client = Client::new(key, (&system_host(NetOptions::user())).into(), options);
    let founding = client.found(&server, "League", Policy::Full);
    let group = client.open(FileStore::new("league.state"), founding).await?;
    let (lobby, outbox) = (group.id().stream(), group.outbox());
    let mut texts = group.resume(&View::default()).await?.texts().in_all_channels();

    println!("{}", group.invite(&[lobby], Duration::from_hours(7 * 24), None).await?);
    while let Some(Text { id, stream, author, text, .. }) = texts.next().await? {
        if let Some(Ok(rival)) = text.strip_prefix("!match ").map(str::parse) {
            let circle = outbox.create_circle(&id.to_string(), "Match", Policy::Full).await?;
            outbox.add_text(&format!("{id} rules"), circle, "The winner says !won").await?;
            for user in [author, rival] {
                outbox.add(&format!("{id} {user}"), circle, Content::Offer { user }).await?;
            }
        } else if text == "!won" && stream != lobby && !stream.is_channel() {
            let Some(winner) = group.member(lobby, author).await? else { continue };
            let first = group.read(stream, Window::From { start: 0, count: 1 }).await?.page;
            let Some(creation) = first.first().map(|it| it.header().author) else { continue };
            let result = format!("{} has won", winner.profile.name);
            outbox.add_text(&format!("{creation} result"), lobby, &result).await?;
        }
    }
    Ok(())
}
