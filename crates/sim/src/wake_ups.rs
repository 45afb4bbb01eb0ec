//! Every server is upgraded to the release that has wake-ups, among faults and handoffs, while devices ask for them.
//!
//! No message that follows a device's request leaves it asleep. Once all is calm, a stream that it did
//! not choose never wakes it, and one that it did wakes it once.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use guildhall_client::{Error, Group};
use guildhall_host::Task;
use guildhall_protocol::{Policy, Problem, StreamId};
use guildhall_server::{Config, PushService, Pushed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cast::NO_TAIL;
use crate::dice::seconds;
use crate::operator::Operator;
use crate::{Cast, Rule, Stage, faults, handoffs};

/// It fails at times while there are faults.
struct Service {
    stage: Arc<Stage>,
    /// By endpoint.
    pushes: Mutex<BTreeMap<String, usize>>,
}

impl PushService for Service {
    fn key(&self) -> Bytes {
        Bytes::new()
    }

    fn admits(&self, _: &str) -> bool {
        true
    }

    fn push(&self, endpoint: &str) -> BoxFuture<'static, Pushed> {
        let fails = self.stage.is_stormy() && self.stage.dice.one_in(4);
        *self.pushes.lock().entry(endpoint.into()).or_default() += usize::from(!fails);
        Box::pin(std::future::ready(if fails { Pushed::Failed } else { Pushed::Taken }))
    }
}

struct Device<'a> {
    cast: &'a Cast,
    service: &'a Service,
    endpoint: String,
    group: Group,
    /// The only stream that it chooses.
    circle: StreamId,
}

pub async fn play(cast: &Arc<Cast>) -> Result<(), Error> {
    let (stage, guild) = (&cast.stage, &cast.groups[0]);
    let service = Arc::new(Service { stage: stage.clone(), pushes: Mutex::default() });
    for operator in &cast.operators {
        *operator.push.lock() = Some(service.clone());
        install(stage, operator, 1).await;
    }
    let (owner, mut devices) = (&guild.handles[0], Vec::new());
    sleep(seconds(20)).await;
    for operator in &cast.operators {
        let endpoint = format!("phone-at-{}", operator.name);
        let client = cast.client(&endpoint, &stage.dice.key(), Some(operator.hint()), None);
        client.register(&endpoint).await?;
        let group = client.join(&guild.link, &NO_TAIL).await?.group().clone();
        let circle = owner.create_circle("circle", Policy::Full).await?;
        owner.add(circle, client.user()).await?;
        group.accept(circle).await?;
        devices.push(Device { cast, service: &service, endpoint, group, circle });
    }
    stage.set_stormy(true);
    let storm =
        (Task::spawn(faults::run(cast.clone())), Task::spawn(handoffs::run(cast.clone(), 0, 6000)));
    let calm = async {
        for operator in &cast.operators {
            stage.dice.pause(0..4000).await;
            install(stage, operator, Config::COMMAND_SET).await;
        }
        sleep(seconds(60)).await;
        stage.set_stormy(false);
        drop(storm);
        faults::mend(cast);
        sleep(seconds(120)).await;
    };
    futures::join!(try_join_all(devices.iter().map(Device::among_faults)), calm).0?;
    try_join_all(devices.iter().map(Device::in_calm)).await.map(drop)
}

/// Restarts the replicas on that set of commands, one after another.
async fn install(stage: &Stage, operator: &Arc<Operator>, command_set: u32) {
    *operator.command_set.lock() = command_set;
    for replica in operator.replicas() {
        operator.restart_gently(replica);
        stage.dice.pause(2000..5000).await;
    }
}

impl Device<'_> {
    fn pushes(&self) -> usize {
        self.service.pushes.lock().get(&self.endpoint).copied().unwrap_or(0)
    }

    async fn ask(&self) -> Result<(), Error> {
        let asked = async {
            let watch = self.group.watch(&[self.circle], false).await?;
            self.group.client().wake_for(&self.endpoint, vec![watch]).await
        };
        self.cast.stage.vet(&self.group, asked.await)
    }

    async fn post(&self, stream: StreamId) -> Result<(), Error> {
        let writer = &self.cast.groups[0].handles[0];
        self.cast.stage.vet(writer, writer.send_text(stream, "news").await.map(drop))
    }

    async fn among_faults(&self) -> Result<(), Error> {
        let stage = &self.cast.stage;
        while stage.is_stormy() {
            stage.dice.pause(0..2000).await;
            let before = self.pushes();
            match self.ask().await {
                Ok(()) => stage.dice.pause(0..4000).await,
                Err(Error::Declined { problem: Problem::Unsupported, .. }) => {
                    stage.record.count("wake-up: refused before the switch");
                    continue;
                }
                Err(_) => continue,
            }
            while self.post(self.circle).await.is_err() {
                stage.dice.pause(100..1000).await;
            }
            let mut was_stormy = Instant::now();
            while self.pushes() == before {
                was_stormy = if stage.is_stormy() { Instant::now() } else { was_stormy };
                if was_stormy.elapsed() > seconds(300) {
                    stage.record.violate(Rule::Live, format!("{} is not woken", self.endpoint));
                    return Ok(());
                }
                sleep(seconds(1)).await;
            }
            stage.record.count("wake-up: among faults");
        }
        Ok(())
    }

    async fn in_calm(&self) -> Result<(), Error> {
        self.ask().await?;
        let before = self.pushes();
        let wide = self.group.id().stream();
        for (stream, due, rule) in [(wide, 0, Rule::Private), (self.circle, 1, Rule::Live)] {
            for _ in 0..3 {
                self.post(stream).await?;
                sleep(seconds(20)).await;
            }
            let pushes = self.pushes() - before;
            if pushes != due {
                let detail = format!("{} has had {pushes} pushes, not {due}", self.endpoint);
                self.cast.stage.record.violate(rule, detail);
            }
        }
        Ok(())
    }
}
