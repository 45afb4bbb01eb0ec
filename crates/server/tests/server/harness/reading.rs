//! Sessions and pages, boiled down to what a test compares.

use guildhall_client::{Direction, Event, Group, Session};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{CommitId, Content, StreamId};

use super::{Duration, seconds, timeout};

/// Events up to and including the first that is `last`.
pub async fn until(session: &mut Session, last: impl Fn(&Event) -> bool) -> Vec<Event> {
    let mut events: Vec<Event> = Vec::new();
    while !events.last().is_some_and(&last) {
        let event = timeout(seconds(60), session.next()).await.expect("an event within a minute");
        events.push(event.unwrap().expect("the session goes on"));
    }
    events
}

pub async fn catch_up(session: &mut Session) -> Vec<Event> {
    until(session, |event| matches!(event, Event::CaughtUp)).await
}

/// Events until `stream` has been delivered up to `position`.
pub async fn reach(session: &mut Session, stream: StreamId, position: u64) -> Vec<Event> {
    let there = |event: &Event| match event {
        Event::Commits { head, .. } => head.stream == stream && head.position >= position,
        _ => false,
    };
    until(session, there).await
}

/// The events of a whole `spell`.
pub async fn read_for(session: &mut Session, spell: Duration) -> Vec<Event> {
    let mut events = Vec::new();
    let reading = async {
        while let Some(event) = session.next().await.unwrap() {
            events.push(event);
        }
    };
    assert!(timeout(spell, reading).await.is_err(), "the session goes on");
    events
}

pub fn delivered(events: &[Event], of: StreamId) -> Vec<Commit> {
    let commits = events.iter().flat_map(|event| match event {
        Event::Commits { stream, commits, .. } if *stream == of => &commits[..],
        _ => &[],
    });
    commits.cloned().collect()
}

/// Each snapshot after the first is a reconnect.
pub fn reconnects(events: &[Event]) -> usize {
    events.iter().filter(|event| matches!(event, Event::Snapshot(_))).count()
}

/// All that the user may read of `stream`.
pub async fn history(group: &Group, stream: StreamId) -> Vec<Commit> {
    let mut pages = group.pages(stream, 0..u64::MAX, Direction::Forwards, 4096);
    let mut commits = Vec::new();
    while let Some(page) = pages.next().await.unwrap() {
        commits.extend(page);
    }
    commits
}

pub fn positions(commits: &[Commit]) -> Vec<u64> {
    commits.iter().map(Commit::position).collect()
}

pub fn ids(commits: &[Commit]) -> Vec<CommitId> {
    commits.iter().map(Commit::id).collect()
}

pub fn span(positions: std::ops::RangeInclusive<u64>) -> Vec<u64> {
    positions.collect()
}

pub fn texts(commits: &[Commit]) -> Vec<String> {
    let body = |commit: &Commit| match &commit.entry()?.content {
        Content::Message { body, .. } => Some(String::from_utf8_lossy(body).into_owned()),
        _ => None,
    };
    commits.iter().filter_map(body).collect()
}
