//! Many tails at each replica of one home, across a handoff after which the group falls silent.
//! No later commit and no spot check comes to the help of a tail that was left behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_client::{Event, Group, View};
use guildhall_host::Task;
use guildhall_protocol::Hint;
use tokio::time::sleep;

use crate::actions::Actor;
use crate::dice::{Dice, ms, seconds};
use crate::plan::Plan;
use crate::tails::Progress;
use crate::{Cast, Stage};

const READERS: usize = 12;

/// Reads from a random moment on, and at times opens its tail again.
async fn read(stage: Arc<Stage>, handle: Group, progress: Progress) {
    if stage.dice.one_in(2) {
        stage.dice.pause(0..2500).await;
    }
    loop {
        let mut session = handle.resume(&View::default()).await.unwrap();
        let follow = async {
            loop {
                match session.next().await.unwrap().unwrap() {
                    Event::Commits { stream, head, .. } => {
                        progress.lock().insert(stream, head.position + 1);
                    }
                    Event::CaughtUp => progress.lock().extend(
                        session.snapshot().streams().iter().map(|it| (it.id(), it.readable().end)),
                    ),
                    _ => {}
                }
            }
        };
        let leave = async {
            stage.dice.pause(0..2000).await;
            while !stage.is_stormy() {
                sleep(seconds(3600)).await;
            }
        };
        tokio::select! {
            biased;
            () = follow => {}
            () = leave => {}
        }
    }
}

async fn write(cast: Arc<Cast>, index: usize, gap_ms: u64) {
    let (stream, keeper) = cast.groups[0].streams.lock()[index];
    loop {
        cast.stage.dice.pause(0..gap_ms).await;
        Actor::new(&cast, 0, keeper).send(stream, 1, 0).await.unwrap();
    }
}

/// The readers whose tails have not brought everything 10 s after the last commit.
async fn left_behind(seed: u64) -> Vec<String> {
    let dice = Dice::new(seed);
    let (delay_max, server_delay_ms) = (ms(dice.pick(&[1, 8, 40])), dice.pick(&[60, 300]));
    let calm = Plan { mishap_odds: None, ..Plan::calm(&dice) };
    let plan = Plan { authorities: 3, circles: 2, delay_max, server_delay_ms, ..calm };
    let mut cast = Cast::new(&Stage::new(dice, plan));
    cast.populate().await.unwrap();
    let (cast, mut tasks, mut readers) = (Arc::new(cast), Vec::new(), Vec::new());
    let (stage, guild, owner) = (&cast.stage, &cast.groups[0], cast.owner(0).unwrap());
    let source = owner.chain().unwrap().current().server;
    let others = cast.operators[..3].iter().map(|it| it.hint()).filter(|it| it.server != source);
    let [home, target] = Vec::from_iter(others).try_into().unwrap();
    for index in 0..READERS {
        let (name, addresses) = (format!("reader{index}"), vec![home.addresses[index % 3].clone()]);
        let client = cast.client(&name, &stage.dice.key(), Some(Hint { addresses, ..home }), None);
        client.register(&name).await.unwrap();
        let handle = client.invited(&guild.link);
        handle.join(&guild.link, &crate::cast::NO_TAIL).await.unwrap();
        let (circle, keeper) = stage.dice.pick(&guild.streams.lock()[1..]);
        guild.handles[keeper].add(circle, client.user()).await.unwrap();
        handle.accept(circle).await.unwrap();
        readers.push((name, handle, Progress::default()));
    }
    stage.set_stormy(true);
    for (_, handle, progress) in &readers {
        tasks.push(Task::spawn(read(stage.clone(), handle.clone(), progress.clone())));
    }
    let writer = |index| Task::spawn(write(cast.clone(), index, stage.dice.pick(&[20, 200, 2000])));
    let writers = Vec::from_iter((0..3).map(writer));
    stage.dice.pause(1000..2000).await;
    owner.hand_off(&target).await.unwrap();
    stage.dice.pause(0..stage.dice.pick(&[50, 1000])).await;
    stage.set_stormy(false);
    drop(writers);
    sleep(seconds(10)).await;

    let mut behind = Vec::new();
    for (name, handle, progress) in readers {
        let snapshot = handle.snapshot().await.unwrap();
        let sizes = snapshot.streams().iter().map(|it| (it.id(), it.readable().end));
        let (sizes, reached) = (BTreeMap::from_iter(sizes), progress.lock());
        behind.extend((*reached != sizes).then(|| format!("{name}: {reached:?} of {sizes:?}")));
    }
    cast.replicas().for_each(|(operator, replica)| operator.kill(replica));
    behind
}

#[test]
fn every_tail_at_every_replica_of_a_home_crosses_a_handoff() {
    for seed in 0..32 {
        assert_eq!(guildhall_testhost::run(left_behind(seed)), [""; 0], "seed {seed}");
    }
}
