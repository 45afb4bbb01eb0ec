//! `tail` and `history`.

use std::collections::{BTreeMap, VecDeque};
use std::convert::identity;
use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use guildhall_client::{Direction, Error, Event, Group, Selection, Session, View};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Refusal, StreamId, TailMode, Tenure};
use serde_json::json;
use tokio::task::unconstrained;
use tokio::time::timeout;

use crate::account::Account;
use crate::commits;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::{self, Output, quoted};
use crate::people::Names;
use crate::process::{self, LAST_WORDS, Stop};
use crate::visit::Place;

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// About how many commits are taken ahead of their turn, to share one lookup of names.
const AHEAD_COMMITS: usize = 1024;

/// An event that is yet to be shown. One that adds or removes a stream comes with where the session
/// then went on in it, if it did. A loss comes with whether it is in doubt.
struct Taken(Event, Option<u64>, bool);

impl Taken {
    fn new(event: Event, session: &Session) -> Self {
        let cursor = match event {
            Event::StreamAdded(stream) | Event::StreamRemoved(stream) => session.cursor(stream),
            _ => None,
        };
        let is_doubtful =
            matches!(event, Event::Lost { stream, .. } if !session.is_loss_certain(stream));
        Self(event, cursor.map(|cursor| cursor.commits), is_doubtful)
    }
}

/// Prints a session's events.
struct Screen {
    output: Output,
    group: Group,
    names: Names,
    streams: BTreeMap<StreamId, String>,
    floors: BTreeMap<StreamId, u64>,
    disputed: Vec<StreamId>,
    selection: Selection,
    /// The stream whose commits were printed last.
    current: Option<StreamId>,
    /// What the session has given ahead of its turn. All but the last are commits.
    ahead: VecDeque<Result<Option<Taken>, Error>>,
}

impl Screen {
    fn new(output: Output, group: &Group, selection: Selection) -> Self {
        let (mut names, group) = (Names::new(group), group.clone());
        names.skips = selection.skips_movements;
        let (streams, floors, disputed, current, ahead) = Default::default();
        Self { output, group, names, streams, floors, disputed, selection, current, ahead }
    }

    fn label(&self, stream: StreamId) -> String {
        let name = self.streams.get(&stream).map(|name| format!(" {}", quoted(name)));
        format!("{}{}", short(stream), name.unwrap_or_default())
    }

    /// The session's next event. A light tail may have to ask for names at every frame, so it also
    /// takes the commits that have come already, and asks for theirs at once. Safe to cancel.
    async fn next(&mut self, session: &mut Session) -> Result<Option<Taken>, Error> {
        if !self.selection.skips_movements || self.output.json {
            return Ok(session.take().await?.map(|event| Taken::new(event, session)));
        }
        let mut next = if self.ahead.is_empty() { Some(session.take().await) } else { None };
        let mut count = 0;
        while let Some(outcome) = next.take() {
            let taken = outcome.map(|event| event.map(|event| Taken::new(event, session)));
            if let Some(wide) = session.follower(self.group.id().stream()) {
                self.names.hold_to(wide.tip());
            }
            if let Ok(Some(Taken(Event::Commits { stream, commits, .. }, ..))) = &taken {
                if self.selection.has(*stream) {
                    self.names.expect(commits.iter().flat_map(commits::mentioned));
                }
                count += commits.len().max(1);
                if count < AHEAD_COMMITS {
                    next = unconstrained(session.take()).now_or_never();
                }
            }
            self.ahead.push_back(taken);
        }
        self.ahead.pop_front().expect("one was taken")
    }

    async fn show(&mut self, account: &mut Account, taken: Taken) -> Outcome {
        match &taken.0 {
            Event::Snapshot(snapshot) => account.saw(snapshot),
            Event::StreamRemoved(stream) if !self.selection.has(*stream) => return Ok(()),
            Event::Commits { stream, commits, .. } if !self.selection.has(*stream) => {
                if !self.output.json {
                    commits.iter().for_each(|commit| self.names.note(commit));
                }
                return Ok(());
            }
            _ => {}
        }
        output::print_aside(self.text(taken).await?).await
    }

    /// In an outage, a channel stands without its name.
    async fn name_channels(&mut self) {
        let channels = self.group.channels().await.unwrap_or_default();
        self.streams.extend(channels.into_iter().map(|(id, row)| (id, row.name)));
    }

    async fn text(&mut self, Taken(event, start, is_doubtful): Taken) -> Outcome<String> {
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
                let own = crate::visit::own_streams(&snapshot);
                self.streams.extend(own.map(|it| (it.id(), it.settings().name.clone())));
                if !output.json && streams.clone().any(|it| !self.streams.contains_key(&it.id())) {
                    self.name_channels().await;
                }
                String::new()
            }
            Event::Reachable(is_reachable) if output.json => {
                output.text(json!({ "event": "reachable", "reachable": is_reachable }), [""])
            }
            Event::Offers if output.json => output.text(json!({ "event": "offers" }), [""]),
            Event::Channels if output.json => output.text(json!({ "event": "channels" }), [""]),
            Event::Channels => {
                self.name_channels().await;
                String::new()
            }
            Event::Reachable(true) => note("the authority is in reach again"),
            Event::Reachable(false) => note("the authority is out of reach; waiting"),
            Event::Offers => note("there is news of your offers; see the command `offers`"),
            Event::Commits { commits, notices, .. } if output.json => {
                let (mut text, mut rest) = (String::new(), &commits[..]);
                // As events, since a later full tail prints them as commits.
                for notice in &notices {
                    let earlier;
                    (earlier, rest) = rest.split_at(rest.partition_point(|it| it.position() < notice.position()));
                    text += &json_lines(earlier);
                    let event = json!({ "event": "notice", "commit": commits::to_json(notice) });
                    output::push_json(&mut text, &event);
                }
                text + &json_lines(rest)
            }
            Event::Commits { stream, mut commits, notices, .. } => {
                commits.extend(notices);
                commits.sort_by_key(Commit::position);
                let is_new = !commits.is_empty() && self.current.replace(stream) != Some(stream);
                let title = is_new.then(|| format!("-- {}", self.label(stream)));
                output.text((), title) + &self.lines(&commits).await?
            }
            Event::CaughtUp if output.json => output.text(json!({ "event": "caught_up" }), [""]),
            Event::CaughtUp | Event::Newest { .. } => String::new(),
            Event::StreamAdded(stream) => {
                let mut value = json!({ "event": "added", "stream": stream });
                let mut line = format!("-- you are now in {}", self.label(stream));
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
            Event::Lost { stream, positions } => output.text(
                json!({ "event": "lost", "stream": stream, "from": positions.start, "before": positions.end, "certain": !is_doubtful }),
                (!positions.is_empty()).then(|| {
                    let (label, first, end) = (self.label(stream), positions.start, positions.end);
                    let has = if is_doubtful { "may have" } else { "has" };
                    format!("-- {label} {has} lost what it had from position {first} to before {end}, if anything")
                }),
            ),
            Event::Handoff(Tenure { number, server, copied: Some(copied), .. }) => output.text(
                json!({ "event": "handoff", "tenure": number, "server": server, "copied": copied }),
                [format!(
                    "-- declared loss: {} governs tenure {number}, from a copy of {}",
                    short(server),
                    output::timestamp(copied)
                )],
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
    /// GROUP for your circles and the channels that you follow too, or one of those. A channel is then followed
    place: Place,
    /// How many of each stream's newest commits to start with. With --light, how many messages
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
        let visit = match account.visit_any(&self.place).await {
            Err(refusal) if self.resume && refusal.kind == Kind::Refused => {
                return tell_outsider(account).await.and(Err(refusal));
            }
            visit => visit?,
        };
        let mut selection = Selection {
            only: self.place.circle.as_ref().map(|_| vec![visit.stream]),
            skips_backlog: !self.resume,
            skips_movements: self.light,
            newest_first: None,
        };
        let mode = if self.light { TailMode::Messages } else { TailMode::Full };
        let tail = (!self.no_follow).then_some(mode);
        let mut streams = Vec::from_iter(visit.snapshot.streams().iter().map(|it| it.id()));
        if !streams.contains(&visit.stream) {
            visit.group.follow(visit.stream)?;
            streams.push(visit.stream);
        }
        let streams = Some(streams);
        let view = View { first_screen: self.last, streams, tail };
        let mut session = visit.group.select(None, &view, selection.clone()).await?;
        // A removal since the visit is told only of a stream that has been read.
        if session.snapshot().stream(visit.stream).is_none()
            && session.cursor(visit.stream).is_none()
        {
            return Err(Error::Refused(Refusal::NoAccess).into());
        }
        let until = if self.no_follow { Until::CaughtUp } else { Until::Removed };
        // A signal that has been caught once never ends the process by itself again.
        let mut stop = Stop::catch()?;
        while follow(account, session, selection.clone(), until).await? == Followed::HomeChanged {
            selection.skips_backlog = false;
            session = tokio::select! {
                session = resume_at_home(account, &view, &selection) => session?,
                () = stop.requested() => break,
            };
        }
        Ok(())
    }
}

/// Shows what a loss has taken from a user who is out of the group, unless they have been told.
async fn tell_outsider(account: &mut Account) -> Outcome {
    let view = View { tail: None, ..View::default() };
    if let Some(group) = account.last_opened()
        && let Ok(session) = group.resume(&view).await
        && session.snapshot().streams().is_empty()
    {
        follow(account, session, Selection::default(), Until::Ended).await?;
    }
    Ok(())
}

/// Goes on from where this run has got to, by way of the profile's home. Outages are waited out.
async fn resume_at_home(
    account: &mut Account,
    view: &View,
    selection: &Selection,
) -> Outcome<Session> {
    loop {
        match account.reopen()?.select(None, view, selection.clone()).await {
            Err(error) if error.is_passing() => tokio::time::sleep(RECONNECT_PAUSE).await,
            session => return Ok(session?),
        }
    }
}

/// How [`follow`] ended.
#[derive(PartialEq, Eq)]
pub enum Followed {
    ToTheEnd,
    /// The tail has had to be opened again, and another command has given the profile another home.
    HomeChanged,
}

/// When [`follow`] ends, if no signal comes first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    CaughtUp,
    /// A session with no tail has ended.
    Ended,
    /// The user is out of what is shown. Outages are waited out.
    Removed,
}

/// Shows a session's events. Each is confirmed once it is printed, so whenever the group is saved,
/// the next run goes on from there.
pub async fn follow(
    account: &mut Account,
    mut session: Session,
    selection: Selection,
    until: Until,
) -> Outcome<Followed> {
    let mut screen = Screen::new(account.output, session.group(), selection);
    let mut stop = Stop::catch()?;
    let mut saves = tokio::time::interval(SAVE_INTERVAL);
    let (mut unsaved, mut connected, mut has_caught_up) = (false, true, false);
    loop {
        let next = tokio::select! {
            next = screen.next(&mut session) => next,
            _ = saves.tick(), if unsaved && until != Until::Ended => {
                // What is there already is shown in any case. `finish` reports a failure.
                account.save().or_else(|failure| if has_caught_up { Err(failure) } else { Ok(()) })?;
                unsaved = false;
                continue;
            }
            () = stop.requested() => return Ok(Followed::ToTheEnd),
        };
        match next {
            Ok(None) => return Ok(Followed::ToTheEnd),
            Ok(Some(taken)) => {
                let Selection { only, .. } = &screen.selection;
                let is_caught_up = matches!(taken.0, Event::CaughtUp);
                let mut is_last = match &taken {
                    // A stream that the user has come back to keeps its cursor.
                    Taken(Event::StreamRemoved(id), None, _) => {
                        until != Until::Ended && only.as_ref().is_some_and(|it| it.contains(id))
                    }
                    _ => is_caught_up && until == Until::CaughtUp,
                };
                // The end of a join is not told.
                if !(is_caught_up && until == Until::Ended) {
                    let mut showing = pin!(screen.show(account, taken));
                    tokio::select! {
                        biased;
                        shown = &mut showing => shown?,
                        () = stop.requested() => {
                            // A reader who is reading still gets whole lines.
                            let Ok(shown) = timeout(LAST_WORDS, showing).await else { return Ok(Followed::ToTheEnd) };
                            shown?;
                            is_last = true;
                        }
                    }
                }
                session.confirm();
                if is_last {
                    return Ok(Followed::ToTheEnd);
                }
                if is_caught_up
                    && until == Until::Removed
                    && !account.has_home_of(session.group())?
                {
                    return Ok(Followed::HomeChanged);
                }
                if is_caught_up {
                    // Others may read on while this waits. `finish` reports a failure.
                    let _ = account.save();
                    has_caught_up = true;
                }
                (unsaved, connected) = (true, true);
            }
            Err(error) if until == Until::Removed && error.is_passing() => {
                if !account.has_home_of(session.group())? {
                    return Ok(Followed::HomeChanged);
                }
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
    /// Only messages, purges and changes of settings, with proof that no message is skipped
    #[arg(long)]
    light: bool,
}

impl History {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit_any(&self.place).await?;
        let readable = visit.state().readable();
        if self.from.is_some_and(|from| from < readable.start) {
            account.output.warn(format_args!("your history starts at position {}", readable.start));
        }
        let start = self.from.unwrap_or(0).max(readable.start);
        let end = self.to.map_or(u64::MAX, |to| to.saturating_add(1)).min(readable.end);
        let (group, tasks) = (&visit.group, process::cores()?.max(2));
        let selection = Selection { skips_movements: self.light, ..Selection::default() };
        let mut screen = Screen::new(account.output, group, selection);
        let is_json = account.output.json || !self.text;
        if self.light {
            let pages = group.pages(visit.stream, start..end, Direction::Forwards, u32::MAX);
            let mut pages = pages.of_messages();
            while let Some(commits) = pages.next().await? {
                let text =
                    if is_json { json_lines(&commits) } else { screen.lines(&commits).await? };
                output::print(text.as_bytes())?;
            }
            return Ok(());
        }
        if is_json {
            let convert = |commits: Vec<Commit>| json_lines(&commits);
            let mut parts = pin!(group.export(visit.stream, start..end, tasks, convert).await?);
            while let Some(lines) = parts.try_next().await? {
                output::print(lines.as_bytes())?;
            }
            return Ok(());
        }
        let mut parts = pin!(group.export(visit.stream, start..end, tasks, identity).await?);
        while let Some(commits) = parts.try_next().await? {
            output::print(screen.lines(&commits).await?.as_bytes())?;
        }
        Ok(())
    }
}
