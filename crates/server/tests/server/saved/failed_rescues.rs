//! A rescue that has failed takes nothing from a server that works.

use futures::{StreamExt, stream};
use guildhall_client::Error;
use guildhall_server::peers::PeerRequest;

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::*;

/// The witness gives its word, but the standby loses its way to the other servers before that arrives.
/// The first server then returns.
async fn after_a_failed_rescue() -> Guarded {
    let it = Guarded::new().await;
    let scene = &it.scene;
    scene.first.crash_all();
    it.home.alter(|called, response| match called.peer_request() {
        Some(PeerRequest::Leases(_)) => {
            response.filter(|_| async { false }).chain(stream::pending()).boxed()
        }
        _ => response,
    });
    let cut_off = async {
        sleep(seconds(2)).await;
        [&it.home, &scene.first].iter().for_each(|site| part(scene, &it.standby, site));
        it.home.alter(|_, response| response);
    };
    assert!(matches!(
        tokio::join!(scene.owner.rescue(None), cut_off).0,
        Err(Error::Stopped { .. })
    ));
    scene.first.start_all().await;
    it
}

async fn assert_goes_on(it: &Guarded) {
    it.scene.world.heal();
    sleep(seconds(120)).await;
    for group in [&it.scene.owner, &it.member.group] {
        assert_eq!(group.send_text(it.scene.stream, "as before").await.unwrap().header().tenure, 0);
    }
}

async fn has_text(it: &Guarded, text: &str) -> bool {
    texts(&history(&it.member.group, it.scene.stream).await).iter().any(|it| it == text)
}

#[test]
fn a_rescue_that_failed_leaves_a_standby_that_can_rescue_later() {
    run(async {
        let it = after_a_failed_rescue().await;
        assert_goes_on(&it).await;
        sleep(seconds(2)).await;
        it.rescue().await;
        assert!(has_text(&it, "as before").await);
    });
}

#[test]
fn a_rescue_that_failed_does_nothing_once_its_standby_is_dismissed() {
    run(async {
        let it = after_a_failed_rescue().await;
        it.standby.each(|node| it.scene.world.cut("owner:0", node.address()));
        it.scene.owner.set_standby(None).await.unwrap();
        assert_goes_on(&it).await;
        assert!(it.standby.status(0).unsettled.is_empty());
    });
}

#[test]
fn a_rescue_that_failed_does_nothing_if_only_a_witness_has_heard_that_the_server_is_back() {
    run(async {
        let it = after_a_failed_rescue().await;
        sleep(seconds(20)).await;
        it.scene.world.heal();
        part(&it.scene, &it.standby, &it.scene.first);
        sleep(seconds(120)).await;
        assert_goes_on(&it).await;
    });
}

/// K926
#[test]
fn a_rescue_that_failed_stays_undone_when_a_witness_returns_with_its_word() {
    run(async {
        let it = after_a_failed_rescue().await;
        it.home.crash_all();
        it.scene.world.heal();
        it.scene.say("meanwhile").await;
        sleep(seconds(60)).await;
        it.home.start_all().await;
        assert_goes_on(&it).await;
        assert!(it.standby.status(0).groups == 0 && has_text(&it, "meanwhile").await);
    });
}

#[test]
fn the_operator_cannot_use_the_order_of_an_earlier_outage() {
    run(async {
        let it = Guarded::new().await;
        let isolate = || [&it.scene.first, &it.home].map(|site| part(&it.scene, &it.standby, site));
        isolate();
        assert!(matches!(it.scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
        assert_goes_on(&it).await;
        isolate();
        it.standby.server(0).reopen(true).await.unwrap();
        assert_eq!(it.standby.status(0).groups, 0);
        it.standby.server(0).reopen_group(it.scene.owner.id(), true).await.unwrap();
        it.standby.server(0).rescue(it.scene.first.key(), true).await.unwrap();
        assert_eq!(it.standby.status(0).groups, 0);
    });
}
