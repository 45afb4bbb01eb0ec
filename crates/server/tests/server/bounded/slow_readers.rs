//! A reader on a slow link must hold nothing that others at their home wait for.

use futures::StreamExt;
use guildhall_client::{Options, View};
use guildhall_host::Task;
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;
use crate::stage::*;

#[test]
fn slow_readers_of_one_group_delay_no_write_through_their_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (reader, writer) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&reader).await;
        let founder = scene.device(&key_of("another owner"), Options::default()).group;
        let other =
            founder.client().found(&scene.first.hint(), "Other", Policy::Full).await.unwrap();
        let link = other.invite(&[other.id().stream()], HOUR, None).await.unwrap();
        let quiet =
            writer.group.client().join(&link, &View::default()).await.unwrap().group().clone();

        let mut tails = Vec::new();
        for number in 0..600 {
            let node = scene.world.node(&format!("phone-{number}:0"));
            let mut wire = Wire::new(node.start(None), scene.owner.id());
            wire.via = Some(home.key());
            let request = wire.ask(&reader.key, open(vec![], Some(TailMode::Full)));
            let mut tail = wire.begin((&home, 0), &request).await;
            tail.next().await.unwrap().unwrap();
            // About 64 kbit/s.
            scene.world.set_capacity(node.address(), 6);
            tails.push(Task::spawn(async move { drop((tail.count().await, wire)) }));
        }
        scene.repeat(scene.stream, &"x".repeat(50_000), 4).await;
        sleep(seconds(1)).await;
        write_mb(&scene, scene.stream, 3).await;
        for _ in 0..80 {
            let began = Instant::now();
            quiet.send_text(quiet.id().stream(), "hello").await.unwrap();
            let took = began.elapsed();
            assert_eq!(home.status(0).open_tails, tails.len());
            assert!(took < seconds(5), "a write to another group took over 5 s: {took:?}");
            sleep(seconds(1)).await;
        }
    });
}
