//! The demo's crowd.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use guildhall_client::{Client, Group, Options, View};
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Hint, InviteLink, StreamId};
use tokio::sync::watch;

use crate::account::environment;
use crate::failure::Outcome;
use crate::files::random_key;

const MEMBERS: usize = 20;
const MESSAGES_EACH: usize = 50;
const REMARKS: [&str; 5] = [
    "The lanterns go up at dusk.",
    "Who has the ladder?",
    "Two more boxes of candles are in the shed.",
    "Rain is forecast, so bring the covers.",
    "The bridge is done. On to the square.",
];

/// A new user, with connections of their own.
pub fn user(name: &str, home: Option<&Hint>) -> Client {
    let options = Options { name: name.into(), home: home.cloned(), ..Options::default() };
    Client::new(random_key(), environment(), options)
}

/// Members who have joined by `link`.
pub async fn gather(link: &InviteLink) -> Outcome<Vec<Group>> {
    let join = async |number| {
        let view = View { tail: None, ..View::default() };
        Ok(user(&format!("member {number}"), None).join(link, &view).await?.group().clone())
    };
    try_join_all((1..=MEMBERS).map(join)).await
}

/// Has all `members` write at once, to each of `streams` in turn.
pub async fn chatter(members: &[Group], streams: &[StreamId]) -> Outcome<Vec<Receipt>> {
    let speak = async |(index, member): (usize, &Group)| {
        let mut receipts = Vec::new();
        let remarks = REMARKS.iter().cycle().skip(index);
        for (stream, remark) in streams.iter().cycle().zip(remarks).take(MESSAGES_EACH) {
            receipts.push(member.send_text(*stream, remark).await?);
        }
        Outcome::Ok(receipts)
    };
    Ok(try_join_all(members.iter().enumerate().map(speak)).await?.concat())
}

/// Writes without a break until told to stop, and once more. Returns the receipts, and the
/// longest wait for one.
pub async fn keep_writing(
    member: &Group,
    stop: watch::Receiver<bool>,
) -> Outcome<(Vec<Receipt>, Duration)> {
    let (mut receipts, mut longest) = (Vec::new(), Duration::ZERO);
    loop {
        let (is_last, began) = (*stop.borrow(), Instant::now());
        receipts.push(member.send_text(member.id().stream(), "Still here.").await?);
        longest = longest.max(began.elapsed());
        if is_last {
            return Ok((receipts, longest));
        }
    }
}
