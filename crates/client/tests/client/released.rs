//! What releases saved of a user's writes and channels opens whole.

use guildhall_client::{Group, GroupState, Options, Status};
use guildhall_protocol::{Content, Refusal, SecretKey, decode, encode};
use guildhall_testhost::{World, run};

use crate::federation::user;

/// As it was saved, and as this release saves it again in either kind of format.
fn opened(state: GroupState) -> [Group; 3] {
    let client =
        user(&World::new(1), "user", SecretKey::from_seed([0x22; 32]), Options::default()).client;
    let json = serde_json::from_value(serde_json::to_value(&state).unwrap()).unwrap();
    [decode(&encode(&state)).unwrap(), json, state].map(|it| client.restore(it))
}

fn named(content: &Content) -> String {
    match content {
        Content::Message { body, .. } => String::from_utf8_lossy(body).into(),
        Content::Ban { user } => format!("ban {user:.2}"),
        Content::Unban { user } => format!("unban {user:.2}"),
        other => panic!("{other:?}"),
    }
}

fn lost(group: &Group) -> Vec<String> {
    group.lost().iter().map(|it| named(&it.addressed.entry.content)).collect()
}

#[test]
fn a_librarys_state_keeps_its_lost_commits_and_its_sent_failed_and_waiting_items() {
    run(async {
        let state = decode(include_bytes!("../../../../fixtures/writes-0.5.0/rust.bcs")).unwrap();
        for group in opened(state) {
            assert_eq!(lost(&group), ["taken", "ban 33"]);
            let items = group.outbox().items();
            assert!(items.iter().map(|it| &it.id).eq(["sent", "refused", "signed", "unsigned"]));
            assert!(
                matches!(items[0].status, Status::Sent { position, .. } if position == (1 << 40) + 8)
            );
            let statuses = [Status::Refused(Refusal::NoAccess), Status::Waiting, Status::Waiting];
            for (item, status) in items[1..].iter().zip(statuses) {
                assert_eq!((item.status, &named(item.content().unwrap())), (status, &item.id));
            }
        }
    });
}

#[test]
fn a_profile_keeps_its_lost_commits() {
    run(async {
        let file = include_str!("../../../../fixtures/writes-0.5.0/profile.json");
        let mut file: serde_json::Value = serde_json::from_str(file).unwrap();
        for group in opened(serde_json::from_value(file["contents"]["state"].take()).unwrap()) {
            assert_eq!(lost(&group), ["taken", "ban 44", "ban 55", "unban 55"]);
        }
    });
}

#[test]
fn a_state_of_0_7_0_follows_the_channels_that_it_had_read() {
    run(async {
        let state = decode(include_bytes!("../../../../fixtures/follows-0.7.0/rust.bcs")).unwrap();
        for group in opened(state) {
            let [channel] = group.followed()[..] else { panic!("{:?}", group.followed()) };
            assert!(channel.to_string().starts_with("760c1757") && group.cursor(channel).is_some());
        }
    });
}
