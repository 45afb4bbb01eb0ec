//! The twin of `checks/src/apps/app.ts`, which has the types of the lines that it reads and prints.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use guildhall_client::{
    Client, Error, Event, Fault, FileStore, Group, Options, Selection, Status, View,
};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Keyring, TailMode, Window};
use serde::Deserialize;
use serde_json::{Value, json};

const SCREEN: u32 = 10;

#[derive(Deserialize)]
struct Settings {
    keyring: String,
    store: String,
    link: String,
    home: Option<String>,
    follows: Option<TailMode>,
    #[serde(default)]
    counts: bool,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Command {
    Add { stream: String, mark: String },
    Mark { stream: String, position: u64 },
    Items,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let settings: Settings = serde_json::from_str(&std::env::args().nth(1).unwrap_or_default())?;
    let keyring: Keyring = bcs::from_bytes(&hex::decode(&settings.keyring)?)?;
    let (link, home) = (settings.link.parse()?, settings.home.map(|it| it.parse()).transpose()?);
    let options = Options { home, asks_before_repeating: false, ..Options::default() };
    let client = Client::new(keyring, (&system_host(NetOptions::user())).into(), options);
    let view = View { first_screen: SCREEN, tail: settings.follows, ..View::default() };
    let joining = async { Ok(client.join(&link, &view).await?.group().clone()) };
    let group = client.open(FileStore::new(settings.store), joining).await?;
    if view.tail.is_some() {
        tokio::spawn(follow_for_good(group.clone(), view));
    }
    let inbox = settings.counts.then(|| Arc::new(client.inbox(std::slice::from_ref(&group))));
    if let Some(inbox) = inbox.clone() {
        tokio::spawn(async move {
            loop {
                let unread = inbox.next().await;
                let stream = unread.stream.to_string();
                println!("{}", json!({"kind": "unread", "stream": stream, "count": unread.count}));
            }
        });
    }
    tokio::spawn(report_lies(group.clone()));
    for line in std::io::stdin().lines() {
        let value = match serde_json::from_str(&line?)? {
            Command::Add { stream, mark } => {
                group.outbox().add_text(&mark, stream.parse()?, &mark).await?;
                Value::Null
            }
            Command::Mark { stream, position: start } => {
                let read = group.read(stream.parse()?, Window::From { start, count: 1 }).await;
                let commit = read.map_err(complain).ok().and_then(|mut it| it.page.pop());
                if let Some(commit) = &commit {
                    inbox.as_ref().context("it does not count")?.mark_read(group.id(), commit);
                    group.persist()?;
                }
                json!(commit.map(|it| it.position()))
            }
            Command::Items => items(&group),
        };
        println!("{}", json!({"kind": "answer", "value": value}));
    }
    Ok(())
}

fn items(group: &Group) -> Value {
    let items = group.outbox().items();
    Value::from_iter(items.iter().map(|item| match item.status {
        Status::Sent { position, .. } => json!({"mark": item.id, "status": position}),
        other => json!({"mark": item.id, "status": format!("{other:?}")}),
    }))
}

/// The client works around a false answer, and these servers are meant to be honest.
async fn report_lies(group: Group) {
    loop {
        let faults = group.take_incidents().into_iter().map(|it| it.fault);
        faults.filter(|it| matches!(it, Fault::Lied(_) | Fault::Forked(_))).for_each(complain);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn complain(error: impl std::fmt::Debug) {
    println!("{}", json!({"kind": "error", "what": format!("{error:?}")}));
}

async fn follow_for_good(group: Group, view: View) {
    while let Err(error) = follow(&group, &view).await {
        complain(error);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn follow(group: &Group, view: &View) -> Result<(), Error> {
    let selection = Selection { newest_first: Some(SCREEN), ..Selection::default() };
    let mut session = group.select(None, view, selection).await?;
    while let Some(event) = session.take().await? {
        show(event);
        session.confirm();
        group.persist()?;
    }
    Ok(())
}

fn show(event: Event) {
    let place = |commit: &Commit| {
        let first_lost = commit.entry().and_then(|entry| match entry.content {
            Content::Loss { first_lost, .. } => Some(first_lost),
            _ => None,
        });
        json!({"position": commit.position(), "id": commit.id().to_string(), "firstLost": first_lost})
    };
    let places = |commits: Vec<Commit>| Value::from_iter(commits.iter().map(place));
    let line = match event {
        Event::Snapshot(snapshot) => {
            let heads = snapshot.streams().iter().map(|it| it.signed_head().id.to_string());
            json!({"kind": "opened", "heads": Value::from_iter(heads)})
        }
        Event::Commits { stream, commits, .. } => {
            json!({"kind": "shown", "stream": stream.to_string(), "slots": places(commits)})
        }
        Event::Newest { stream, commits } => {
            json!({"kind": "newest", "stream": stream.to_string(), "slots": places(commits)})
        }
        Event::Lost { stream, positions } => {
            let (first, last) = (positions.start, positions.end);
            json!({"kind": "dropped", "stream": stream.to_string(), "first": first, "last": last})
        }
        _ => return,
    };
    println!("{line}");
}
