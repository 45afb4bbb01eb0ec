//! Argument values that several commands take.

use std::time::Duration;

use guildhall_protocol::limits::LABEL_BYTES_MAX;
use guildhall_protocol::{Policy, Positions};

/// What a new member may read.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum History {
    /// From their own join
    #[value(alias = "since_join")]
    SinceJoin,
    /// Everything written while the policy has been full
    Full,
}

impl From<History> for Policy {
    fn from(history: History) -> Self {
        match history {
            History::SinceJoin => Self::SinceJoin,
            History::Full => Self::Full,
        }
    }
}

/// Such as `90s` or `7d`. The protocol counts seconds in 32 bits.
pub fn duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text.trim()).map_err(|error| error.to_string())?;
    let fits = !duration.is_zero() && u32::try_from(duration.as_secs()).is_ok();
    fits.then_some(duration).ok_or("expected more than nothing, and at most 136 years".into())
}

/// A handle or a member's name.
pub fn label(text: &str) -> Result<String, String> {
    let text = text.trim();
    let fits = (1..=LABEL_BYTES_MAX).contains(&text.len());
    fits.then(|| text.into()).ok_or(format!("expected 1 to {LABEL_BYTES_MAX} bytes"))
}

/// `7`, or `10-20` with both ends included.
pub fn positions(text: &str) -> Result<Positions, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse::<u64>(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last && last < u64::MAX => Ok(first..last + 1),
        _ => Err("expected a position such as 7, or a range such as 10-20"),
    }
}
