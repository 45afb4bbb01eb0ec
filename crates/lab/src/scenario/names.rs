//! Values that are written as short strings, such as `server:3` or `circles:2-9`.

use serde::Deserialize;

/// Parses `server:N` into a zero-based index.
fn server(text: &str) -> Option<usize> {
    text.strip_prefix("server:")?.parse::<usize>().ok()?.checked_sub(1)
}

fn expected(text: &str, forms: &str) -> String {
    format!("{text:?} is not {forms}")
}

/// A server, named or drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum ServerChoice {
    #[default]
    BySize,
    Server(usize),
}

impl TryFrom<String> for ServerChoice {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "by_size" => Some(Self::BySize),
            _ => server(&text).map(Self::Server),
        }
        .ok_or_else(|| expected(&text, "`by_size` or `server:N` with N from 1"))
    }
}

/// Where joiners are at home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum HomeChoice {
    #[default]
    BySize,
    Uniform,
    Server(usize),
}

impl TryFrom<String> for HomeChoice {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "by_size" => Some(Self::BySize),
            "uniform" => Some(Self::Uniform),
            _ => server(&text).map(Self::Server),
        }
        .ok_or_else(|| expected(&text, "`by_size`, `uniform` or `server:N` with N from 1"))
    }
}

/// Which of a group's streams a block uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Streams {
    Groupwide,
    Channels,
    Circles,
    /// Circles by size rank, from 1, both ends included.
    Ranks(usize, usize),
    /// The group-wide stream and the circles.
    #[default]
    All,
    Hidden,
}

impl TryFrom<String> for Streams {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let ranks = || {
            let (first, last) = text.strip_prefix("circles:")?.split_once('-')?;
            let (first, last) = (first.parse().ok()?, last.parse().ok()?);
            (1 <= first && first <= last).then_some(Self::Ranks(first, last))
        };
        match text.as_str() {
            "groupwide" => Some(Self::Groupwide),
            "channels" => Some(Self::Channels),
            "circles" => Some(Self::Circles),
            "all" => Some(Self::All),
            "hidden" => Some(Self::Hidden),
            _ => ranks(),
        }
        .ok_or_else(|| {
            expected(
                &text,
                "`groupwide`, `channels`, `circles`, `all`, `hidden` or `circles:A-B` (1 <= A <= B)",
            )
        })
    }
}

/// Which members a block acts on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Who {
    #[default]
    Any,
    Online,
    Offline,
    Slow,
    Paging,
    MidJoin,
    Hidden,
    Joins(String),
}

impl TryFrom<String> for Who {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "any" => Some(Self::Any),
            "online" => Some(Self::Online),
            "offline" => Some(Self::Offline),
            "slow" => Some(Self::Slow),
            "paging" => Some(Self::Paging),
            "mid_join" => Some(Self::MidJoin),
            "hidden" => Some(Self::Hidden),
            _ => text.strip_prefix("joins:").map(|label| Self::Joins(label.into())),
        }
        .ok_or_else(|| {
            let forms = "`any`, `online`, `offline`, `slow`, `paging`, `mid_join`, `hidden` or \
                         `joins:LABEL`";
            expected(&text, forms)
        })
    }
}

/// The start or the end of a labelled block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct After {
    pub label: String,
    pub done: bool,
}

impl TryFrom<String> for After {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.rsplit_once('.') {
            Some((label, moment @ ("start" | "done"))) => {
                Ok(Self { label: label.into(), done: moment == "done" })
            }
            _ => Err(expected(&text, "`LABEL.start` or `LABEL.done`")),
        }
    }
}

/// What a fault strikes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum FaultTarget {
    Server(usize),
    Site(String),
    Authority,
    HandoffSource,
}

impl TryFrom<String> for FaultTarget {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match (text.as_str(), text.strip_prefix("site:")) {
            ("authority", _) => Some(Self::Authority),
            ("handoff_source", _) => Some(Self::HandoffSource),
            (_, Some(site)) => Some(Self::Site(site.into())),
            _ => server(&text).map(Self::Server),
        }
        .ok_or_else(|| expected(&text, "`server:N`, `site:NAME`, `authority` or `handoff_source`"))
    }
}
