//! A standby: naming it, what it keeps, a handoff to it, and a rescue.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_client::{Error, Options};
use guildhall_flow::LEASE_END;
use guildhall_protocol::*;
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest};
use guildhall_server::{Doubt, Reopening};

use crate::harness::*;
use crate::stage::*;

/// The least position after a loss.
pub const ONE: u64 = 1 << 40;

/// A group with a standby that is whole, and a member whose home is a witness.
pub struct Guarded {
    pub scene: Scene,
    pub standby: Site,
    pub member: User,
    pub home: Site,
}

impl Guarded {
    pub async fn new() -> Self {
        let scene = Scene::new(Policy::Full).await;
        let (home, standby) = (scene.home("home").await, scene.site("standby").await);
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        scene.chatter(200).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(2)).await;
        assert!(standby.is_in_phase("standby: following"));
        Self { scene, standby, member, home }
    }

    pub async fn lag_s(&self) -> Option<u64> {
        self.scene.owner.standby().await.unwrap().unwrap().lag.map(|lag| lag.as_secs())
    }

    /// Has the source send no early cuts, as if all had come in one second that it cannot divide.
    pub fn ask_for_no_cuts(&self) {
        let alter = |frame: Bytes| match Heard::from_prefixed(&frame) {
            Some(Heard::Peer(mut answer)) => {
                if let PeerFrame::Following { is_whole, .. }
                | PeerFrame::Accepted { is_whole, .. } = &mut answer
                {
                    *is_whole = false;
                }
                answer.to_bytes()
            }
            _ => frame,
        };
        self.standby.alter(move |called, response| match called.peer_request() {
            Some(PeerRequest::Follow { .. } | PeerRequest::Offer { .. }) => {
                response.map(alter).boxed()
            }
            _ => response,
        });
    }

    /// Destroys the first server, and rescues the group.
    pub async fn rescue(&self) -> Tenure {
        self.scene.first.crash_all();
        let tenure = self.scene.owner.rescue(None).await.unwrap();
        assert_eq!((tenure.server, tenure.copied.is_some()), (self.standby.key(), true));
        assert!(self.scene.say("rescued").await > ONE);
        self.scene.audit().await;
        tenure
    }
}

async fn notices(scene: &Scene) -> Vec<Option<PublicKey>> {
    let commits = history(&scene.owner, scene.stream).await;
    let notice = |content: &Content| match content {
        Content::Standby(hint) => Some(hint.as_ref().map(|it| it.server)),
        _ => None,
    };
    commits.iter().filter_map(|commit| notice(&commit.entry()?.content)).collect()
}

#[test]
fn a_rescue_takes_seconds_and_loses_only_the_last_moment() {
    run(async {
        let it = Guarded::new().await;
        let (scene, member) = (&it.scene, &it.member.group);
        let hidden = member.create_circle("hidden", Policy::Full).await.unwrap();
        member.send_text(hidden, "kept").await.unwrap();
        // The lag that is shown goes by the group-wide stream and a slow timer, to hide the circles.
        scene.say("seen").await;
        sleep(ms(500)).await;
        assert!(it.lag_s().await <= Some(1));
        part(scene, &scene.first, &it.standby);
        let lost = member.send_text(hidden, "lost").await.unwrap().position();

        scene.first.each(|node| node.pause());
        let tenure =
            timeout(LEASE_END + seconds(3), scene.owner.rescue(None)).await.unwrap().unwrap();
        assert_eq!(
            (tenure.number, tenure.copied.is_some(), tenure.server),
            (1, true, it.standby.key())
        );
        assert_eq!(scene.owner.rescue(None).await, Ok(tenure));
        assert_eq!(scene.owner.standby().await, Ok(None));

        assert!(member.send_text(hidden, "after").await.unwrap().position() > ONE);
        assert_eq!(texts(&history(member, hidden).await), ["kept", "after"]);
        member.snapshot().await.unwrap();
        assert_eq!(Vec::from_iter(member.lost().iter().map(|it| it.position)), [lost]);
        scene.audit().await;
    });
}

#[test]
fn an_old_authority_that_keeps_running_stands_down_when_it_hears() {
    run(async {
        let it = Guarded::new().await;
        let (scene, stray) = (&it.scene, it.scene.member().await.group);
        sleep(seconds(1)).await;
        part(scene, &scene.first, &it.standby);
        part(scene, &scene.first, &it.home);
        let lost = stray.send_text(scene.stream, "unsaved").await.unwrap().position();
        scene.owner.rescue(None).await.unwrap();
        assert!(lost < ONE && scene.say("after").await > ONE);
        scene.world.heal();
        within(seconds(60), "it stands down", || scene.first.status(0).groups == 0).await;
        stray.snapshot().await.unwrap();
        assert_eq!(Vec::from_iter(stray.lost().iter().map(|it| it.position)), [lost]);
    });
}

#[test]
fn members_are_told_of_each_appointment_and_a_dismissed_standby_erases_its_copy() {
    run(async {
        let it = Guarded::new().await;
        let (scene, next) = (&it.scene, it.scene.site("next").await);
        scene.say("a secret of the group").await;
        for _ in 0..2 {
            scene.owner.set_standby(Some(&next.hint())).await.unwrap();
        }
        within(seconds(30), "the first erases", || !it.standby.is_in_phase("")).await;
        within(seconds(5), "the next follows", || next.is_in_phase("standby: following")).await;
        next.crash_all();
        scene.owner.set_standby(None).await.unwrap();
        let _third = scene.hand_off("third").await;
        next.start_all().await;
        let is_erased = || next.files_with(b"a secret of the group").is_empty();
        assert!(!is_erased() && comes_true(seconds(400), is_erased).await);
        assert_eq!(notices(scene).await, [Some(it.standby.key()), Some(next.key()), None]);
        let refused = scene.owner.rescue(Some(&next.hint())).await;
        assert_eq!(refused, Err(Refusal::NoSuchTarget.into()));
    });
}

#[test]
fn a_server_that_cannot_govern_or_is_down_is_not_named_and_gets_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (small, down) = (scene.home("small").await, scene.site("down").await);
        down.crash_all();
        for site in [&small, &down] {
            let declined = Error::Declined { server: site.key(), problem: Problem::NotAllowed };
            assert_eq!(scene.owner.set_standby(Some(&site.hint())).await, Err(declined));
        }
        assert!(scene.owner.set_standby(Some(&scene.first.hint())).await.is_err());
        let refused = scene.member().await.group.set_standby(Some(&down.hint())).await;
        assert_eq!(refused, Err(Refusal::NotAllowed.into()));
        assert!(notices(&scene).await.is_empty() && !small.is_in_phase(""));
    });
}

#[test]
fn a_dead_standby_delays_nothing_and_catches_up_with_purges_and_erased_circles() {
    run(async {
        let it = Guarded::new().await;
        let (scene, member) = (&it.scene, &it.member.group);
        let brief = member.create_circle("brief", Policy::Full).await.unwrap();
        member.send_text(brief, "text of a brief circle").await.unwrap();
        let purged = scene.say("text to be purged").await;
        sleep(seconds(1)).await;
        it.standby.crash_all();

        let began = Instant::now();
        scene.owner.purge(scene.stream, vec![purged..purged + 1; 1]).await.unwrap();
        member.leave(brief).await.unwrap();
        assert!(began.elapsed() < ms(100));
        sleep(seconds(360)).await;
        assert!(scene.first.files_with(b"text of a brief circle").is_empty());
        sleep(seconds(540)).await;
        it.standby.start_all().await;
        for text in ["text of a brief circle", "text to be purged"] {
            within(seconds(60), text, || it.standby.files_with(text.as_bytes()).is_empty()).await;
        }
        assert!(it.lag_s().await <= Some(10));
        it.rescue().await;
    });
}

#[test]
fn what_shows_a_circles_end_is_kept_until_the_standby_has_seen_it_or_is_dismissed() {
    const NAME: &str = "name of a brief circle";
    for meanwhile in ["nothing", "a restart", "a handoff", "a dismissal"] {
        run(async {
            let it = Guarded::new().await;
            let (scene, member) = (&it.scene, &it.member.group);
            let brief = member.create_circle(NAME, Policy::Full).await.unwrap();
            member.send_text(brief, "early").await.unwrap();
            sleep(seconds(1)).await;
            it.standby.crash_all();
            member.send_text(brief, "late").await.unwrap();
            member.leave(brief).await.unwrap();
            sleep(seconds(900)).await;
            let has_it = |site: &Site| {
                [NAME.as_bytes(), &brief.0].iter().any(|it| !site.files_with(it).is_empty())
            };
            assert!(has_it(&scene.first) && has_it(&it.standby));

            let mut second = None;
            match meanwhile {
                "a restart" => {
                    scene.first.crash_all();
                    scene.first.start_all().await;
                }
                "a handoff" => second = Some(scene.hand_off("second").await),
                "a dismissal" => {
                    scene.owner.set_standby(None).await.unwrap();
                    within(seconds(60), "it is erased", || !has_it(&scene.first)).await;
                }
                _ => {}
            }
            it.standby.start_all().await;
            scene.owner.set_standby(Some(&it.standby.hint())).await.unwrap();
            let source = second.as_ref().unwrap_or(&scene.first);
            within(seconds(90), meanwhile, || !has_it(source) && !has_it(&it.standby)).await;
            assert!(it.lag_s().await.unwrap() <= 10);
            source.crash_all();
            it.rescue().await;
        });
    }
}

#[test]
fn a_standby_that_goes_on_from_old_copies_of_its_disks_catches_up_with_an_erased_circle() {
    run(async {
        let it = Guarded::new().await;
        let brief = it.member.group.create_circle("brief circle", Policy::Full).await.unwrap();
        sleep(seconds(1)).await;
        let copies = Vec::from_iter(it.standby.back_up().into_iter().map(|image| image.copied()));
        it.member.group.leave(brief).await.unwrap();
        let is_erased = || it.standby.files_with(b"brief circle").is_empty();
        sleep(seconds(400)).await;
        assert!(is_erased());
        it.standby.crash_all();
        for replica in it.standby.replicas() {
            it.standby.node(replica).disk().restore(&copies[replica]);
            it.standby.start(replica).await;
        }
        sleep(seconds(5)).await;
        it.standby.replicas().for_each(|replica| it.standby.server(replica).settle(Doubt::Copies));
        assert!(!is_erased() && comes_true(seconds(60), is_erased).await);
        assert!(it.lag_s().await.unwrap() <= 10);
        it.rescue().await;
    });
}

#[test]
fn a_handoff_to_the_standby_sends_no_history_again_and_ends_the_appointment() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        scene.repeat(scene.stream, &"x".repeat(4000), 500).await;
        sleep(seconds(2)).await;
        let (meter, began) = (it.standby.meter(), Instant::now());
        let tenure = scene.owner.move_to(&it.standby.hint()).await.unwrap();
        assert!(began.elapsed() < seconds(1) && meter.bytes_since(began, |_| true) < 100_000);
        assert_eq!((tenure.number, tenure.loss), (1, 0));
        assert_eq!(scene.owner.standby().await, Ok(None));
        sleep(seconds(30)).await;
        it.standby.crash_all();
        it.standby.start_all().await;
        assert!(scene.say("after").await < ONE && !it.standby.is_in_phase(""));
        scene.audit().await;
    });
}

#[test]
fn a_source_that_is_lost_at_any_step_of_a_handoff_to_the_standby_leaves_a_rescue() {
    for (at_source, phase) in [(false, "receiving"), (false, "promised"), (true, "released")] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            let far = guildhall_testhost::Uplink { delay: ms(40), ..Default::default() };
            scene.world.set_uplink(&scene.first.config.replicas, far);
            let wait = order(scene, &it.standby);
            while !if at_source { &scene.first } else { &it.standby }.is_in_phase(phase) {
                sleep(ms(1)).await;
            }
            part(scene, &scene.first, &it.standby);
            scene.first.crash_all();
            assert!(timeout(seconds(60), wait).await.unwrap().unwrap().is_err());
            sleep(HOUR).await;
            it.rescue().await;
        });
    }
}

#[test]
fn it_follows_the_next_authority_with_the_copy_that_it_has_also_through_restarts() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        scene.repeat(scene.stream, &"x".repeat(4000), 500).await;
        sleep(seconds(2)).await;
        let (meter, began) = (it.standby.meter(), Instant::now());
        let second = scene.hand_off("second").await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let last = scene.say("at the second").await;
        scene.owner.purge(scene.stream, vec![last - 9..last - 8; 1]).await.unwrap();
        sleep(seconds(30)).await;
        assert!(meter.bytes_since(began, |_| true) < 200_000);
        it.standby.crash_all();
        it.standby.start_all().await;
        second.crash_all();
        assert_eq!(it.rescue().await.number, 3);
        assert!(
            texts(&history(&scene.owner, scene.stream).await).contains(&"at the second".into())
        );
    });
}

#[test]
fn it_goes_on_following_after_a_record_that_is_not_about_it() {
    for passes_ownership in [false, true] {
        run(async {
            let it = Guarded::new().await;
            let (scene, heir) = (&it.scene, &it.member.group);
            if passes_ownership {
                scene.owner.pass_ownership(scene.stream, heir.client().user()).await.unwrap();
            } else {
                scene.owner.set_standing_order(false).await.unwrap();
            }
            scene.say("after the record").await;
            sleep(seconds(1)).await;
            scene.first.crash_all();
            let owner = if passes_ownership { heir } else { &scene.owner };
            owner.rescue(Some(&it.standby.hint())).await.unwrap();
            let said = texts(&history(owner, scene.stream).await);
            assert!(said.contains(&"after the record".into()));
        });
    }
}

#[test]
fn a_standby_that_is_far_behind_a_purge_can_rescue_at_every_moment_of_catching_up() {
    for is_interrupted in [true, false] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            part(scene, &scene.first, &it.standby);
            sleep(seconds(60)).await;
            it.ask_for_no_cuts();
            let topic = scene.owner.set(scene.stream, Setting::Topic("purged".into())).await;
            let purged = topic.unwrap().position();
            let circle = scene.owner.create_circle("other", Policy::Full).await.unwrap();
            scene.repeat(scene.stream, &"x".repeat(20_000), 500).await;
            scene.owner.send_text(circle, "meanwhile").await.unwrap();
            scene.owner.purge(scene.stream, vec![purged..purged + 1; 1]).await.unwrap();
            scene.world.heal();
            let began = Instant::now();
            while !it.standby.is_in_phase("standby: kept") {
                assert!(began.elapsed() < seconds(60));
                sleep(ms(1)).await;
            }
            if is_interrupted {
                scene.first.crash_all();
            }
            sleep(seconds(30)).await;
            assert_eq!(it.standby.is_in_phase("standby: kept"), is_interrupted);
            it.standby.crash_all();
            it.standby.start_all().await;
            it.rescue().await;
            let has_all = history(&scene.owner, scene.stream).await.len() > 700;
            assert!(has_all != is_interrupted && !it.standby.is_in_phase(""));
        });
    }
}

#[test]
fn a_standby_whose_backlog_waits_for_a_purge_can_rescue_at_every_moment_too() {
    for (lost_after_kb, has_all) in [(600, false), (1500, false), (usize::MAX, true)] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            part(scene, &scene.first, &it.standby);
            sleep(seconds(60)).await;
            let purged = scene.say("purged").await;
            scene.repeat(scene.stream, &"x".repeat(4000), 500).await;
            scene.owner.purge(scene.stream, vec![purged..purged + 1; 1]).await.unwrap();
            scene.world.set_uplink(&it.standby.config.replicas, link_of(5_000_000));
            scene.world.heal();
            let (meter, began) = (it.standby.meter(), Instant::now());
            while meter.bytes_since(began, |_| true) / 1000 < lost_after_kb
                && began.elapsed() < seconds(90)
            {
                sleep(ms(5)).await;
            }
            scene.first.crash_all();
            sleep(seconds(30)).await;
            it.standby.crash_all();
            it.standby.start_all().await;
            it.rescue().await;
            assert_eq!(history(&scene.owner, scene.stream).await.len() > 700, has_all);
        });
    }
}

#[test]
fn a_rescue_at_any_moment_of_a_long_catch_up_keeps_the_cause_of_each_commit() {
    const ROUNDS: usize = 40;
    // The source is lost after so much of the catch-up. The standby restarts in the middle of the last.
    for (lost_after_mb, restarts) in [(1, false), (5, false), (11, false), (5, true)] {
        run(async {
            let it = Guarded::new().await;
            let (scene, circle) = (&it.scene, it.scene.circle(&[]).await);
            sleep(seconds(1)).await;
            part(scene, &scene.first, &it.standby);
            for _ in 0..ROUNDS {
                scene.owner.send_text(circle, "cause").await.unwrap();
                scene.repeat(scene.stream, &"x".repeat(50_000), 6).await;
                scene.say("effect").await;
                sleep(seconds(1)).await;
            }
            scene.world.set_uplink(&it.standby.config.replicas, link_of(50_000_000));
            scene.world.heal();
            let (meter, began) = (it.standby.meter(), Instant::now());
            while meter.bytes_since(began, |_| true) < lost_after_mb * 1_000_000 {
                assert!(
                    began.elapsed() < seconds(60) && it.standby.is_in_phase("standby: following")
                );
                sleep(ms(5)).await;
            }
            if restarts {
                part(scene, &scene.first, &it.standby);
                it.standby.settle().await;
                it.standby.crash_all();
                scene.world.heal();
                it.standby.start_all().await;
                sleep(seconds(60)).await;
            }
            it.rescue().await;
            let count = async |stream, text: &str| {
                texts(&history(&scene.owner, stream).await).iter().filter(|it| *it == text).count()
            };
            let (causes, effects) =
                (count(circle, "cause").await, count(scene.stream, "effect").await);
            assert!((effects..=effects + 1).contains(&causes), "{causes} causes of {effects}");
            assert_eq!((effects > 0, effects == ROUNDS), (lost_after_mb > 1, restarts));
        });
    }
}

#[test]
fn it_signs_no_rescue_before_its_copy_is_whole_and_tells_only_the_owner_when_that_is() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.repeat(scene.stream, &"x".repeat(4000), 500).await;
        let slow = guildhall_testhost::Uplink { delay: ms(200), ..Default::default() };
        scene.world.set_uplink(&scene.first.config.replicas, slow);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        within(seconds(5), "it begins", || standby.is_in_phase("standby: receiving")).await;
        scene.first.crash_all();

        let chain = scene.owner.chain().unwrap();
        let (server, stranger) = (standby.key(), key_of("stranger"));
        let word = Endorsement { server, group: chain.group(), chain: chain.part(0, None) };
        let order = stranger.sign(chain.loss_order(server));
        let requests = [
            Request::Lag { clock: 0, word: stranger.sign(word), cosignature: None },
            reopening(chain.part(0, None), order, CopyChoice::Rescue),
        ];
        let probe = async || {
            for request in &requests {
                let answer = scene.wire(None).call((&standby, 0), request).await;
                assert_eq!(answer, Frame::Problem(Problem::NotAllowed));
            }
            scene.owner.standby().await.unwrap().unwrap().lag
        };
        assert_eq!(probe().await, None);
        let declined = Error::Declined { server, problem: Problem::NotAllowed };
        assert_eq!(scene.owner.rescue(None).await, Err(declined));
        scene.first.start_all().await;
        sleep(seconds(60)).await;
        assert!(probe().await.is_some());
        // The order that it could not carry out is not kept for its operator.
        assert_eq!(standby.server(0).reopen(true).await, Ok(vec![]));
    });
}

#[test]
fn with_no_witness_a_rescue_waits_for_the_owners_risk() {
    run(async {
        let it = Guarded::new().await;
        it.scene.first.crash_all();
        it.home.crash_all();
        assert_eq!(it.standby.server(0).reopen(true).await, Ok(vec![]));
        let stopped = Error::Stopped { server: it.standby.key() };
        assert_eq!(it.scene.owner.rescue(None).await, Err(stopped));
        let outcomes = it.standby.server(0).reopen_group(it.scene.owner.id(), true).await.unwrap();
        assert_eq!(outcomes, []);
        it.scene.owner.rescue_risking_fork(None).await.unwrap();
        it.rescue().await;
    });
}

#[test]
fn a_former_owner_gets_no_rescue_and_a_new_one_finds_the_standby_by_herself() {
    run(async {
        let it = Guarded::new().await;
        let (scene, heir) = (&it.scene, &it.member.group);
        let former = scene.device(&key_of("owner"), Options::default()).group;
        let chain = former.locate().await.unwrap();
        part(scene, &scene.first, &it.standby);
        scene.owner.pass_ownership(scene.stream, heir.client().user()).await.unwrap();
        heir.locate().await.unwrap();
        assert!(heir.standby().await.unwrap().is_some());
        scene.first.crash_all();

        let order = key_of("owner").sign(chain.loss_order(it.standby.key()));
        let request = reopening(chain.part(0, None), order, CopyChoice::Rescue);
        scene.wire(None).call((&it.standby, 0), &request).await;
        let refused = former.rescue(Some(&it.standby.hint())).await;
        assert_eq!((refused, it.standby.status(0).groups), (Err(Refusal::NotAllowed.into()), 0));
        assert_eq!(heir.rescue(None).await.unwrap().owner, heir.client().user());
        assert_eq!(heir.snapshot().await.unwrap().streams()[0].member().role, Role::Owner);
    });
}

#[test]
fn a_new_owners_replaced_key_neither_sees_the_lag_nor_rescues() {
    run(async {
        let it = Guarded::new().await;
        let (scene, standby) = (&it.scene, it.standby.hint());
        scene.join(&scene.resident(&it.home).await).await;
        let first = it.member.group.client().keyring().clone();
        let [present, forged] =
            [1, 2].map(|seed| first.with_recovery([seed; 16]).unwrap().replacement(0).unwrap());
        let under = |keys: &Keyring| {
            let client = it.member.group.client().with_keys(keys.clone());
            client.restore(it.member.group.state())
        };
        under(&present).announce_keys().await.unwrap();
        scene.owner.pass_ownership(scene.stream, first.user()).await.unwrap();
        it.member.group.locate().await.unwrap();
        sleep(seconds(1)).await;
        scene.first.crash_all();

        let declined = Error::Declined { server: standby.server, problem: Problem::NotAllowed };
        for thief in [under(&first), under(&forged)] {
            assert_eq!(thief.rescue(Some(&standby)).await, Err(declined.clone()));
            assert_eq!(thief.standby().await, Err(declined.clone()));
        }
        assert_eq!(it.standby.server(0).reopen(true).await, Ok(vec![]));
        let heir = under(&present);
        heir.add_hint(standby.clone());
        assert!(heir.standby().await.unwrap().unwrap().lag.is_some());
        assert_eq!(heir.rescue(None).await.unwrap().number, 1);
    });
}

#[test]
fn a_handoff_that_a_rescue_overtakes_is_not_reported_as_done() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        let other = scene.owner.client().restore(scene.owner.state());
        part(scene, &scene.first, &it.standby);
        let wait = order(scene, &it.standby);
        sleep(ms(100)).await;
        other.rescue(None).await.unwrap();
        scene.world.heal();
        // The source hears of the rescue only once that serves, and has given the handoff up by then.
        assert_eq!(wait.await.unwrap(), Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
    });
}

#[test]
fn a_restored_authority_with_a_standby_needs_its_owner_who_can_rescue_instead() {
    run(async {
        let it = Guarded::new().await;
        let scene = &it.scene;
        scene.first.settle().await;
        let backup = vec![scene.first.back_up().remove(2); 3];
        scene.say("after the backup").await;
        sleep(seconds(1)).await;
        scene.first.restore(&backup).await;
        let outcomes = scene.first.server(0).reopen(true).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::NeedsOwner { .. })]), "{outcomes:?}");
        scene.owner.rescue(None).await.unwrap();
        assert!(
            texts(&history(&scene.owner, scene.stream).await).contains(&"after the backup".into())
        );
    });
}

#[test]
fn a_standby_that_is_restored_from_its_own_backup_follows_again() {
    run(async {
        let it = Guarded::new().await;
        let keeper = Keeper::new(&it.scene.world, "keeper", &it.standby);
        keeper.back_up().await.unwrap();
        it.scene.say("after the backup").await;
        keeper.restore(&it.standby, &[0, 1, 2]).await;
        sleep(seconds(20)).await;
        it.rescue().await;
        let said = texts(&history(&it.scene.owner, it.scene.stream).await);
        assert!(said.contains(&"after the backup".into()));
    });
}

#[test]
fn a_standby_that_is_restored_from_before_its_dismissal_erases_its_copy_again() {
    run(async {
        let it = Guarded::new().await;
        let keeper = Keeper::new(&it.scene.world, "keeper", &it.standby);
        keeper.back_up().await.unwrap();
        it.scene.owner.set_standby(None).await.unwrap();
        sleep(seconds(600)).await;
        keeper.restore(&it.standby, &[0, 1, 2]).await;
        sleep(seconds(30)).await;
        assert!(!it.standby.is_in_phase(""));
    });
}

#[test]
fn a_standby_that_missed_a_handoff_rescues_at_the_first_order() {
    run(async {
        let it = Guarded::new().await;
        it.standby.crash_all();
        let second = it.scene.hand_off("second").await;
        sleep(seconds(2)).await;
        second.crash_all();
        it.scene.first.crash_all();
        it.standby.start_all().await;
        timeout(LEASE_END + seconds(3), it.scene.owner.rescue(None)).await.unwrap().unwrap();
        assert_eq!(it.rescue().await.number, 2);
    });
}

#[test]
fn a_rescue_goes_on_when_its_owner_hangs_up() {
    run(async {
        let it = Guarded::new().await;
        it.scene.first.crash_all();
        let far = guildhall_testhost::Uplink { delay: ms(100), ..Default::default() };
        it.scene.world.set_uplink(&it.home.config.replicas, far);
        assert!(timeout(ms(150), it.scene.owner.rescue(None)).await.is_err());
        within(LEASE_END + seconds(5), "it serves", || it.standby.status(0).groups == 1).await;
    });
}

#[test]
fn an_emptied_circles_name_goes_on_time_while_the_standby_is_away() {
    run(async {
        let it = Guarded::new().await;
        let brief = it.member.group.create_circle("brief circle", Policy::Full).await.unwrap();
        for topic in ["old topic", "last topic"] {
            it.member
                .group
                .set(brief, guildhall_protocol::Setting::Topic(topic.into()))
                .await
                .unwrap();
        }
        it.member.group.send_text(brief, "said").await.unwrap();
        sleep(seconds(1)).await;
        it.standby.crash_all();
        it.member.group.leave(brief).await.unwrap();
        sleep(seconds(900)).await;
        let has_any = |site: &Site| {
            ["brief circle", "old topic", "last topic"]
                .iter()
                .any(|text| !site.files_with(text.as_bytes()).is_empty())
        };
        assert!(!has_any(&it.scene.first), "an emptied circle's name outlived its erasure");
        let third = it.scene.hand_off("third").await;
        third.crash_all();
        third.start_all().await;
        it.standby.start_all().await;
        sleep(seconds(300)).await;
        assert!(it.lag_s().await.unwrap() < 15 && !has_any(&it.standby));
    });
}

#[test]
fn a_dead_servers_front_hides_no_rescue_from_its_users() {
    run(async {
        let mut it = Guarded::new().await;
        it.scene.link = it.scene.owner.invite(&[it.scene.stream], HOUR, None).await.unwrap();
        let scene = &it.scene;
        let fronts = Fronts::new(scene, &scene.first, 1).await;
        let bot = fronts.resident(scene).await;
        scene.world.heal();
        scene.join(&bot).await;
        sleep(seconds(2)).await;
        scene.first.crash_all();
        assert!(bot.group.send_text(scene.stream, "in vain").await.is_err());
        scene.owner.rescue(None).await.unwrap();
        bot.group.send_text(scene.stream, "found").await.unwrap();
    });
}

#[test]
fn nor_does_it_hide_one_that_they_hear_of_before_it_serves() {
    run(async {
        let mut it = Guarded::new().await;
        it.scene.link = it.scene.owner.invite(&[it.scene.stream], HOUR, None).await.unwrap();
        let scene = &it.scene;
        let fronts = Fronts::new(scene, &scene.first, 1).await;
        let bot = fronts.resident(scene).await;
        scene.world.heal();
        scene.join(&bot).await;
        sleep(seconds(2)).await;
        scene.first.crash_all();
        let rescued = async {
            scene.owner.rescue(None).await.unwrap();
            sleep(seconds(10)).await;
        };
        tokio::select! {
            () = async { while bot.group.send_text(scene.stream, "found").await.is_err() {} } => {}
            () = rescued => panic!("no write has landed 10 s after the rescue"),
        }
    });
}
