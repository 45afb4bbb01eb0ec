//! A report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use super::Report;
use crate::check::Gate;

fn number(value: f64) -> String {
    match value {
        f64::MAX => "infinite".into(),
        ..1_000.0 => format!("{value:.2}"),
        _ => format!("{value:.0}"),
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}, seed {}\n", self.scenario.escape_debug(), self.seed)?;
        writeln!(out, "{:<28}{:>12}{:>12}", "gate", "checked", "violations")?;
        for (gate, key) in Gate::ALL {
            let tally = self.gates.tally(gate);
            writeln!(out, "{key:<28}{:>12}{:>12}", tally.checked, tally.violations)?;
            if let unread @ 1.. = tally.unread {
                writeln!(out, "    {unread} unread, and {} lost", tally.violations - unread)?;
            }
            tally.examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        writeln!(out, "\n{:<28}{:>12}{:>12}", "figure", "value", "budget")?;
        for (key, value) in &self.figures {
            write!(out, "{key:<28}{:>12}", number(*value))?;
            if let Some(budget) = self.budgets.get(*key) {
                let verdict = if budget.met == Some(true) { "" } else { "  MISSED" };
                write!(out, "{:>12}{verdict}", budget.limit)?;
            }
            writeln!(out)?;
        }
        for (key, budget) in self.budgets.iter().filter(|(_, budget)| budget.met.is_none()) {
            writeln!(out, "{key:<28}{:>12}{:>12}  not exercised", "-", budget.limit)?;
        }
        self.write_joins(out)?;
        self.tails.fmt(out)?;
        if self.write_gaps_ms.len() > 1 {
            writeln!(out, "\n{:<28}{:>12}", "group", "write gap ms")?;
            for (group, gap) in &self.write_gaps_ms {
                writeln!(out, "{:<28}{:>12}", group.escape_debug().to_string(), number(*gap))?;
            }
        }
        for (why, count) in &self.unanswered {
            writeln!(out, "\n{count} writes got no verdict: {why}")?;
        }
        self.network.fmt(out)?;
        self.notes.iter().try_for_each(|note| write!(out, "\nnote: {note}"))?;
        if let Some(reason) = &self.void {
            write!(out, "\nvoid: {reason}")?;
        }
        let verdict = match self.exit_status() {
            0 => "Every gate held, and no budget was missed.",
            1 => "A gate was violated.",
            3 => "Every gate held, but a budget was missed.",
            _ => "The run is void.",
        };
        writeln!(out, "\n{verdict}")
    }
}

impl Report {
    fn write_joins(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut row = |label: &str, cells: [String; 8]| {
            write!(out, "\n{:<20}", label.escape_debug().to_string())?;
            cells.iter().try_for_each(|cell| write!(out, "{cell:>11}"))
        };
        if !self.joins.is_empty() {
            let titles =
                ["count", "unfinished", "p50 ms", "p99 ms", "max ms", "bytes", "requests", "dials"];
            row("joins", titles.map(String::from))?;
        }
        for (label, joins) in &self.joins {
            let cells = [
                joins.count.to_string(),
                joins.unfinished.to_string(),
                number(joins.p50_ms),
                number(joins.p99_ms),
                number(joins.max_ms),
                joins.bytes_mean.to_string(),
                number(joins.requests_mean),
                number(joins.connections_mean),
            ];
            row(label, cells)?;
        }
        writeln!(out)
    }
}
