//! Who goes next, when more is asked of a group than a replica can do at once.
//!
//! The order depends on the request and the group-wide stream alone, never on a circle.

use guildhall_flow::{CALL_LIMIT, Flow, Quota, Room, Turn, Turns};
use guildhall_machine::Write;
use guildhall_protocol::{Addressed, Ask, GroupId, Problem, PublicKey, Signed};
use guildhall_replica::{Answer, Load, content_bytes};
use tokio::time::timeout;

use crate::authority::{Queues, Source};
use crate::{Cut, LocalTenure};

/// Joins, snapshots and spot checks hold a place until they are answered.
const OPENS: Room =
    Room { keys_in_order_max: usize::MAX, ..Room::for_crowds(512, 1 << 15, 1 << 14) };
/// Entries hold one each only while their signatures are checked. If they kept it until they were
/// committed, a circle's writers would hold up those who must not know of it.
const CHECKS: Room = Room { places: 2048, in_order_max: 2048, ..OPENS };

/// About what an entry takes in the log beside its content.
const ENTRY_BYTES: usize = 200;

/// Each share's number and weight. What one leaves unused goes to the others.
const MEMBERS_BY_HOME: (u8, u32) = (0, 4);
const JOINS_BY_HOME: (u8, u32) = (1, 4);
const DIRECT: (u8, u32) = (2, 3);
const STRANGERS: (u8, u32) = (3, 1);

/// A home weighs as if it also had one in this many of all members, so a small one waits for at
/// most about so many requests of the others.
const WEIGHT_FLOOR_DIVISOR: u64 = 256;

impl Queues {
    fn window(&self, key: (GroupId, Load), room: Room) -> Turns<Source> {
        let (windows, tidy_at) = &mut *self.windows.lock();
        if windows.len() > *tidy_at {
            windows.retain(|_, window| !window.is_unused());
            *tidy_at = 2 * windows.len() + 16;
        }
        windows.entry(key).or_insert_with(|| Turns::with_room(room)).clone()
    }
}

impl LocalTenure {
    /// Waits until `ask`, which carries `joins`, may be worked on. `home` passed it on.
    pub(crate) async fn turn_to_open(
        &self,
        (ask, joins): (&Signed<Ask>, &[Addressed]),
        home: Option<PublicKey>,
    ) -> Answer<Turn<Source>> {
        let user = ask.value.user;
        let flow = |cut: &Cut| {
            // Only links and members show a live invite's key.
            let is_invited = joins.iter().any(|join| cut.is_invited(join));
            match home {
                Some(home) => flow_of_home(cut, home, is_invited),
                None if is_invited => unweighted(DIRECT, Source::Joiners),
                // By a member's name alone, the wait would tell anyone who is in the group.
                None if ask.claims().iter().all(|claim| claim.holds())
                    && cut.group.member(&user).is_some() =>
                {
                    unweighted(DIRECT, Source::Others)
                }
                None => unweighted(STRANGERS, Source::Others),
            }
        };
        self.turn((Load::Opens, OPENS), flow, 1).await
    }

    /// Waits until the signatures of `entries` may be checked.
    pub(crate) async fn turn_to_check(
        &self,
        entries: &[Addressed],
        home: Option<PublicKey>,
    ) -> Answer<Turn<Source>> {
        let flow = |cut: &Cut| match (home, entries.first()) {
            (Some(home), Some(first)) => flow_of_home(cut, home, cut.is_invited(first)),
            _ => unweighted(DIRECT, Source::Others),
        };
        self.turn((Load::Checks, CHECKS), flow, entries.len().max(1) as u32).await
    }

    /// Waits until `writes` may enter the log, where all else waits behind them. Groups take turns.
    pub(crate) async fn turn_at_log(&self, writes: &[Write]) -> Answer<Quota<GroupId>> {
        let bytes =
            writes.iter().map(|it| ENTRY_BYTES + content_bytes(&it.addressed.entry.content));
        let bytes = bytes.sum::<usize>();
        let window = &self.authority.log_turns[self.replica().config.log_of(self.id.group)];
        let turn = window.take(self.id.group, bytes as u32);
        Ok(Box::pin(timeout(CALL_LIMIT, turn)).await.or(Err(Problem::Unavailable))?)
    }

    async fn turn(
        &self,
        (load, room): (Load, Room),
        flow: impl FnOnce(&Cut) -> Flow<Source>,
        cost: u32,
    ) -> Answer<Turn<Source>> {
        // A waiter keeps no cut, which would hold on to all that has changed since.
        let cut = self.recent().await?;
        let window = self.authority.queues.window((self.id.group, load), room);
        let turn = window.take_in(move || flow(&cut), cost).await;
        turn.ok_or_else(|| self.replica().admission.refuse(load))
    }
}

fn flow_of_home(cut: &Cut, home: PublicKey, is_invited: bool) -> Flow<Source> {
    let members = cut.group.homes.members_at(&home);
    let all = cut.group.group_wide().map_or(0, |stream| stream.state().roster.len());
    let weight = u32::try_from(members + all / WEIGHT_FLOOR_DIVISOR).unwrap_or(u32::MAX);
    match (members, is_invited) {
        (0, false) => unweighted(STRANGERS, Source::Others),
        (0, true) => Flow { share: JOINS_BY_HOME, key: Source::Joiners, weight },
        (_, true) => Flow { share: JOINS_BY_HOME, key: Source::Home(home), weight },
        (_, false) => Flow { share: MEMBERS_BY_HOME, key: Source::Home(home), weight },
    }
}

fn unweighted(share: (u8, u32), key: Source) -> Flow<Source> {
    Flow { share, key, weight: 1 }
}
