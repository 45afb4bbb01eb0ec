//! Which of a server's groups need somebody to act, and who.

use guildhall_machine::{Group, Phase, View};
use guildhall_protocol::{PublicKey, Time};

/// A target begins within a second, unless its seals cross a very slow link.
const ACTIVATION_S_MAX: Time = 60;

/// What is wrong with a tenure that is held here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// Nobody serves the group until it is reopened.
    Held,
    /// It has gone on elsewhere, and this copy stays.
    Superseded,
    /// It has a rival branch, so some of its members are unserved until its owner settles that.
    Disputed,
    /// It was released to a target that has not begun, or has fallen silent with the group not yet safe.
    Stranded,
}

impl Stop {
    /// That of `group`, at `own` server and the log's time `now`.
    pub fn of(
        group: &Group,
        view: &View,
        (own, now): (PublicKey, Time),
        is_target_silent: bool,
    ) -> Option<Self> {
        let (tenure, id) = (&group.tenure, group.id());
        let known = view.directory.get(&id.group);
        let is_disputed = known.is_some_and(|known| {
            known.rivals.iter().any(|rival| !known.chain.is_settled_against(&rival.chain))
        });
        // A later tenure of its own may have been lost.
        let has_gone_on = || {
            known.is_some_and(|known| {
                let last = known.chain.current();
                (known.tenure() > id
                    || tenure.is_former_standbys()
                    || known.chain.fork(&tenure.chain).is_some())
                    && (last.server != own
                        || view.held(id.group).any(|it| it.tenure.key.public() == last.key))
            })
        };
        // A standby may have been restored from before that.
        let has_come = known.is_some_and(|it| it.chain.current().server == own)
            && view.stopped(id.group).is_some_and(|it| it.id() == id);
        let sealed = || group.group_wide().map_or(Time::MAX, |stream| stream.tip().time());
        match tenure.phase {
            Phase::Halted(_) if has_gone_on() => Some(Self::Superseded),
            Phase::Halted(_) if known.is_some_and(|it| it.is_disputed()) => Some(Self::Disputed),
            Phase::Halted(_) => Some(Self::Held),
            Phase::Standby if has_come && known.is_some_and(|it| it.is_disputed()) => {
                Some(Self::Disputed)
            }
            Phase::Standby if has_come => Some(Self::Held),
            Phase::Incoming(_) | Phase::Standby => None,
            _ if is_disputed => Some(Self::Disputed),
            Phase::Released { activated, .. } if !activated || is_target_silent => {
                (group.time(now).saturating_sub(sealed()) > ACTIVATION_S_MAX)
                    .then_some(Self::Stranded)
            }
            _ => None,
        }
    }
}
