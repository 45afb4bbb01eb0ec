//! Members write as apps do, through outboxes and under replaced keys, while settings are set and
//! undone, names are purged, replicas are refilled and the group is handed on.
//!
//! Every reader must take all of that, and so must a refill, a backup, the standby, a handoff and an
//! audit. In the end a retention must take every message.

use std::path::Path;
use std::sync::Arc;

use futures::future::{join, join_all};
use guildhall_client::{Direction, Error, Group, View};
use guildhall_host::Task;
use guildhall_protocol::Rule::{Guarded, SlowS};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Content, InviteLink, Keyring, Policy, Refusal, Setting, StreamId, TailMode,
};
use guildhall_server::backup::Backup;
use tokio::time::sleep;

use crate::cast::{FOR_GOOD, NO_TAIL};
use crate::dice::{ms, seconds};
use crate::operator::Operator;
use crate::settle::{Settled, until};
use crate::{Cast, Rule, aftermath, faults, handoffs};

/// Two whole blocks and more.
const PADDING: usize = 200;

struct Plot<'a> {
    cast: &'a Arc<Cast>,
    owner: &'a Group,
    /// A circle with all its history, and its link.
    hall: (StreamId, InviteLink),
    /// Each with a circle in which only they write.
    members: Vec<(Group, StreamId)>,
}

pub async fn play(cast: &Arc<Cast>) -> Result<(), Error> {
    let standby = Operator::new(&cast.stage, "standby", 3, None);
    standby.replicas().for_each(|replica| standby.start(replica));
    let played = async { Plot::new(cast).await?.play(&standby).await }.await;
    standby.replicas().for_each(|replica| standby.kill(replica));
    played
}

impl<'a> Plot<'a> {
    async fn new(cast: &'a Arc<Cast>) -> Result<Self, Error> {
        let (owner, mut members) = (&cast.groups[0].handles[0], Vec::new());
        let hall = owner.create_circle("hall", Policy::Full).await?;
        for (name, home) in [("boxer", Some(cast.home().hint())), ("rekeyed", None)] {
            let own = owner.create_circle(name, Policy::Full).await?;
            let link = owner.invite(&[owner.id().stream(), hall, own], FOR_GOOD, None).await?;
            let first = cast.stage.dice.key();
            let keys = Keyring::from(first.clone()).with_recovery([1; 16])?;
            let client = cast.client(name, &first, home.clone(), None).with_keys(keys);
            if home.is_some() {
                client.register(name).await?;
            }
            let mut group = client.join(&link, &NO_TAIL).await?.group().clone();
            if home.is_none() {
                group = client.replacement(&[group]).await?.groups.remove(0);
            }
            members.push((group, own));
        }
        let link = owner.invite(&[owner.id().stream(), hall], FOR_GOOD, None).await?;
        Ok(Self { cast, owner, hall: (hall, link), members })
    }

    async fn play(&self, standby: &Operator) -> Result<(), Error> {
        let (cast, stage) = (self.cast, &self.cast.stage);
        self.serves(standby).await;
        self.owner.set_standby(Some(&standby.hint())).await?;
        stage.set_stormy(true);
        let storm = async {
            let tasks = [
                Task::spawn(faults::run(cast.clone())),
                Task::spawn(handoffs::run(cast.clone(), 0, 6000)),
            ];
            sleep(seconds(20)).await;
            stage.set_stormy(false);
            drop(tasks);
            faults::mend(cast);
        };
        join(join_all((0..3).map(|_| self.bustle())), storm).await;
        for operator in &cast.operators {
            self.serves(operator).await;
        }
        sleep(seconds(60)).await;

        self.undo_a_retention().await?;
        self.outrun_slow_mode().await?;
        self.purge_while_passing_on().await?;
        self.purge_names_during_a_refill().await?;
        self.expire_everything().await?;
        self.back_up().await;
        self.judge(aftermath::no_duty_fails(cast).await);
        self.judge(aftermath::replicas_are_alike(cast).await);
        self.owner.hand_off(&standby.hint()).await?;
        for stream in self.streams() {
            self.owner.audit(stream, 1, |_| {}).await?;
        }
        Ok(())
    }

    fn judge(&self, verdict: Settled) {
        verdict.unwrap_or_else(|(rule, detail)| self.cast.stage.record.violate(rule, detail));
    }

    fn streams(&self) -> Vec<StreamId> {
        let own = self.members.iter().map(|(_, own)| *own);
        own.chain([self.hall.0, self.owner.id().stream()]).collect()
    }

    async fn authority(&self) -> Result<&Arc<Operator>, Error> {
        self.owner.snapshot().await?;
        Ok(self.cast.operator(self.owner.locate().await?.current().server))
    }

    async fn serves(&self, operator: &Operator) {
        let trouble = || operator.replicas().find_map(|replica| operator.trouble(replica));
        self.judge(until(Rule::Live, seconds(60), ms(100), trouble).await);
    }

    /// Anything may fail in a storm, but no server may be called a liar.
    async fn bustle(&self) {
        let (stage, dice) = (&self.cast.stage, &self.cast.stage.dice);
        while stage.is_stormy() {
            dice.pause(0..600).await;
            let (member, own) = dice.pick(&self.members);
            let stream = dice.pick(&[own, self.hall.0, self.owner.id().stream()]);
            let text = dice.within(0..u64::MAX).to_string();
            let setting = dice.pick(&[
                Setting::RetentionS(dice.pick(&[None, Some(2)])),
                Setting::Rule(Guarded(dice.one_in(2))),
                Setting::Rule(SlowS(dice.pick(&[0, 5]))),
                Setting::History(Policy::Full),
                Setting::Topic(text.clone()),
            ]);
            let purge = async |position: u64| {
                self.owner.purge(stream, vec![position..position + 1; 1]).await
            };
            let act = async {
                match dice.index(7) {
                    0 => member.outbox().add_text(&text, stream, &text).await?,
                    1 => {
                        _ = member
                            .retract(stream, member.send_text(stream, &text).await?.position())
                            .await?
                    }
                    2 => _ = member.write(member.id().stream(), Content::SetName(text)).await?,
                    3 => _ = self.owner.set(stream, setting).await?,
                    4 => _ = purge(self.owner.set(stream, setting).await?.position()).await?,
                    5 if dice.one_in(4) => self.pad().await?,
                    _ => _ = member.resume(&view(dice.pick(&MODES))).await?,
                }
                Ok(())
            };
            let _ = stage.vet(&member, act.await);
        }
    }

    /// Commits that a reader of messages skips.
    async fn pad(&self) -> Result<(), Error> {
        let ban = |_| Content::Ban { user: self.cast.newcomer.public() };
        all_land(self.owner, self.hall.0, (0..PADDING).map(ban).collect()).await
    }

    async fn undo_a_retention(&self) -> Result<(), Error> {
        let (owner, (hall, link)) = (self.owner, &self.hall);
        owner.set(*hall, Setting::RetentionS(None)).await?;
        owner.send_text(*hall, "old").await?;
        self.pad().await?;
        owner.set(*hall, Setting::RetentionS(Some(1))).await?;
        sleep(seconds(5)).await;
        owner.set(*hall, Setting::RetentionS(None)).await?;
        self.pad().await?;
        for mode in MODES {
            let key = self.cast.stage.dice.key();
            self.cast
                .client(&format!("{mode:?}"), &key, None, None)
                .join(link, &view(mode))
                .await?;
        }
        Ok(())
    }

    /// The next authority cannot count a post that is withheld, so the handoff must carry the wait.
    async fn outrun_slow_mode(&self) -> Result<(), Error> {
        let (member, hall) = (&self.members[1].0, self.hall.0);
        self.owner.set(hall, Setting::Rule(SlowS(3600))).await?;
        let first = member.send_text(hall, "first").await?.position();
        sleep(seconds(2)).await;
        member.retract(hall, first).await?;
        let is_first = Arc::ptr_eq(self.authority().await?, &self.cast.operators[0]);
        self.owner.hand_off(&self.cast.operators[usize::from(is_first)].hint()).await?;
        match member.send_text(hall, "second").await {
            Err(Error::Refused(Refusal::SlowMode(_))) => {}
            other => self.judge(Err((Rule::Live, format!("slow mode let pass: {other:?}")))),
        }
        self.judge(aftermath::no_duty_fails(self.cast).await);
        Ok(())
    }

    /// No purge of what is recent may count against a moderator, since no replay counts it.
    async fn purge_while_passing_on(&self) -> Result<(), Error> {
        let (heir, hall) = (&self.members[0].0, self.hall.0);
        self.owner.set(hall, Setting::Rule(Guarded(true))).await?;
        let passing = Content::PassOwnership { user: heir.client().user(), record: None };
        let early = history(self.owner, hall).await?;
        let early = Vec::from_iter(early[1..2 * PADDING].iter().map(Commit::position));
        // No range may span a jump's hole, and one of a single position would take a name in use.
        let runs = early.chunk_by(|one, next| one + 1 == *next).filter(|it| it.len() > 1);
        let purge = Content::Purge { ranges: runs.map(|it| it[0]..it[it.len() - 1] + 1).collect() };
        all_land(self.owner, hall, [vec![passing], vec![purge; 3]].concat()).await?;
        heir.pass_ownership(hall, self.owner.client().user()).await.map(drop)
    }

    /// So the refill is sent slots whose purges are beyond its manifest.
    async fn purge_names_during_a_refill(&self) -> Result<(), Error> {
        let (authority, hall, mut topics) = (self.authority().await?, self.hall.0, Vec::new());
        for number in 0..40 {
            topics
                .push(self.owner.set(hall, Setting::Topic(format!("{number}"))).await?.position());
        }
        // By then the purges before have had the log trimmed.
        sleep(seconds(30)).await;
        let replica = (authority.leader().unwrap_or(0) + 1) % 3;
        authority.kill(replica);
        authority.node(replica).disk().wipe();
        authority.node(replica).set_disk_delay(ms(100), ms(200));
        authority.start(replica);
        for position in topics {
            sleep(ms(100)).await;
            self.owner.purge(hall, vec![position..position + 1; 1]).await?;
        }
        authority.node(replica).set_disk_delay(ms(0), ms(1));
        self.serves(authority).await;
        self.judge(aftermath::replicas_are_alike(self.cast).await);
        Ok(())
    }

    async fn expire_everything(&self) -> Result<(), Error> {
        for stream in self.streams() {
            self.owner.set(stream, Setting::RetentionS(Some(3))).await?;
        }
        let [(boxer, boxers), (rekeyed, theirs)] = &self.members[..] else {
            unreachable!("there are two")
        };
        boxer.outbox().add_text("last", *boxers, "last").await?;
        boxer.outbox().landed("last").await?;
        rekeyed.send_text(*theirs, "last").await?;
        sleep(seconds(70)).await;
        for stream in self.streams() {
            let now = self.cast.stage.time();
            self.judge(aftermath::has_expired(&history(self.owner, stream).await?, now));
        }
        Ok(())
    }

    async fn back_up(&self) {
        for operator in &self.cast.operators {
            let node = self.cast.stage.world.node(&format!("keeper-of-{}", operator.name));
            let host = node.start(Some(operator.key.public().0));
            let backup = async {
                let mut backup =
                    Backup::open(&host, operator.config(0), Path::new("/backup"), None).await?;
                backup.update(seconds(20), &Arc::default()).await
            };
            let failed =
                |error| (Rule::Live, format!("{} cannot be backed up: {error}", operator.name));
            self.judge(backup.await.map(drop).map_err(failed));
        }
    }
}

const MODES: [TailMode; 3] = [TailMode::Full, TailMode::Messages, TailMode::Heads];

fn view(mode: TailMode) -> View {
    View { tail: Some(mode), ..View::default() }
}

/// In one request.
async fn all_land(group: &Group, stream: StreamId, contents: Vec<Content>) -> Result<(), Error> {
    let mut entries = Vec::new();
    for content in contents {
        entries.push(group.sign(stream, content).await?);
    }
    Ok(group.submit(entries).await?.results().iter().try_for_each(|it| it.map(drop))?)
}

async fn history(group: &Group, stream: StreamId) -> Result<Vec<Commit>, Error> {
    let (mut pages, mut commits) =
        (group.pages(stream, 0..u64::MAX, Direction::Forwards, 4096), Vec::new());
    while let Some(page) = pages.next().await? {
        commits.extend(page);
    }
    Ok(commits)
}
