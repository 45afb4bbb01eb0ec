//! What commands print must be so now.

use guildhall_client::{Client, Environment, Options};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Content, InviteLink, Profile};

use crate::fixture::{User, World};
use crate::servers::read_key;

/// `guest` is offered a place, kicked, and back in. In one request, all three bear one time.
async fn offer_kick_and_return(owner: &User, guest: &User, link: &InviteLink) {
    let [owner, guest] = [owner, guest].map(|user| {
        let environment = Environment::from(&system_host(NetOptions::user()));
        Client::new(read_key(&user.profile.join("user.key")), environment, Options::default())
            .invited(link)
    });
    let ([(all, invite), (circle, _)], user) = (&link.invites[..], guest.client().user()) else {
        panic!("the link names a circle")
    };
    let join = || Content::join(link.group, *all, invite, user, Profile::default());
    guest.write(*all, join()).await.unwrap();
    let entries = vec![
        owner.sign(*circle, Content::Offer { user }).await.unwrap(),
        owner.sign(*all, Content::Kick { user }).await.unwrap(),
        guest.sign(*all, join()).await.unwrap(),
    ];
    assert!(owner.submit(entries).await.unwrap().results().iter().all(|result| result.is_ok()));
}

#[test]
#[should_panic(expected = "K34: an offer that admits nobody is listed as live")]
fn an_offer_that_ended_within_its_first_second_is_listed_as_dead() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, _), bob) = (world.guild(&server), world.user("bob"));
    bob.ok("key new");
    ada.ok("circle create Guild Plans");
    let link = ada.invite("Guild --with Plans").parse().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(offer_kick_and_return(&ada, &bob, &link));
    bob.ok(&format!("group show {} --server {}", link.group, server.hint));
    assert!(bob.json("offers Guild").is_empty());
    let rows = ada.json("invite list Guild/Plans");
    let offer = rows.iter().find(|row| row["offer"] == true).unwrap();
    assert!(offer["live"] == false, "K34: an offer that admits nobody is listed as live: {offer}");
}
