//! Rates, which no root covers, so that two servers may count differently.

use guildhall_protocol::{Content, Policy};

use super::one;
use crate::harness::*;

#[test]
fn a_purge_of_what_is_recent_never_counts_as_old() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (owner, heir) = (&scene.owner, scene.member().await);
        let circle = scene.circle(&[&heir]).await;
        let last = scene.repeat(circle, "fresh", 1300).await;
        let purge = |range| Content::Purge { ranges: one(range) };
        let all_land = async |contents: Vec<Content>| {
            let mut entries = Vec::new();
            for content in contents {
                entries.push(owner.sign(circle, content).await.unwrap());
            }
            owner.submit(entries).await.unwrap().results().iter().for_each(|it| _ = it.unwrap());
        };
        // They are still the owner when these arrive.
        let passing = Content::PassOwnership { user: heir.id, record: None };
        all_land(vec![passing, purge(10..610), purge(610..1210)]).await;
        // And what these cite is not there yet.
        let purges = vec![purge(last + 4..last + 204); 6];
        all_land([vec![text("fresh"); 200], purges].concat()).await;
    });
}
