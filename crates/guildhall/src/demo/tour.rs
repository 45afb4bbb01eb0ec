//! The demo's steps. The client library verifies every answer; each step also checks that the
//! verified answer is the one that it prints.

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_client::{Client, Direction, Error, Event, Group, Options, Session, View};
use guildhall_protocol::verify::{Commit, Receipt};
use guildhall_protocol::{
    Class, CommitId, Hint, InviteLink, Policy, Refusal, Rule, SecretKey, Setting, StreamId, Window,
};
use rustix::process::Signal;
use tokio::sync::watch;

use super::report::{Report, broken, require};
use super::{Federation, traffic};
use crate::account::environment;
use crate::failure::Outcome;
use crate::names::short;
use crate::{files, process};

pub const GROUP_NAME: &str = "Lanterns";
pub const CIRCLE_NAME: &str = "Plans";
pub const INVITE_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The group as its owner knows it.
pub struct Owner {
    pub key: SecretKey,
    pub group: Group,
    /// A circle with full history, which invites lead to.
    pub plans: StreamId,
    /// A circle that only the owner is in.
    hidden: StreamId,
    /// Made in tenure 0, with the first server as its only hint.
    invite: InviteLink,
    /// Every receipt that the crowd has been given.
    receipts: Vec<Receipt>,
}

pub async fn run(federation: &mut Federation, report: &mut Report) -> Outcome<Owner> {
    federation.start().await?;
    let Federation { ember, frost, hearth } = &*federation;
    let servers = [ember, frost, hearth].map(|server| {
        let Hint { server: key, addresses } = &server.hint;
        format!("{:<6} {} at {}", server.config.name.0, short(key), addresses.join(", "))
    });
    report.step("Started two servers of three replicas and a home, as 7 processes", &servers)?;

    let mut owner = found(&ember.hint, report).await?;
    let (members, watcher) = fill(&mut owner, &hearth.hint, report).await?;
    hand_off(&mut owner, &members[0], &frost.hint, report).await?;
    check_tail(&owner, watcher, report).await?;
    let newcomer = join(&owner, &hearth.hint, &frost.hint, report).await?;
    check_limits(&owner, newcomer.group(), report).await?;
    crash(&owner, newcomer, federation, report).await?;
    audit(&owner, report).await?;
    super::rescue::run(&owner.group, &members[0], federation, report).await?;
    Ok(owner)
}

async fn found(server: &Hint, report: &mut Report) -> Outcome<Owner> {
    let key = files::random_key();
    let options = Options { name: "the owner".into(), ..Options::default() };
    let client = Client::new(key.clone(), environment(), options);
    let group = client.found(server, GROUP_NAME, Policy::SinceJoin).await?;
    let plans = group.create_circle(CIRCLE_NAME, Policy::Full).await?;
    let hidden = group.create_circle("Surprise", Policy::Full).await?;
    group.send_text(hidden, "Fireworks at ten. Tell nobody.").await?;
    let news = group.create_channel("news", Policy::Full).await?;
    group.set(news, Setting::Rule(Rule::ReadOnly(true))).await?;
    group.send_text(news, "Welcome! Only moderators post here.").await?;
    group.create_channel("lounge", Policy::Full).await?;
    let invite = group.invite(&[group.id().stream(), plans], INVITE_LIFETIME, None).await?;
    let details = [
        format!(
            "group {}, with two channels, the circle {CIRCLE_NAME:?} and a hidden one",
            short(group.id())
        ),
        format!("an invite of tenure {}, whose only address is ember's", invite.tenure),
    ];
    report.step(&format!("Founded {GROUP_NAME:?} on ember"), &details)?;
    Ok(Owner { key, group, plans, hidden, invite, receipts: Vec::new() })
}

/// Returns the crowd, and the session of one more member who only watches, through `home`.
async fn fill(
    owner: &mut Owner,
    home: &Hint,
    report: &mut Report,
) -> Outcome<(Vec<Group>, Session)> {
    let watcher = traffic::user("a watcher", Some(home));
    watcher.register("watcher").await?;
    let watcher = watcher.join(&owner.invite, &View::default()).await?;
    let members = traffic::gather(&owner.invite).await?;
    owner.receipts = traffic::chatter(&members, &[owner.group.id().stream(), owner.plans]).await?;
    let regret = members[0].send_text(owner.plans, "Sent to the wrong circle.").await?;
    members[0].retract(owner.plans, regret.position()).await?;
    let detail = format!(
        "{} members wrote {} messages, each with a signed receipt; one more was retracted",
        members.len(),
        owner.receipts.len()
    );
    report.step("Filled it with members and traffic", &[detail])?;
    Ok((members, watcher))
}

async fn hand_off(
    owner: &mut Owner,
    writer: &Group,
    target: &Hint,
    report: &mut Report,
) -> Outcome {
    let (stop, stopped) = watch::channel(false);
    let order = async {
        let tenure = owner.group.hand_off(target).await?;
        stop.send_replace(true);
        Ok(tenure)
    };
    let (tenure, (receipts, longest)) =
        tokio::try_join!(order, traffic::keep_writing(writer, stopped))?;
    require((tenure.number, tenure.server) == (1, target.server), "frost governs tenure 1")?;
    let later = receipts.iter().filter(|receipt| receipt.header().tenure == 1).count();
    require(later > 0, "frost takes the writer's messages")?;
    let details = [
        format!("frost governs tenure 1 with the new key {}", short(tenure.key)),
        format!(
            "writes meanwhile: {} saved by ember, {later} by frost, none failed; the slowest took {:.1} ms",
            receipts.len() - later,
            longest.as_secs_f64() * 1e3
        ),
    ];
    owner.receipts.extend(receipts);
    report.step("Handed the group to frost while a member kept writing", &details)
}

async fn check_tail(owner: &Owner, mut watcher: Session, report: &mut Report) -> Outcome {
    let place = |header: &guildhall_protocol::Header| (header.stream, header.position);
    let mut awaited: BTreeMap<_, CommitId> =
        owner.receipts.iter().map(|receipt| (place(receipt.header()), receipt.id())).collect();
    let (mut next, mut count, mut handed_off) = (BTreeMap::new(), 0, false);
    while !(awaited.is_empty() && handed_off) {
        match watcher.next().await?.ok_or_else(|| broken("the tail stays open"))? {
            Event::Handoff(tenure) => handed_off = tenure.number == 1,
            Event::Commits { stream, commits, .. } => {
                for commit in commits {
                    let due = next.insert(stream, commit.position() + 1);
                    require(due.is_none_or(|due| due == commit.position()), "the tail has no gap")?;
                    let receipt = awaited.remove(&place(commit.header()));
                    require(receipt.is_none_or(|id| id == commit.id()), "receipts match the tail")?;
                    count += 1;
                }
            }
            _ => {}
        }
    }
    require(watcher.is_via_home(), "the home relays the tail")?;
    let detail = format!(
        "{count} commits in order with no gap, matching all {} receipts",
        owner.receipts.len()
    );
    report.step("Verified a tail that the home relayed across the handoff", &[detail])
}

async fn join(
    owner: &Owner,
    home: &Hint,
    authority: &Hint,
    report: &mut Report,
) -> Outcome<Session> {
    let link = &owner.invite;
    let is_stale =
        link.tenure == 0 && link.hints.iter().all(|hint| hint.server != authority.server);
    require(is_stale, "the invite knows nothing of frost")?;
    let newcomer = traffic::user("a newcomer", Some(home));
    newcomer.register("newcomer").await?;
    let mut session = newcomer.join(link, &View::default()).await?;
    let mut screen = Vec::new();
    while let Some(event) = session.next().await?.filter(|event| !matches!(event, Event::CaughtUp))
    {
        if let Event::Commits { commits, .. } = event {
            screen.extend(commits);
        }
    }
    let (snapshot, chain) = (session.snapshot(), session.group().chain());
    let chain = chain.filter(|chain| chain.current().server == authority.server);
    let chain = chain.ok_or_else(|| broken("the chain leads to frost"))?;
    let [whole, plans] = snapshot.streams() else { return Err(broken("two streams are visible")) };
    require(plans.id() == owner.plans, "the invite admits to its circle")?;
    // A circle's seal comes with the next snapshot, once the reader holds one of its heads.
    let next = session.group().snapshot().await?;
    let circle_seal = next.stream(plans.id()).and_then(|plans| plans.seal());
    // The group's own is below a newcomer's floor.
    let is_sealed = whole.settings().seal.is_some() && circle_seal.is_some();
    require(is_sealed, "ember sealed both streams")?;
    let channels = session.group().channels().await?;
    let news = channels.first().ok_or_else(|| broken("the channels are listed"))?.0;
    let page = session.group().read(news, Window::newest(10)).await?.page;
    require(page.iter().any(|it| it.header().class == Class::Message), "a channel can be read")?;
    let withheld = screen.iter().filter(|commit: &&Commit| commit.entry().is_none()).count();
    require(withheld == 1, "the retracted message is a withheld slot")?;
    let details = [
        format!(
            "chain: {} records from the group's id to frost, each signature checked",
            chain.records().len()
        ),
        "snapshot: signed by frost for this request's nonce, and its circle continues from ember's seal"
            .into(),
        format!(
            "state: settings, own roster row and {} members, proven under the head",
            whole.tip().roots().members
        ),
        format!(
            "first screen: {} commits linked to the heads, {withheld} withheld with its purge",
            screen.len()
        ),
    ];
    report.step("Registered a newcomer at the home, and joined by the stale invite", &details)?;
    Ok(session)
}

async fn check_limits(owner: &Owner, newcomer: &Group, report: &mut Report) -> Outcome {
    let whole = newcomer.read(newcomer.id().stream(), Window::From { start: 0, count: 10 }).await?;
    let floor = whole.stream.member().floor;
    let first = whole.page.first().map(Commit::position);
    require(
        first == Some(floor) && floor == whole.stream.member().joined,
        "history starts at the join",
    )?;
    let (mut pages, mut count) =
        (newcomer.pages(owner.plans, 0..u64::MAX, Direction::Backwards, 200), 0);
    while let Some(page) = pages.next().await? {
        count += page.len() as u64;
    }
    let size = owner.group.read(owner.plans, Window::NONE).await?.stream.readable().end;
    require(count == size, "the circle's whole history is readable")?;
    for stream in [owner.hidden, StreamId([1; 32])] {
        let answer = newcomer.read(stream, Window::NONE).await;
        require(
            matches!(answer, Err(Error::Refused(Refusal::NoAccess))),
            "hidden and absent look alike",
        )?;
    }
    let details = [
        format!(
            "the group's stream from their own join at position {floor}, and nothing before it"
        ),
        format!("all {count} commits of {CIRCLE_NAME:?}, whose policy is full history"),
        "the hidden circle gets the same signed refusal as one that does not exist".into(),
    ];
    report.step("Paged what the newcomer may read", &details)
}

async fn crash(
    owner: &Owner,
    mut newcomer: Session,
    federation: &mut Federation,
    report: &mut Report,
) -> Outcome {
    federation.frost.stop(0, Signal::KILL)?;
    let receipt = owner.group.send_text(owner.plans, "Welcome!").await?;
    loop {
        let event = newcomer.next().await?.ok_or_else(|| broken("the tail stays open"))?;
        if matches!(event, Event::Commits { commits, .. } if commits.iter().any(|commit| commit.id() == receipt.id()))
        {
            break;
        }
    }
    let detail =
        format!("commit {} was saved, and reached the newcomer's tail", short(receipt.id()));
    report.step("Killed one of frost's replicas, and wrote again", &[detail])?;
    federation.start().await?;
    report.step("Restarted that replica, which caught up", &[])
}

async fn audit(owner: &Owner, report: &mut Report) -> Outcome {
    let mut details = Vec::new();
    let streams = [owner.group.id().stream(), owner.plans, owner.hidden];
    for (stream, name) in streams.into_iter().zip([GROUP_NAME, CIRCLE_NAME, "the hidden circle"]) {
        let passed = owner.group.audit(stream, process::cores()?, |_| {}).await?.progress;
        details
            .push(format!("{name}: {} commits, {} signatures", passed.commits, passed.signatures));
    }
    report.step("Audited every link, signature, purge and state root from position 0", &details)
}
