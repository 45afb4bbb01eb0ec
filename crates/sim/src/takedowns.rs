//! Every operator blocks two members, then the group, and then deletes it, among faults and handoffs.
//!
//! Once all have answered, nothing that the blocked begin succeeds, and no write of theirs is ever
//! committed. In the end every replica, refilled or not, is without the group, and members are told so.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use guildhall_client::{Error, Group};
use guildhall_host::Task;
use guildhall_protocol::{Blocked, Content, Entry};
use guildhall_server::admin::{Admin, AdminError};
use tokio::time::{sleep, timeout};

use crate::cast::NO_TAIL;
use crate::dice::seconds;
use crate::{Cast, Rule, faults, handoffs};

const LATE: &str = "written after the block";

/// A member who keeps reading and writing.
struct Member {
    cast: Arc<Cast>,
    group: Group,
    is_blocked: AtomicBool,
}

pub async fn play(cast: &Arc<Cast>) -> Result<(), Error> {
    let (stage, owner) = (&cast.stage, &cast.groups[0].handles[0]);
    let (id, stream) = (owner.id().to_string(), owner.id().stream());
    let link = owner.invite(&[stream], seconds(86_400), None).await?;
    let mut members = Vec::new();
    for (name, home) in [
        ("direct", None),
        ("relayed", Some(cast.home().hint())),
        ("honest", Some(cast.home().hint())),
    ] {
        let client = cast.client(name, &stage.dice.key(), home.clone(), None);
        if home.is_some() {
            client.register(name).await?;
        }
        let group = client.join(&link, &NO_TAIL).await?.group().clone();
        members.push(Arc::new(Member { cast: cast.clone(), group, is_blocked: false.into() }));
    }
    let _acting = Vec::from_iter(members.iter().map(|it| Task::spawn(it.clone().act())));
    stage.set_stormy(true);
    let (storm, moves) =
        (Task::spawn(faults::run(cast.clone())), Task::spawn(handoffs::run(cast.clone(), 0, 6000)));
    let calm = async {
        sleep(seconds(30)).await;
        stage.set_stormy(false);
        drop((storm, moves));
        faults::mend(cast);
    };
    let take_down = async {
        let pests =
            Vec::from_iter(members[..2].iter().map(|it| it.group.client().user().to_string()));
        everywhere(cast, async |it| it.block_users(&pests, Some(String::new())).await.map(drop))
            .await;
        members[..2].iter().for_each(|it| it.is_blocked.store(true, Relaxed));
        everywhere(cast, async |it| it.block_group(&id, Some(String::new())).await.map(drop)).await;
        members[2].is_blocked.store(true, Relaxed);
        stage.dice.pause(0..4000).await;
        let check = |_, entry: &Entry| {
            if matches!(&entry.content, Content::Message { body, .. } if *body == LATE) {
                stage.record.violate(Rule::Private, format!("the history has what was {LATE}"));
            }
        };
        while stage.vet(owner, owner.scan(stream, 0, check).await).is_err() {
            stage.dice.pause(100..1000).await;
        }
        // A handoff that was under way can take the group to a server that has had its turn.
        for _ in 0..2 {
            everywhere(cast, async |it| {
                it.delete_group(&id, is_last_copy_kept(cast)).await.map(drop)
            })
            .await;
        }
    };
    futures::join!(take_down, calm);
    sleep(seconds(60)).await;
    for (operator, replica) in cast.replicas() {
        let row =
            async { operator.server(replica)?.admin().await.ok()?.group(id.clone()).await.ok() };
        let row = row.await;
        if !row.as_ref().is_some_and(|row| row.bytes == 0 && row.blocked_since.is_some()) {
            stage.record.violate(Rule::Private, format!("{} {replica} has {row:?}", operator.name));
        }
    }
    for member in &members {
        match member.group.snapshot().await.map(drop) {
            Err(Error::Blocked { block, .. }) if block.what == Blocked::DeletedGroup => {}
            told => stage.record.violate(Rule::Live, format!("a member is told {told:?}")),
        }
    }
    Ok(())
}

/// Whether the group was deleted as it arrived. Its source then keeps the last copy, which takes `--anyway`.
fn is_last_copy_kept(cast: &Cast) -> bool {
    let statuses = || cast.replicas().filter_map(|(operator, replica)| operator.status(replica));
    !cast.stage.is_stormy()
        && statuses().all(|status| status.groups == 0)
        && statuses().flat_map(|it| it.unsettled).all(|it| it.phase.starts_with("released"))
}

/// After a pause, has each operator give an order, at any replica and until one has carried it out.
async fn everywhere(cast: &Cast, order: impl AsyncFn(&Admin) -> Result<(), AdminError>) {
    let stage = &cast.stage;
    stage.dice.pause(0..6000).await;
    for operator in &cast.operators {
        let attempt = async || {
            let server = operator.server(stage.dice.index(operator.replicas().len()))?;
            let given = async { order(&server.admin().await?).await };
            given.await.inspect_err(|error| tracing::info!("{} says: {error}", operator.name)).ok()
        };
        while timeout(seconds(15), attempt()).await != Ok(Some(())) {
            stage.dice.pause(100..1000).await;
        }
    }
    stage.record.count(if stage.is_stormy() { "order given among faults" } else { "order given" });
}

impl Member {
    async fn act(self: Arc<Self>) {
        let (stage, group) = (&self.cast.stage, &self.group);
        loop {
            stage.dice.pause(0..if stage.is_stormy() { 500 } else { 5000 }).await;
            let was_blocked = self.is_blocked.load(Relaxed);
            let text = if was_blocked { LATE } else { "in time" };
            let outcome = match stage.dice.index(2) {
                0 => group.send_text(group.id().stream(), text).await.map(drop),
                _ => group.snapshot().await.map(drop),
            };
            match stage.vet(group, outcome) {
                Ok(()) if was_blocked => {
                    stage.record.violate(Rule::Private, "a blocked member was served".into())
                }
                Err(Error::Blocked { block, .. }) => {
                    stage.record.count(&format!("told of a block: {:?}", block.what))
                }
                _ => {}
            }
        }
    }
}
