//! Authorities pull a user's key and home from that home. No group here is told by a client.

use std::time::Duration;

use guildhall_client::{Client, Error, Group, Options, View};
use guildhall_protocol::{
    Block, Blocked, Content, Hint, InviteLink, KeyError, Keyring, Policy, Problem, Refusal, decode,
    encode,
};
use guildhall_testhost::{Node, run};
use tokio::time::{Instant, sleep, timeout};

use crate::federation::*;

fn no_tail() -> View {
    View { tail: None, ..View::default() }
}

fn eve() -> Keyring {
    Keyring::generate([1; 16])
}

/// What a device at `home` stores, and so what its thief has.
fn stored(home: &Hint) -> Keyring {
    decode(&encode(&eve().at_home(Some(home)).unwrap())).unwrap()
}

/// A server's unsigned no to a write leaves its outcome unknown.
fn cause(error: Option<Error>) -> Option<Error> {
    match error? {
        Error::OutcomeUnknown { cause, .. } => Some(*cause),
        error => Some(error),
    }
}

fn is_replaced(error: Option<Error>) -> bool {
    matches!(
        cause(error),
        Some(
            Error::Refused(Refusal::WrongKey(1..))
                | Error::Blocked { block: Block { what: Blocked::Key, .. }, .. }
        )
    )
}

impl Federation {
    fn at(&self, home: &Hint, keys: Keyring, direct: bool) -> Client {
        let options = Options { home: Some(home.clone()), direct, ..Options::default() };
        Client::new(keys, self.environment(), options)
    }

    /// Her laptop, which has the phrase and knows of no group.
    async fn laptop(&self) -> Client {
        let laptop = self.at(&self.home, eve(), false);
        laptop.register("eve").await.unwrap();
        laptop
    }

    /// Her phone, which goes around the home and lists nothing there.
    fn phone(&self) -> Client {
        self.at(&self.home, stored(&self.home), true)
    }

    async fn joined_by_phone(&self) -> Group {
        self.phone().join(&self.link, &no_tail()).await.unwrap().group().clone()
    }

    /// To a group at a server that has never heard of her or her home.
    async fn far_link(&self) -> InviteLink {
        let other = self.owner.client().found(&self.second, "Other", Policy::Full).await.unwrap();
        other.invite(&[other.id().stream()], HOUR, None).await.unwrap()
    }

    async fn home_in_roster(&self) -> Option<guildhall_protocol::PublicKey> {
        let roster = self.owner.roster(self.stream).await.unwrap();
        roster.members.get(&eve().user()).unwrap().profile.home
    }

    async fn moved_to(&self, home: &Hint, from: &Hint) -> Client {
        let options = Options {
            home: Some(home.clone()),
            former_homes: vec![from.clone()],
            ..Options::default()
        };
        let client = Client::new(eve(), self.environment(), options);
        client.register("eve").await.unwrap();
        assert_eq!(client.tell_former_homes().await, []);
        client
    }
}

/// It announces nothing, so each group has to pull the key.
async fn replace(laptop: &Client) -> Client {
    laptop.replacement(&[]).await.unwrap().client
}

#[test]
fn a_replacement_ends_the_tail_and_the_key_in_a_group_that_nobody_lists() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (laptop, stolen) = (world.laptop().await, world.joined_by_phone().await);
        let mut tail = stolen.resume(&View::default()).await.unwrap();
        catch_up(&mut tail).await;
        replace(&laptop).await;
        // The owner's read shows that the commit waited for no request of the thief's.
        let roster = world.owner.roster(world.stream).await.unwrap();
        let row = roster.members.get(&eve().user()).unwrap();
        assert_eq!((row.keys.number, row.profile.home), (1, Some(world.home.server)));
        let end = async {
            loop {
                if let Err(error) = tail.next().await {
                    break error;
                }
            }
        };
        assert!(is_replaced(timeout(HOUR, end).await.ok()));
        assert!(is_replaced(stolen.send_text(world.stream, "mine").await.err()));
    });
}

#[test]
fn a_replaced_key_joins_and_founds_nothing_at_a_server_that_has_never_heard_of_its_user() {
    for direct in [false, true] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let (mine, link) = (replace(&world.laptop().await).await, world.far_link().await);
            let thief = world.at(&world.home, stored(&world.home), direct);
            assert!(is_replaced(thief.join(&link, &no_tail()).await.err()), "K430: it has joined");
            assert!(is_replaced(thief.found(&world.third, "Own", Policy::Full).await.err()));
            mine.join(&link, &no_tail()).await.unwrap();
        });
    }
}

#[test]
fn a_stolen_key_can_neither_hide_its_home_nor_pass_for_an_earlier_users() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (link, keys) = (world.far_link().await, stored(&world.home));
        world.laptop().await;
        world.joined_by_phone().await;
        let unproven = Some(KeyError::UnprovenHome.into());
        let homeless = Client::new(keys.clone(), world.environment(), Options::default());
        assert_eq!(homeless.join(&link, &no_tail()).await.err(), unproven);
        assert_eq!(
            world.at(&world.third, keys.clone(), true).join(&link, &no_tail()).await.err(),
            unproven
        );

        let bare = homeless.with_keys(keys.first().clone().into());
        let is_declined = |error| {
            matches!(cause(error), Some(Error::Declined { problem: Problem::BadRequest(_), .. }))
        };
        assert!(is_declined(bare.join(&link, &no_tail()).await.err()));
        assert!(is_declined(bare.found(&world.third, "Own", Policy::Full).await.err()));
        let cleared = bare.invited(&world.link).write(world.stream, Content::SetHome(None)).await;
        assert!(is_declined(cleared.err()));
        assert_eq!(world.home_in_roster().await, Some(world.home.server));
    });
}

#[test]
fn a_change_of_home_reaches_a_group_that_nobody_lists_and_so_does_the_next_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.laptop().await;
        let (stolen, link) = (world.joined_by_phone().await, world.far_link().await);
        let laptop = world.moved_to(&world.third, &world.home).await;
        assert_eq!(world.home_in_roster().await, Some(world.third.server), "K1010");
        world.owner.audit(world.stream, 1, |_| {}).await.unwrap();

        // The former home is not told of this key. It only keeps the way.
        replace(&world.at(&world.third, laptop.keyring().clone(), false)).await;
        assert!(is_replaced(stolen.snapshot().await.err()));
        assert!(is_replaced(world.phone().join(&link, &no_tail()).await.err()));
    });
}

#[test]
fn a_user_who_moves_back_stays_there_although_the_other_home_is_gone() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.laptop().await;
        world.joined_by_phone().await;
        world.moved_to(&world.third, &world.home).await;
        world.moved_to(&world.home, &world.third).await;
        world.each_replica(&world.third, Node::kill);
        sleep(HOUR).await;
        assert_eq!(world.home_in_roster().await, Some(world.home.server));
    });
}

#[test]
fn a_group_that_was_joined_while_the_home_was_down_takes_the_key() {
    for outage in [Duration::ZERO, HOUR] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let laptop = world.laptop().await;
            world.each_replica(&world.home, Node::kill);
            let stolen = world.joined_by_phone().await;
            sleep(outage).await;
            start(&world.world, "home", world.home.addresses.len()).await;
            replace(&laptop).await;
            assert!(is_replaced(stolen.snapshot().await.err()), "K1291: the phone still reads");
        });
    }
}

#[test]
fn an_authority_that_was_down_or_has_just_got_the_group_serves_no_replaced_key() {
    for is_handed_off in [false, true] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let (laptop, stolen) = (world.laptop().await, world.joined_by_phone().await);
            if is_handed_off {
                world.owner.hand_off(&world.second).await.unwrap();
                replace(&laptop).await;
            } else {
                world.each_replica(&world.first, Node::kill);
                replace(&laptop).await;
                start(&world.world, "first", 3).await;
            }
            assert!(is_replaced(stolen.snapshot().await.err()));
        });
    }
}

#[test]
fn a_key_that_came_around_the_home_leaves_the_group_following_it() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.laptop().await;
        let group = world.joined_by_phone().await;
        let later = world.at(&world.home, eve().replacement(0).unwrap(), true);
        later.restore(group.state()).snapshot().await.unwrap();
        assert_eq!(world.home_in_roster().await, Some(world.home.server));
    });
}

#[test]
fn a_user_with_no_home_clears_the_one_that_a_thief_has_named() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let stolen = world.joined_by_phone().await;
        let homeless = Client::new(eve(), world.environment(), Options::default());
        let next = homeless.replacement(&[stolen]).await.unwrap();
        assert_eq!(next.client.announce_keys(&next.groups).await, <_>::default());
        assert_eq!(world.home_in_roster().await, None);
    });
}

/// How long a newcomer's join takes, after so many of her home's users, if each message takes 40 ms.
async fn join_time(keys: Keyring, direct: bool, earlier: u8) -> Duration {
    let world = Federation::new(Policy::Full).await;
    let mut clients = Vec::from_iter((0..earlier).map(|it| Keyring::generate([it + 2; 16])));
    clients.push(keys);
    let mut took = Duration::ZERO;
    for (place, keys) in clients.into_iter().enumerate() {
        let client = world.at(&world.home, keys, direct);
        client.register(&place.to_string()).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        world.world.set_delay(HOP, HOP);
        let began = Instant::now();
        client.join(&world.link, &no_tail()).await.unwrap();
        took = began.elapsed();
    }
    took
}

const HOP: Duration = Duration::from_millis(40);

#[test]
fn a_join_waits_for_the_key_log_only_if_it_goes_around_a_home_that_is_not_followed_yet() {
    for (direct, earlier, hops) in [(false, 0, 0), (true, 1, 0), (true, 0, 2)] {
        let plain = guildhall_protocol::SecretKey::from_seed([9; 32]).into();
        let [plain, bound] = [plain, eve()].map(|keys| run(join_time(keys, direct, earlier)));
        assert!(bound <= plain + HOP * hops + HOP / 2, "{bound:?} against {plain:?}, {direct}");
    }
}

#[test]
fn a_silent_home_holds_its_user_up_once_and_not_for_long() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.laptop().await;
        world.each_replica(&world.home, Node::pause);
        let began = Instant::now();
        let group = world.joined_by_phone().await;
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
        for _ in 0..20 {
            let began = Instant::now();
            group.send_text(world.stream, "still here").await.unwrap();
            assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
            sleep(Duration::from_secs(7)).await;
        }
    });
}

impl Federation {
    fn cut_home_from(&self, server: &Hint) {
        for address in &server.addresses {
            self.home.addresses.iter().for_each(|home| self.world.cut(address, home));
        }
    }
}

/// Whether the replacement is said to have worked, while `stolen` still reads.
async fn is_misled(laptop: &Client, stolen: &Group) -> bool {
    let next = laptop.replacement(&[]).await.unwrap().client;
    next.announce_keys(&[]).await == <_>::default() && stolen.snapshot().await.is_ok()
}

#[test]
fn a_replacement_reaches_a_group_that_nobody_lists_and_that_cannot_hear_the_home() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (laptop, stolen) = (world.laptop().await, world.joined_by_phone().await);
        sleep(Duration::from_secs(1)).await;
        world.cut_home_from(&world.first);
        assert!(!is_misled(&laptop, &stolen).await, "K1564: the old key works");
        assert!(is_replaced(stolen.snapshot().await.err()));
    });
}

#[test]
fn a_home_hears_of_a_join_that_it_was_down_for_and_a_silent_group_holds_up_success() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let laptop = world.laptop().await;
        world.each_replica(&world.home, Node::kill);
        let stolen = world.joined_by_phone().await;
        sleep(HOUR).await;
        start(&world.world, "home", world.home.addresses.len()).await;
        sleep(Duration::from_secs(20)).await;
        world.each_replica(&world.first, Node::pause);
        let next = laptop.replacement(&[]).await.unwrap().client;
        let untold = next.announce_keys(&[]).await.groups;
        assert_eq!(Vec::from_iter(untold.iter().map(|it| it.0)), [stolen.id()], "K1564");
    });
}

/// A stated limit: neither the home nor the laptop has ever been sent a byte about this join.
#[test]
#[should_panic(expected = "K1564: the old key works")]
fn a_replacement_knows_of_a_group_that_has_not_reached_the_home_since_the_join() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let laptop = world.laptop().await;
        world.cut_home_from(&world.first);
        let stolen = world.joined_by_phone().await;
        assert!(!is_misled(&laptop, &stolen).await, "K1564: the old key works");
    });
}

/// A stated limit, as for an earlier id.
#[test]
#[should_panic(expected = "K1565: a replaced key has joined")]
fn a_key_that_was_stolen_with_no_home_joins_nothing_once_it_is_replaced() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let keys: Keyring = decode(&encode(&eve())).unwrap();
        let thief = Client::new(keys, world.environment(), Options::default());
        replace(&world.laptop().await).await;
        let joined = thief.join(&world.far_link().await, &no_tail()).await;
        assert!(joined.is_err(), "K1565: a replaced key has joined");
    });
}

#[test]
fn a_home_tells_a_former_one_of_a_move_that_it_was_down_for() {
    for is_restarted in [true, false] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let laptop = world.laptop().await;
            laptop.deposit("eve", &[]).await.unwrap();
            world.each_replica(&world.home, if is_restarted { Node::kill } else { Node::pause });
            let (home, former_homes) = (Some(world.third.clone()), vec![world.home.clone()]);
            let options = Options { home, former_homes, ..Options::default() };
            let phone = Client::new(eve(), world.environment(), options);
            phone.register("eve").await.unwrap();
            assert_eq!(phone.tell_former_homes().await.len(), 1);
            let stolen = phone.join(&world.link, &no_tail()).await.unwrap().group().clone();
            sleep(HOUR).await;
            if is_restarted {
                start(&world.world, "home", world.home.addresses.len()).await;
            } else {
                world.each_replica(&world.home, Node::resume);
                sleep(Duration::from_secs(4)).await;
            }
            let next = replace(&laptop).await;
            assert_eq!(next.options().home.as_ref(), Some(&world.third), "K1113");
            assert!(is_replaced(stolen.snapshot().await.err()));
        });
    }
}

#[test]
fn a_home_keeps_the_head_of_a_user_who_leaves_since_it_may_have_to_end_a_key() {
    for is_replaced_first in [false, true] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let mut laptop = world.laptop().await;
            laptop.deposit("eve", &[]).await.unwrap();
            if is_replaced_first {
                laptop = replace(&laptop).await;
            }
            laptop.unregister("eve").await.unwrap();
            // Only a home that has a vault tells a replacement that the user has left.
            let next = laptop.replacement(&[]).await;
            assert!(next.is_ok(), "{:?}", next.err());
        });
    }
}

#[test]
fn a_replacement_that_the_home_has_stored_and_not_confirmed_in_time_is_not_called_undone() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (laptop, stolen) = (world.laptop().await, world.joined_by_phone().await);
        sleep(Duration::from_secs(1)).await;
        world.each_replica(&world.first, Node::pause);
        let time_limit = Duration::from_secs(2);
        let hasty = laptop.with_options(Options { time_limit, ..laptop.options().clone() });
        let next = hasty.replacement(&[]).await.expect("K1941: the key was stored");
        assert_eq!(next.client.keyring().keys().number, 1);
        world.each_replica(&world.first, Node::resume);
        assert_eq!(next.client.announce_keys(&next.groups).await.groups, []);
        assert!(is_replaced(stolen.snapshot().await.err()));
    });
}

#[test]
fn a_home_hears_of_a_join_although_the_authority_restarts_first() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let laptop = world.laptop().await;
        world.cut_home_from(&world.first);
        let stolen = world.joined_by_phone().await;
        world.each_replica(&world.first, Node::kill);
        world.world.heal();
        start(&world.world, "first", 3).await;
        sleep(HOUR).await;
        world.cut_home_from(&world.first);
        assert!(!is_misled(&laptop, &stolen).await, "K1564: the old key works");
    });
}
