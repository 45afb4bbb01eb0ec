//! What one user does in their group must not be paid for by other groups.

use futures::future::join_all;
use guildhall_client::{Error, Group, GroupState, Options};
use guildhall_protocol::{
    Chain, Charter, Content, Frame, Genesis, Operation, Policy, Profile, RECORD_VERSION, Record,
    Request,
};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

/// Another owner's group on the same server, and where that owner is.
async fn other_group(scene: &Scene) -> (Group, String) {
    let founder = scene.device(&key_of("another owner"), Options::default());
    let group = founder.group.client().found(&scene.first.hint(), "Other", Policy::Full).await;
    (group.unwrap(), founder.node.address().into())
}

#[test]
#[should_panic(expected = "K52: replicas with 16 MiB of memory took 4000 circles")]
fn a_group_cannot_grow_past_its_servers_memory() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        *scene.first.memory_bytes.lock() = [Some(16 * MIB); 3];
        scene.first.crash_all();
        scene.first.start_all().await;
        let mut made = 0;
        while made < 4000 && make_circles(&scene, &scene.member().await, 1000).await {
            made += 1000;
        }
        // A stream takes 7 KiB, by the measure that handoffs are refused by.
        assert!(
            made * (7 << 10) <= 16 * MIB,
            "K52: replicas with 16 MiB of memory took {made} circles"
        );
    });
}

#[test]
#[should_panic(expected = "K52: a home with 8 MiB of memory keeps 12288 records")]
fn one_users_chains_cannot_outgrow_their_homes_memory() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        *home.memory_bytes.lock() = [Some(8 * MIB); 3];
        home.crash_all();
        home.start_all().await;
        let (user, wire, mut groups) = (scene.resident(&home).await, scene.wire(None), Vec::new());
        for salt in 0..12 {
            // The user plays the owner, the server and the tenure of a group that they make up.
            let (key, id) = (&user.key, user.id);
            let charter =
                Charter { version: RECORD_VERSION, owner: id, server: id, salt: [salt; 16] };
            let genesis = Genesis::sign(key.sign(charter), id, key);
            let mut chain = Chain::found(genesis).unwrap();
            let group = chain.group();
            let _ = user
                .group
                .client()
                .restore(GroupState::from_chain(chain.clone(), &[]))
                .snapshot()
                .await;
            for _ in 1..1024 {
                let record = Record::owner(key.sign(chain.owner_change(id)), key);
                chain = chain.appended(&[record]).unwrap();
            }
            wire.call(
                (&home, 0),
                &Request::Witness { group, chain: chain.part(0, None), statement: None },
            )
            .await;
            groups.push(group);
        }
        sleep(seconds(5)).await;
        home.crash_all();
        home.start_all().await;
        let mut kept = 0;
        for group in groups {
            if let Frame::Chain(part) =
                wire.call((&home, 0), &Request::Chain { group, known: 0, last: None }).await
            {
                kept += part.records.len() as u64;
            }
        }
        // A record takes 1 KiB, by the measure that handoffs are refused by.
        assert!(kept << 10 <= 8 * MIB, "K52: a home with 8 MiB of memory keeps {kept} records");
    });
}

#[test]
#[should_panic(
    expected = "K57: after the ban and the purge, another group's write fails with Full"
)]
fn a_member_who_changes_their_name_without_end_leaves_other_groups_room() {
    run(async {
        let scene = scene_on_disks_of(4).await;
        let (pest, (other, _)) = (scene.member().await, other_group(&scene).await);
        let rename = Content::SetProfile(Profile { name: "x".repeat(64), home: None });
        for _ in 0..16 {
            join_all((0..1024).map(|_| pest.group.write(scene.stream, rename.clone()))).await;
            // A purge brings a checkpoint, so that what counts is history and not the log.
            scene.owner.purge(scene.stream, Vec::from_iter(Some(0..1))).await.unwrap();
            sleep(seconds(30)).await;
        }
        let end = scene.owner.ban(scene.stream, pest.id).await.unwrap().position();
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..end))).await.unwrap();
        sleep(seconds(600)).await;
        // A sixth of the room that there was.
        for _ in 0..10 {
            match other.send_text(other.id().stream(), &"x".repeat(50_000)).await {
                Ok(_) => sleep(seconds(2)).await,
                Err(Error::OutcomeUnknown { cause, .. }) => panic!(
                    "K57: after the ban and the purge, another group's write fails with {cause:?}"
                ),
                Err(error) => panic!("{error}"),
            }
        }
    });
}

#[test]
#[should_panic(expected = "K53: pages on a full link made a join over twice as slow")]
fn pages_give_way_to_a_join_on_a_full_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (pager, wire) = (scene.member().await, scene.wire(None));
        scene.repeat(scene.stream, &"x".repeat(1000), 2000).await;
        let link = Uplink { bits_per_s: Some(10_000_000), ..Uplink::default() };
        scene.world.set_uplink(&scene.first.config.replicas, link);
        let time_a_join = async || {
            let began = Instant::now();
            scene.join(&scene.user()).await;
            began.elapsed()
        };
        let calm = time_a_join().await;
        let page = wire.ask(&pager.key, Operation::Read(whole(scene.stream)));
        let paging = join_all((0..16).map(async |_| {
            let wire = scene.wire(None);
            loop {
                wire.call((&scene.first, 0), &page).await;
            }
        }));
        let beside_pages = tokio::select! {
            _ = paging => unreachable!(),
            took = async { (sleep(seconds(2)).await, time_a_join().await).1 } => took,
        };
        assert!(
            beside_pages < 2 * calm,
            "K53: pages on a full link made a join over twice as slow: {beside_pages:?} for {calm:?}"
        );
    });
}
