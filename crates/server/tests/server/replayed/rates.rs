//! Rates, which no root covers, so that two servers may count differently.

use guildhall_protocol::{Content, Policy, Refusal};

use super::one;
use crate::harness::*;

#[test]
fn a_purge_of_what_is_recent_counts_as_old_only_if_it_may_take_a_seniors_text() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (owner, heir) = (&scene.owner, scene.member().await);
        let circle = scene.circle(&[&heir]).await;
        let last = scene.repeat(circle, "fresh", 1300).await;
        let purge = |range| Content::Purge { ranges: one(range) };
        let refusals = async |contents: Vec<Content>| {
            let mut entries = Vec::new();
            for content in contents {
                entries.push(owner.sign(circle, content).await.unwrap());
            }
            let verdicts = owner.submit(entries).await.unwrap();
            let results = verdicts.results().iter().enumerate();
            Vec::from_iter(results.filter_map(|(at, it)| Some((at, it.err()?))))
        };
        // They are still the owner when these arrive.
        let passing = Content::PassOwnership { user: heir.id, record: None };
        assert_eq!(refusals(vec![passing, purge(10..610), purge(610..1210)]).await, []);
        // What these cite is not there yet, and turns out to be a senior's. The day had not begun, so five fit.
        let purges = vec![purge(last + 4..last + 204); 6];
        let refused = refusals([vec![text("fresh"); 200], purges].concat()).await;
        assert_eq!(refused, [(205, Refusal::Guarded)]);
        // A newcomer's texts are still free.
        let start = heir.group.send_text(circle, "first").await.unwrap().position();
        for _ in 1..200 {
            heir.group.send_text(circle, "fresh").await.unwrap();
        }
        assert_eq!(refusals(vec![purge(start..start + 200); 6]).await, []);
        scene.audit().await;
    });
}
