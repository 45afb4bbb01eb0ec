//! Where a group's streams ended at some points within a busy second, so that its standby can be sent that
//! second in several whole cuts. The order between streams is not kept otherwise.
//!
//! Any point between two commands will do, and no outcome depends on one. So replicas need not agree on them.

use std::sync::Arc;

use guildhall_protocol::{GroupId, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::history::Stream;
use crate::{Group, TenureId};

/// The sizes that one log keeps, in 3 MiB. The oldest go first.
const SIZES_MAX: usize = 1 << 17;
/// Those that one handoff carries.
const CARRIED_MAX: usize = SIZES_MAX / 8;

/// A date, the tenure whose commits bear it, and how many the group had.
pub type Place = (Time, TenureId, u64);
/// Those of the streams that had commits of that date, by the starts of their ids, in order.
pub type Sizes = Arc<Vec<([u8; 16], u64)>>;
pub type Waypoint = (Place, Sizes);

fn name(stream: &Stream) -> [u8; 16] {
    std::array::from_fn(|at| stream.tip().stream().0[at])
}

fn weight(sizes: &Sizes) -> usize {
    sizes.len() + 4
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waypoints {
    pub(crate) rows: OrdMap<Place, Sizes>,
    /// The log's latest second, and what each group has committed in it since its last waypoint.
    #[serde(skip)]
    pub(crate) written: (Time, OrdMap<GroupId, u64>),
}

impl Waypoints {
    pub(crate) fn new(rows: OrdMap<Place, Sizes>) -> Self {
        Self { rows, ..Self::default() }
    }

    /// How many of its date's waypoints come before the commit at `index` of `stream`, which `tenure` has made.
    pub fn before(&self, stream: &Stream, index: u64, (date, tenure): (Time, u32)) -> usize {
        let id = TenureId { group: stream.tip().group(), number: tenure };
        let is_before = |sizes: &Sizes| {
            let found = sizes.binary_search_by_key(&name(stream), |it| it.0);
            found.map_or(0, |at| sizes[at].1) <= index
        };
        self.rows.range((date, id, 0)..=(date, id, u64::MAX)).filter(|it| is_before(it.1)).count()
    }

    pub(crate) fn add(&mut self, group: &Group) -> Option<()> {
        let streams = || group.streams.values();
        let (date, number) = streams().map(|it| (it.tip().time(), it.tip().tenure())).max()?;
        let mut sizes = Vec::from_iter(
            streams().filter(|it| it.tip().time() == date).map(|it| (name(it), it.size())),
        );
        sizes.sort_unstable();
        self.rows.insert((date, TenureId { number, ..group.id() }, group.commits()), sizes.into());
        self.trim()
    }

    /// The latest of `group`, as many as a handoff carries.
    pub fn of(&self, group: GroupId) -> Vec<Waypoint> {
        let (mut count, own) = (0, self.rows.iter().rev().filter(|(at, _)| at.1.group == group));
        let own = own.take_while(|(_, sizes)| {
            count += weight(sizes);
            count <= CARRIED_MAX
        });
        own.map(|(at, sizes)| (*at, sizes.clone())).collect()
    }

    /// Whether `rows` are no more than that.
    pub fn may_be_carried(rows: &[Waypoint]) -> bool {
        rows.iter().map(|it| weight(&it.1)).sum::<usize>() <= CARRIED_MAX
    }

    /// Takes a source's word. A false one costs only a second copy at that group's standby.
    pub(crate) fn inherit(&mut self, group: GroupId, latest: Time, rows: Vec<Waypoint>) {
        self.rows.extend(rows.into_iter().filter(|(at, _)| at.1.group == group && at.0 <= latest));
        self.trim();
    }

    fn trim(&mut self) -> Option<()> {
        let mut count: usize = self.rows.values().map(weight).sum();
        while count > SIZES_MAX {
            let oldest = *self.rows.keys().next()?;
            count -= weight(&self.rows.remove(&oldest)?);
        }
        Some(())
    }
}
