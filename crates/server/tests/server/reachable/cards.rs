//! A home's card is committed with the entry that first names the home, and costs later ones nothing.

use guildhall_client::{Options, View};
use guildhall_protocol::{
    Card, Contact, Content, Frame, Hint, Policy, Problem, Profile, Request, Verdict,
};
use guildhall_trunk::Up;

use crate::harness::*;

/// What each `Home` entry of the group says: addresses, and whether the home signed them.
async fn entries(scene: &Scene) -> Vec<Vec<(Hint, bool)>> {
    let commits = history(&scene.owner, scene.stream).await;
    let contacts = commits.iter().filter_map(|commit| match &commit.entry()?.content {
        Content::Home { contacts, .. } => Some(contacts),
        _ => None,
    });
    let shown = |it: &Contact| (it.hint().clone(), it.serial().is_some());
    contacts.map(|contacts| contacts.iter().map(shown).collect()).collect()
}

#[test]
fn a_crowd_from_one_home_commits_its_card_once_and_does_not_carry_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.home("home").await, scene.first.meter());
        for _ in 0..5 {
            drop(scene.join(&scene.resident(&home).await).await);
        }
        home.crash_all();
        home.start_all().await;
        sleep(seconds(400)).await;
        assert_eq!(entries(&scene).await, [[(home.hint(), true)]]);
        let joins = |has_card| {
            let is_join = |it: &Called| it.request().is_some_and(|it| it.names_home(home.key()));
            let has = |it: &Called| matches!(it.up(), Some(Up::Pass { card: Some(_), .. }));
            meter.calls(|it| is_join(it) && has(it) == has_card).len()
        };
        // Only the first may leave before the trunk has been accepted.
        assert!(joins(true) <= 1 && joins(false) >= 4, "{} and {}", joins(true), joins(false));
    });
}

#[test]
fn a_direct_joiners_word_stands_until_the_home_has_given_its_card() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let join_around = async |addresses: Vec<String>| {
            let hint = Hint { server: home.key(), addresses };
            let options = Options { home: Some(hint.clone()), direct: true, ..Options::default() };
            let member = scene.device(&scene.resident(&home).await.key, options);
            member.group.join(&scene.link, &View::default()).await.unwrap();
            (hint, false)
        };
        let wrong = join_around(vec!["nowhere:1".into()]).await;
        let right = join_around(home.hint().addresses).await;
        sleep(seconds(320)).await;
        join_around(vec!["elsewhere:1".into()]).await;
        let expected = [vec![wrong.clone()], vec![wrong, right], vec![(home.hint(), true)]];
        assert_eq!(entries(&scene).await, expected);
    });
}

#[test]
fn an_entry_that_names_an_unknown_home_lands_only_with_good_addresses() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, wire, home) =
            (scene.member().await, scene.wire(None), config("home", 1).hint());
        let moved = Content::SetProfile(Profile { name: "ada".into(), home: Some(home.server) });
        let Request::Submit(mut submit) =
            wire.submit(vec![wire.entry(&member.key, scene.stream, moved)])
        else {
            unreachable!("it names no home to go through")
        };
        let mut send = async |home| {
            submit.home = home;
            wire.call((&scene.first, 0), &Request::Submit(submit.clone())).await
        };
        let no_port = Hint { addresses: vec!["home".into()], ..home.clone() };
        for bad in [None, Some(no_port), Some(config("other", 1).hint())] {
            assert!(matches!(send(bad).await, Frame::Problem(Problem::BadRequest(_))));
        }
        assert!(matches!(verdicts(&send(Some(home.clone())).await), [Verdict::Committed(_)]));
        assert_eq!(entries(&scene).await, [[(home, false)]]);
    });
}

#[test]
fn a_home_whose_last_member_leaves_in_the_command_that_names_it_again_stays_known() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire) = (scene.home("home").await, scene.wire(None));
        let (last, next) = (scene.resident(&home).await, scene.member().await);
        drop(scene.join(&last).await);
        let moved = Content::SetProfile(Profile { name: "ada".into(), home: Some(home.key()) });
        let both = [(&last, Content::Leave), (&next, moved)];
        let both = both.map(|(user, content)| wire.entry(&user.key, scene.stream, content));
        wire.call((&scene.first, 0), &wire.submit(both.into())).await;
        assert_eq!(entries(&scene).await, [[(home.hint(), true)], [(home.hint(), true)]]);
    });
}

#[test]
fn a_card_that_a_home_passes_on_is_committed_only_with_its_own_signature() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, home) = (scene.member().await, config("home", 1).hint());
        let mut wire = scene.wire(Some(home.server));
        wire.is_server = true;
        let moved = Content::SetHome(Some(home.server));
        let request = wire.submit(vec![wire.entry(&member.key, scene.stream, moved)]);
        let card = Card {
            hint: home.clone(),
            serial: 1,
            name: "home".into(),
            web: None,
            extensions: <_>::default(),
        };
        wire.card = Some(key_of("stranger").sign(card.clone()));
        let answer = wire.call((&scene.first, 0), &request).await;
        assert!(matches!(answer, Frame::Problem(Problem::BadRequest(_))), "{answer:?}");
        wire.card = Some(key_of("home").sign(card));
        wire.call((&scene.first, 0), &request).await;
        assert_eq!(entries(&scene).await, [[(home, true)]]);
    });
}
