//! Joins a group by an invite link, and prints its messages as they come.
//!
//!     cargo run -p guildhall-client --example join_and_tail -- 'guildhall:...'

use guildhall_client::{Client, Environment, Event, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, InviteLink, SecretKey};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let link: InviteLink = std::env::args().nth(1).unwrap_or_default().parse()?;
    let host = system_host(NetOptions::user());
    let key = SecretKey::from_seed(host.random.bytes());
    let options = Options { name: "A guest".into(), ..Options::default() };
    let client = Client::new(key, Environment::from(&host), options);

    let mut session = client.join(&link, &View::default()).await?;
    session.group().send_text(link.group.stream(), "Hello!").await?;
    while let Some(event) = session.next().await? {
        match event {
            Event::Commits { commits, .. } => commits.iter().for_each(print),
            Event::Handoff(tenure) => println!("now governed by {:.12}", tenure.server),
            _ => {}
        }
    }
    Ok(())
}

fn print(commit: &Commit) {
    let position = commit.position();
    let Some(entry) = commit.entry() else { return println!("{position} (withheld)") };
    if let Content::Message { body, .. } = &entry.content {
        // Debug formatting escapes control characters, which a terminal would obey.
        println!("{position} {:.12} {:?}", entry.author, String::from_utf8_lossy(body));
    }
}
