//! A server is begun anew while its volumes are not mounted, and a witness knows better.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
fn it_takes_no_group_once_a_witness_has_shown_that_until_its_operator_insists() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        let (site, source) = (&scene.first, scene.site("source").await);
        let found =
            async |at: &Site| scene.owner.client().found(&at.hint(), "Other", Policy::Full).await;
        let other = found(&source).await.unwrap();
        let link = other.invite(&[other.id().stream()], HOUR, None).await.unwrap();
        scene.resident(&home).await.group.client().join(&link, &<_>::default()).await.unwrap();
        site.crash_all();
        site.each(|node| node.disk().wipe());
        site.start_all().await;
        for _ in 0..2 {
            assert!(other.hand_off(&site.hint()).await.is_err());
            sleep(seconds(60)).await;
            site.crash_all();
            site.start_all().await;
        }
        assert!(found(site).await.is_err() && site.statuses().iter().all(|it| it.is_emptied));

        site.server(1).confirm_emptied().await.unwrap();
        sleep(seconds(1)).await;
        other.hand_off(&site.hint()).await.unwrap();
        sleep(seconds(60)).await;
        let receipt = other.send_text(other.id().stream(), "saved").await.unwrap();
        assert!(receipt.header().tenure == 1 && !site.status(0).is_emptied);
    });
}

#[test]
fn so_it_does_if_it_has_taken_a_group_before_it_meets_the_witness() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home) = (&scene.first, scene.home("home").await);
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        site.crash_all();
        site.each(|node| node.disk().wipe());
        sleep(seconds(5)).await;
        site.start_all().await;
        let found = async || scene.owner.client().found(&site.hint(), "Other", Policy::Full).await;
        let early = found().await.unwrap();
        let link = early.invite(&[early.id().stream()], HOUR, None).await.unwrap();
        scene.resident(&home).await.group.client().join(&link, &<_>::default()).await.unwrap();
        sleep(seconds(60)).await;
        assert!(site.statuses().iter().all(|it| it.is_emptied));
        assert!(found().await.is_err());
    });
}
