//! Replacing the key of a user from before bound ids, against thieves who do not keep to the library's rules.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use guildhall_client::{Client, Environment, Error, Group, Link, Options, Recovered, Untold, View};
use guildhall_host::{Lane, Route};
use guildhall_protocol::limits::VAULT_NOTES_MAX;
use guildhall_protocol::{
    Ask, Content, Deposit, Frame, GroupId, KeyError, Keyring, Operation, Policy, Problem,
    Provision, Refusal, Request, SealedMarkers, SecretKey, Vault, Verdict, decode_message,
};
use guildhall_testhost::{Node, run};
use tokio::time::sleep;

use crate::federation::*;

impl Federation {
    pub fn environment(&self) -> Environment {
        Environment::from(&self.homeless().node.start(None))
    }

    fn at_home(&self) -> Options {
        Options { home: Some(self.home.clone()), ..Options::default() }
    }

    /// The group on a device of its own, with no home.
    fn under(&self, keys: impl Into<Keyring>) -> Group {
        Client::new(keys, self.environment(), Options::default()).invited(&self.link)
    }

    async fn victim(&self, keys: impl Into<Keyring>) -> Group {
        let client = Client::new(keys, self.environment(), self.at_home());
        client.register("eve").await.unwrap();
        client.deposit("eve", &[]).await.unwrap();
        client.join(&self.link, &View::default()).await.unwrap().group().clone()
    }
}

fn eve() -> Keyring {
    let words = "letter advice cage absurd amount doctor acoustic avoid letter advice cage above";
    Keyring::restore(&words.parse().unwrap(), None).unwrap()
}

fn wrong_key(number: u32) -> Option<Error> {
    Some(Refusal::WrongKey(number).into())
}

async fn replace(group: &Group) -> (Group, Untold) {
    let replacement = group.client().replacement(std::slice::from_ref(group)).await;
    let Recovered { client, groups, .. } = replacement.unwrap();
    (groups[0].clone(), client.announce_keys(&groups).await)
}

#[test]
fn an_account_with_no_vault_gets_one_with_its_next_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let client = Client::new(eve(), world.environment(), world.at_home());
        client.register("eve").await.unwrap();
        let old = client.join(&world.link, &View::default()).await.unwrap().group().clone();
        let (group, untold) = replace(&old).await;
        assert_eq!(old.send_text(world.stream, "stolen").await.err(), wrong_key(1));
        group.send_text(world.stream, "mine").await.unwrap();
        assert_eq!(untold, Untold::default());
    });
}

#[test]
fn a_recovery_key_costs_a_join_no_request() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let mut costs = Vec::new();
        let bound = Keyring::generate([1; 16]);
        for group in [SecretKey::from_seed([9; 32]).into(), eve(), bound].map(|it| world.under(it))
        {
            catch_up(&mut group.join(&world.link, &View::default()).await.unwrap()).await;
            costs.push((group.counts().attempts, group.counts().round_trips));
        }
        assert_eq!(costs, [costs[0]; 3]);
    });
}

#[test]
fn a_new_owners_stolen_first_key_can_only_make_way_for_their_recovery_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (group, _) = replace(&world.victim(eve()).await).await;
        world.owner.pass_ownership(world.stream, eve().user()).await.unwrap();
        let first = Keyring::from(eve().first().clone());
        let [bare, own] =
            [first.clone(), first.with_recovery([2; 16]).unwrap()].map(|it| world.under(it));
        own.locate().await.unwrap();
        assert!(own.protect_ownership().await.is_err());
        assert!(bare.set_standing_order(false).await.is_err());
        assert_eq!(bare.hand_off(&world.second).await.err(), wrong_key(1));
        let founder = world.owner.client().user();
        assert_eq!(bare.pass_ownership(world.stream, founder).await.err(), wrong_key(1));
        assert_eq!(bare.locate().await.unwrap().records().len(), 2);

        // Her next look at the group is enough, also on a device that knew nothing of it.
        world.under(group.client().keyring().clone()).snapshot().await.unwrap();
        assert_eq!(Some(bare.locate().await.unwrap().provisions().owner_key), eve().recovery());
    });
}

/// Eve has just been made the owner of a group with a standby, so its chain names her first key.
async fn newly_eves() -> Federation {
    let world = Federation::new(Policy::Full).await;
    world.victim(eve()).await;
    world.owner.set_standby(Some(&world.second)).await.unwrap();
    world.owner.pass_ownership(world.stream, eve().user()).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    world
}

/// Each of the five ways in which an owner adds a record.
async fn govern(world: &Federation, group: &Group, way: u8) -> Result<(), Error> {
    match way {
        0 => group.pass_ownership(world.stream, world.owner.client().user()).await.map(drop),
        1 => group.hand_off(&world.second).await.map(drop),
        2 => group.set_standing_order(false).await,
        3 => group.set_standby(None).await,
        _ => group.rescue(Some(&world.second)).await.map(drop),
    }
}

#[test]
fn the_servers_take_a_new_owners_orders_only_with_her_phrase() {
    for way in 0..5 {
        run(async move {
            let world = newly_eves().await;
            // With no certificate, the library does not know that there is a phrase.
            let stolen = world.under(eve().first().clone());
            let before = stolen.locate().await.unwrap();
            assert!(govern(&world, &stolen, way).await.is_err(), "the thief's order {way}");
            assert_eq!(stolen.locate().await.unwrap(), before);
            govern(&world, &world.under(eve()), way).await.unwrap();
        });
    }
}

#[test]
fn a_return_under_the_first_key_alone_does_not_free_an_owner_of_her_phrase() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.victim(eve()).await.leave(world.stream).await.unwrap();
        let stolen = world.under(eve().first().clone());
        stolen.join(&world.link, &View::default()).await.unwrap();
        world.owner.pass_ownership(world.stream, eve().user()).await.unwrap();
        assert!(govern(&world, &stolen, 0).await.is_err());
        govern(&world, &world.under(eve()), 0).await.unwrap();
    });
}

#[test]
fn an_owners_phone_governs_nothing_even_before_its_key_is_replaced() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let founded = world.under(eve()).client().found(&world.first, "Own", Policy::Full).await;
        let (group, puppet) = (founded.unwrap(), world.homeless().client);
        let (stream, chain, user) = (group.id().stream(), group.chain().unwrap(), puppet.user());
        puppet
            .join(&group.invite(&[stream], HOUR, None).await.unwrap(), &View::default())
            .await
            .unwrap();
        let record = Some(eve().first().sign(chain.owner_change(user)));
        let passed = group.write(stream, Content::PassOwnership { user, record }).await;
        assert_eq!(passed, Err(Refusal::StaleChain.into()));

        let (stolen, target) = (eve().first().clone(), world.second.clone());
        let order = stolen.sign(chain.order(target.server));
        let ask = Ask {
            group: group.id(),
            tenure: 0,
            record: Some(chain.current().record),
            user: stolen.public(),
            via: None,
            nonce: [0; 16],
            expires: group.time().await.unwrap() + 60,
            operation: Operation::HandOff { order, target, attempt: Some(1) },
            certificate: None,
            extensions: <_>::default(),
        };
        let Environment { net, random, .. } = world.environment();
        let link = Link::new(&world.first, net, random);
        let call = async |request: Request| {
            let (frame, _) =
                link.call(Route::Client, Lane::Live, request.to_bytes()).await.unwrap();
            decode_message::<Frame>(&frame[4..]).unwrap()
        };
        let ordered = call(Request::Ask(stolen.sign(ask))).await;
        assert_eq!(
            ordered.statement().unwrap().value.verdicts,
            [Verdict::Refused(Refusal::BadSignature)]
        );
        let amendment = stolen.sign(chain.amendment(Provision::OwnerKey(stolen.public())));
        assert_eq!(call(Request::Amend(amendment)).await, Frame::Problem(Problem::NotAllowed));
    });
}

#[test]
fn a_replacement_goes_past_a_key_that_only_a_group_knows() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        let stolen = world.under(eve().replacement(0).unwrap());
        stolen.snapshot().await.unwrap();
        world.each_replica(&world.home, Node::kill);
        let (group, untold) = replace(&group).await;
        assert!(untold.home.is_some() && untold.groups.is_empty(), "{untold:?}");
        assert_eq!(stolen.snapshot().await.err(), wrong_key(2));
        group.send_text(world.stream, "mine").await.unwrap();
    });
}

#[test]
fn the_home_brings_a_certificate_to_a_group_that_could_not_be_reached() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.each_replica(&world.first, Node::pause);
        let (_, untold) = replace(&group).await;
        assert!(untold.home.is_none() && untold.groups.len() == 1, "{untold:?}");
        // Whatever the device had sent goes with the processes.
        world.each_replica(&world.first, Node::kill);
        sleep(Duration::from_secs(60)).await;
        start(&world.world, "first", 3).await;
        sleep(Duration::from_secs(600)).await;
        assert_eq!(world.under(eve()).snapshot().await.err(), wrong_key(1));
    });
}

#[test]
fn a_rescue_begins_with_the_keys_that_homes_have() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.owner.set_standby(Some(&world.second)).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        world.each_replica(&world.first, Node::kill);
        assert_eq!(replace(&group).await.1.home, None);
        world.owner.rescue(Some(&world.second)).await.unwrap();
        let stolen =
            world.under(eve()).client().group(group.id(), std::slice::from_ref(&world.second));
        assert_eq!(stolen.snapshot().await.err(), wrong_key(1), "K432: the old key is back");
    });
}

#[test]
fn a_rescue_begins_with_a_key_that_its_home_lists_after_a_thousand_others() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.owner.set_standby(Some(&world.second)).await.unwrap();
        let others = (2u128..).map(|seed| Keyring::generate(seed.to_le_bytes()));
        let (others, environment) =
            (others.filter(|it| it.user() < eve().user()), world.environment());
        for (place, keys) in others.take(1024).enumerate() {
            let other =
                Client::new(keys.replacement(0).unwrap(), environment.clone(), world.at_home());
            other.register(&place.to_string()).await.unwrap();
            other.deposit("", &[other.group(group.id(), &[])]).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        world.each_replica(&world.first, Node::kill);
        assert_eq!(replace(&group).await.1.home, None);
        world.owner.rescue(Some(&world.second)).await.unwrap();
        world.each_replica(&world.home, Node::kill);
        let stolen =
            world.under(eve()).client().group(group.id(), std::slice::from_ref(&world.second));
        assert_eq!(stolen.snapshot().await.err(), wrong_key(1), "K432: the old key is back");
    });
}

#[test]
fn a_rescue_brings_back_no_key_whose_replacement_only_the_lost_server_knew() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.owner.set_standby(Some(&world.second)).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        world.each_replica(&world.second, Node::kill);
        let homeless = world.under(eve());
        assert_eq!(replace(&homeless).await.1.groups, []);
        world.each_replica(&world.first, Node::kill);
        start(&world.world, "second", 3).await;
        world.owner.rescue(Some(&world.second)).await.unwrap();
        let stolen =
            world.under(eve()).client().group(group.id(), std::slice::from_ref(&world.second));
        assert!(stolen.snapshot().await.is_err(), "K1115: the old key is back");
    });
}

#[test]
fn a_rescue_begins_with_a_key_whose_home_is_its_living_source() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let options = Options { home: Some(world.first.clone()), ..Options::default() };
        let client = Client::new(eve(), world.environment(), options);
        client.register("eve").await.unwrap();
        let group = client.join(&world.link, &View::default()).await.unwrap().group().clone();
        client.deposit("eve", std::slice::from_ref(&group)).await.unwrap();
        world.member(true).await;
        world.owner.set_standby(Some(&world.second)).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        for source in &world.first.addresses {
            world.second.addresses.iter().for_each(|standby| world.world.cut(source, standby));
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(replace(&group).await.1, Untold::default());
        // By then the copy has stopped following, and the rescue waits for the witness.
        let heal = sleep(Duration::from_secs(8)).map(|()| world.world.heal());
        tokio::join!(world.owner.rescue(Some(&world.second)), heal).0.unwrap();
        world.each_replica(&world.first, Node::kill);
        let stolen =
            world.under(eve()).client().group(group.id(), std::slice::from_ref(&world.second));
        assert!(
            stolen.snapshot().await.is_err(),
            "K432: the source had the key, and was not asked"
        );
    });
}

#[test]
fn a_rescue_begins_with_every_key_of_over_a_thousand_that_are_news() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (id, environment) = (world.owner.id(), world.environment());
        let view = View { tail: None, ..View::default() };
        let join = async |seed: u128| {
            let keys = Keyring::generate(seed.to_le_bytes());
            let client = Client::new(keys, environment.clone(), world.at_home());
            client.register(&seed.to_string()).await.unwrap();
            client.join(&world.link, &view).await.unwrap();
            client
        };
        let members: Vec<_> = stream::iter(0..1025).map(join).buffered(32).collect().await;
        world.owner.set_standby(Some(&world.second)).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        world.each_replica(&world.first, Node::kill);
        for member in &members {
            let next = member.with_keys(member.keyring().replacement(0).unwrap());
            next.deposit("", &[next.group(id, &[])]).await.unwrap();
        }
        world.owner.rescue(Some(&world.second)).await.unwrap();
        world.each_replica(&world.home, Node::kill);
        let last = members.iter().max_by_key(|it| it.user()).unwrap().keyring().clone();
        let stolen = world.under(last).client().group(id, std::slice::from_ref(&world.second));
        assert!(stolen.snapshot().await.is_err(), "K432: the key after the first 1,024 is back");
    });
}

fn made_up(client: &Client, count: usize) -> Vec<Group> {
    let group = |number: usize| {
        let mut id = GroupId::ZERO;
        id.0[..8].copy_from_slice(&number.to_le_bytes());
        client.group(id, &[])
    };
    (1..=count).map(group).collect()
}

#[test]
fn replacements_leave_a_vault_room_for_the_next_group() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let mut client = Client::new(eve(), world.environment(), world.at_home());
        client.register("eve").await.unwrap();
        let mut groups = Vec::new();
        for _ in 0..64 {
            groups.push(client.found(&world.second, "Own", Policy::Full).await.unwrap());
        }
        for _ in 0..=VAULT_NOTES_MAX / groups.len() {
            client.deposit("eve", &groups).await.expect("K755: the vault is full");
            Recovered { client, groups, .. } = client.replacement(&groups).await.unwrap();
            assert_eq!(client.announce_keys(&groups).await, Untold::default());
        }
    });
}

#[test]
fn a_replacement_says_so_if_the_vault_has_had_no_room_for_a_group() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        let client = group.client();
        client.deposit("eve", std::slice::from_ref(&group)).await.unwrap();
        client.deposit("eve", &made_up(client, VAULT_NOTES_MAX - 1)).await.unwrap_err();
        let (group, untold) = replace(&group).await;
        assert_eq!(untold.home, Some(KeyError::PartialList.into()));
        let next = group.client().replacement_of_all(&[]).await.unwrap();
        assert_eq!(next.client.announce_keys(&next.groups).await, Untold::default());
        assert_eq!(replace(&next.groups[0]).await.1, Untold::default());
    });
}

#[test]
fn a_group_that_is_listed_during_a_replacement_gets_the_key_too() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let laptop = Client::new(eve(), world.environment(), world.at_home());
        laptop.register("eve").await.unwrap();
        laptop.deposit("eve", &[]).await.unwrap();
        let slow = [laptop.found(&world.second, "Slow", Policy::Full).await.unwrap()];
        world.each_replica(&world.second, Node::pause);
        let meanwhile = async {
            sleep(Duration::from_millis(500)).await;
            let stolen = world.victim(eve()).await;
            stolen.client().deposit("eve", std::slice::from_ref(&stolen)).await.unwrap();
            world.each_replica(&world.second, Node::resume);
            stolen
        };
        let (next, stolen) = futures::join!(laptop.replacement(&slow), meanwhile);
        let next = next.unwrap();
        assert_eq!(next.groups.len(), 1);
        assert_eq!(next.client.announce_keys(&next.groups).await, Untold::default());
        assert_eq!(stolen.snapshot().await.err(), wrong_key(1));
    });
}

#[test]
fn a_thief_can_fill_the_list_at_the_home_but_takes_nothing_off_it() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        let stolen = group.client();
        stolen.deposit("eve", std::slice::from_ref(&group)).await.unwrap();
        let noise = made_up(stolen, VAULT_NOTES_MAX - 1);
        assert!(matches!(stolen.deposit("eve", &noise).await, Err(Error::Full { .. })));
        stolen.deposit("eve", &noise[1..]).await.unwrap();
        let rival = Keyring::from(eve().first().clone()).with_recovery([2; 16]).unwrap();
        let outdated = Err(KeyError::Outdated.into());
        assert_eq!(
            stolen.with_keys(rival.replacement(7).unwrap()).deposit("eve", &[]).await,
            outdated
        );

        let later = stolen.with_keys(eve().replacement(0).unwrap());
        later.deposit("eve", &noise[..1]).await.unwrap();
        assert_eq!(stolen.deposit("eve", &[]).await, outdated);
        let recovered =
            Client::recover(eve().phrase().unwrap(), world.environment(), world.at_home()).await;
        let Recovered { client, groups, .. } = recovered.unwrap();
        assert_eq!((client.keyring().keys().number, groups[0].id()), (1, group.id()));
    });
}

#[test]
fn a_former_members_certificates_are_taken_at_a_rate_and_without_end() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.victim(eve()).await.leave(world.stream).await.unwrap();
        let after = |number| world.under(eve().replacement(number).unwrap());
        for number in 0..16 {
            after(number).announce_keys().await.unwrap();
        }
        assert!(matches!(after(16).announce_keys().await, Err(Error::OverQuota { .. })));
        sleep(HOUR).await;
        after(16).announce_keys().await.unwrap();
        assert_eq!(after(15).join(&world.link, &View::default()).await.err(), wrong_key(17));
    });
}

#[test]
fn a_thiefs_own_recovery_key_keeps_its_user_out_of_no_other_group_of_that_server() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let rival = Keyring::from(eve().first().clone()).with_recovery([2; 16]).unwrap();
        let thief = world.under(rival.clone()).client().clone();
        let own = thief.found(&world.first, "Own", Policy::Full).await.unwrap();
        let later = thief.with_keys(rival.replacement(7).unwrap());
        later.restore(own.state()).announce_keys().await.unwrap();
        let join =
            async |keys: Keyring| world.under(keys).join(&world.link, &View::default()).await;
        for first in [rival, eve().first().clone().into()] {
            assert!(join(first).await.is_err());
        }
        join(eve().replacement(0).unwrap()).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "K1565: a replaced key has joined")]
fn a_replaced_key_that_names_no_home_joins_no_group_at_a_server_that_has_never_heard_of_it() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let old = world.victim(eve()).await;
        replace(&old).await;
        let other = world.owner.client().found(&world.second, "Other", Policy::Full).await.unwrap();
        let link = other.invite(&[other.id().stream()], HOUR, None).await.unwrap();
        assert!(old.client().join(&link, &View::default()).await.is_err(), "it names its home");
        let joined = world.under(eve()).client().join(&link, &View::default()).await;
        assert!(joined.is_err(), "K1565: a replaced key has joined");
    });
}

#[test]
fn a_group_that_answers_only_the_announcement_may_have_had_that_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.under(eve().replacement(0).unwrap()).announce_keys().await.unwrap();
        world.each_replica(&world.first, |node| node.pause());
        let next = group.client().replacement(std::slice::from_ref(&group)).await.unwrap();
        world.each_replica(&world.first, |node| node.resume());
        sleep(HOUR / 60).await;
        let untold = next.client.announce_keys(&next.groups).await;
        assert!(untold.home.is_some(), "K1121: the stolen key passes for a new one");
        assert_eq!(replace(&next.groups[0]).await.1, Untold::default());
        assert_eq!(next.groups[0].snapshot().await.err(), wrong_key(2));
    });
}

#[test]
fn a_replacement_that_was_cut_off_before_its_announcement_leaves_no_working_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        let phone = group.client().replacement(&[]).await.unwrap().client;
        assert_eq!(replace(&group).await.1, Untold::default());
        let read = phone.restore(group.state()).snapshot().await;
        assert!(read.is_err(), "K1112: both devices have the new key");
    });
}

#[test]
fn a_replacement_that_was_cut_off_with_the_home_down_leaves_no_working_key() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.victim(eve()).await;
        world.each_replica(&world.home, Node::pause);
        let phone = group.client().replacement(std::slice::from_ref(&group)).await.unwrap();
        world.each_replica(&world.home, Node::resume);
        sleep(HOUR / 60).await;
        assert_eq!(replace(&group).await.1, Untold::default());
        assert_eq!(phone.groups[0].snapshot().await.err(), wrong_key(2));
    });
}

#[test]
fn a_vault_that_follows_a_closed_one_is_not_taken_for_whole() {
    for is_begun_by_markers in [false, true] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let group = world.victim(eve()).await;
            let client = group.client();
            client.unregister("eve").await.unwrap();
            client.register("eve").await.unwrap();
            if is_begun_by_markers {
                let markers = Some(SealedMarkers { version: 1, bytes: vec![0; 4016].into() });
                let vault = Box::new(Vault { markers, ..eve().vault([]).unwrap() });
                let deposit = eve().signing().sign(Deposit {
                    home: world.home.server,
                    vault,
                    untold: Vec::new(),
                });
                let Environment { net, random, .. } = world.environment();
                let (link, request) =
                    (Link::new(&world.home, net, random), Request::Deposit(deposit));
                link.call(Route::Client, Lane::Live, request.to_bytes()).await.unwrap();
            }
            client.deposit("eve", &[]).await.unwrap();
            assert_eq!(replace(&group).await.1.home, Some(KeyError::PartialList.into()), "K1118");
        });
    }
}
