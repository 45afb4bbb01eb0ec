//! A loss comes between two requests of one call, or between a device's repeats.

use guildhall_client::{Fault, Options, View};
use guildhall_protocol::{Content, Policy, Window};

use super::losses::{back_up, reopened, witnessed};
use crate::harness::*;

/// Stops `call` after `runs_for`, as a suspended device would, until `meanwhile` has ended.
/// Returns nothing if the call ended sooner.
async fn suspended<T>(
    call: impl Future<Output = T>,
    runs_for: Duration,
    meanwhile: impl Future<Output = ()>,
) -> Option<T> {
    let mut call = Box::pin(call);
    timeout(runs_for, &mut call).await.err()?;
    meanwhile.await;
    Some(call.await)
}

/// One whose calls outlast a restore.
async fn patient_member(scene: &Scene) -> User {
    let options =
        Options { time_limit: seconds(100), outage_limit: seconds(100), ..Options::default() };
    let user = scene.device(&key_of("patient"), options);
    scene.join(&user).await;
    user
}

#[test]
fn a_loss_between_an_answer_and_the_reads_that_check_it_accuses_nobody() {
    let is_interrupted = |after_ms: &u64| {
        let runs_for = ms(*after_ms);
        run(async move {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (site, home) = (&scene.first, scene.home("home").await);
            scene.join(&scene.resident(&home).await).await;
            let User { group, node, .. } = &patient_member(&scene).await;
            catch_up(&mut group.resume(&View::default()).await.unwrap()).await;
            // A gap that no snapshot holds. It is read under that snapshot's head, which the loss takes.
            scene.repeat(scene.stream, &"long ".repeat(1000), 40).await;
            let backup = back_up(site).await;
            // Its receipt is checked by a request of its own, between the page and the floor.
            group.send_text(scene.stream, "taken").await.unwrap();
            scene.say("taken too").await;
            let read = group.read(scene.stream, Window::From { start: 0, count: 0 });
            let resume = async {
                let session = group.resume(&View::default()).await;
                // The application has yet to ask for its first event.
                sleep(ms(10)).await;
                session
            };
            let read = futures::future::try_join(read, resume);
            let lose = async {
                node.pause();
                site.restore(&backup).await;
                reopened(site).await;
                node.resume();
                group.locate().await.unwrap();
            };
            let Some(reading) = suspended(read, runs_for, lose).await else { return false };
            let (reading, mut session) = reading.unwrap();
            assert!(reading.page.is_empty());
            reach(&mut session, scene.stream, scene.say("later").await).await;
            for incident in group.take_incidents() {
                assert!(
                    !matches!(incident.fault, Fault::Lied(_) | Fault::Forked(_)),
                    "{incident:?}"
                );
            }
            true
        })
    };
    assert!((1..).step_by(2).take_while(is_interrupted).count() > 3);
}

#[test]
fn a_commit_that_a_later_backup_brings_back_during_its_repeat_is_listed_when_it_is_lost_again() {
    let is_interrupted = |after_ms: &u64| {
        let runs_for = ms(*after_ms);
        run(async move {
            let (scene, _home, _witness) = witnessed().await;
            let (site, User { group, node, .. }) = (&scene.first, &patient_member(&scene).await);
            let earlier = back_up(site).await;
            group.send_text(scene.stream, "once").await.unwrap();
            let later = back_up(site).await;
            let go_back_to = async |backup| {
                node.pause();
                site.restore(backup).await;
                reopened(site).await;
                node.resume();
            };
            let lost = async || {
                group.snapshot().await.unwrap();
                <[_; 1]>::try_from(group.lost()).expect("one commit is listed")
            };
            go_back_to(&earlier).await;
            let [first] = lost().await;
            let Some(repeated) =
                suspended(group.repeat(&first), runs_for, go_back_to(&later)).await
            else {
                return false;
            };
            repeated.unwrap();
            assert_eq!(texts(&history(group, scene.stream).await), ["once"]);
            go_back_to(&earlier).await;
            let [second] = lost().await;
            group.repeat(&second).await.unwrap().unwrap();
            assert_eq!(texts(&history(group, scene.stream).await), ["once"]);
            true
        })
    };
    assert!((0..).step_by(2).take_while(is_interrupted).count() > 1);
}

#[test]
fn one_device_repeats_its_purge_and_then_the_rest_in_order_across_two_losses() {
    run(async {
        let (scene, _home, _witness) = witnessed().await;
        let (site, stream, owner) = (&scene.first, scene.stream, &scene.owner);
        let (rude, secret) = (scene.member().await, scene.say("to be purged").await);
        let backup = back_up(site).await;
        scene.say("after the backup").await;
        owner.ban(stream, rude.id).await.unwrap();
        owner.purge(stream, Vec::from([secret..secret + 1; 1])).await.unwrap();
        site.restore(&backup).await;
        reopened(site).await;
        super::repeats::repeat_all(owner).await.unwrap();
        scene.say("after the first loss").await;
        site.restore(&backup).await;
        let base = reopened(site).await;

        owner.snapshot().await.unwrap();
        assert_eq!(owner.lost().len(), 3);
        for lost in owner.lost() {
            owner.repeat(&lost).await.unwrap();
        }
        assert_eq!(owner.lost(), []);
        let commits = history(owner, stream).await;
        assert_eq!(texts(&commits), ["after the backup", "after the first loss"]);
        let since = commits.iter().filter(|it| it.position() > base);
        let contents = Vec::from_iter(since.map(|it| &it.entry().unwrap().content));
        use Content::*;
        assert!(
            matches!(
                contents[..],
                [
                    Loss { .. },
                    Jump { .. },
                    Purge { .. },
                    Message { .. },
                    Ban { .. },
                    Message { .. }
                ]
            ),
            "{contents:?}"
        );
    });
}
