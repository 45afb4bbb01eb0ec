//! The outbox across a rescue.

use guildhall_client::Error;
use guildhall_protocol::{Addressed, Operation, Policy, Refusal, Request, Window};
use guildhall_testhost::{Node, run};
use tokio::time::{sleep, timeout};

use crate::federation::*;
use crate::outbox::{Device, say};

async fn with_standby() -> Device {
    let device = Device::new(Policy::Full).await;
    // A rescue needs a home as its witness.
    device.world.member(true).await;
    device.world.owner.set_standby(Some(&device.world.second)).await.unwrap();
    sleep(HOUR / 60).await;
    device
}

fn is_read(request: &Request) -> bool {
    request.ask().is_some_and(|it| matches!(it.value.operation, Operation::Read(_)))
}

fn cut_off_standby(world: &Federation) {
    world.each_replica(&world.second, |it| world.world.isolate(it.address()));
}

async fn rescue(world: &Federation) {
    world.each_replica(&world.first, Node::power_loss);
    world.world.heal();
    world.owner.rescue(None).await.unwrap();
}

#[test]
fn one_process_sends_again_what_another_had_sent_and_a_rescue_has_lost() {
    run(async {
        let device = with_standby().await;
        let (sender, other) = (device.start().await, device.start().await);
        cut_off_standby(&device.world);
        say(&sender, &["taken"]).await.unwrap();
        sleep(HOUR / 12).await;
        drop(sender);
        rescue(&device.world).await;
        assert_eq!(device.texts().await.len(), 0);
        other.add_hint(device.world.second.clone());
        other.snapshot().await.unwrap();
        sleep(HOUR / 60).await;
        other.persist().unwrap();
        sleep(HOUR / 60).await;
        assert_eq!(device.texts().await, ["taken"]);
    });
}

#[test]
fn a_rescue_during_the_search_leaves_one_message_whether_or_not_the_copy_has_it() {
    for (is_lost, absence) in [false, true].map(|it| [(it, HOUR / 1000), (it, HOUR / 12)]).concat()
    {
        run(async move {
            let device = with_standby().await;
            let (world, net) = (&device.world, &device.user.net);
            if is_lost {
                cut_off_standby(world);
            }
            device.land_unseen().await;
            sleep(absence).await;
            net.mend();
            net.rewrite(&world.first, |request, frame| match is_read(request) {
                true => Vec::new(),
                false => vec![frame],
            });
            let group = device.start().await;
            group.add_hint(world.second.clone());
            let searching = async {
                while !net.sent_to(&world.first).iter().any(is_read) {
                    sleep(HOUR / 36_000).await;
                }
            };
            timeout(HOUR / 60, searching).await.expect("it searches");
            rescue(world).await;
            group.outbox().landed("unseen").await.unwrap();
            sleep(HOUR / 12).await;
            assert_eq!(device.texts().await, ["unseen"], "lost: {is_lost}, after {absence:?}");
        });
    }
}

#[test]
fn a_lost_message_is_sent_again_ahead_of_those_that_wait() {
    for (via_home, pause) in [false, true].map(|it| [(it, HOUR / 3600), (it, HOUR / 12)]).concat() {
        run(async move {
            let mut device = with_standby().await;
            if via_home {
                device = Device::in_world(device.world, true).await;
            }
            let group = device.start().await;
            say(&group, &["kept"]).await.unwrap();
            sleep(HOUR / 360).await;
            cut_off_standby(&device.world);
            say(&group, &["taken"]).await.unwrap();
            sleep(pause).await;
            say(&group, &["also", "taken too"]).await.unwrap();
            rescue(&device.world).await;
            group.add_hint(device.world.second.clone());
            say(&group, &["later", "last"]).await.unwrap();
            sleep(HOUR / 12).await;
            let all = ["kept", "taken", "also", "taken too", "later", "last"];
            assert_eq!(device.texts().await, all, "home: {via_home}, after {pause:?}");
        });
    }
}

#[test]
fn nobody_else_can_land_a_lost_message_ahead_of_an_earlier_one() {
    run(async {
        let device = with_standby().await;
        let (world, group) = (&device.world, device.start().await);
        cut_off_standby(world);
        say(&group, &["question", "answer"]).await.unwrap();
        let page = world.owner.read(world.stream, Window::From { start: 0, count: 50 }).await;
        let entry = page.unwrap().page.last().unwrap().entry().unwrap().clone();
        rescue(world).await;
        let replay = world.owner.submit(vec![Addressed { stream: world.stream, entry }]).await;
        assert_eq!(replay.unwrap().results(), [Err(Refusal::StaleChain)]);
        group.add_hint(world.second.clone());
        group.snapshot().await.unwrap();
        sleep(HOUR / 720).await;
        assert_eq!(device.texts().await, ["question", "answer"]);
    });
}

/// Has `devices` of the owner's order a rescue at once, while its only witness is paused for `slow_ms`.
async fn rescue_slowly(slow_ms: u32, devices: usize) -> Vec<Result<u32, Error>> {
    let (world, ms) = (with_standby().await.world, HOUR / 3_600_000);
    world.world.set_delay(ms, 20 * ms);
    world.each_replica(&world.first, Node::power_loss);
    world.each_replica(&world.home, Node::pause);
    let wakes = async {
        sleep(slow_ms * ms).await;
        world.each_replica(&world.home, Node::resume);
    };
    let order = async |_| {
        let client = world.owner.client().with_keys(world.owner.client().keyring().clone());
        client.restore(world.owner.state()).rescue(None).await.map(|tenure| tenure.number)
    };
    let (tenures, ()) = tokio::join!(futures::future::join_all((0..devices).map(order)), wakes);
    tenures
}

#[test]
fn a_rescue_whose_witness_is_slow_declares_one_loss() {
    for slow_ms in (1500..4500).step_by(300) {
        run(async move { assert_eq!(rescue_slowly(slow_ms, 1).await, [Ok(1)], "{slow_ms} ms") });
    }
}

#[test]
fn devices_that_order_a_rescue_at_once_declare_one_loss() {
    for slow_ms in (0..3000).step_by(50) {
        run(async move {
            assert_eq!(rescue_slowly(slow_ms, 3).await, [Ok(1), Ok(1), Ok(1)], "{slow_ms} ms");
        });
    }
}
