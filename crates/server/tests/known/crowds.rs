//! A crowd leaves the other members of its group their part of what they share.

use guildhall_client::Error;
use guildhall_protocol::{Content, Frame, Problem};

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K57: a crowd has used up the room for retracting")]
fn a_member_can_retract_at_a_full_server_whatever_a_crowd_has_been_refused() {
    run(async {
        let scene = scene_on_disks_of(16).await;
        let (author, stream) = (scene.member().await.group, scene.stream);
        let first = author.send_text(stream, "regretted").await.unwrap().position();
        let second = author.send_text(stream, "regretted too").await.unwrap().position();
        let mut crowd = Vec::new();
        for _ in 0..300 {
            crowd.push(scene.member().await);
        }
        let say = async || scene.owner.send_text(stream, &"x".repeat(60_000)).await.is_ok();
        while say().await {
            while say().await {}
            sleep(seconds(10)).await;
        }
        assert!(scene.first.status(0).disk.is_full);
        author.retract(stream, first).await.unwrap();

        let wire = scene.wire(None);
        let ranges = Vec::from_iter((1 << 30..).step_by(2).take(256).map(|it| it..it + 1));
        for user in &crowd {
            let mut is_used_up = true;
            for replica in scene.first.replicas() {
                let purge =
                    wire.entry(&user.key, stream, Content::Purge { ranges: ranges.clone() });
                let answer = wire.call((&scene.first, replica), &wire.submit(vec![purge])).await;
                is_used_up &= answer == Frame::Problem(Problem::Full);
            }
            // Room comes back within seconds, so the member asks while there is none.
            if is_used_up {
                break;
            }
        }
        let retracted = author.retract(stream, second).await;
        let is_full = match &retracted {
            Err(Error::OutcomeUnknown { cause, .. }) => matches!(**cause, Error::Full { .. }),
            other => matches!(other, Err(Error::Full { .. })),
        };
        assert!(!is_full, "K57: a crowd has used up the room for retracting");
        retracted.unwrap();
    });
}
