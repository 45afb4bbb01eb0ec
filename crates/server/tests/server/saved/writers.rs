//! Random writes, retractions, removals and returns, with crashes, two processes on each store and
//! repeated losses, against a list of what each user was told.

use guildhall_client::{Error, Group, Options, Status, Text, Unretractable, View};
use guildhall_protocol::{Content, Policy, PublicKey, Refusal};
use guildhall_testhost::{Image, World};

use super::losses::{back_up, witnessed};
use super::repeats::{Memory, lose, repeat_all};
use crate::harness::*;

const SEEDS: u64 = 24;
/// Each has found a bug.
const PAST_SEEDS: [u64; 3] = [24, 33, 103];
/// From here on the outbox repeats a lost message only when told, so later ones may be ahead of it.
const FIRST_ASKING_SEED: u64 = 100_000;
const STEPS: usize = 60;
const STRANGER: PublicKey = PublicKey([7; 32]);

struct Device {
    store: Memory,
    processes: [Group; 2],
}

impl Device {
    async fn of(group: &Group) -> Self {
        let store = Memory::of(group);
        Self { processes: [store.start(group).await, store.start(group).await], store }
    }
}

#[derive(Default)]
struct Model {
    /// The texts that are to be there, in order: the plain ones, and the outbox's.
    due: [Vec<String>; 2],
    /// A failed item holds up no other, so these may be out of order.
    retried: Vec<String>,
    is_banned: bool,
}

struct Play {
    scene: Scene,
    dice: World,
    writer: Device,
    moderator: Device,
    backups: Vec<Vec<Image>>,
    model: Model,
}

impl Play {
    fn below(&self, end: usize) -> usize {
        self.dice.random().below(end as u64) as usize
    }

    async fn shown(&self) -> Vec<Text> {
        history(&self.scene.owner, self.scene.stream).await.iter().filter_map(Text::of).collect()
    }

    async fn step(&mut self, number: usize) {
        let (stream, at) = (self.scene.stream, self.below(2));
        let (writer, moderator) =
            (self.writer.processes[at].clone(), self.moderator.processes[at].clone());
        match self.below(12) {
            0 | 1 => {
                writer.send_text(stream, &format!("plain {number}")).await.unwrap();
                self.model.due[0].push(format!("plain {number}"));
            }
            2 | 3 => {
                let id = format!("outbox {number}");
                writer.outbox().add_text(&id, stream, &id).await.unwrap();
                self.model.due[1].push(id);
            }
            4 => {
                let Some(last) = self.shown().await.pop() else { return };
                if let Err(error) = writer.retract(stream, last.position).await {
                    // An outbox may just have repeated its lost retraction.
                    assert_eq!(
                        error,
                        Error::NotRetracted {
                            position: last.position,
                            reason: Unretractable::Withheld
                        }
                    );
                    assert!(!self.model.due.iter().any(|it| it.contains(&last.text)));
                }
                self.model.due.iter_mut().for_each(|it| it.retain(|text| *text != last.text));
            }
            5 => {
                let (user, bans) = (STRANGER, self.below(2) == 0);
                let decision = if bans { Content::Ban { user } } else { Content::Unban { user } };
                // Or the repeat of an earlier one would stand over it.
                repeat_all(&moderator).await.unwrap();
                match moderator.write(stream, decision).await {
                    Ok(_) => self.model.is_banned = bans,
                    Err(error) => assert_eq!(error, Refusal::NoSuchTarget.into()),
                }
            }
            6 => {
                let (user, owner) = (writer.client().user(), &self.scene.owner);
                owner
                    .client()
                    .restore(owner.state().without_heads())
                    .kick(stream, user)
                    .await
                    .unwrap();
                writer.join(&self.scene.link, &View::default()).await.unwrap();
                self.forgive_refusals(&writer).await;
            }
            7 => {
                let both = async { tokio::join!(repeat_all(&writer), repeat_all(&moderator)) };
                drop(tokio::time::timeout(ms(self.below(60) as u64), both).await);
                self.writer.processes[at] = self.writer.store.start(&writer).await;
                self.moderator.processes[at] = self.moderator.store.start(&moderator).await;
                return;
            }
            8 => self.backups.push(back_up(&self.scene.first).await),
            9 => {
                lose(&self.scene, &self.backups[self.below(self.backups.len())]).await;
            }
            10 => sleep(seconds(130)).await,
            _ => sleep(ms(self.below(20) as u64)).await,
        }
        [writer, moderator].iter().try_for_each(Group::persist).unwrap();
    }

    /// An item that met the removal has failed, and said so.
    async fn forgive_refusals(&mut self, writer: &Group) {
        sleep(seconds(10)).await;
        self.writer.processes.iter().chain([writer]).try_for_each(Group::persist).unwrap();
        for item in writer.outbox().items() {
            if matches!(item.status, Status::Refused(Refusal::NotMember) | Status::Unknown)
                && item.content().is_some()
            {
                writer.outbox().retry(&item.id).await.unwrap();
                self.model.retried.push(item.id.clone());
            }
        }
    }

    async fn judge(&self, seed: u64) {
        for device in [&self.writer, &self.moderator] {
            for process in &device.processes {
                process.persist().unwrap();
                assert_eq!(repeat_all(process).await, Ok::<_, Error>(()), "seed {seed}");
                sleep(seconds(150)).await;
                process.persist().unwrap();
                assert_eq!(process.lost(), [], "seed {seed}");
            }
        }
        let shown = self.shown().await.into_iter().map(|it| it.text);
        let (plain, outbox): (Vec<_>, Vec<_>) = shown.partition(|it| it.starts_with("plain"));
        let age = |text: &String| (text.len(), text.clone());
        let unfailed = outbox.iter().filter(|it| !self.model.retried.contains(it));
        assert!(
            seed >= FIRST_ASKING_SEED || unfailed.is_sorted_by_key(age),
            "seed {seed}: {outbox:?}"
        );
        // A plain message is repeated only when asked, so later ones may be ahead of it.
        let mut found = [plain, outbox];
        found.iter_mut().for_each(|it| it.sort_by_key(age));
        assert_eq!(found, self.model.due, "seed {seed}");
        let all = history(&self.scene.owner, self.scene.stream).await;
        let decided = all.iter().rev().find_map(|it| match it.entry()?.content {
            Content::Ban { .. } => Some(true),
            Content::Unban { .. } => Some(false),
            _ => None,
        });
        assert_eq!(decided.unwrap_or(false), self.model.is_banned, "seed {seed}");
    }
}

#[test]
fn each_write_lands_once_and_the_last_decision_stands_through_any_crashes_and_losses() {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let (first, count) = (number("WRITES_SEED"), number("WRITES_SEEDS").unwrap_or(SEEDS));
    let past =
        PAST_SEEDS.into_iter().chain((FIRST_ASKING_SEED..).take(6)).filter(|_| first.is_none());
    for seed in past.chain((first.unwrap_or(0)..).take(count as usize)) {
        println!("seed {seed}");
        run(async {
            let (scene, _home, member) = witnessed().await;
            let asks_before_repeating = seed >= FIRST_ASKING_SEED;
            let options =
                Options { asks_before_repeating, ..member.group.client().options().clone() };
            let group =
                scene.device(&member.key, options).group.client().restore(member.group.state());
            let (writer, moderator) = (Device::of(&group).await, Device::of(&scene.owner).await);
            let (backups, dice) = (vec![back_up(&scene.first).await], World::new(seed));
            let mut play =
                Play { scene, dice, writer, moderator, backups, model: Model::default() };
            for number in 0..STEPS {
                Box::pin(play.step(number)).await;
            }
            play.judge(seed).await;
        });
    }
}

#[test]
fn one_authors_quota_fails_no_other_entry_of_a_writer() {
    run(async {
        let mut config = config("first", 3);
        config.quotas.bytes = 1 << 20;
        let scene = Scene::configured(1, config, Policy::Full).await;
        let (long, other) = ("x".repeat(30 << 10), scene.member().await);
        while scene.owner.send_text(scene.stream, &long).await.is_ok() {}
        let over = scene.owner.sign(scene.stream, text(&long)).await.unwrap();
        let within = other.group.sign(scene.stream, text("first")).await.unwrap();
        let writer = guildhall_client::Writer::new(scene.owner.clone());
        let (over, within) = futures::join!(writer.commit(over), writer.commit(within));
        assert!(over.is_err());
        within.unwrap();
    });
}
