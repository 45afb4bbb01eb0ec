//! The outbox lands each item once and in order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};

use futures::FutureExt;
use futures::future::try_join_all;
use guildhall_client::{
    Direction, Error, FileStore, Group, GroupState, OUTBOX_ITEMS_MAX, Options, Status, Store, Text,
    View,
};
use guildhall_protocol::{Content, Policy, Refusal, Request, Rule, Setting};
use guildhall_testhost::run;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::federation::*;

/// One process's way to a shared file of JSON. It fails for good once its updates have run out.
struct Memory(Arc<Mutex<String>>, AtomicI32);

impl Store for Memory {
    fn read(&self) -> io::Result<Option<GroupState>> {
        Ok(serde_json::from_str(&self.0.lock())?)
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        if self.1.fetch_sub(1, Ordering::Relaxed) <= 0 {
            return Err(io::Error::other("crashed"));
        }
        let mut stored = self.0.lock();
        *stored = serde_json::to_string(&change(serde_json::from_str(&stored)?))?;
        Ok(())
    }
}

pub struct Device {
    pub world: Federation,
    pub user: User,
    file: Arc<Mutex<String>>,
}

impl Device {
    pub async fn new(history: Policy) -> Self {
        Self::in_world(Federation::new(history).await, false).await
    }

    pub async fn in_world(world: Federation, via_home: bool) -> Self {
        let (user, session) = world.member(via_home).await;
        let file = Mutex::new(serde_json::to_string(&session.group().state()).unwrap()).into();
        let options = Options { asks_before_repeating: false, ..user.client.options().clone() };
        Self { user: world.device(user.key, options), world, file }
    }

    async fn start_for(&self, updates: i32) -> Group {
        let store = Memory(self.file.clone(), updates.into());
        self.user.client.open(store, async { panic!("it is stored") }).await.unwrap()
    }

    pub async fn start(&self) -> Group {
        self.start_for(i32::MAX).await
    }

    pub async fn texts(&self) -> Vec<String> {
        let mut pages =
            self.world.owner.pages(self.world.stream, 0..u64::MAX, Direction::Forwards, 4096);
        pages.next().await.unwrap().unwrap().iter().filter_map(Text::of).map(|it| it.text).collect()
    }

    /// Has "unseen" land with no receipt.
    pub async fn land_unseen(&self) {
        self.user.net.rewrite(&self.world.first, |request, frame| match request {
            Request::Submit(_) => Vec::new(),
            _ => vec![frame],
        });
        let group = self.start().await;
        group.outbox().add_text("unseen", self.world.stream, "unseen").await.unwrap();
        sleep(HOUR / 1000).await;
        assert_eq!(self.texts().await, ["unseen"]);
        drop(group);
    }
}

pub async fn say(group: &Group, ids: &[impl AsRef<str>]) -> Result<(), Error> {
    let (outbox, ids) = (group.outbox(), ids.iter().map(AsRef::as_ref));
    try_join_all(ids.clone().map(|id| outbox.add_text(id, group.id().stream(), id))).await?;
    try_join_all(ids.map(|id| outbox.landed(id))).await.map(drop)
}

#[test]
fn a_crash_at_any_moment_doubles_nothing_before_the_deadline_or_after_it() {
    for (updates, absence) in (0..9).flat_map(|it| [(it, HOUR / 3600), (it, HOUR / 12)]) {
        run(async move {
            let device = Device::new(Policy::Full).await;
            let work = async |group: &Group| {
                say(group, &["a", "b"]).await?;
                group.outbox().create_circle("circle", "Match", Policy::Full).await?;
                say(group, &["c"]).await
            };
            let doomed = device.start_for(updates).await;
            let mut problem = doomed.outbox().problem();
            tokio::select! {
                _ = work(&doomed) => {}
                _ = problem.wait_for(Option::is_some) => {}
            }
            drop(doomed);
            sleep(absence).await;
            let group = device.start().await;
            work(&group).await.unwrap();
            assert_eq!(device.texts().await, ["a", "b", "c"], "after {updates} updates");
            assert_eq!(group.snapshot().await.unwrap().streams().len(), 2);
        });
    }
}

#[test]
fn an_hour_offline_and_a_handoff_double_nothing_although_two_processes_go_on() {
    run(async {
        let device = Device::new(Policy::SinceJoin).await;
        let (world, ids) = (&device.world, Vec::from_iter((0..300).map(|it| it.to_string())));
        device.land_unseen().await;
        world.world.isolate(device.user.node.address());
        device.user.net.mend();
        let away = device.start().await;
        let offline = async {
            world.owner.hand_off(&world.second).await.unwrap();
            sleep(HOUR).await;
            assert!(away.outbox().problem().borrow().is_some());
            world.world.heal();
            let other = device.start().await;
            tokio::try_join!(say(&other, &ids), say(&away, &ids))
        };
        tokio::try_join!(say(&away, &ids), offline).unwrap();
        assert_eq!(device.texts().await, [&["unseen".into()], &ids[..]].concat());
    });
}

#[test]
fn a_message_that_landed_unseen_is_not_sent_again_once_purged_nor_if_it_is_out_of_sight() {
    for is_kicked in [false, true] {
        run(async move {
            let device = Device::new(Policy::SinceJoin).await;
            let (world, client) = (&device.world, &device.user.client);
            device.land_unseen().await;
            sleep(HOUR / 12).await;
            if is_kicked {
                world.owner.kick(world.stream, client.user()).await.unwrap();
                client.join(&world.link, &View::default()).await.unwrap();
            } else {
                let end = world.post(1).await + 1;
                world.owner.purge(world.stream, Vec::from_iter(Some(0..end))).await.unwrap();
            }
            device.user.net.mend();
            let landed = device.start().await.outbox().landed("unseen").await;
            assert_eq!(landed.err(), is_kicked.then_some(Error::NotSent(Status::Unknown)));
            assert_eq!(device.texts().await.len(), usize::from(is_kicked));
        });
    }
}

#[test]
fn a_process_that_is_cut_off_learns_from_the_store_that_another_has_sent_its_item() {
    run(async {
        let device = Device::new(Policy::Full).await;
        device.world.world.isolate(device.user.node.address());
        let (away, online) =
            (device.start().await, device.world.device(device.user.key.clone(), <_>::default()));
        let other = async {
            sleep(HOUR / 6).await;
            away.outbox().problem().changed().await.unwrap();
            let store = Memory(device.file.clone(), i32::MAX.into());
            let group = online.client.open(store, async { panic!("it is stored") }).await?;
            group.outbox().landed("a").await?;
            away.persist()
        };
        let both = async { tokio::try_join!(say(&away, &["a"]), other) };
        tokio::time::timeout(HOUR / 4, both).await.unwrap().unwrap();
    });
}

#[test]
fn a_refusal_fails_one_item_which_can_be_retried_or_discarded() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (world, client, group) = (&device.world, &device.user.client, device.start().await);
        world.owner.kick(world.stream, client.user()).await.unwrap();
        let refused = Error::NotSent(Status::Refused(Refusal::NotMember));
        assert_eq!(say(&group, &["a", "b"]).await, Err(refused));
        client.join(&world.link, &View::default()).await.unwrap();
        let outbox = group.outbox();
        tokio::try_join!(outbox.discard("a"), outbox.retry("b")).unwrap();
        assert_eq!(say(&group, &["a"]).await, Err(Error::NotSent(Status::Discarded)));
        outbox.landed("b").await.unwrap();
        assert_eq!(device.texts().await, ["b"]);

        let lock = |is_on| world.owner.set(world.stream, Setting::Rule(Rule::ReadOnly(is_on)));
        lock(true).await.unwrap();
        assert_eq!(
            say(&group, &["c"]).await,
            Err(Error::NotSent(Status::Refused(Refusal::ReadOnly)))
        );
        lock(false).await.unwrap();
        outbox.retry("c").await.unwrap();
        outbox.landed("c").await.unwrap();

        assert_eq!(outbox.add("leave", world.stream, Content::Leave).await, Err(Error::CannotWait));
        let ids = Vec::from_iter((0..=OUTBOX_ITEMS_MAX).map(|it| it.to_string()));
        assert_eq!(say(&group, &ids).await, Err(Error::OutboxFull));
    });
}

#[test]
fn a_crash_while_a_message_is_handled_delivers_that_one_again_and_no_earlier_one() {
    run(async {
        let (world, directory) =
            (Federation::new(Policy::Full).await, tempfile::tempdir().unwrap());
        let (user, path) = (world.homeless(), directory.path().join("state"));
        say(&world.owner, &["a", "b", "c"]).await.unwrap();
        let mut seen = Vec::new();
        for last in ["b", "c"] {
            let join = async {
                Ok(user.client.join(&world.link, &View::default()).await?.group().clone())
            };
            let group = user.client.open(FileStore::new(&path), join).await.unwrap();
            let mut texts = group.resume(&View::default()).await.unwrap().texts();
            while seen.last().is_none_or(|it| it != last) {
                seen.push(texts.next().await.unwrap().unwrap().text);
                group.persist().unwrap();
            }
        }
        assert_eq!(seen, ["a", "b", "b", "c"]);
        std::fs::write(&path, "damaged").unwrap();
        let opened = user.client.open(FileStore::new(&path), async { panic!() }).await;
        assert!(matches!(opened, Err(Error::Storage(_))));
    });
}

#[test]
fn a_process_that_slept_through_all_remembered_ids_sends_none_again_and_its_own_come_last() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let first = device.start().await;
        // With no pause, so that it is stored unsigned.
        first.outbox().add_text("early", device.world.stream, "early").now_or_never();
        let state = first.persist().map(|()| first.state()).unwrap();
        drop(first);
        let store = Memory(device.file.clone(), i32::MAX.into());
        let (asleep, busy) = (device.user.client.restore_from(store, state), device.start().await);
        busy.outbox().landed("early").await.unwrap();
        say(&busy, &Vec::from_iter((0..OUTBOX_ITEMS_MAX).map(|it| it.to_string()))).await.unwrap();
        sleep(HOUR / 12).await;
        for _ in 0..2 {
            say(&asleep, &["late"]).await.unwrap();
            say(&asleep, &["later"]).await.unwrap();
        }
        assert_eq!(device.texts().await[1 + OUTBOX_ITEMS_MAX..], ["late", "later"]);
    });
}

#[test]
fn a_store_that_has_another_group_is_left_as_it_is() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let before = device.file.lock().clone();
        let founder = device.world.owner.client();
        let other = founder.found(&device.world.first, "Other", Policy::Full).await.unwrap();
        other.keep_in(Memory(device.file.clone(), i32::MAX.into()));
        assert!(matches!(other.persist(), Err(Error::Storage(_))));
        assert_eq!(*device.file.lock(), before);
    });
}

#[test]
fn a_message_does_not_overtake_one_that_another_process_has_signed_meanwhile() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (doomed, world) = (device.start().await, &device.world);
        doomed.snapshot().await.unwrap();
        world.world.isolate(device.user.node.address());
        doomed.outbox().add_text("question", world.stream, "question").now_or_never();
        let unsigned = doomed.state();
        sleep(HOUR / 1000).await;
        drop(doomed);
        let client = world.device(device.user.key.clone(), <_>::default()).client;
        let other = client.restore(unsigned);
        other.snapshot().await.unwrap();
        // In this order it signs both before it has seen the store.
        other.outbox().add_text("answer", world.stream, "answer").await.unwrap();
        other.keep_in(Memory(device.file.clone(), i32::MAX.into()));
        other.outbox().landed("answer").await.unwrap();
        assert_eq!(device.texts().await, ["question", "answer"]);
    });
}

#[test]
fn a_message_that_landed_unseen_is_not_sent_again_once_it_has_expired() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let world = &device.world;
        device.land_unseen().await;
        world.post(3).await;
        world.owner.set(world.stream, Setting::RetentionS(Some(60))).await.unwrap();
        sleep(HOUR / 4).await;
        device.user.net.mend();
        device.start().await.outbox().landed("unseen").await.unwrap();
        assert_eq!(device.texts().await.len(), 0);
    });
}
