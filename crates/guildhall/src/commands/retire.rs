//! `server retire` and `server drop`: what a server may give up.

use guildhall_protocol::{GroupId, Hint};
use guildhall_server::{Dependents, Retirement};
use serde_json::json;

use super::server::Recipient;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::{Output, span};
use crate::serve::operator::{self, Order};

const START_ALL: &str = "start the replicas, and see `guildhall status`, on a replica's host";

#[derive(clap::Args)]
pub struct Retire {
    /// Succeed although members would lose the way to a group, and list who they are
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    recipient: Recipient,
}

impl Retire {
    pub fn run(self, output: Output) -> Outcome {
        let ask = |line, key: &_| operator::give::<Retirement>(line, key, Order::Retire);
        let (_, found) = self.recipient.first_to_take("no replica could tell", START_ALL, ask)?;
        let is_needed =
            !found.needed.is_empty() || !found.unanswered.is_empty() || found.was_restored;
        let is_witness = !found.witness_of.is_empty();
        let is_needed = is_needed || is_witness;
        let is_over = found.held.is_empty() && (self.anyway || !is_needed);
        let lead = if is_over { "STRANDED" } else { "owed" };
        let held = found.held.iter().map(|group| format!("still here: group {group}"));
        let needed = found.needed.iter().flat_map(|(group, dependents)| {
            describe(dependents).map(move |who| format!("{lead}: in group {group}, {who}"))
        });
        let unanswered = found.unanswered.iter().map(|(group, server)| {
            format!("unknown: group {group}, whose authority {} gave no answer", short(server))
        });
        let witnessed = found.witness_of.iter().map(|(server, age_s)| {
            let age = span(*age_s as u32);
            format!("{lead}: server {server}, which named this one as its witness {age} ago")
        });
        let restored = found.was_restored.then(|| {
            "unknown: this server was restored, and may have forgotten groups of its users"
                .to_owned()
        });
        let verdict = is_over.then(|| match is_needed {
            true => "Switched off, this server strands those listed.".to_owned(),
            false => {
                "This server is safe to switch off. Any accounts that are left here end with it."
                    .to_owned()
            }
        });
        output.emit_lines(
            &found,
            held.chain(needed).chain(witnessed).chain(unanswered).chain(restored).chain(verdict),
        )?;
        if !found.held.is_empty() {
            return Err(Failure::new(Kind::Refused, "this server still has groups").next(
                "have each owner run `guildhall handoff GROUP SERVER`; `guildhall status` shows \
                 what keeps a copy here",
            ));
        }
        if is_witness && !is_over {
            return Err(Failure::new(Kind::Refused, "other servers cannot start without this witness")
                .next("have their operators name another `witness`, and repeat this; if those servers are gone, add --anyway"));
        }
        is_over.then_some(()).ok_or_else(|| {
            Failure::new(Kind::Refused, "members may still need this server to find their groups")
                .next("keep it running, and repeat this; to give those members up, add --anyway")
        })
    }
}

fn describe(dependents: &Dependents) -> impl Iterator<Item = String> {
    let Dependents { members, untold_homes, named, has_homeless } = dependents;
    let own = (*members > 0).then(|| format!("members whose home this server is: {members}"));
    let homes = named.iter().map(|Hint { server, addresses }| {
        // They come from another server.
        let place = match addresses.is_empty() {
            true => "no known address".to_owned(),
            false => addresses.join(",").escape_default().to_string(),
        };
        format!("the members of home {server}, which has not been told at {place}")
    });
    let more = untold_homes.saturating_sub(named.len() as u64);
    let homeless = has_homeless.then(|| {
        "members with no home, who may know no other server: give them a new link".to_owned()
    });
    own.into_iter()
        .chain(homeless)
        .chain(homes)
        .chain((more > 0).then(|| format!("those of {more} more homes")))
}

#[derive(clap::Args)]
pub struct Drop {
    /// The group's whole id, as `guildhall status` shows it
    group: GroupId,
    #[command(flatten)]
    recipient: Recipient,
}

impl Drop {
    pub fn run(self, output: Output) -> Outcome {
        let Self { group, recipient } = self;
        let order = |line, key: &_| operator::give::<()>(line, key, Order::Drop { group });
        let next = "see `guildhall status`, here and at the group's present server";
        recipient.first_to_take("the copy was not dropped", next, order)?;
        let done = "Dropped. Its text can stay in the files for 35 s.";
        output.done(json!({ "group": group, "dropped": true }), done);
        Ok(())
    }
}
