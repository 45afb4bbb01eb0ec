//! `tail` and `history`.

use std::collections::{BTreeMap, VecDeque};
use std::convert::identity;
use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use guildhall_client::{Cursor, Error, Event, Group, Session, View};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{StreamId, TailMode, Tenure};
use serde_json::json;
use tokio::task::unconstrained;
use tokio::time::timeout;

use super::light::Light;
use crate::account::Account;
use crate::commits;
use crate::failure::{Failure, Outcome};
use crate::names::short;
use crate::output::{self, Output, quoted};
use crate::people::Names;
use crate::process::{self, LAST_WORDS, Stop};
use crate::visit::Place;

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// About how many commits are taken ahead of their turn, to share one lookup of names.
const AHEAD_COMMITS: usize = 1024;
/// As a cursor, it spares a session the reading of a stream that is not shown.
pub const PAST_THE_HEAD: u64 = u64::MAX;

/// An event that is yet to be shown, with the cursor that its stream had just after it.
struct Taken(Event, Option<(StreamId, Option<Cursor>)>);

/// Prints a session's events.
pub struct Screen {
    output: Output,
    group: Group,
    names: Names,
    streams: BTreeMap<StreamId, String>,
    floors: BTreeMap<StreamId, u64>,
    disputed: Vec<StreamId>,
    /// The streams to show, if not all.
    pub only: Option<Vec<StreamId>>,
    /// The stream whose commits were printed last.
    current: Option<StreamId>,
    light: Option<Light>,
    /// What the session has given ahead of its turn. All but the last are commits.
    ahead: VecDeque<Result<Option<Taken>, Error>>,
}

impl Screen {
    pub fn new(output: Output, group: &Group) -> Self {
        let names = Names::new(group);
        let (group, (streams, floors, disputed)) = (group.clone(), Default::default());
        Self {
            output,
            group,
            names,
            streams,
            floors,
            disputed,
            only: None,
            current: None,
            light: None,
            ahead: VecDeque::new(),
        }
    }

    pub fn shows(&self, stream: StreamId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&stream))
    }

    fn label(&self, stream: StreamId) -> String {
        let name = self.streams.get(&stream).map(|name| format!(" {}", quoted(name)));
        format!("{}{}", short(stream), name.unwrap_or_default())
    }

    /// If this is cancelled, the event does not count as shown.
    pub async fn show(&mut self, account: &mut Account, event: Event) -> Outcome {
        let taken = self.take(event);
        self.show_taken(account, taken).await
    }

    fn take(&mut self, mut event: Event) -> Taken {
        self.light.iter_mut().for_each(|light| light.thin(&mut event));
        let stream = match &event {
            Event::Commits { stream, .. }
            | Event::StreamAdded(stream)
            | Event::StreamRemoved(stream) => Some(*stream),
            _ => None,
        };
        Taken(event, stream.map(|stream| (stream, self.group.cursor(stream))))
    }

    /// The session's next event. A light tail may have to ask for names at every frame, so it also
    /// takes the commits that have come already, and asks for theirs at once. Safe to cancel.
    async fn next(&mut self, session: &mut Session) -> Result<Option<Taken>, Error> {
        if self.light.is_none() || self.output.json {
            return Ok(session.next().await?.map(|event| self.take(event)));
        }
        let mut next = if self.ahead.is_empty() { Some(session.next().await) } else { None };
        let mut count = 0;
        while let Some(outcome) = next.take() {
            let taken = outcome.map(|event| event.map(|event| self.take(event)));
            if let Some(wide) = session.follower(self.group.id().stream()) {
                self.names.hold_to(wide.tip().roots().roster);
            }
            if let Ok(Some(Taken(Event::Commits { stream, commits, .. }, _))) = &taken {
                if self.shows(*stream) {
                    self.names.expect(commits.iter().flat_map(commits::mentioned));
                }
                count += commits.len().max(1);
                if count < AHEAD_COMMITS {
                    next = unconstrained(session.next()).now_or_never();
                }
            }
            self.ahead.push_back(taken);
        }
        self.ahead.pop_front().expect("one was taken")
    }

    async fn show_taken(&mut self, account: &mut Account, Taken(event, moved): Taken) -> Outcome {
        if let Event::Snapshot(snapshot) = &event {
            account.saw(snapshot);
        }
        if moved.is_none_or(|(stream, _)| self.shows(stream)) {
            output::print_aside(self.text(event).await?).await?;
            moved.into_iter().for_each(|(stream, cursor)| account.shown_to(stream, cursor));
            account.shown_all(self.group.looked().filter(|_| self.only.is_none()));
        } else if let (Event::Commits { commits, .. }, false) = (event, self.output.json) {
            commits.iter().for_each(|commit| self.names.note(commit));
        }
        Ok(())
    }

    async fn text(&mut self, event: Event) -> Outcome<String> {
        let output = self.output;
        let note = |line| {
            output.note(line);
            String::new()
        };
        Ok(match event {
            Event::Snapshot(snapshot) => {
                let streams = snapshot.streams().iter();
                self.disputed = snapshot.disputed().into();
                self.floors = streams.clone().map(|it| (it.id(), it.readable().start)).collect();
                self.streams
                    .extend(streams.map(|stream| (stream.id(), stream.settings().name.clone())));
                String::new()
            }
            Event::Reachable(is_reachable) if output.json => {
                output.text(json!({ "event": "reachable", "reachable": is_reachable }), [""])
            }
            Event::Offers if output.json => output.text(json!({ "event": "offers" }), [""]),
            Event::Reachable(true) => note("the authority is in reach again"),
            Event::Reachable(false) => note("the authority is out of reach; waiting"),
            Event::Offers => note("there is news of your offers; see the command `offers`"),
            Event::Commits { commits, .. } if output.json => json_lines(&commits),
            Event::Commits { stream, commits, .. } => {
                let is_new = !commits.is_empty() && self.current.replace(stream) != Some(stream);
                let title = is_new.then(|| format!("-- {}", self.label(stream)));
                output.text((), title) + &self.lines(&commits).await?
            }
            Event::CaughtUp if output.json => output.text(json!({ "event": "caught_up" }), [""]),
            Event::CaughtUp => String::new(),
            Event::StreamAdded(stream) => {
                let mut value = json!({ "event": "added", "stream": stream });
                let mut line = format!("-- you are now in {}", self.label(stream));
                let start = self.group.cursor(stream).map(|cursor| cursor.commits);
                if let Some(start) = start.filter(|start| Some(start) > self.floors.get(&stream)) {
                    value["from"] = start.into();
                    line += &format!("; `history` has what lies before position {start}");
                }
                output.text(value, [line])
            }
            Event::StreamRemoved(stream) if self.disputed.contains(&stream) => output.text(
                json!({ "event": "removed", "stream": stream, "disputed": true }),
                [format!("-- {} is left out, since its history is disputed", self.label(stream))],
            ),
            Event::StreamRemoved(stream) => output.text(
                json!({ "event": "removed", "stream": stream }),
                [format!("-- you are no longer in {}", self.label(stream))],
            ),
            Event::Handoff(Tenure { number, server, .. }) => output.text(
                json!({ "event": "handoff", "tenure": number, "server": server }),
                [format!("-- handoff verified: {} governs tenure {number}", short(server))],
            ),
        })
    }

    /// The commits for people. In an outage, or once the user is out, a key stands without its name.
    async fn lines(&mut self, commits: &[Commit]) -> Outcome<String> {
        match self.names.look_up(commits.iter().flat_map(commits::mentioned)).await {
            Err(error) if !error.is_passing() && !matches!(error, Error::Refused(_)) => {
                return Err(error.into());
            }
            _ => {}
        }
        Ok(self.output.text((), commits.iter().flat_map(|commit| self.names.describe(commit))))
    }
}

fn json_lines(commits: &[Commit]) -> String {
    let mut text = String::new();
    commits.iter().for_each(|commit| output::push_json(&mut text, &commits::to_json(commit)));
    text
}

#[derive(clap::Args)]
pub struct Tail {
    /// GROUP for all your streams in it, or GROUP/CIRCLE for one
    place: Place,
    /// How many of each stream's newest commits to start with
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=4096))]
    last: u32,
    /// Start where `tail` or `join` last stopped, with no gap
    #[arg(long)]
    resume: bool,
    /// Exit once caught up
    #[arg(long)]
    no_follow: bool,
    /// Skip other people's comings and goings, with proof that no message is skipped
    #[arg(long)]
    light: bool,
}

impl Tail {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit(&self.place).await?;
        let group = &visit.group;
        let only = self.place.circle.as_ref().map(|_| vec![visit.stream]);
        let light = self.light.then(|| Light::new(group));
        let mut screen = Screen { only, light, ..Screen::new(account.output, group) };
        let saved = account.resume_points(group.id())?;
        let is_resumed = self.resume && !saved.is_empty();
        if is_resumed {
            account.restore_left(group)?;
            let shown = saved.iter().filter(|(id, _)| screen.shows(**id));
            shown.for_each(|(id, cursor)| group.restore_cursor(*id, *cursor));
        }
        for stream in visit.snapshot.streams() {
            let (id, readable) = (stream.id(), stream.readable());
            // The first run marks where reading began in every stream, also those it does not show.
            if !is_resumed && (saved.is_empty() || screen.shows(id)) {
                let newest = readable.end.saturating_sub(self.last.into()).max(readable.start);
                group.set_cursor(id, Some(newest));
                account.shown(id);
            }
            if !screen.shows(id) {
                group.set_cursor(id, Some(PAST_THE_HEAD));
            }
        }
        account.shown_all(saved.is_empty().then_some(visit.snapshot.statement().value.time));
        let mode = if self.light { TailMode::Messages } else { TailMode::Full };
        // Only a tail has a mode.
        let tail = (self.light || !self.no_follow).then_some(mode);
        // A screen is only read of those that have no cursor, which are new.
        let streams = Some(visit.snapshot.streams().iter().map(|stream| stream.id()).collect());
        let view = View { first_screen: self.last, streams, tail };
        follow(account, group.resume(&view).await?, &mut screen, !self.no_follow).await
    }
}

/// Shows events until the session ends or a signal comes.
async fn follow(
    account: &mut Account,
    mut session: Session,
    screen: &mut Screen,
    follows: bool,
) -> Outcome {
    let mut stop = Stop::catch()?;
    let mut saves = tokio::time::interval(SAVE_INTERVAL);
    let (mut unsaved, mut connected) = (false, true);
    loop {
        let next = tokio::select! {
            next = screen.next(&mut session) => next,
            _ = saves.tick(), if unsaved => {
                account.save()?;
                unsaved = false;
                continue;
            }
            () = stop.requested() => return Ok(()),
        };
        match next {
            Ok(None) => return Ok(()),
            Ok(Some(taken)) => {
                // A stream that the user has come back to keeps its cursor.
                let is_over = |id| screen.shows(id) && session.group().cursor(id).is_none();
                let is_last = screen.only.is_some()
                    && matches!(taken.0, Event::StreamRemoved(id) if is_over(id));
                let is_last = is_last || !follows && matches!(taken.0, Event::CaughtUp);
                let mut showing = pin!(screen.show_taken(account, taken));
                tokio::select! {
                    biased;
                    shown = &mut showing => shown?,
                    // A reader who is reading still gets whole lines.
                    () = stop.requested() => return timeout(LAST_WORDS, showing).await.unwrap_or(Ok(())),
                }
                if is_last {
                    return Ok(());
                }
                (unsaved, connected) = (true, true);
            }
            Err(error) if follows && error.is_passing() => {
                if std::mem::take(&mut connected) {
                    screen
                        .output
                        .warn(format_args!("{}; still trying", Failure::from(error).cause));
                }
                tokio::time::sleep(RECONNECT_PAUSE).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

#[derive(clap::Args)]
pub struct History {
    /// GROUP or GROUP/CIRCLE
    place: Place,
    /// The first position [default: your floor]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// The last position [default: the head]
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// Print lines for people instead
    #[arg(long)]
    text: bool,
}

impl History {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit(&self.place).await?;
        let readable = visit.state().readable();
        if self.from.is_some_and(|from| from < readable.start) {
            account.output.warn(format_args!("your history starts at position {}", readable.start));
        }
        let start = self.from.unwrap_or(0).max(readable.start);
        let end = self.to.map_or(u64::MAX, |to| to.saturating_add(1)).min(readable.end);
        let (group, tasks) = (&visit.group, process::cores()?.max(2));
        if account.output.json || !self.text {
            let convert = |commits: Vec<Commit>| json_lines(&commits);
            let mut parts = pin!(group.export(visit.stream, start..end, tasks, convert).await?);
            while let Some(lines) = parts.try_next().await? {
                output::print(lines.as_bytes())?;
            }
            return Ok(());
        }
        let mut screen = Screen::new(account.output, group);
        let mut parts = pin!(group.export(visit.stream, start..end, tasks, identity).await?);
        while let Some(commits) = parts.try_next().await? {
            output::print(screen.lines(&commits).await?.as_bytes())?;
        }
        Ok(())
    }
}
