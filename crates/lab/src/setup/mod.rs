//! Builds each server's starting data directory from the plan.

mod stream;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use guildhall_host::{Clock, SystemClock, SystemDisk};
use guildhall_protocol::{Card, Chain, Head, Signed, StreamId, Time};
use guildhall_server::seed::Seed;
use guildhall_server::{Allow, Config, Placement};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cluster::{hint, server_name};
use crate::keys::Keys;
use crate::network::Addresses;
use crate::plan::{GroupNumber, Plan, ServerNumber, StreamKind, StreamNumber, derive};
use crate::record::StartingStream;

const DAY_S: Time = 86_400;
/// A starting history is notionally spread over this long.
pub const HISTORY_S: Time = 30 * DAY_S;
const ACCOUNT_FILE: &str = "account";

/// One stream at the end of setup.
#[derive(Serialize, Deserialize)]
struct Seeded {
    id: StreamId,
    head: Option<Head>,
    account: StartingStream,
}

/// What the generator knows of the starting state. The lists follow the plan's numbers, and a
/// circle that the run is to create has an empty item in each.
#[derive(Default, Serialize, Deserialize)]
pub struct Starting {
    pub chains: Vec<Chain>,
    pub stream_ids: Vec<Option<StreamId>>,
    /// Of the streams that this machine built.
    pub heads: Vec<Option<Head>>,
    pub streams: Vec<StartingStream>,
}

/// What a starting state is made from. Equal inputs give equal commits on any machine.
#[derive(Clone, Copy)]
pub struct Setup<'a> {
    pub plan: &'a Plan,
    pub keys: &'a Keys,
    pub addresses: &'a Addresses,
    /// The time of the last commits.
    pub epoch: Time,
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
        let Self { plan, addresses, epoch, .. } = self;
        let built = fs::metadata("/proc/self/exe")?.modified()?;
        let inputs = (&plan.scenario, plan.with_hidden, addresses.block, epoch, built);
        Ok(hex::encode(&derive(plan.seed, &format!("{inputs:?}"), 0)[..12]))
    }

    /// Builds the servers that have a replica on this machine, and outlines the others' streams.
    pub fn build(&self, directory: &Path) -> anyhow::Result<Starting> {
        let plan = self.plan;
        let groups = (0..plan.groups.len() as GroupNumber).into_par_iter();
        let chains =
            groups.map(|group| self.keys.chain(plan, group)).collect::<Result<Vec<_>, _>>()?;
        let servers = 0..plan.federation.servers.len();
        let cards =
            Vec::from_iter(servers.clone().map(|one| card(plan, self.keys, self.addresses, one)));
        let mut known = vec![BTreeSet::new(); servers.len()];
        for group in 0..plan.groups.len() as GroupNumber {
            let homes = plan.members(group).iter().map(|member| plan.federation.home(*member));
            for server in homes.chain(plan.group(group).tenures.iter().copied()) {
                known[server].insert(group);
            }
        }
        let seed = |server| {
            let directory = directory.join(server_name(server));
            let seeded = self.seed_server(server, &directory, &known[server], &chains, &cards);
            seeded.with_context(|| {
                format!("cannot build the starting state of server:{}", server + 1)
            })
        };
        let here = servers.into_par_iter().filter(|server| self.addresses.is_here(*server));
        let mut seeded = here.map(seed).collect::<Result<Vec<_>, _>>()?;
        let elsewhere = plan.groups.par_iter().zip(&chains).filter(|(group, _)| {
            group.tenures.last().is_some_and(|server| !self.addresses.is_here(*server))
        });
        let outlines = elsewhere.flat_map(|(group, chain)| {
            let numbers = (group.groupwide..group.channels.end).into_par_iter();
            numbers.map(|stream| (stream, stream::outline(self, chain.group(), stream)))
        });
        seeded.push(outlines.collect());
        let count = plan.streams.len();
        let (stream_ids, heads) = (vec![None; count], vec![None; count]);
        let mut starting =
            Starting { chains, stream_ids, heads, streams: vec![Default::default(); count] };
        for (stream, Seeded { id, head, account }) in seeded.into_iter().flatten() {
            let index = stream as usize;
            starting.stream_ids[index] = Some(id);
            (starting.heads[index], starting.streams[index]) = (head, account);
        }
        for group in &plan.groups {
            let cited = starting.streams[group.groupwide as usize].length - 1;
            group
                .channels
                .clone()
                .for_each(|it| starting.streams[it as usize].citations = vec![(0, cited)]);
        }
        Ok(starting)
    }

    /// `known` has the groups that the server governs, governed, or is home to a member of.
    fn seed_server(
        &self,
        server: ServerNumber,
        directory: &Path,
        known: &BTreeSet<GroupNumber>,
        chains: &[Chain],
        cards: &[Signed<Card>],
    ) -> anyhow::Result<Vec<(StreamNumber, Seeded)>> {
        let Self { plan, keys, .. } = *self;
        let seed = Seed::create(Arc::new(SystemDisk), &self.config(server, directory))?;
        let users = Vec::from_iter(plan.federation.users_of(server)).into_par_iter();
        for (user, key) in users.map(|user| (user, keys.public(user))).collect::<Vec<_>>() {
            seed.register(key, Keys::handle(user))?;
        }
        let mut streams = Vec::new();
        for &group in known {
            let (planned, chain) = (plan.group(group), &chains[group as usize]);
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
            let seeded = stream::write(self, (id, &group), stream);
            Ok((stream, seeded.with_context(|| format!("stream {stream}"))?))
        };
        // A channel cites the whole of its group-wide stream.
        let (channels, others) =
            streams.into_iter().partition(|it| plan.stream(it.2).kind == StreamKind::Channel);
        let write_all = |streams: Vec<_>| {
            streams.into_par_iter().with_max_len(1).map(write).collect::<anyhow::Result<Vec<_>>>()
        };
        let mut seeded = write_all(others)?;
        seeded.extend(write_all(channels)?);
        seed.finish()?;
        Ok(seeded)
    }

    fn config(&self, server: ServerNumber, directory: &Path) -> Config {
        let addresses = hint(self.plan, self.keys, self.addresses, server).addresses;
        let planned = &self.plan.federation.servers[server];
        Config {
            key: self.keys.servers[server].clone(),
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
