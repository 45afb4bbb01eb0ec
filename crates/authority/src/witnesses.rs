//! Which servers are a group's witnesses.

use std::collections::BTreeSet;

use guildhall_machine::{Group, Known};
use guildhall_protocol::limits::LINK_HOMES_MAX;
use guildhall_protocol::{Chain, Hint, PublicKey, Time};

/// The homes with the most members that are a group's witnesses: those in a link, and the next.
const HOMES_ASKED: usize = LINK_HOMES_MAX + 1;
/// Those, the standby, the inviters' homes, and then further homes: in a small group a few joins
/// change which are the largest, and links go on naming the earlier ones.
const WITNESSES_MAX: usize = 8;
/// The latest tenures, whose servers older links name. The present one is a copy's source.
const TENURES_ASKED: usize = 4;
/// The invites whose makers' homes are looked at, since a group may have any number.
const INVITES_READ: usize = 64;

/// The servers whose vouches a group's readers are likely to want: those that its links name, and
/// its standby. Only the chain and the group-wide stream count, so they show no circle.
pub fn witnesses_of(group: &Group, now: Time) -> impl Iterator<Item = &Hint> {
    let inviters = group.group_wide().into_iter().flat_map(move |stream| {
        let state = stream.state();
        state.invites.iter().take(INVITES_READ).filter_map(move |(key, _)| {
            let origin = state.live_invite(&key, now)?.origin.filter(|it| !it.is_offer)?;
            state.roster.get(&origin.maker)?.profile.home
        })
    });
    let standby = group.tenure.chain.provisions().standby;
    let mut seen = BTreeSet::new();
    let mut homes = group.homes.largest();
    let largest = Vec::from_iter(homes.by_ref().take(HOMES_ASKED));
    let servers = largest.into_iter().chain(standby).chain(inviters).chain(homes);
    let mut servers = Vec::from_iter(servers.filter(|it| seen.insert(*it)).take(WITNESSES_MAX));
    // Only one that is a home too has addresses here, or is told of later handoffs.
    let tenures = group.tenure.chain.tenures().iter().rev().take(TENURES_ASKED);
    servers.extend(tenures.map(|tenure| tenure.server).filter(|it| seen.insert(*it)));
    let is_no_home = |hint: &&Hint| group.homes.hints_of(hint.server).next().is_none();
    let standby = group.tenure.standby().filter(is_no_home);
    servers.into_iter().flat_map(|server| group.homes.hints_of(server)).chain(standby)
}

/// The server that handed the group over, if it is no home of it. Every older link names it. The
/// group has its addresses only until it has erased its copy, and from then on it is where it `answers`.
pub fn predecessor_of(group: &Group, answers: impl Fn(&PublicKey) -> Option<Hint>) -> Option<Hint> {
    let tenure = &group.tenure;
    let former = || {
        let mut servers = tenure.chain.tenures().iter().rev().map(|it| it.server);
        let server = servers.find(|it| *it != tenure.chain.current().server)?;
        let mut keepers =
            tenure.ancestry.keepers.iter().filter(|it| !it.is_abandoned()).map(|it| &it.hint);
        keepers.rfind(|it| it.server == server).cloned().or_else(|| answers(&server))
    };
    let hint = tenure.incoming().map(|it| it.source.clone()).or_else(former)?;
    group.homes.hints_of(hint.server).next().is_none().then_some(hint)
}

/// The servers that may govern another branch, or know who does: those of the `known` rivals, and the
/// latest former ones. Even one that has erased its copy may come back on old disks.
pub fn possible_rivals<'a>(
    group: &'a Group,
    known: Option<&'a Known>,
) -> impl Iterator<Item = &'a Hint> {
    let formers = group
        .tenure
        .ancestry
        .keepers
        .iter()
        .rev()
        .filter(|it| !it.is_abandoned())
        .take(TENURES_ASKED);
    let rivals = known.into_iter().flat_map(|it| &it.rivals).filter_map(Known::hint);
    formers.map(|it| &it.hint).chain(&group.tenure.ancestry.formers).chain(rivals)
}

pub fn has_governed(chain: &Chain, server: PublicKey) -> bool {
    chain.tenures().iter().any(|tenure| tenure.server == server)
}
