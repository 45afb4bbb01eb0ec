//! Argument values that several commands take.

use std::time::{Duration, UNIX_EPOCH};

use guildhall_protocol::limits::LABEL_BYTES_MAX;
use guildhall_protocol::{Policy, Positions, Time};

use crate::failure::{Failure, Outcome};
use crate::output::{Output, timestamp};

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

/// Who may do a thing.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Who {
    Members,
    Moderators,
}

/// A moment in the past.
#[derive(Clone, Copy)]
pub enum Since {
    AgoS(u32),
    At(Time),
}

impl Since {
    /// `now` is the authority's time. The same words mean a later moment when the command is repeated,
    /// so it says which they mean now.
    pub fn at(self, now: Time, output: Output) -> Outcome<Time> {
        match self {
            Self::AgoS(seconds) => {
                let time = now.saturating_sub(seconds);
                output.note(format_args!("To repeat this, give --since {}", timestamp(time)));
                Ok(time)
            }
            Self::At(time) if time <= now => Ok(time),
            Self::At(_) => Err(Failure::usage(format_args!(
                "that time is still to come: it is {}",
                timestamp(now)
            ))
            .next("give it in UTC, or as how long ago, such as 20m")),
        }
    }
}

/// Such as `20m` for that long ago, or `2027-01-08T15:00:00Z`.
pub fn since(text: &str) -> Result<Since, &'static str> {
    let at = || {
        let time = humantime::parse_rfc3339_weak(text.trim()).ok()?;
        time.duration_since(UNIX_EPOCH).ok()?.as_secs().try_into().ok().map(Since::At)
    };
    let ago = duration(text).ok().map(|it| Since::AgoS(it.as_secs() as u32));
    ago.or_else(at)
        .ok_or("expected how long ago, such as 20m, or a time in UTC, such as 2027-01-08T15:00:00Z")
}

/// A value that can be switched off.
#[derive(Clone, Copy)]
pub struct OrOff(pub Option<u32>);

fn or_off(text: &str, number: impl FnOnce() -> Option<u32>) -> Option<OrOff> {
    if text.trim().eq_ignore_ascii_case("off") {
        return Some(OrOff(None));
    }
    number().filter(|number| *number > 0).map(|number| OrOff(Some(number)))
}

/// A [`duration`] in whole seconds, or `off`.
pub fn seconds(text: &str) -> Result<OrOff, &'static str> {
    or_off(text, || Some(duration(text).ok()?.as_secs() as u32))
        .ok_or("expected a second or more, such as 30s or 7d, or `off`")
}

/// A count, or `off`.
pub fn count(text: &str) -> Result<OrOff, &'static str> {
    or_off(text, || text.trim().parse().ok()).ok_or("expected a number from 1 up, or `off`")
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
