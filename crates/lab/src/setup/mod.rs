//! Builds each server's starting data directory from the plan.

mod account;
mod entries;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use entries::Entries;
use guildhall_host::{Clock, SystemClock, SystemDisk};
use guildhall_protocol::{Card, Chain, Head, Signed, StreamId, Time};
use guildhall_server::seed::Seed;
use guildhall_server::{Allow, Config, Placement};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cluster::{hint, server_name};
use crate::keys::Keys;
use crate::network::{Addresses, ReplicaId};
use crate::plan::{GroupNumber, Plan, ServerNumber, Share, StreamKind, StreamNumber, derive};
use crate::record::{Digest, StartingStream};

const DAY_S: Time = 86_400;
/// A starting history is notionally spread over this long.
pub const HISTORY_S: Time = 30 * DAY_S;
/// Before its first step a group or a circle is created, opens its keys and gets its invite.
pub const PRELUDE_ENTRIES: u64 = 3;
const ACCOUNT_FILE: &str = "account";

/// One stream at the end of setup.
struct Seeded {
    id: StreamId,
    head: Option<Head>,
    outline: StartingStream,
    ids: Vec<Digest>,
}

/// What a process knows of the starting state. The lists follow the plan's numbers. A group that
/// it has nothing to do with, or a circle that the run is to create, has an empty item in each.
#[derive(Default, Serialize, Deserialize)]
pub struct Starting {
    pub chains: Vec<Option<Arc<Chain>>>,
    pub stream_ids: Vec<Option<StreamId>>,
    /// Each one's length, its messages and which of them have expired.
    pub streams: Vec<StartingStream>,
    /// Of the streams that it built: the heads, and the ids that the checker will know.
    pub heads: Vec<Option<Head>>,
    pub ids: Vec<Vec<Digest>>,
}

impl Starting {
    pub fn chain(&self, group: GroupNumber) -> &Arc<Chain> {
        self.chains[group as usize].as_ref().expect("the share says which groups concern it")
    }
}

/// What a starting history is made from. Equal inputs give equal commits on any machine.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub plan: &'a Plan,
    pub keys: &'a Keys,
    /// The time of the last commits.
    pub epoch: Time,
}

/// One process's part of the setup.
#[derive(Clone, Copy)]
pub struct Setup<'a> {
    pub origin: Origin<'a>,
    pub addresses: &'a Addresses,
    pub share: Share,
    /// It builds the servers of these.
    pub replicas: &'a [ReplicaId],
    /// Finished history goes to [`sealed_part`] of each directory, for a disk of its own.
    pub seals_apart: bool,
}

/// An epoch that is well in the past, and the same all day.
pub fn epoch() -> Time {
    (SystemClock.wall().as_secs() as Time / DAY_S - 1) * DAY_S
}

/// Where the finished history of the data in `directory` is built, if it is kept apart.
pub fn sealed_part(directory: &Path) -> PathBuf {
    directory.with_extension("sealed")
}

/// A server's card as it stands before the run. The server's own will replace it.
pub fn card(plan: &Plan, keys: &Keys, addresses: &Addresses, server: ServerNumber) -> Signed<Card> {
    let (hint, name) = (hint(plan, keys, addresses, server), server_name(server));
    keys.servers[server].sign(Card { hint, serial: 0, name, web: None, extensions: <_>::default() })
}

impl Setup<'_> {
    /// Builds the state in a directory under `store`, unless this binary has built it there
    /// before. The directory has one data directory for each server, by its name.
    pub fn load(&self, store: &Path) -> anyhow::Result<(PathBuf, Starting)> {
        let directory = store.join(self.fingerprint()?);
        if let Ok(account) = fs::read(directory.join(ACCOUNT_FILE)) {
            let starting = bcs::from_bytes(&account);
            return Ok((
                directory.clone(),
                starting.with_context(|| format!("remove {directory:?}"))?,
            ));
        }
        fs::create_dir_all(store)?;
        let building = tempfile::Builder::new().prefix("building-").tempdir_in(store)?;
        let starting = self.build(building.path())?;
        fs::write(building.path().join(ACCOUNT_FILE), bcs::to_bytes(&starting)?)?;
        fs::rename(building.path(), &directory)?;
        Ok((directory, starting))
    }

    fn fingerprint(&self) -> std::io::Result<String> {
        let Self { origin: Origin { plan, epoch, .. }, addresses, .. } = self;
        let built = fs::metadata("/proc/self/exe")?.modified()?;
        let inputs = (&plan.scenario, plan.with_hidden, addresses.block, epoch, built);
        Ok(hex::encode(&derive(plan.seed, &format!("{inputs:?}"), 0)[..12]))
    }

    /// For each server to build, the groups that it governs, governed, or is home to a member of.
    fn known_groups(&self) -> BTreeMap<ServerNumber, BTreeSet<GroupNumber>> {
        let plan = self.origin.plan;
        let replicas = self.replicas.iter().filter(|id| id.front().is_none());
        let mut known = BTreeMap::from_iter(replicas.map(|id| (id.server, BTreeSet::new())));
        for group in 0..if known.is_empty() { 0 } else { plan.groups.len() as GroupNumber } {
            let homes = plan.members(group).iter().map(|member| plan.federation.home(*member));
            for server in homes.chain(plan.group(group).tenures.iter().copied()) {
                known.entry(server).and_modify(|groups| _ = groups.insert(group));
            }
        }
        known
    }

    /// Builds the servers of its replicas, and outlines the other streams that concern it.
    pub fn build(&self, directory: &Path) -> anyhow::Result<Starting> {
        let Origin { plan, keys, .. } = self.origin;
        let (known, concerns) = (self.known_groups(), self.share.concerns(plan));
        let mut has_chain = concerns.clone();
        known.values().flatten().for_each(|group| has_chain[*group as usize] = true);
        let chain = |(group, is_wanted): (usize, bool)| {
            is_wanted.then(|| keys.chain(plan, group as GroupNumber).map(Arc::new)).transpose()
        };
        let chains = has_chain.into_par_iter().enumerate().map(chain).collect::<Result<_, _>>()?;
        let count = plan.streams.len();
        let mut starting = Starting {
            chains,
            stream_ids: vec![None; count],
            streams: vec![Default::default(); count],
            heads: vec![None; count],
            ids: vec![Vec::new(); count],
        };
        let servers = 0..plan.federation.servers.len();
        let cards = Vec::from_iter(servers.map(|one| card(plan, keys, self.addresses, one)));
        let seed = |(&server, groups)| {
            let directory = directory.join(server_name(server));
            let seeded = self.seed_server(server, &directory, groups, &starting, &cards);
            seeded.with_context(|| {
                format!("cannot build the starting state of server:{}", server + 1)
            })
        };
        let mut seeded = known.par_iter().map(seed).collect::<Result<Vec<_>, _>>()?;
        let elsewhere = plan.groups.par_iter().enumerate().filter(|(number, group)| {
            concerns[*number] && group.tenures.last().is_some_and(|it| !known.contains_key(it))
        });
        let outlines = elsewhere.flat_map(|(number, group)| {
            let id = starting.chain(number as GroupNumber).group();
            (group.groupwide..group.channels.end).into_par_iter().map(move |stream| {
                let Entries { id, outline, .. } = Entries::new(self.origin, id, stream);
                (stream, Seeded { id, head: None, outline, ids: Vec::new() })
            })
        });
        seeded.push(outlines.collect());
        for (stream, Seeded { id, head, outline, ids }) in seeded.into_iter().flatten() {
            let at = stream as usize;
            (starting.stream_ids[at], starting.streams[at]) = (Some(id), outline);
            (starting.heads[at], starting.ids[at]) = (head, ids);
        }
        starting.chains.iter_mut().zip(concerns).filter(|it| !it.1).for_each(|it| *it.0 = None);
        Ok(starting)
    }

    fn seed_server(
        &self,
        server: ServerNumber,
        directory: &Path,
        known: &BTreeSet<GroupNumber>,
        starting: &Starting,
        cards: &[Signed<Card>],
    ) -> anyhow::Result<Vec<(StreamNumber, Seeded)>> {
        let Origin { plan, keys, .. } = self.origin;
        let seed = Seed::create(Arc::new(SystemDisk), &self.config(server, directory))?;
        let mut streams = Vec::new();
        for &group in known {
            let (planned, chain) = (plan.group(group), &**starting.chain(group));
            let tenure = chain.current().number;
            let authority = planned.tenures[tenure as usize];
            seed.learn(chain.clone(), Some(cards[authority].clone()));
            if authority == server {
                let homes = plan.members(group).iter().map(|user| plan.federation.home(*user));
                let homes = homes.unique().sorted();
                let group = seed.group(chain.clone(), keys.tenure(group, tenure));
                homes.for_each(|home| group.keep_card(cards[home].clone()));
                let numbers =
                    (planned.groupwide..planned.channels.end).chain(planned.hidden.clone());
                streams.extend(numbers.map(|stream| (chain.group(), group.clone(), stream)));
            }
        }
        let write = |(id, group, stream): (_, _, _)| {
            let seeded = stream::write(Entries::new(self.origin, id, stream), &group);
            Ok((stream, seeded.with_context(|| format!("stream {stream}"))?))
        };
        // A channel cites the whole of its group-wide stream.
        let (channels, others) =
            streams.into_iter().partition(|it| plan.stream(it.2).kind == StreamKind::Channel);
        let write_all = |streams: Vec<_>| {
            streams.into_par_iter().with_max_len(1).map(write).collect::<anyhow::Result<Vec<_>>>()
        };
        let register = || {
            let users = Vec::from_iter(plan.federation.users_of(server)).into_par_iter();
            let users: Vec<_> = users.map(|user| (user, keys.derive(user).public())).collect();
            users.into_iter().try_for_each(|(user, key)| seed.register(key, Keys::handle(user)))
        };
        let (seeded, registered) = rayon::join(|| write_all(others), register);
        let mut seeded = registered.map(|()| seeded)??;
        seeded.extend(write_all(channels)?);
        seed.finish()?;
        Ok(seeded)
    }

    fn config(&self, server: ServerNumber, directory: &Path) -> Config {
        let Origin { plan, keys, .. } = self.origin;
        let addresses = hint(plan, keys, self.addresses, server).addresses;
        let planned = &plan.federation.servers[server];
        Config {
            key: keys.servers[server].clone(),
            name: server_name(server),
            replicas: addresses.clone(),
            addresses,
            web: None,
            replica: 0,
            directory: directory.into(),
            placement: Placement::new(
                <_>::default(),
                (planned.voters()..planned.replicas()).collect(),
            ),
            sealed_directory: self.seals_apart.then(|| sealed_part(directory)),
            logs: Config::LOGS_DEFAULT,
            registrations: Allow::Anyone,
            groups: Allow::Anyone,
            handoffs: Allow::Anyone,
            quotas: Default::default(),
            witness: None,
            command_set: Config::COMMAND_SET,
        }
    }
}
