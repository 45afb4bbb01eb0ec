//! A bot whose two processes share one store, and are killed and started at random.
//!
//! In the end each item that it had stored is in the history once, in order, and where the outbox says.

use std::io;
use std::sync::Arc;

use guildhall_client::{Direction, Error, Group, GroupState, Status, Store, Text};
use guildhall_host::Task;
use guildhall_protocol::{Hint, SecretKey, decode, encode};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::cast::NO_TAIL;
use crate::dice::seconds;
use crate::{Cast, Rule, Stage, faults, handoffs};

/// A state keeps 256 of the user's commits, and a loss may take any.
const ITEMS_MAX: usize = 200;

#[derive(Clone)]
struct Memory(Arc<Mutex<Vec<u8>>>);

impl Store for Memory {
    fn read(&self) -> io::Result<Option<GroupState>> {
        decode(&self.0.lock()).map(Some).map_err(io::Error::other)
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        *self.0.lock() = encode(&change(self.read()?));
        Ok(())
    }

    fn blocks(&self) -> bool {
        false
    }
}

/// Among faults and handoffs. [`crate::restores`] runs the same bots among losses.
pub async fn play(cast: &Arc<Cast>) -> Result<(), Error> {
    let bots = Bot::join_two(cast).await?;
    cast.stage.set_stormy(true);
    let storm = async {
        let tasks = [
            Task::spawn(faults::run(cast.clone())),
            Task::spawn(handoffs::run(cast.clone(), 0, 6000)),
        ];
        sleep(seconds(40)).await;
        cast.stage.set_stormy(false);
        drop(tasks);
        faults::mend(cast);
    };
    futures::join!(Bot::all_write(&bots, cast, Vec::new), storm).0?;
    Bot::judge_all(&bots, cast, &[]).await
}

pub struct Bot {
    name: &'static str,
    key: SecretKey,
    home: Option<Hint>,
    store: Memory,
    added: Mutex<Vec<String>>,
}

impl Bot {
    pub async fn join_two(cast: &Cast) -> Result<Vec<Self>, Error> {
        let mut bots = Vec::new();
        for (name, home) in [("direct-bot", None), ("housed-bot", Some(cast.home().hint()))] {
            let key = cast.stage.dice.key();
            let client = cast.client(name, &key, home.clone(), None);
            if home.is_some() {
                client.register(name).await?;
            }
            let state = client.join(&cast.groups[0].link, &NO_TAIL).await?.group().state();
            let store = Memory(Mutex::new(encode(&state)).into());
            bots.push(Self { name, key, home, store, added: Mutex::default() });
        }
        Ok(bots)
    }

    /// Until the storm ends. `hints` are what its operator has heard of where the group is.
    pub async fn all_write(
        bots: &[Self],
        cast: &Cast,
        hints: impl Fn() -> Vec<Hint>,
    ) -> Result<(), Error> {
        let Stage { dice, record, .. } = &*cast.stage;
        let mut processes = vec![None; 2 * bots.len()];
        for number in (0..ITEMS_MAX).take_while(|_| cast.stage.is_stormy() && !bots.is_empty()) {
            dice.pause(0..dice.pick(&[5, 100, 2000])).await;
            let at = dice.index(processes.len());
            let (bot, process) = (&bots[at / 2], &mut processes[at]);
            if dice.one_in(5) {
                record.count("outbox: a process is killed");
                *process = None;
                continue;
            }
            let group = match process {
                Some(group) => group,
                None => process.insert(bot.start(cast, at % 2).await?),
            };
            hints().into_iter().for_each(|hint| group.add_hint(hint));
            let id = format!("{} {number}", bot.name);
            group.outbox().add_text(&id, group.id().stream(), &id).await?;
            bot.added.lock().push(id);
        }
        Ok(())
    }

    pub async fn judge_all(bots: &[Self], cast: &Cast, hints: &[Hint]) -> Result<(), Error> {
        for bot in bots {
            bot.judge(cast, hints).await?;
        }
        Ok(())
    }

    async fn start(&self, cast: &Cast, process: usize) -> Result<Group, Error> {
        let address = format!("{}{process}", self.name);
        let client = cast.client(&address, &self.key, self.home.clone(), None);
        client.open(self.store.clone(), async { unreachable!("it is stored") }).await
    }

    async fn judge(&self, cast: &Cast, hints: &[Hint]) -> Result<(), Error> {
        let (record, group) = (&cast.stage.record, self.start(cast, 0).await?);
        hints.iter().for_each(|hint| group.add_hint(hint.clone()));
        cast.stage.vet(&group, group.snapshot().await)?;
        sleep(seconds(180)).await;
        let mut pages = group.pages(group.id().stream(), 0..u64::MAX, Direction::Forwards, 500);
        let mut texts = Vec::new();
        while let Some(page) = pages.next().await? {
            texts.extend(
                page.iter().filter_map(Text::of).filter(|it| it.author == self.key.public()),
            );
        }
        let (landed, added) = (Vec::from_iter(texts.iter().map(|it| &it.text)), self.added.lock());
        let mut pairs = (0..=added.len()).map(|at| (added.get(at), landed.get(at).copied()));
        if let Some((due, there)) = pairs.find(|(due, there)| due != there) {
            let status = due.and_then(|id| group.outbox().get(id)).map(|it| it.status);
            record.violate(Rule::Once, format!("{there:?} is in the place of {due:?}: {status:?}"));
        }
        for Text { text, position: due, .. } in &texts {
            match group.outbox().get(text).map(|it| it.status) {
                Some(Status::Sent { position, .. }) if position == *due => record
                    .count(if due >> 40 > 0 { "outbox: after a loss" } else { "outbox: landed" }),
                status => record.violate(Rule::Saved, format!("{text} is at {due}: {status:?}")),
            }
        }
        Ok(())
    }
}
