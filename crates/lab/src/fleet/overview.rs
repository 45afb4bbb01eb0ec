//! What each machine of a list would do.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;

use super::hosts;
use super::layout::Layout;
use crate::network::ReplicaId;
use crate::plan::Plan;
use crate::scenario::Scenario;

#[derive(Args)]
pub struct LayoutArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// The list of machines, as for `share`.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Use this seed instead of the scenario's.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

/// Prints a line for each machine. It calls none.
pub fn show_layout(arguments: &LayoutArguments) -> anyhow::Result<u8> {
    let LayoutArguments { scenario: path, hosts: list, seed } = arguments;
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    let hosts = hosts::load(list, &scenario).with_context(|| list.display().to_string())?;
    let plan = Plan::new(&scenario, seed.unwrap_or(scenario.seed), false);
    let (layout, principals) = (Layout::new(&plan, hosts)?, plan.principals());
    let mut out = std::io::stdout().lock();
    writeln!(out, "machine  cores  starts  processes  joins and residents  fronts  replicas")?;
    for (index, (host, ids)) in layout.hosts.iter().zip(&layout.replicas).enumerate() {
        let shares = Vec::from_iter(layout.processes(index).into_iter().map(|it| layout.share(it)));
        let residents = plan.groups.iter().flat_map(|group| &group.online);
        let users = residents.chain(plan.joins.iter().map(|join| &join.user));
        let users = users.filter(|user| shares.iter().any(|it| it.has_user(&plan, **user))).count();
        let (fronts, replicas): (Vec<_>, Vec<ReplicaId>) =
            ids.iter().copied().partition(|id| id.front().is_some());
        let is_early = replicas.iter().any(|id| principals.contains(&id.server));
        let (cores, starts) = (host.cores, if is_early { "early" } else { "" });
        write!(out, "{index:>7}{cores:>7}{starts:>8}{:>11}{users:>21}", shares.len())?;
        write!(out, "{:>8}{:>10}", fronts.len(), replicas.len())?;
        ids.iter().take(1).try_for_each(|largest| write!(out, "  {largest}"))?;
        writeln!(out)?;
    }
    Ok(0)
}
