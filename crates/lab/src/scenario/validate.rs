//! Range and consistency checks. Whatever passes them can be planned without a panic.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use guildhall_protocol::limits::{CHAIN_RECORDS_MAX, CHANNELS_MAX, MESSAGE_BYTES_MAX};

use super::*;

type Checked = Result<(), ScenarioError>;

const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;
const POSITIVE: RangeInclusive<f64> = 1e-3..=1e9;
const AMOUNT: RangeInclusive<f64> = 0.0..=1e9;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const ZIPF: RangeInclusive<f64> = 0.0..=16.0;
const ARRIVALS_MAX: f64 = 2e8;
const STREAMS_MAX: u64 = 2_000_000;

/// The block being checked, for messages.
struct Place<'a> {
    scenario: &'a Scenario,
    name: String,
}

impl Place<'_> {
    fn require(&self, holds: bool, key: &str, problem: impl Display) -> Checked {
        if holds {
            return Ok(());
        }
        let place = format!("`{key}` in {}", self.name);
        Err(ScenarioError::Value { place, problem: problem.to_string() })
    }

    fn within<T: PartialOrd + Display>(
        &self,
        key: &str,
        value: impl Into<Option<T>>,
        range: RangeInclusive<T>,
    ) -> Checked {
        let Some(value) = value.into() else { return Ok(()) };
        let problem = format_args!("{value} is not from {} to {}", range.start(), range.end());
        self.require(range.contains(&value), key, problem)
    }

    fn span(&self, key: &str, min: f64, max: f64) -> Checked {
        self.within(key, min, SECONDS)?;
        self.within(key, max, min..=*SECONDS.end())
    }

    fn add_up(&self, key: &str, shares: &[f64]) -> Checked {
        shares.iter().try_for_each(|share| self.within(key, *share, SHARE))?;
        let total = shares.iter().sum::<f64>();
        self.require((total - 1.0).abs() < 0.02, key, format!("the shares add to {total}, not 1"))
    }

    fn server(&self, key: &str, server: usize) -> Checked {
        let servers = self.scenario.federation.servers;
        self.require(server < servers, key, format_args!("there are only {servers} servers"))
    }

    fn family(&self, name: &str) -> Result<&Group, ScenarioError> {
        let family = self.scenario.family(name);
        self.require(family.is_some(), "group", format_args!("no [[group]] is named {name:?}"))?;
        Ok(&self.scenario.groups[family.unwrap_or_default()])
    }

    fn streams(&self, group: &Group, streams: Streams) -> Checked {
        let hidden = self.scenario.twin.as_ref().filter(|twin| twin.group == group.name);
        let exist = match streams {
            Streams::Channels => {
                return self.require(group.channels > 0, "streams", "the group has no channels");
            }
            Streams::Circles => group.circles > 0,
            Streams::Ranks(first, _) => first <= group.circles as usize,
            Streams::Hidden => hidden.is_some_and(|twin| twin.hidden_circles > 0),
            Streams::Groupwide | Streams::All => true,
        };
        self.require(exist, "streams", "the group has no such circles")
    }

    fn site(&self, key: &str, name: &str) -> Checked {
        let mut sites = self.scenario.network.iter().flat_map(|network| &network.sites);
        self.require(sites.any(|site| site.name == name), key, format!("no site is named {name:?}"))
    }

    fn timing(&self, at_s: Option<f64>, after: Option<&After>, delay_s: f64) -> Checked {
        self.require(at_s.is_some() != after.is_some(), "at_s", "give either `at_s` or `after`")?;
        self.within("at_s", at_s, 0.0..=self.scenario.duration_s + self.scenario.drain_s)?;
        self.within("delay_s", delay_s, SECONDS)?;
        let scenario = self.scenario;
        let handoffs = scenario.handoffs.iter().map(|block| (&block.label, &block.after));
        let faults = scenario.faults.iter().map(|block| (&block.label, &block.after));
        let mut waits: Vec<_> = handoffs
            .chain(faults)
            .map(|(label, after)| (label.as_deref(), after.as_ref()))
            .collect();
        waits.extend(scenario.expiries.iter().map(|block| (block.label.as_deref(), None)));
        waits.extend(scenario.traffic().iter().map(|(.., traffic)| (traffic.label, None)));
        let mut next = after;
        for _ in 0..=waits.len() {
            let Some(After { label, .. }) = next else { return Ok(()) };
            let block = waits.iter().find(|block| block.0 == Some(label));
            self.require(block.is_some(), "after", format!("no block is labelled {label:?}"))?;
            next = block.and_then(|block| block.1);
        }
        self.require(false, "after", "blocks wait for each other in a circle")
    }
}

pub(super) fn validate(scenario: &Scenario) -> Checked {
    let place = |name: &str| Place { scenario, name: name.into() };
    let nth = |kind: &str, index: usize| place(&format!("[[{kind}]] number {}", index + 1));
    top_level(&place("the top level"))?;
    federation_and_clients(&place("[federation]"), &place("[clients]"))?;
    scenario.network.iter().try_for_each(|block| network(&place("[network]"), block))?;
    macro_rules! each {
        ($blocks:ident, $kind:literal, $check:ident) => {
            for (index, block) in scenario.$blocks.iter().enumerate() {
                $check(&nth($kind, index), block)?;
            }
        };
    }
    each!(servers, "server", server);
    each!(groups, "group", group);
    scenario.twin.iter().try_for_each(|block| twin(&place("[twin]"), block))?;
    for (kind, index, block) in scenario.traffic() {
        traffic(&nth(kind, index), block)?;
    }
    each!(commits, "commits", commits);
    each!(joins, "joins", joins);
    each!(churn, "churn", churn);
    each!(reconnects, "reconnects", reconnects);
    each!(pagers, "pagers", pagers);
    each!(slow_clients, "slow_clients", slow_clients);
    each!(expiries, "expiry", expiry);
    each!(handoffs, "handoff", handoff);
    each!(faults, "fault", fault);
    let budget = place("[budget]");
    for (key, limit) in &scenario.budget {
        let problem = format_args!("unknown key, expected one of {}", BUDGET_KEYS.join(", "));
        budget.require(BUDGET_KEYS.contains(&key.as_str()), key, problem)?;
        budget.within(key, *limit, if key == "recover_s" { SECONDS } else { AMOUNT })?;
    }
    Ok(())
}

fn top_level(place: &Place) -> Checked {
    let scenario = place.scenario;
    place.require(scenario.schema == 1, "schema", "only schema 1 is supported")?;
    place.within("max_machines", scenario.max_machines, 1..=u32::MAX)?;
    place.within("setup_budget_s", scenario.setup_budget_s, SECONDS)?;
    place.within("duration_s", scenario.duration_s, 1e-3..=*SECONDS.end())?;
    place.within("drain_s", scenario.drain_s, SECONDS)?;
    place.require(!scenario.groups.is_empty(), "group", "at least one is needed")?;
    let streams = |group: &Group| {
        u64::from(group.count) * (u64::from(group.circles) + u64::from(group.channels) + 1)
    };
    let streams = scenario.groups.iter().map(streams).fold(0, u64::saturating_add);
    place.require(streams <= STREAMS_MAX, "group", format!("over {STREAMS_MAX} streams in all"))?;
    let mut labels = BTreeSet::new();
    let handoffs = scenario.handoffs.iter().map(|block| &block.label);
    handoffs.chain(scenario.faults.iter().map(|block| &block.label)).flatten().try_for_each(
        |label| place.require(labels.insert(label), "label", format!("{label:?} is used twice")),
    )
}

fn federation_and_clients(place: &Place, clients_place: &Place) -> Checked {
    let Scenario { federation, clients, .. } = place.scenario;
    place.within("servers", federation.servers, 1..=10_000)?;
    place.within("users", federation.users, 1..=100_000_000)?;
    place.within("server_size_zipf", federation.server_size_zipf, ZIPF)?;
    place.within("replica_cores", federation.replica_cores, 1..=1_024)?;
    place.within("front_cores", federation.front_cores, 1..=1_024)?;
    federation.fronts.iter().try_for_each(|fronts| place.within("fronts", *fronts, 0..=1_000))?;
    place.within("fronts", federation.fronts.iter().sum::<u32>(), 0..=10_000)?;
    place.server("fronts", federation.fronts.len().saturating_sub(1))?;
    if let Some(Tails { full, messages, heads }) = clients.tails {
        clients_place.add_up("tails", &[full, messages, heads])?;
    }
    clients_place.within("first_screen_commits", clients.first_screen_commits, 0..=10_000)?;
    clients_place.within("tail_hold_s", clients.tail_hold_s, SECONDS)?;
    clients_place.within("deadline_s", clients.deadline_s, 1e-3..=*SECONDS.end())?;
    clients_place.within("fallback_hint_after_s", clients.fallback_hint_after_s, SECONDS)
}

fn network(place: &Place, network: &Network) -> Checked {
    let round_trip_ms = || 0.0..=60_000.0;
    place.within("site_rtt_ms", network.site_rtt_ms, round_trip_ms())?;
    place.within("replica_rtt_ms", network.replica_rtt_ms, round_trip_ms())?;
    place.within("client_rtt_ms", network.client_rtt_ms, round_trip_ms())?;
    place.within("client_loss_share", network.client_loss_share, SHARE)?;
    let (mut names, mut pinned) = (BTreeSet::new(), BTreeSet::new());
    for site in &network.sites {
        place.require(names.insert(&site.name), "sites", "two sites have one name")?;
        place.within("server_share", site.server_share, SHARE)?;
        for &rank in &site.pinned_servers {
            place.within("pinned_servers", rank, 1..=place.scenario.federation.servers)?;
            place.require(pinned.insert(rank), "pinned_servers", "a server is pinned twice")?;
        }
    }
    network.links.iter().try_for_each(|link| {
        link.between.iter().try_for_each(|name| place.site("between", name))?;
        place.within("rtt_ms", link.rtt_ms, round_trip_ms())?;
        place.within("jitter_ms", link.jitter_ms, round_trip_ms())?;
        place.within("loss_share", link.loss_share, SHARE)?;
        place.within("mbit_s", link.mbit_s, POSITIVE)
    })
}

fn server(place: &Place, block: &Server) -> Checked {
    let number = |key, choice| match choice {
        ServerChoice::Server(server) => place.server(key, server),
        _ => place.require(false, key, "it must be `server:N`"),
    };
    number("name", block.name)?;
    let namesakes = place.scenario.servers.iter().filter(|other| other.name == block.name);
    place.require(namesakes.count() == 1, "name", "two [[server]] blocks have this name")?;
    place.require(matches!(block.replicas, None | Some(3 | 5)), "replicas", "it must be 3 or 5")?;
    place.within("learners", block.learners, 0..=3)?;
    let (count, sites) = (block.replicas.unwrap_or(3) + block.learners, &block.replica_sites);
    let problem = format!("it must name {count} sites");
    place.require(sites.is_empty() || sites.len() == count, "replica_sites", problem)?;
    sites.iter().try_for_each(|name| place.site("replica_sites", name))?;
    place.require(block.witness != Some(block.name), "witness", "it must be another server")?;
    block.witness.map_or(Ok(()), |witness| number("witness", witness))
}

fn group(place: &Place, group: &Group) -> Checked {
    let Scenario { federation, groups, .. } = place.scenario;
    let namesakes = groups.iter().filter(|other| other.name == group.name).count();
    place.require(namesakes == 1, "name", "two [[group]] blocks have this name")?;
    place.within("count", group.count, 1..=1_000_000)?;
    place.within("members", group.members, 1..=federation.users)?;
    place.within("members_min", group.members_min, 0..=group.members)?;
    place.within("members_zipf", group.members_zipf, ZIPF)?;
    place.within("online_share", group.online_share, SHARE)?;
    if let ServerChoice::Server(server) = group.authority {
        place.server("authority", server)?;
    }
    place.require(
        group.standby != Some(group.authority),
        "standby",
        "it must not be the authority",
    )?;
    match group.standby {
        Some(ServerChoice::Server(server)) => place.server("standby", server)?,
        standby => place.require(standby.is_none(), "standby", "it must be `server:N`")?,
    }
    let handoffs_max = if federation.servers > 1 { CHAIN_RECORDS_MAX as u32 - 1 } else { 0 };
    place.within("prior_handoffs", group.prior_handoffs, 0..=handoffs_max)?;
    place.within("channels", group.channels, 0..=CHANNELS_MAX as u32)?;
    place.require(group.circles == 0 || group.circle_size.is_some(), "circle_size", "missing")?;
    if let Some(size) = group.circle_size {
        place.within("circle_size.max", size.max, size.min.max(1)..=u32::MAX)?;
        place.within("circle_size.zipf", size.zipf, ZIPF)?;
    }
    place.within("circle_full_history_share", group.circle_full_history_share, SHARE)?;
    let bytes = group.message_bytes;
    place.within("message_bytes.median", bytes.median, 1..=bytes.p99)?;
    place.within("message_bytes.max", bytes.max, 1..=MESSAGE_BYTES_MAX as u32)?;
    let history = group.history;
    place.within("history.commits", history.commits, 0..=1_000_000_000)?;
    place.within("history.groupwide_share", history.groupwide_share, SHARE)?;
    place.within("history.activity_zipf", history.activity_zipf, ZIPF)?;
    place.within("history.state_share", history.state_share, SHARE)?;
    place.within("history.expired_share", history.expired_share, SHARE)
}

fn twin(place: &Place, twin: &Twin) -> Checked {
    let group = place.family(&twin.group)?;
    place.require(group.circle_size.is_some(), "group", "it has no `circle_size`")?;
    place.within("hidden_circles", twin.hidden_circles, 0..=STREAMS_MAX as u32 / group.count)?;
    place.within("hidden_member_share", twin.hidden_member_share, SHARE)?;
    place.require(group.members > 1, "group", "it needs an observer and a hidden member")?;
    place.within("hidden_history_commits", twin.hidden_history_commits, 0..=1_000_000_000)?;
    place.within("probes_per_compare", twin.probes_per_compare, 0..=1_000_000)?;
    let run_s = 0.0..=place.scenario.duration_s + place.scenario.drain_s;
    twin.compare_at_s.iter().try_for_each(|at_s| place.within("compare_at_s", *at_s, run_s.clone()))
}

fn traffic(place: &Place, traffic: Traffic) -> Checked {
    let scenario = place.scenario;
    place.streams(place.family(traffic.group)?, traffic.streams)?;
    place.within("group_zipf", traffic.group_zipf, ZIPF)?;
    let has_pool = scenario.twin.as_ref().is_some_and(|twin| twin.group == traffic.group);
    match traffic.who {
        Who::Hidden => place.require(has_pool, "who", "the group has no [twin] block")?,
        Who::Joins(label) => {
            let known = (0..scenario.joins.len()).any(|block| scenario.join_label(block) == *label);
            place.require(known, "who", format!("no [[joins]] block is labelled {label:?}"))?;
        }
        _ => {}
    }
    traffic.shape.iter().try_for_each(|each| segment(place, each))?;
    let arrivals = traffic.shape.iter().map(Segment::arrivals_max).sum::<f64>();
    place.require(arrivals <= ARRIVALS_MAX, "shape", format!("over {ARRIVALS_MAX} arrivals"))?;
    place.span("from_s, to_s", traffic.from_s, traffic.to_s)
}

fn segment(place: &Place, segment: &Segment) -> Checked {
    let (from_s, to_s) = segment.span_s();
    place.span("from_s, to_s", from_s, to_s)?;
    let per_s = match *segment {
        Segment::Spike { .. } => 0.0,
        Segment::Flat { per_s, .. } => per_s,
        Segment::Ramp { per_s, end_per_s, .. } => {
            place.within("end_per_s", end_per_s, AMOUNT).map(|()| per_s)?
        }
        Segment::Decay { per_s, half_life_s, .. } => {
            place.within("half_life_s", half_life_s, POSITIVE).map(|()| per_s)?
        }
        Segment::Wave { per_s, swing_per_s, period_s, .. } => {
            place.within("swing_per_s", swing_per_s, AMOUNT)?;
            place.within("period_s", period_s, POSITIVE).map(|()| per_s)?
        }
        Segment::Bursts { per_s, on_s, off_s, .. } => {
            place.within("off_s", off_s, SECONDS)?;
            place.within("on_s", on_s, POSITIVE).map(|()| per_s)?
        }
    };
    place.within("per_s", per_s, AMOUNT)
}

fn commits(place: &Place, block: &Commits) -> Checked {
    place.within("activity_zipf", block.activity_zipf, ZIPF)?;
    place.within("author_zipf", block.author_zipf, ZIPF)?;
    place.within("state_share", block.state_share, SHARE)?;
    place.within("causal_pair_share", block.causal_pair_share, SHARE)?;
    place.within("resend_share", block.resend_share, SHARE)
}

fn joins(place: &Place, block: &Joins) -> Checked {
    place.require(block.who == Who::Any, "who", "joiners are not members yet; use `home`")?;
    if let HomeChoice::Server(server) = block.home {
        place.server("home", server)?;
    }
    place.within("circles_per_joiner.mean", block.circles_per_joiner.mean, AMOUNT)?;
    place.within("duplicate_share", block.duplicate_share, SHARE)?;
    place.within("abandon_share", block.abandon_share, SHARE)?;
    place.within("bad_invite_share", block.bad_invite_share, SHARE)?;
    if let Some(shares) = block.locator {
        place.add_up("locator", &[shares.current, shares.stale, shares.dead, shares.lying])?;
    }
    if !block.stale_depth.is_empty() {
        place.add_up(
            "stale_depth",
            &Vec::from_iter(block.stale_depth.iter().map(|depth| depth.share)),
        )?;
    }
    let mut depths = block.stale_depth.iter();
    depths.try_for_each(|depth| place.within("stale_depth.min", depth.min, 0..=depth.max))
}

fn churn(place: &Place, block: &Churn) -> Checked {
    if matches!(block.kind, ChurnKind::CircleAdd | ChurnKind::CircleRemove) {
        let streams = match block.streams {
            Streams::All => Streams::Circles,
            streams => streams,
        };
        place.require(
            !matches!(streams, Streams::Groupwide | Streams::Channels),
            "streams",
            "this kind acts on circles",
        )?;
        place.streams(place.family(&block.group)?, streams)?;
    }
    let removes = matches!(block.kind, ChurnKind::Leave | ChurnKind::Kick | ChurnKind::Ban);
    let problem = "leaving the group is a visible change; use `who = \"hidden\"`";
    place.require(!removes || block.streams != Streams::Hidden, "streams", problem)?;
    place.within("rejoin_share", block.rejoin_share, SHARE)?;
    place.span("rejoin_after_s", block.rejoin_after_s.min, block.rejoin_after_s.max)
}

fn reconnects(place: &Place, block: &Reconnects) -> Checked {
    place.within("cache_kept_share", block.cache_kept_share, SHARE)?;
    place.within("away_s", block.away_s.min, AMOUNT)?;
    place.within("away_s", block.away_s.max, block.away_s.min..=*AMOUNT.end())
}

fn pagers(place: &Place, block: &Pagers) -> Checked {
    place.within("count", block.count, 0..=1_000_000)?;
    place.within("page_commits", block.page_commits, 1..=u32::MAX)?;
    place.within("think_ms", block.think_ms, AMOUNT)
}

fn slow_clients(place: &Place, block: &SlowClients) -> Checked {
    place.within("share", block.share, SHARE)?;
    place.within("kbit_s", block.kbit_s, POSITIVE)?;
    place.within("stall_every_s", block.stall_every_s, POSITIVE)?;
    place.within("stall_s", block.stall_s, 0.0..=block.stall_every_s.unwrap_or(0.0))
}

fn expiry(place: &Place, block: &Expiry) -> Checked {
    place.streams(place.family(&block.group)?, block.streams)?;
    place.timing(Some(block.at_s), None, 0.0)?;
    place.within("expired_share", block.expired_share, SHARE)
}

fn handoff(place: &Place, block: &Handoff) -> Checked {
    place.family(&block.group)?;
    place.timing(block.at_s, block.after.as_ref(), block.delay_s)?;
    place.require(place.scenario.federation.servers > 1, "to", "there is no other server")?;
    if let ServerChoice::Server(server) = block.to {
        place.server("to", server)?;
    }
    let group = place.scenario.groups.iter().find(|group| group.name == block.group);
    let is_standby = group.is_some_and(|group| group.standby == Some(block.to));
    place.require(is_standby || !block.rescue, "rescue", "`to` must be the group's standby")?;
    place.within("spread_s", block.spread_s, SECONDS)
}

fn fault(place: &Place, block: &Fault) -> Checked {
    place.timing(block.at_s, block.after.as_ref(), block.delay_s)?;
    place.within("for_s", block.for_s, SECONDS)?;
    block.group.iter().try_for_each(|name| place.family(name).map(drop))?;
    match &block.target {
        FaultTarget::Server(server) => place.server("target", *server)?,
        FaultTarget::Site(name) => place.site("target", name)?,
        FaultTarget::Authority | FaultTarget::HandoffSource => {
            place.require(block.group.is_some(), "group", "this target needs one")?;
        }
    }
    if block.replica == ReplicaChoice::Front {
        let fronts = &place.scenario.federation.fronts;
        let has_any = match block.target {
            FaultTarget::Server(server) => fronts.get(server) > Some(&0),
            _ => fronts.iter().any(|count| *count > 0),
        };
        place.require(has_any, "replica", "the target has no fronts")?;
        let needs_disk =
            matches!(block.kind, FaultKind::SlowDisk | FaultKind::EmptyDisk | FaultKind::OldDisk);
        place.require(!needs_disk, "kind", "a front has no disk")?;
    }
    let is_timeless = block.kind != FaultKind::Restart || block.for_s.is_none();
    place.require(is_timeless, "for_s", "a `restart` takes as long as it needs")?;
    let has_end = block.kind != FaultKind::Stutter || block.for_s.is_some();
    place.require(has_end, "for_s", "`stutter` needs it")?;
    for (key, given, kind, needed) in [
        ("cut_from", block.cut_from.is_some(), FaultKind::Partition, false),
        ("one_way", block.one_way, FaultKind::Partition, false),
        ("disk_iops", block.disk_iops.is_some(), FaultKind::SlowDisk, true),
        ("image_at_s", block.image_at_s.is_some(), FaultKind::OldDisk, true),
    ] {
        let name = kind.name();
        place.require(!given || block.kind == kind, key, format!("only `{name}` takes it"))?;
        place.require(given || !needed || block.kind != kind, key, format!("`{name}` needs it"))?;
    }
    place.within("disk_iops", block.disk_iops, POSITIVE)?;
    place.within("image_at_s", block.image_at_s, 0.0..=block.at_s.unwrap_or(*SECONDS.end()))
}
