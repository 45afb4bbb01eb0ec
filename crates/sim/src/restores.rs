//! A server is restored from its backups again and again while users write, and reopens its group.
//! Or the group goes from standby to standby, or the sites are split.
//!
//! The shared checker holds every commit to be for ever, so these runs have a checker of their own:
//! no position has two commits, each app ends up with the final history, and whatever had a receipt
//! is there once after its author has repeated what the library calls lost. Nothing comes back
//! unasked, and a retracted text never does.

mod hostile_source;
mod partitions;
mod rollbacks;
mod standbys;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_client::{Direction, Error, Event, Group, View};
use guildhall_host::Task;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{CommitId, Content, Hint, Refusal, StreamId};
use guildhall_server::Reopening;
use guildhall_testhost::Image;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::cast::NO_TAIL;
use crate::dice::{Dice, ms, seconds};
use crate::faults::{self, Fault};
use crate::operator::Operator;
use crate::outboxes::Bot;
use crate::plan::Plan;
use crate::{Cast, Report, Rule, Stage};

const ROUNDS: usize = 4;

/// What happens in each round.
#[derive(Clone, Copy, PartialEq)]
pub enum Rounds {
    Restores,
    Standbys,
    Partitions,
    Rollbacks,
}

/// Who writes, and where.
#[derive(Clone, Copy, PartialEq)]
pub enum Writers {
    Users,
    AlsoBots,
    InAChannel,
}

struct Run {
    /// The one that is written, followed and judged.
    stream: StreamId,
    rounds: Rounds,
    cast: Cast,
    bots: Vec<Bot>,
    /// Whether a later backup or a settlement may bring lost commits back. Their authors may have
    /// repeated them, and only the loss slot tells an app what to drop.
    goes_forward: bool,
    /// The machines that have had the authority's key. The last is the one that its operator means.
    sites: Mutex<Vec<Arc<Operator>>>,
    /// Every commit that anyone was told of.
    commits: Mutex<BTreeMap<u64, CommitId>>,
    /// Each message that had a receipt, with its position then.
    receipted: Mutex<BTreeMap<String, u64>>,
    /// The bodies of the messages whose authors have asked for a repeat.
    asked: Mutex<BTreeSet<Vec<u8>>>,
    /// Those whose retraction had a receipt.
    retracted: Mutex<Vec<String>>,
    /// What each app holds, having dropped what it was told is lost.
    views: Mutex<Vec<BTreeMap<u64, CommitId>>>,
}

pub async fn simulate(seed: u64, rounds: Rounds, writers: Writers) -> Report {
    let dice = Dice::new(seed);
    let delay_max = ms(dice.pick(&[1, 8, 25]));
    let has_channels = writers == Writers::InAChannel;
    let plan = Plan { authorities: 1, circles: 0, delay_max, has_channels, ..Plan::calm(&dice) };
    let plan = match rounds {
        Rounds::Restores => plan,
        Rounds::Standbys => standbys::plan(&dice, plan),
        Rounds::Partitions | Rounds::Rollbacks => Plan { authorities: 3, ..plan },
    };
    let mut cast = Cast::new(&Stage::new(dice, plan));
    cast.populate().await.expect("nothing has failed yet");
    let bots =
        if writers == Writers::AlsoBots { Bot::join_two(&cast).await } else { Ok(Vec::new()) };
    let guild = &cast.groups[0];
    let run = Arc::new(Run {
        stream: guild.channels().first().copied().unwrap_or(guild.id.stream()),
        bots: bots.expect("nothing has failed yet"),
        sites: Mutex::new(vec![cast.operators[0].clone()]),
        goes_forward: rounds == Rounds::Partitions
            || rounds == Rounds::Restores && cast.stage.dice.one_in(3),
        rounds,
        cast,
        commits: Mutex::default(),
        receipted: Mutex::default(),
        asked: Mutex::default(),
        retracted: Mutex::default(),
        views: Mutex::default(),
    });
    let record = &run.cast.stage.record;
    match timeout(seconds(3600), run.clone().play()).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => record.violate(Rule::Live, error.to_string()),
        Err(_) => record.violate(Rule::Live, "the run did not end".into()),
    }
    // A server and the world that it runs in hold each other.
    for site in run.sites.lock().iter().chain(&run.cast.operators) {
        site.replicas().for_each(|replica| site.kill(replica));
    }
    record.report()
}

impl Run {
    async fn play(self: Arc<Self>) -> Result<(), Error> {
        let (cast, guild) = (&self.cast, &self.cast.groups[0]);
        let Stage { dice, record, .. } = &*cast.stage;
        // Its home is the witness without which numbers could be used twice.
        let lodger = cast.client("lodger", &dice.key(), Some(cast.home().hint()), None);
        lodger.register("lodger").await?;
        let handles = [&guild.handles[..], &[lodger.invited(&guild.link)]].concat();
        for handle in &handles {
            if self.stream.is_channel() {
                handle.follow(self.stream)?;
            }
            handle.join(&guild.link, &NO_TAIL).await?;
        }
        self.views.lock().resize(handles.len(), BTreeMap::new());
        let each = || handles.iter().cloned().enumerate();
        let _apps = Vec::from_iter(each().map(|it| Task::spawn(self.clone().follow(it))));
        cast.stage.set_stormy(true);
        let writers = Vec::from_iter(each().map(|it| tokio::spawn(self.clone().write(it))));
        let run = self.clone();
        let bots =
            tokio::spawn(async move { Bot::all_write(&run.bots, &run.cast, || run.hints()).await });

        let mut backups = Vec::new();
        for _ in 0..ROUNDS {
            dice.pause(1000..3000).await;
            if self.rounds == Rounds::Standbys {
                self.standby_round(&handles).await;
                continue;
            }
            if self.rounds == Rounds::Partitions {
                self.partition_round(&handles).await;
                continue;
            }
            if self.rounds == Rounds::Rollbacks {
                self.rollback_round(&handles[0]).await;
                continue;
            }
            if backups.is_empty() || dice.one_in(2) {
                backups.push(self.site().node(dice.index(3)).disk().image());
            }
            dice.pause(0..3000).await;
            let former = if dice.one_in(3) { self.pass_ownership().await } else { None };
            let chosen = dice.index(backups.len());
            tracing::info!("backup {chosen} of {} is restored", backups.len());
            self.restore(&backups[chosen], former).await;
            self.retire_others(&handles).await;
            backups.truncate(if self.goes_forward { usize::MAX } else { chosen + 1 });
        }
        cast.stage.set_stormy(false);
        futures::future::join_all(writers).await;
        bots.await.expect("no bot panics")?;
        if self.rounds == Rounds::Standbys {
            self.outlive_a_hostile_source().await;
        }
        sleep(seconds(120)).await;
        Bot::judge_all(&self.bots, cast, &self.hints()).await?;

        for handle in &handles {
            cast.stage.vet(handle, handle.snapshot().await)?;
            self.repeat(handle).await?;
        }
        let history = self.history(self.stream).await?;
        handles[0].audit(self.stream, 1, |_| {}).await?;
        sleep(seconds(10)).await;
        record.add("commits", history.len() as u64);
        self.judge(&history);
        Ok(())
    }

    async fn history(&self, stream: StreamId) -> Result<Vec<Commit>, Error> {
        let (founder, mut history) = (&self.cast.groups[0].handles[0], Vec::new());
        let mut pages = founder.pages(stream, 0..u64::MAX, Direction::Forwards, 500);
        while let Some(page) = pages.next().await? {
            history.extend(page);
        }
        Ok(history)
    }

    /// Where the group is, as far as the founder has heard.
    fn hints(&self) -> Vec<Hint> {
        Vec::from_iter(self.cast.groups[0].handles[0].card().map(|card| card.hint))
    }

    fn site(&self) -> Arc<Operator> {
        self.sites.lock().last().expect("there is the first").clone()
    }

    /// After a while the operator stops the old machines, and hands the new addresses round.
    async fn retire_others(&self, handles: &[Group]) {
        let sites = self.sites.lock().clone();
        let [.., old, site] = &sites[..] else { return };
        self.cast.stage.dice.pause(0..15_000).await;
        old.replicas().for_each(|replica| old.kill(replica));
        handles.iter().for_each(|handle| handle.add_hint(site.hint()));
    }

    /// Returns the former owner's handle as it was, once the witness has had time to hear.
    async fn pass_ownership(&self) -> Option<Group> {
        let (owner, keepers) = (self.cast.owner(0)?, &self.cast.groups[0].handles[..2]);
        let heir = keepers.iter().find(|it| it.client().user() != owner.client().user())?;
        let former = owner.client().restore(owner.state());
        owner.pass_ownership(owner.id().stream(), heir.client().user()).await.ok()?;
        tracing::info!("ownership has passed to {:.6}", heir.client().user());
        sleep(seconds(15)).await;
        Some(former)
    }

    async fn restore(&self, backup: &Image, former: Option<Group>) {
        let Stage { dice, record, .. } = &*self.cast.stage;
        let old = self.site();
        let is_twin = dice.one_in(3);
        if is_twin {
            tracing::info!("on other machines");
            record.count("restore: while the old authority runs");
            let twin = old.twin(&format!("twin{}-", self.sites.lock().len()));
            self.sites.lock().push(twin);
        }
        let site = self.site();
        site.replicas().for_each(|replica| site.kill(replica));
        for replica in site.replicas() {
            site.node(replica).disk().restore(backup);
            site.start(replica);
        }
        while site.replicas().any(|replica| site.trouble(replica).is_some()) {
            sleep(ms(50)).await;
        }
        if let Some(former) = former {
            record.count("restore: a former owner orders it");
            match former.reopen(Some(&site.hint())).await {
                Err(Error::Refused(Refusal::NotAllowed)) => record.count("restore: refused"),
                Ok(tenure) if !is_twin => {
                    record.violate(Rule::Authority, format!("it began {tenure:?}"))
                }
                _ => {}
            }
        }
        self.reopen_amid_faults(&site).await;
        if is_twin {
            old.replicas().for_each(|replica| old.node(replica).resume());
        }
    }

    async fn reopen_amid_faults(&self, site: &Arc<Operator>) {
        let (cast, Stage { dice, record, .. }) = (&self.cast, &*self.cast.stage);
        loop {
            let strike = async {
                dice.pause(0..150).await;
                let victim = dice.pick(&[site, site, cast.home()]);
                use Fault::*;
                let fault = dice.pick(&[Restart, PowerLoss, Blackout, CutServers, Pause]);
                if dice.one_in(2) {
                    faults::inflict(cast, victim, dice.index(victim.replicas().end), fault);
                }
            };
            let reopen = async {
                match cast.owner(0).filter(|_| dice.one_in(3)) {
                    Some(owner) => drop(owner.reopen(Some(&site.hint())).await),
                    None => drop(site.reopen(dice.index(3)).await),
                }
            };
            futures::future::join(strike, timeout(seconds(30), reopen)).await.1.ok();
            cast.stage.world.heal();
            for server in [site, cast.home()] {
                server.replicas().for_each(|replica| server.node(replica).resume());
            }
            dice.pause(0..1000).await;
            let outcomes = site.reopen(0).await;
            tracing::info!("`server reopen` says {outcomes:?}");
            match outcomes.as_deref() {
                Some([] | [Reopening::Reopened { .. }]) => {
                    return record.count("restore: reopened");
                }
                // They wake once it has reopened, so two copies do run.
                Some([Reopening::Twin]) => {
                    record.count("restore: the old machines are paused");
                    for old in self.sites.lock().iter().rev().skip(1).take(1) {
                        old.replicas().for_each(|replica| old.node(replica).pause());
                    }
                }
                Some(outcomes) => record.count(&format!("restore: {outcomes:?}")),
                None => {}
            }
        }
    }

    fn see(&self, position: u64, id: CommitId) {
        if *self.commits.lock().entry(position).or_insert(id) != id {
            self.cast.stage.record.violate(Rule::OneHistory, format!("two commits at {position}"));
        }
    }

    async fn write(self: Arc<Self>, (user, handle): (usize, Group)) {
        let stage = &self.cast.stage;
        // The library keeps 256 of a user's commits.
        for number in (0..120).take_while(|_| stage.is_stormy()) {
            stage
                .dice
                .pause(0..if self.rounds == Rounds::Partitions { 10_000 } else { 1500 })
                .await;
            let text = format!("{user}/{number}");
            let sent = handle.send_text(self.stream, &text).await;
            if let Ok(receipt) = stage.vet(&handle, sent) {
                self.see(receipt.position(), receipt.id());
                self.receipted.lock().insert(text, receipt.position());
            }
            if number % 10 == 9 {
                self.retract(&handle, format!("{user}/{}", number - 4)).await;
            }
            if stage.dice.one_in(8) {
                self.repeat(&handle).await.ok();
            }
        }
    }

    /// Unless that is surely refused, the text need no longer be there.
    async fn retract(&self, handle: &Group, text: String) {
        let Some(position) = self.receipted.lock().remove(&text) else { return };
        let stage = &self.cast.stage;
        match stage.vet(handle, handle.retract(self.stream, position).await) {
            Ok(_) => {
                stage.record.count("retracted");
                self.retracted.lock().push(text);
            }
            // A loss has taken it meanwhile, and its author wants it gone.
            Err(Error::Refused(Refusal::NoSuchTarget)) => {
                tracing::info!("{text} is lost as it is retracted")
            }
            Err(Error::Refused(_)) => _ = self.receipted.lock().entry(text).or_insert(position),
            Err(_) => {}
        }
    }

    async fn repeat(&self, handle: &Group) -> Result<(), Error> {
        let stage = &self.cast.stage;
        for lost in handle.lost() {
            match &lost.addressed.entry.content {
                Content::Message { body, .. } => self.asked.lock().insert(body.to_vec()),
                Content::Retract { .. } => continue,
                _ => {
                    handle.dismiss(&lost);
                    continue;
                }
            };
            if let Some(receipt) = stage.vet(handle, handle.repeat(&lost).await)? {
                stage.record.count("repeated");
                self.see(receipt.position(), receipt.id());
            }
        }
        Ok(())
    }

    async fn follow(self: Arc<Self>, (user, handle): (usize, Group)) {
        let stage = &self.cast.stage;
        loop {
            stage.dice.pause(50..2000).await;
            let Ok(mut session) = stage.vet(&handle, handle.resume(&View::default()).await) else {
                continue;
            };
            tracing::debug!("user {user} has resumed, after rewinds to {:x?}", handle.rewinds());
            while !(stage.is_stormy() && stage.dice.one_in(40)) {
                match stage.vet(&handle, session.next().await) {
                    Ok(Some(event)) => {
                        self.take(user, event);
                        session.confirm();
                    }
                    Ok(None) => break,
                    Err(_) => stage.dice.pause(100..500).await,
                }
            }
        }
    }

    fn take(&self, user: usize, event: Event) {
        let (record, view) = (&self.cast.stage.record, &mut self.views.lock()[user]);
        match event {
            Event::Lost { stream, .. } | Event::Commits { stream, .. } if stream != self.stream => {
            }
            Event::Lost { positions, .. } => {
                record.count("told of a lost cursor");
                tracing::debug!("user {user} has lost {positions:x?}");
                view.retain(|position, _| !positions.contains(position));
            }
            Event::Commits { commits, .. } => {
                tracing::debug!(
                    "user {user} gets {:x?}",
                    Vec::from_iter(commits.iter().map(Commit::position))
                );
                for commit in commits {
                    self.see(commit.position(), commit.id());
                    if self.goes_forward {
                        if let Some(&Content::Loss { first_lost, .. }) =
                            commit.entry().map(|it| &it.content)
                        {
                            view.split_off(&first_lost);
                        }
                    } else if view
                        .last_key_value()
                        .is_some_and(|(last, _)| *last >= commit.position())
                    {
                        let detail = format!("user {user} goes back to {}", commit.position());
                        record.violate(Rule::NoGaps, detail);
                    }
                    view.insert(commit.position(), commit.id());
                }
            }
            _ => {}
        }
    }

    fn judge(&self, history: &[Commit]) {
        let record = &self.cast.stage.record;
        let mut counts = BTreeMap::<&[u8], usize>::new();
        for commit in history {
            self.see(commit.position(), commit.id());
            if let Some(Content::Message { body, .. }) = commit.entry().map(|it| &it.content) {
                *counts.entry(body).or_default() += 1;
                let text = String::from_utf8_lossy(body);
                let has_moved =
                    self.receipted.lock().get(&*text).is_some_and(|it| *it != commit.position());
                // A later copy may have an earlier landing of the same call.
                if has_moved && !self.goes_forward && !self.asked.lock().contains(&body[..]) {
                    record.violate(Rule::Once, format!("{text} was repeated unasked"));
                }
            }
        }
        // A settlement that brings a commit back takes its repeat away.
        let may_be_twice = self.goes_forward && self.rounds == Rounds::Restores;
        for (body, _) in counts.iter().filter(|(_, count)| **count > 1 && !may_be_twice) {
            record.violate(Rule::Once, format!("{} is there twice", String::from_utf8_lossy(body)));
        }
        for text in self.retracted.lock().iter().filter(|it| counts.contains_key(it.as_bytes())) {
            record.violate(Rule::Withheld, format!("{text} is back, although it was retracted"));
        }
        for text in self.receipted.lock().keys().filter(|it| !counts.contains_key(it.as_bytes())) {
            record.violate(Rule::Saved, format!("{text} is gone, and was not called lost"));
        }
        for (user, view) in self.views.lock().iter().enumerate() {
            let first = view.keys().next().copied().unwrap_or(0);
            let due = history.iter().map(Commit::position).filter(|it| *it >= first);
            if !due.clone().eq(view.keys().copied()) {
                let first = due.zip(view.keys()).find(|(due, has)| due != *has);
                record.violate(Rule::NoGaps, format!("user {user}: first due and held: {first:?}"));
            }
        }
    }
}
