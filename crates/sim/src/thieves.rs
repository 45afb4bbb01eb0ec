//! Thieves use four members' keys, and those members replace them, among faults and handoffs.
//!
//! The shared checker takes a user for one person, so these runs have a checker of their own: once a
//! replacement has returned, nothing that a thief begins succeeds, and no tail of theirs brings a
//! later message. In the end the history passes an audit, and the checker's own fold.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use guildhall_client::{Direction, Error, Event, Group, Options, View};
use guildhall_host::Task;
use guildhall_judge::{fold, translate};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Content, InviteLink, Keyring, Policy, Refusal, StreamId, TailMode, decode, encode,
};
use tokio::time::sleep;

use crate::cast::NO_TAIL;
use crate::dice::seconds;
use crate::numbers::Numbers;
use crate::{Cast, Rule, Stage, faults, handoffs};

/// What a thief does, beside reading and writing.
#[derive(Clone, Copy, Debug)]
enum Trick {
    /// Leaves, and comes back with a recovery key of their own or with none.
    Rejoin,
    /// Names a home of their own, and reads through it.
    MoveHome,
    /// Issues ever later keys by a recovery key of their own.
    Race,
    /// Has the stored keys of a bound id, and leaves and comes back, or clears its home. The victim
    /// tells only her home of her next key, and later of her next home, so the group must pull both.
    Hide,
}

struct Theft {
    cast: Arc<Cast>,
    /// To the group and one circle.
    link: InviteLink,
    trick: Trick,
    victim: Group,
    thief: Group,
    is_replaced: AtomicBool,
}

pub async fn play(cast: &Arc<Cast>) -> Result<(), Error> {
    let (stage, owner) = (&cast.stage, &cast.groups[0].handles[0]);
    let streams = [owner.id().stream(), owner.create_circle("inner", Policy::Full).await?];
    let link = owner.invite(&streams, seconds(86_400), None).await?;
    let (mut thefts, mut thieves) = (Vec::new(), Vec::new());
    for trick in [Trick::Rejoin, Trick::MoveHome, Trick::Race, Trick::Hide] {
        let theft = Arc::new(Theft::new(cast, &link, trick).await?);
        thieves.extend([Task::spawn(theft.clone().act()), Task::spawn(theft.clone().listen())]);
        thefts.push(theft);
    }
    stage.set_stormy(true);
    let storm =
        [Task::spawn(faults::run(cast.clone())), Task::spawn(handoffs::run(cast.clone(), 0, 6000))];
    let calm = async {
        sleep(seconds(15)).await;
        stage.set_stormy(false);
        drop(storm);
        faults::mend(cast);
        sleep(seconds(60)).await;
    };
    futures::join!(futures::future::join_all(thefts.iter().map(|it| it.replace())), calm);
    for theft in &thefts {
        // An authority that was cut off from the home has heard it by now.
        theft.is_replaced.store(true, Relaxed);
        theft.go_on().await?;
    }
    sleep(seconds(10)).await;
    drop(thieves);
    for stream in streams {
        owner.audit(stream, 1, |_| {}).await?;
        judge(stage, owner, stream).await?;
    }
    Ok(())
}

impl Theft {
    async fn new(cast: &Arc<Cast>, link: &InviteLink, trick: Trick) -> Result<Self, Error> {
        if matches!(trick, Trick::Hide) {
            return Self::of_bound_id(cast, link).await;
        }
        let (first, name) = (cast.stage.dice.key(), format!("{trick:?}"));
        let keys = Keyring::from(first.clone()).with_recovery([trick as u8 + 1; 16])?;
        let victim = cast.client(&name, &first, Some(cast.home().hint()), None).with_keys(keys);
        let den = if matches!(trick, Trick::MoveHome) { &cast.operators[1] } else { cast.home() };
        let den = Some(den.hint()).filter(|_| !matches!(trick, Trick::Rejoin));
        let thief = cast.client(&format!("thief-{name}"), &first, den, None);
        for client in [&victim, &thief].into_iter().filter(|it| it.options().home.is_some()) {
            client.register(&name).await?;
        }
        let [victim, thief] = [victim, thief].map(|client| client.invited(link));
        victim.join(link, &NO_TAIL).await?;
        Ok(Self {
            cast: cast.clone(),
            link: link.clone(),
            trick,
            victim,
            thief,
            is_replaced: false.into(),
        })
    }

    async fn of_bound_id(cast: &Arc<Cast>, link: &InviteLink) -> Result<Self, Error> {
        let (keys, home) = (Keyring::generate([8; 16]), cast.home().hint());
        let stored = decode(&encode(&keys.at_home(Some(&home))?)).expect("it was just encoded");
        let [victim, thief] =
            [("Hide", keys.clone()), ("thief-Hide", stored)].map(|(name, own)| {
                cast.client(name, keys.first(), Some(home.clone()), None)
                    .with_keys(own)
                    .invited(link)
            });
        victim.client().register("Hide").await?;
        thief.join(link, &NO_TAIL).await?;
        let (cast, link, is_replaced) = (cast.clone(), link.clone(), false.into());
        Ok(Self { cast, link, trick: Trick::Hide, victim, thief, is_replaced })
    }

    /// Is said only once the key has been replaced.
    fn secret(&self) -> String {
        format!("not for {:?}", self.trick)
    }

    async fn act(self: Arc<Self>) {
        let (stage, thief, trick) = (&self.cast.stage, &self.thief, self.trick);
        let bare = Keyring::from(thief.client().keyring().first().clone());
        let mut rival = bare.with_recovery([9; 16]).unwrap_or(bare);
        let under = |keys: &Keyring| thief.client().with_keys(keys.clone()).restore(thief.state());
        loop {
            stage.dice.pause(0..if stage.is_stormy() { 500 } else { 5000 }).await;
            let (was_replaced, (stream, _)) =
                (self.is_replaced.load(Relaxed), stage.dice.pick(&self.link.invites));
            let (is_rival, outcome) = match (trick, stage.dice.index(4)) {
                (Trick::Rejoin | Trick::Hide, 0) => (false, thief.leave(stream).await.map(drop)),
                (Trick::Rejoin | Trick::Hide, 1) => {
                    (false, thief.join(&self.link, &NO_TAIL).await.map(drop))
                }
                (Trick::Rejoin, 2) => {
                    (false, under(&rival).join(&self.link, &NO_TAIL).await.map(drop))
                }
                (Trick::Hide, 2) => {
                    let (stream, content) = (thief.id().stream(), Content::SetHome(None));
                    (true, under(&rival).write(stream, content).await.map(drop))
                }
                (Trick::MoveHome, 0) => (false, thief.set_home().await.map(drop)),
                (Trick::Race, 0 | 1) => {
                    rival = rival.replacement(0).expect("it has the phrase");
                    (true, under(&rival).send_text(stream, "mine").await.map(drop))
                }
                _ => (false, thief.send_text(stream, "mine").await.map(drop)),
            };
            match stage.vet(thief, outcome) {
                Ok(()) if was_replaced || is_rival => stage
                    .record
                    .violate(Rule::Private, format!("{trick:?}: a thief's key still works")),
                Ok(()) => stage.record.count(&format!("thief: {trick:?}, in time")),
                Err(Error::Refused(Refusal::WrongKey(_))) => {
                    stage.record.count(&format!("thief: {trick:?}, refused"))
                }
                Err(_) => {}
            }
        }
    }

    async fn listen(self: Arc<Self>) {
        let (stage, secret) = (&self.cast.stage, self.secret());
        let is_secret = |commit: &Commit| matches!(commit.entry().map(|it| &it.content), Some(Content::Message { body, .. }) if *body == secret);
        loop {
            stage.dice.pause(50..1000).await;
            let tail = Some(stage.dice.pick(&[TailMode::Full, TailMode::Messages]));
            let Ok(mut session) = self.thief.resume(&View { tail, ..View::default() }).await else {
                continue;
            };
            while let Ok(Some(event)) = stage.vet(&self.thief, session.next().await) {
                if matches!(event, Event::Commits { commits, .. } if commits.iter().any(is_secret))
                {
                    stage.record.violate(Rule::Private, format!("a thief has read: {secret}"));
                }
            }
        }
    }

    async fn replace(&self) {
        let stage = &self.cast.stage;
        stage.dice.pause(0..15_000).await;
        let later = self.under_later_key();
        if matches!(self.trick, Trick::Hide) {
            while later.client().deposit("Hide", &[]).await.is_err() {
                stage.dice.pause(100..1000).await;
            }
            return;
        }
        while stage.vet(&later, later.announce_keys().await).is_err() {
            stage.dice.pause(100..1000).await;
        }
        self.is_replaced.store(true, Relaxed);
        stage.record.count(if stage.is_stormy() {
            "key replaced among faults"
        } else {
            "key replaced"
        });
        for (stream, _) in &self.link.invites {
            self.cast.groups[0].handles[0].send_text(*stream, &self.secret()).await.ok();
        }
    }

    fn under_later_key(&self) -> Group {
        let client = self.victim.client();
        let keys = client.keyring().replacement(0).expect("it has the phrase");
        client.with_keys(keys).restore(self.victim.state())
    }

    /// The victim is back in both streams, under their own keys and home.
    async fn go_on(&self) -> Result<(), Error> {
        let later = self.under_later_key();
        let session = later.join(&self.link, &NO_TAIL).await?;
        let (row, client) = (session.snapshot().streams()[0].member(), later.client());
        if (row.keys, row.profile.home) != (client.keyring().keys(), client.profile().home) {
            self.cast
                .stage
                .record
                .violate(Rule::Private, format!("{:?} has left {row:?}", self.trick));
        }
        for (stream, _) in &self.link.invites {
            later.send_text(*stream, &self.secret()).await?;
        }
        if matches!(self.trick, Trick::Hide) { self.move_home(&later).await } else { Ok(()) }
    }

    async fn move_home(&self, group: &Group) -> Result<(), Error> {
        let (stage, old, next) = (&self.cast.stage, group.client(), self.cast.operators[1].hint());
        let former_homes = Vec::from_iter(old.options().home.clone());
        let options = Options { home: Some(next.clone()), former_homes, ..old.options().clone() };
        let client = old.with_options(options);
        client.register("Hide").await?;
        client.tell_former_homes().await.into_iter().try_for_each(|(_, error)| Err(error))?;
        let snapshot = client.restore(group.state()).snapshot().await?;
        match snapshot.streams()[0].member().profile.home == Some(next.server) {
            true => stage.record.count("a change of home was pulled"),
            false => stage.record.violate(Rule::Private, "a former home is still named".into()),
        }
        Ok(())
    }
}

/// Folds `stream` with none of the product's code, and compares the rosters.
async fn judge(stage: &Stage, owner: &Group, stream: StreamId) -> Result<(), Error> {
    let (mut users, mut slots) = (Numbers::default(), Vec::new());
    let roster = owner.roster(stream).await?;
    let mut pages = owner.pages(stream, 0..roster.head.position + 1, Direction::Forwards, 500);
    while let Some(page) = pages.next().await? {
        slots.extend(page.iter().map(|commit| translate::slot(&mut users, commit)));
    }
    let mut state = fold::State::new(&users);
    (0..).zip(&slots).for_each(|(position, slot)| state.apply(position, slot.time, &slot.fact));
    for (position, breach) in &state.breaches {
        stage.record.violate(breach.rule(), format!("{breach:?} at {position}"));
    }
    let (_, members) = crate::record::by_index(owner, &roster).await?;
    if state.values().roster != translate::roster(&members) {
        stage.record.violate(Rule::Fold, "the roster is not what its commits add up to".into());
    }
    Ok(())
}
