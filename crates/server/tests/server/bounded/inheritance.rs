//! What a server stored before it had shares of memory and disk stops none of its groups.

use std::path::Path;

use guildhall_protocol::Policy;

use crate::bounded::disk_shares::{checkpoint, scene_on_disks_of};
use crate::bounded::growth::{are_taken, circles, other_group, shrink};
use crate::harness::*;

const MIB: u64 = 1 << 20;

/// Stops the server, and leaves its files as those of a release that had no shares.
fn forget_shares(site: &Site) {
    site.crash_all();
    site.each(|node| {
        let (disk, directory) = (node.disk().mount(), Path::new("/data"));
        let names = disk.list(directory).unwrap().into_iter();
        for name in names.filter(|name| name.starts_with("inherited-")) {
            disk.remove(&directory.join(name)).unwrap();
        }
        disk.sync_dir(directory).unwrap();
    });
}

#[test]
fn groups_that_had_most_of_the_memory_go_on_and_no_restart_gives_them_more() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire) = (&scene.first, scene.wire(None));
        let (other, member) = (other_group(&scene).await, scene.member().await);
        let is_taken = async |count| are_taken(&scene, circles(&wire, &member, count)).await;
        for _ in 0..3 {
            assert!(is_taken(200).await);
        }
        forget_shares(site);
        shrink(site, 8 * MIB).await;
        for _ in 0..2 {
            scene.say("the large group talks").await;
            scene.join(&scene.user()).await;
            other.create_circle("the small one grows", Policy::Full).await.unwrap();
            sleep(seconds(5)).await;
            site.crash_all();
            site.start_all().await;
        }

        let (mut rounds, mut held) = ([0; 6], Vec::new());
        for (round, made) in rounds.iter_mut().enumerate() {
            while is_taken(1).await {
                *made += 1;
            }
            held.push(site.status(0).group_memory_bytes);
            site.crash(round % 3);
            site.node(round % 3).disk().wipe();
            site.start_all().await;
            sleep(seconds(30)).await;
            site.crash_all();
            site.start_all().await;
        }
        assert!((MIB / 4..MIB).contains(&(rounds[0] * (8 << 10))), "{rounds:?}");
        // Room comes only as the group holds less, as when the retries of the first 600 lapse.
        // A refusal then begins anywhere within a sixty-fourth of the memory.
        assert!(held.iter().all(|it| *it < held[0] + MIB / 8), "{held:?}");
        assert!(rounds[1..].iter().sum::<u64>() < 80 && rounds[5] == 0, "{rounds:?}");
        while is_taken(1).await {}
        let full = site.status(0).full_groups;
        assert!(matches!(&full[..], [it] if it.group == scene.owner.id() && it.share == "memory"));
        scene.say("it still talks").await;
        other.create_circle("and the other still grows", Policy::Full).await.unwrap();
    });
}

#[test]
fn a_group_that_had_most_of_the_disk_goes_on_beside_another() {
    run(async {
        let scene = scene_on_disks_of(128).await;
        let (site, other) = (&scene.first, other_group(&scene).await);
        scene.repeat(scene.stream, &"x".repeat(60_000), 400).await;
        checkpoint(&scene).await;
        forget_shares(site);
        // A quarter is the reserve, and a tenth of the rest is free.
        let space = site.node(0).disk().mount().space(Path::new("/")).unwrap();
        let ballast = site.back_up()[0].files[Path::new("/data/ballast")].len() as u64;
        let capacity = (space.total_bytes - space.free_bytes - ballast) * 40 / 27;
        site.each(|node| node.disk().set_capacity("/", capacity));
        site.start_all().await;
        sleep(seconds(5)).await;
        assert!(site.statuses().iter().all(|status| !status.disk.is_full));
        scene.say("the large group talks").await;
        scene.join(&scene.user()).await;
        other.send_text(other.id().stream(), "so does the small one").await.unwrap();
    });
}
