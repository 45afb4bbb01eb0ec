//! A stream's invites and offers: who made each, and whether it still admits anyone.

use std::collections::btree_map::{BTreeMap, Entry};

use guildhall_client::{Direction, Group};
use guildhall_protocol::limits::{LISTING_ROWS_MAX, PAGE_SLOTS_MAX};
use guildhall_protocol::verify::Rows;
use guildhall_protocol::{Invite, Makers, MapName, StreamId};
use serde_json::json;

use crate::account::Account;
use crate::failure::Outcome;
use crate::names::short;
use crate::output::timestamp;
use crate::people::Names;
use crate::visit::Place;

pub async fn run(account: &mut Account, place: &Place) -> Outcome {
    let visit = account.visit(place).await?;
    let (group, stream) = (&visit.group, visit.stream);
    let (mut names, now) = (Names::new(group), visit.snapshot.time());
    let (mut members, mut replayed) = (BTreeMap::new(), None);
    let mut pages = group.list(stream, MapName::Invites, LISTING_ROWS_MAX);
    while let Some(page) = pages.next().await? {
        let Rows::Invites(rows) = page.rows() else { continue };
        for &(key, ref invite @ Invite { expires, uses, origin, gate, .. }) in rows {
            let (maker, is_backed) = match origin.map(|origin| origin.maker) {
                Some(maker) => {
                    if let Entry::Vacant(row) = members.entry(maker) {
                        row.insert(group.member(stream, maker).await?);
                    }
                    Some((maker, invite.is_live(now, members[&maker].as_ref())))
                }
                None => {
                    if replayed.is_none() {
                        replayed = Some(replay_makers(group, stream).await?);
                    }
                    let found = replayed.as_ref().and_then(|makers| makers.origin(&key));
                    found.map(|(origin, is_backed)| (origin.maker, is_backed))
                }
            }
            .unzip();
            let has_lapsed = invite.is_offer() && {
                let member = group.member(group.id().stream(), key).await?;
                !member.is_some_and(|member| invite.was_offered_since(&member))
            };
            names.look_up(maker.into_iter().chain(invite.is_offer().then_some(key))).await?;
            let is_live = if expires < now || has_lapsed { Some(false) } else { is_backed };
            let term = match is_live {
                Some(true) if expires == u32::MAX => "does not expire".into(),
                Some(true) => format!("expires {}", timestamp(expires)),
                Some(false) if expires < now => format!("expired {}", timestamp(expires)),
                Some(false) if has_lapsed => "ended when they were out of the group".into(),
                Some(false) => "died with its maker's right to invite".into(),
                None => format!(
                    "expires {}, unless the stream's next write shows it dead",
                    timestamp(expires)
                ),
            };
            let kind = match invite.is_offer() {
                true => format!("an offer to {}", names.of(&key)),
                false => format!(
                    "uses left: {}",
                    uses.map_or("any number".into(), |uses| uses.to_string())
                ),
            };
            let by = maker.map_or(String::new(), |maker| format!(", by {}", names.of(&maker)));
            let rate = gate.per_minute.map_or(String::new(), |most| format!(", {most} a minute"));
            let paused = if gate.is_paused { "paused, " } else { "" };
            let lasting = if gate.is_lasting { "the group's own, " } else { "" };
            let value = json!({
                "invite": key, "expires": expires, "uses": uses,
                "maker": maker, "offer": invite.is_offer(), "live": is_live,
                "paused": gate.is_paused, "per_minute": gate.per_minute, "lasting": gate.is_lasting,
            });
            account.output.emit(
                value,
                format_args!("{} {paused}{lasting}{term}, {kind}{rate}{by}", short(key)),
            )?;
        }
    }
    Ok(())
}

/// Until its first write in format 2, only a stream's history says who made an invite. One from
/// below the user's floor stays unknown.
async fn replay_makers(group: &Group, stream: StreamId) -> Outcome<Makers> {
    let mut pages = group.pages(stream, 0..u64::MAX, Direction::Forwards, PAGE_SLOTS_MAX);
    let mut makers = Makers::default();
    while let Some(page) = pages.next().await? {
        for commit in &page {
            commit.entry().inspect(|entry| makers.note(entry, commit.position()));
        }
    }
    Ok(makers)
}
