//! A server says when it is safe to switch off, and who is stranded until then.

use guildhall_client::{Options, View};
use guildhall_host::Route;
use guildhall_protocol::{Content, Policy, Profile};
use guildhall_server::peers::{PeerFrame, PeerRequest, TenureId};
use guildhall_server::{Dependents, Retirement};

use crate::harness::*;
use crate::reachable::moves::restored;

async fn retirement(site: &Site) -> Retirement {
    site.server(0).retirement().await.unwrap()
}

fn needing(scene: &Scene, members: u64, homes: &[&Site]) -> Retirement {
    let named = Vec::from_iter(homes.iter().map(|home| home.hint()));
    let dependents =
        Dependents { members, untold_homes: named.len() as u64, named, has_homeless: false };
    Retirement { needed: vec![(scene.owner.id(), dependents)], ..Retirement::default() }
}

#[test]
fn a_server_is_needed_until_a_home_that_was_down_throughout_has_been_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        home.crash_all();
        drop(scene.join(&member).await);
        assert_eq!(retirement(&scene.first).await.held, [scene.owner.id()]);

        let _second = scene.hand_off("second").await;
        sleep(seconds(5)).await;
        assert_eq!(retirement(&scene.first).await, needing(&scene, 0, &[&home]));
        // It finds the authority by redirects.
        let _third = scene.hand_off("third").await;
        sleep(seconds(60)).await;
        assert_eq!(retirement(&scene.first).await, needing(&scene, 0, &[&home]));

        home.start_all().await;
        sleep(seconds(300)).await;
        assert_eq!(retirement(&scene.first).await, Retirement::default());
        scene.first.crash_all();
        let (_device, group) = restored(&scene, &member, Some(&home));
        assert_eq!(group.send_text(scene.stream, "back").await.unwrap().header().tenure, 2);
    });
}

#[test]
fn a_server_is_needed_while_it_is_a_members_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let members = [scene.resident(&scene.first).await, scene.resident(&home).await];
        for member in &members {
            drop(scene.join(member).await);
        }
        let _second = scene.hand_off("second").await;
        sleep(seconds(5)).await;
        for (site, member) in [&scene.first, &home].into_iter().zip(&members) {
            assert_eq!(retirement(site).await, needing(&scene, 1, &[]));
            member
                .group
                .write(scene.stream, Content::SetProfile(Profile::default()))
                .await
                .unwrap();
            let homeless = (scene.owner.id(), Dependents { has_homeless: true, ..<_>::default() });
            let needed = Vec::from_iter((site.key() == scene.first.key()).then_some(homeless));
            assert_eq!(retirement(site).await, Retirement { needed, ..<_>::default() });
        }
    });
}

#[test]
fn a_group_whose_authority_is_silent_is_not_taken_for_safe() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.hand_off("second").await;
        sleep(seconds(5)).await;
        second.crash_all();
        let unanswered = retirement(&scene.first).await.unanswered;
        assert_eq!(unanswered, [(scene.owner.id(), second.key())]);
    });
}

#[test]
fn a_former_authority_hears_only_of_homes_that_it_knew_and_a_stranger_of_none() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (early, late) = (scene.home("early").await, scene.home("late").await);
        let join_around = async |home: &Site| {
            let options = Options { home: Some(home.hint()), direct: true, ..Options::default() };
            let member = scene.device(&scene.resident(home).await.key, options);
            home.crash_all();
            member.group.join(&scene.link, &View::default()).await.unwrap();
        };
        join_around(&early).await;
        let second = scene.hand_off("second").await;
        join_around(&late).await;
        sleep(seconds(5)).await;
        assert_eq!(retirement(&scene.first).await, needing(&scene, 0, &[&early]));
        let tenure = TenureId { group: scene.owner.id(), number: 1 };
        let (stranger, request) =
            (scene.wire(Some(key_of("stranger").public())), PeerRequest::Dependents { tenure });
        let answer = stranger.raw((&second, 0), Route::Server, request.to_bytes()).await;
        assert_eq!(answer, PeerFrame::Dependents(Dependents::default()).to_bytes());
    });
}

#[test]
fn a_restored_home_hears_again_of_a_group_that_was_joined_after_its_backup() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (member, keeper) =
            (scene.resident(&home).await, Keeper::new(&scene.world, "kept", &home));
        keeper.back_up().await.unwrap();
        drop(scene.join(&member).await);
        sleep(seconds(30)).await;
        keeper.restore(&home, &[0]).await;
        sleep(seconds(10)).await;
        assert_eq!(
            retirement(&home).await,
            Retirement { was_restored: true, ..needing(&scene, 1, &[]) }
        );
    });
}

#[test]
fn a_group_that_its_next_server_has_deleted_needs_nobody() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.hand_off("second").await;
        sleep(seconds(10)).await;
        let server = second.server(0);
        let admin = async || server.admin().await.unwrap();
        admin().await.block_group("Guild", Some(String::new())).await.unwrap();
        admin().await.delete_group("Guild", false).await.unwrap();
        assert_eq!(retirement(&scene.first).await, Retirement::default());
    });
}
